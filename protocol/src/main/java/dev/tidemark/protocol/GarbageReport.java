package dev.tidemark.protocol;

/**
 * The progress or the result of a garbage collection.
 *
 * @param snapshotTid garbage is what no root reached at this TID, and no commit has used since
 * @param objectCount the objects that existed when the run started
 * @param tracedCount the objects whose references have been read; one that changes counts again
 * @param garbageBytes the stored size of the garbage, which is freed when its history expires
 */
public record GarbageReport(
    Phase phase,
    long snapshotTid,
    long objectCount,
    long tracedCount,
    long garbageCount,
    long garbageBytes,
    long sweptCount) {
  /** The wire carries the ordinal. */
  public enum Phase {
    /** Another run must end first. The figures are that run's. */
    WAITING,
    MARKING,
    RETIRING,
    SWEEPING,
    DONE
  }

  public GarbageReport withPhase(Phase newPhase) {
    return withProgress(newPhase, sweptCount);
  }

  public GarbageReport withProgress(Phase newPhase, long newSweptCount) {
    return new GarbageReport(
        newPhase, snapshotTid, objectCount, tracedCount, garbageCount, garbageBytes, newSweptCount);
  }
}
