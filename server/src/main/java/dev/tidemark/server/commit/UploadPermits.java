package dev.tidemark.server.commit;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Lets large votes start their uploads, in arrival order, as the servers' memory allows. A client
 * that waits here costs the servers nothing. The commit scheduler owns it.
 *
 * <p>Votes that fit the pool share it. Each larger one runs alone beside them, so a queue of the
 * largest votes delays no smaller one. A vote that consumes a reservation has the same room again,
 * because the votes that fill the first may be waiting for its locks.
 */
final class UploadPermits {
  /** One vote's request. */
  static final class Permit {
    private final long costBytes;
    private final Lane lane;
    private final Runnable onGranted;

    private Permit(long costBytes, Lane lane, Runnable onGranted) {
      this.costBytes = costBytes;
      this.lane = lane;
      this.onGranted = onGranted;
    }
  }

  private static final class Lane {
    final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    long grantedBytes;
  }

  private final CommitMemory memory;
  private final Lane[] lanes = {new Lane(), new Lane(), new Lane(), new Lane()};

  UploadPermits(CommitMemory memory) {
    this.memory = memory;
  }

  /** {@code onGranted} may run before this returns. */
  Permit acquire(long costBytes, boolean reserved, Runnable onGranted) {
    Lane lane = lanes[(costBytes > memory.getPoolBytes() ? 2 : 0) + (reserved ? 1 : 0)];
    Permit permit = new Permit(costBytes, lane, onGranted);
    lane.waiting.add(permit);
    grantWaiting(lane);
    return permit;
  }

  /** Releases a granted permit or withdraws a waiting one. */
  void release(Permit permit) {
    if (!permit.lane.waiting.remove(permit)) {
      permit.lane.grantedBytes -= permit.costBytes;
    }
    grantWaiting(permit.lane);
  }

  private void grantWaiting(Lane lane) {
    while (!lane.waiting.isEmpty()
        && (lane.grantedBytes == 0
            || lane.grantedBytes + lane.waiting.getFirst().costBytes <= memory.getPoolBytes())) {
      Permit permit = lane.waiting.removeFirst();
      lane.grantedBytes += permit.costBytes;
      permit.onGranted.run();
    }
  }
}
