package dev.tidemark.protocol;

/**
 * What a garbage collection does.
 *
 * @param snapshotTid the TID at which garbage must already have been unreachable. Commits up to it
 *     may no longer be undoable afterwards. 0 selects the start of the retained history, and a
 *     value above the last TID selects that. A run at another TID before the retained history is
 *     refused
 * @param dryRun whether the garbage is only counted
 * @param importedReferencesVerified whether the caller has checked the empty reference lists of
 *     imported ZODB records, which releases 0.2 and 0.3 could store wrongly. Otherwise a run that
 *     reaches one is refused
 * @param acceptsLaterSnapshot whether a {@code snapshotTid} before the retained history selects its
 *     start, as the time of ZODB's pack does
 * @param ignoresZodbState whether a ZODB database is collected although other databases may refer
 *     to it, or a copy into it may continue
 * @param blobsOnly whether every object that is no blob and no chunk is a root. A primary of
 *     release 0.4 deletes nothing then
 */
public record GarbageOptions(
    long snapshotTid,
    boolean dryRun,
    boolean importedReferencesVerified,
    boolean acceptsLaterSnapshot,
    boolean ignoresZodbState,
    boolean blobsOnly) {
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

  public GarbageOptions(long snapshotTid, boolean dryRun, boolean importedReferencesVerified) {
    this(snapshotTid, dryRun, importedReferencesVerified, false, false, false);
  }

  /** Returns the options of a caller that has done the checks of ZODB's pack. */
  public static GarbageOptions createForPack(long snapshotTid, boolean blobsOnly) {
    return new GarbageOptions(snapshotTid, false, true, true, true, blobsOnly);
  }

  public GarbageOptions withZodbStateIgnored(boolean enabled) {
    return new GarbageOptions(
        snapshotTid, dryRun, importedReferencesVerified, acceptsLaterSnapshot, enabled, blobsOnly);
  }

  public GarbageOptions withSnapshotTid(long tid) {
    return new GarbageOptions(
        tid, dryRun, importedReferencesVerified, acceptsLaterSnapshot, ignoresZodbState, blobsOnly);
  }

  public GarbageOptions withDryRun(boolean enabled) {
    return new GarbageOptions(
        snapshotTid,
        enabled,
        importedReferencesVerified,
        acceptsLaterSnapshot,
        ignoresZodbState,
        blobsOnly);
  }
}
