package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * What a vote writes and depends on, in the units in which {@link ConflictIndex} works.
 *
 * <p>An object has two locks. Its OID guards its version. The complement of its OID guards its
 * existence: a delete takes that lock exclusively and an added reference shares it, so those two
 * exclude each other while an update excludes neither kind of reference.
 *
 * @param deletedOids in ascending order
 */
record Footprint(Vote vote, long[] deletedOids) {
  /** Locking millions of targets one by one would stall the commit scheduler for seconds. */
  private static final int MAX_LOCKED_TARGETS = 100_000;

  /** Every delete shares this lock, and a vote with more targets takes it exclusively instead. */
  private static final long ALL_DELETES_LOCK = Long.MIN_VALUE;

  static Footprint createFromVote(Vote vote) {
    LongArrayList deletedOids = new LongArrayList(0);
    for (Write write : vote.writes()) {
      if (write.envelope() == null) {
        deletedOids.add(write.oid());
      }
    }
    return new Footprint(
        vote, deletedOids.isEmpty() ? LongArrays.EMPTY_ARRAY : deletedOids.toLongArray());
  }

  boolean deletesObject(long oid) {
    return Arrays.binarySearch(deletedOids, oid) >= 0;
  }

  long[] listExclusiveLocks() {
    long[] locks = appendExistenceLocks(RequestChecks.getWrittenOids(vote), deletedOids);
    return excludesAllDeletes() ? appendAllDeletesLock(locks) : locks;
  }

  long[] listSharedLocks() {
    if (excludesAllDeletes()) {
      return vote.checkedOids();
    }
    long[] locks = appendExistenceLocks(vote.checkedOids(), vote.addedReferences());
    return deletedOids.length > 0 ? appendAllDeletesLock(locks) : locks;
  }

  private boolean excludesAllDeletes() {
    return vote.addedReferences().length > MAX_LOCKED_TARGETS;
  }

  private static long[] appendAllDeletesLock(long[] locks) {
    long[] extended = Arrays.copyOf(locks, locks.length + 1);
    extended[locks.length] = ALL_DELETES_LOCK;
    return extended;
  }

  private static long[] appendExistenceLocks(long[] versionLocks, long[] oids) {
    if (oids.length == 0) {
      return versionLocks;
    }
    long[] locks = Arrays.copyOf(versionLocks, versionLocks.length + oids.length);
    for (int index = 0; index < oids.length; index++) {
      locks[versionLocks.length + index] = ~oids[index];
    }
    return locks;
  }
}
