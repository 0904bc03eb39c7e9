package dev.tidemark.protocol;

/**
 * What a garbage collection does.
 *
 * @param snapshotTid the TID at which garbage must already have been unreachable. Commits up to it
 *     may no longer be undoable afterwards. A value below the horizon, such as 0, selects the
 *     horizon, and one above the last TID selects that
 * @param dryRun whether the garbage is only counted
 * @param importedReferencesVerified whether the caller has checked the empty reference lists of
 *     imported ZODB records, which releases 0.2 and 0.3 could store wrongly. Otherwise a run that
 *     reaches one is refused
 */
public record GarbageOptions(long snapshotTid, boolean dryRun, boolean importedReferencesVerified) {
  /** Collects what was already garbage at the horizon, so every retained commit stays undoable. */
  public static final GarbageOptions DEFAULT = new GarbageOptions(0, false, false);

  /** The label of the commits that retire and delete garbage. */
  public static final String LABEL = "tidemark gc";

  /** The label of a commit that only corrects reference lists. */
  public static final String REFERENCES_LABEL = "tidemark references";

  /**
   * The first of the reserved OIDs that hold the retired set. It exists from the retirement of
   * garbage until the end of the sweep.
   */
  public static final long FIRST_RETIRED_SET_OID = Limits.MAX_OID - 2048;

  public static final long END_RETIRED_SET_OID = FIRST_RETIRED_SET_OID + 1024;

  public GarbageOptions withSnapshotTid(long tid) {
    return new GarbageOptions(tid, dryRun, importedReferencesVerified);
  }

  public GarbageOptions withDryRun(boolean enabled) {
    return new GarbageOptions(snapshotTid, enabled, importedReferencesVerified);
  }
}
