package dev.tidemark.testkit.checker;

import java.util.Arrays;

/** One object's committed versions in TID order. Built by one thread, then read by many. */
final class VersionChain {
  private long[] tids = new long[2];
  private long[] writeIds = new long[2];
  private int length;

  /** Reads of later snapshots may have met an indeterminate deletion. */
  long lastCertainTid = Long.MAX_VALUE;

  /** Set by the read-back. */
  volatile boolean readBack;

  void append(long tid, long writeId) {
    if (length == tids.length) {
      tids = Arrays.copyOf(tids, length + (length >> 1) + 2);
      writeIds = Arrays.copyOf(writeIds, tids.length);
    }
    tids[length] = tid;
    writeIds[length++] = writeId;
  }

  /** Returns the index of the version at {@code snapshotTid}, or -1 before the first version. */
  int findVersion(long snapshotTid) {
    return RunningMaximum.countBelow(tids, length, snapshotTid + 1) - 1;
  }

  int getLength() {
    return length;
  }

  long getTid(int index) {
    return tids[index];
  }

  long getWriteId(int index) {
    return writeIds[index];
  }
}
