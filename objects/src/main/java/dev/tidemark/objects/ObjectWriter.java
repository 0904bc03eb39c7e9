package dev.tidemark.objects;

import dev.tidemark.objects.value.Membership;
import dev.tidemark.protocol.ObjectKind;
import org.jspecify.annotations.Nullable;

/** What accompanies one typed write of an object: nothing, a protected kind, or index entries. */
interface ObjectWriter {
  ObjectWriter PLAIN = (_, _, _, objectWrite) -> objectWrite.run();

  /** Deletes a protected object, or replaces it with a plain one. */
  ObjectWriter UNPROTECTING = createProtected(ObjectKind.PLAIN);

  /** Returns a writer that may replace a protected object, and stores one of {@code kind}. */
  static ObjectWriter createProtected(ObjectKind kind) {
    return (transaction, _, _, objectWrite) ->
        transaction.unwrapInternal().runProtectedWrites(kind, objectWrite);
  }

  /** Returns what the object's header stores. */
  default @Nullable Membership getMembership() {
    return null;
  }

  /**
   * Runs {@code objectWrite}, or throws before it has written anything.
   *
   * @param value the new object, or null for a delete
   * @param data the encoded {@code value}
   */
  void runWrite(
      ObjectTransaction transaction,
      @Nullable Object value,
      byte @Nullable [] data,
      Runnable objectWrite);
}
