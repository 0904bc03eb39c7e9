package dev.tidemark.server.commit.lock;

import java.util.stream.LongStream;

/** The locks of one vote or reservation, in one of the two forms that the lock table takes. */
public sealed interface Locks permits LockSet, PackedLocks {
  PackedLocks toPackedLocks();

  /** Counts the objects and keys. */
  long countLocks();

  /** Returns the IDs of the exclusive locks, and then those of the shared ones. */
  LongStream streamIds();
}
