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
 *
 * <p>Two votes above the pool together cost no more than the largest commit. If they would, the one
 * with a reservation goes first and the other next, so neither kind starves. {@link Votes} refuses
 * the other if it waits for locks.
 */
final class UploadPermits {
  /** One vote's request. */
  static final class Permit {
    private final long costBytes;
    private final Lane lane;
    private final Runnable onGranted;

    /** Whether a vote with a reservation was granted while this was the first of its lane. */
    private boolean hasYielded;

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
  private final Lane oversized = new Lane();
  private final Lane reservedOversized = new Lane();
  private final Lane[] lanes = {new Lane(), new Lane(), oversized, reservedOversized};

  UploadPermits(CommitMemory memory) {
    this.memory = memory;
  }

  /** {@code onGranted} may run before this returns. */
  Permit acquire(long costBytes, boolean reserved, Runnable onGranted) {
    Lane lane = getLane(costBytes, reserved);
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
    for (Lane lane : lanes) {
      grantWaiting(lane);
    }
  }

  /**
   * Returns whether a vote that exceeds the pool and has a reservation waits for the memory of a
   * granted vote without one.
   */
  boolean isReservedUploadWaiting() {
    return reservedOversized.waiting.stream()
        .anyMatch(permit -> !fitsSharedLimit(permit, oversized.grantedBytes));
  }

  /** Returns whether an upload waits in the lane of a reserved vote of {@code costBytes}. */
  boolean hasReservedUploadBehind(long costBytes) {
    return !getLane(costBytes, true).waiting.isEmpty();
  }

  private Lane getLane(long costBytes, boolean reserved) {
    return lanes[(costBytes > memory.getPoolBytes() ? 2 : 0) + (reserved ? 1 : 0)];
  }

  private boolean fitsSharedLimit(Permit permit, long otherBytes) {
    return otherBytes == 0 || otherBytes + permit.costBytes <= memory.getMaxCostBytes();
  }

  private boolean mustYieldToReservedVote(Permit permit) {
    return !permit.hasYielded
        && !reservedOversized.waiting.isEmpty()
        && !fitsSharedLimit(permit, reservedOversized.waiting.getFirst().costBytes);
  }

  private boolean fitsLane(Lane lane, Permit permit) {
    if (lane.grantedBytes > 0) {
      return lane.grantedBytes + permit.costBytes <= memory.getPoolBytes();
    }
    long otherBytes = oversized.grantedBytes + reservedOversized.grantedBytes;
    boolean fitsTogether = fitsSharedLimit(permit, otherBytes);
    if (lane.equals(oversized)) {
      return fitsTogether && !mustYieldToReservedVote(permit);
    }
    return fitsTogether || !lane.equals(reservedOversized);
  }

  private void grantWaiting(Lane lane) {
    while (!lane.waiting.isEmpty() && fitsLane(lane, lane.waiting.getFirst())) {
      Permit permit = lane.waiting.removeFirst();
      lane.grantedBytes += permit.costBytes;
      if (lane.equals(reservedOversized) && !oversized.waiting.isEmpty()) {
        oversized.waiting.getFirst().hasYielded = true;
      }
      permit.onGranted.run();
    }
  }
}
