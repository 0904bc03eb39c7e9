package dev.tidemark.storage;

import dev.tidemark.protocol.ObjectKind;
import org.jspecify.annotations.Nullable;

/** A version in the form in which a store copy moves it, which is valid in any store. */
public sealed interface CopiedVersion {
  long oid();

  /** Returns the TID that wrote the version; for {@link Unreadable}, one at which it is visible. */
  long tid();

  default int getPayloadBytes() {
    return switch (this) {
      case Whole(_, _, byte[] envelope) -> envelope == null ? 0 : envelope.length;
      case Patched patched -> patched.patch().length;
      case LoggedDelta delta -> delta.payload().length;
      case Unreadable _ -> 0;
    };
  }

  /** {@code envelope} is null for a delete. */
  record Whole(long oid, long tid, byte @Nullable [] envelope) implements CopiedVersion {}

  /** A stored {@link Patch} on the version that precedes it in the same chunk. */
  record Patched(long oid, long tid, byte[] patch) implements CopiedVersion {}

  /**
   * The payload of a logged delta on the version that precedes it in the same chunk. Only a store
   * at format level 4 has these.
   */
  record LoggedDelta(long oid, long tid, byte[] payload) implements CopiedVersion {}

  /**
   * A version that the source cannot read.
   *
   * @param startTid the TID that wrote it, or 0 if that is unknown
   * @param kind matters only if it is the current version
   * @param hidesPredecessors whether the older versions are unreachable too
   */
  record Unreadable(long oid, long tid, long startTid, ObjectKind kind, boolean hidesPredecessors)
      implements CopiedVersion {}
}
