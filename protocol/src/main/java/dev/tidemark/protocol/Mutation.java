package dev.tidemark.protocol;

import org.jspecify.annotations.Nullable;

/** What an accepted commit does to one object. Nobody modifies an envelope. */
public sealed interface Mutation {
  long oid();

  /** Returns the bytes that votes, the log and the store hold, or null for a {@link Delete}. */
  byte @Nullable [] envelope();

  /** A mutation whose result does not depend on the previous version. */
  sealed interface WholeVersion extends Mutation {
    /** Returns a {@link Put}, or a {@link Delete} if {@code envelope} is null. */
    static WholeVersion fromEnvelope(long oid, byte @Nullable [] envelope) {
      return envelope == null ? new Delete(oid) : new Put(oid, envelope);
    }
  }

  record Put(long oid, byte[] envelope) implements WholeVersion {}

  record Delete(long oid) implements WholeVersion {
    @Override
    public byte @Nullable [] envelope() {
      return null;
    }
  }

  /**
   * A version of an object as its difference from the previous one, in an envelope of the kind
   * {@link ObjectKind#PATCH}. Only the primary creates one, for the log.
   */
  record Delta(long oid, byte[] envelope) implements Mutation {}

  /** Operations on the keys of the map whose root is {@code oid}. */
  record MapOperations(long oid, byte[] envelope) implements Mutation {
    public boolean isUncached() {
      return Envelope.getKind(envelope).isUncached();
    }
  }

  /** The inverse of {@link #envelope}, whose kind selects the mutation. It must be intact. */
  static Mutation fromEnvelope(long oid, byte @Nullable [] envelope) {
    if (envelope == null) {
      return new Delete(oid);
    }
    ObjectKind kind = Envelope.getKind(envelope);
    if (kind == ObjectKind.PATCH) {
      return new Delta(oid, envelope);
    }
    return kind.isMapWrite() ? new MapOperations(oid, envelope) : new Put(oid, envelope);
  }
}
