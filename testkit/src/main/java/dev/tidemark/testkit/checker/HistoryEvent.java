package dev.tidemark.testkit.checker;

/**
 * Something that a client sent or received. Times are readings of the history's monotonic clock.
 *
 * <p>A version is named by its write ID: a random number for each attempt to commit, which the
 * writer puts into every payload. The checker thus relies on no version metadata from the database.
 */
public sealed interface HistoryEvent {
  /** The write ID of a read that found no object. */
  long ABSENT = 0;

  /** Which commits a snapshot has to include. */
  enum Freshness {
    /** The client's own, those it had received, and all saved more than one lease ago. */
    DEFAULT,
    /** All saved before the transaction began. */
    LATEST,
    /** All in the histories: the transaction is part of the final read-back. */
    FINAL,
    /** None: the caller chose the snapshot. */
    HISTORICAL
  }

  /**
   * One execution of a transaction's body, recorded before its commit is sent.
   *
   * @param beginNanos a time before the transaction began
   * @param receivedTid the client's last TID at some time before the transaction began
   * @param lastReadNanos a time before the last successful read, or {@code beginNanos}
   * @param endNanos a time after the last read and before the commit was sent
   * @param readWriteIds what each of {@code readOids} returned, without reads of own writes
   * @param writeId the write ID in the payloads of {@code writtenOids}
   */
  record Attempt(
      Freshness freshness,
      long beginNanos,
      long receivedTid,
      long snapshotTid,
      long lastReadNanos,
      long endNanos,
      long[] readOids,
      long[] readWriteIds,
      long writeId,
      long[] writtenOids,
      long[] deletedOids)
      implements HistoryEvent {
    public boolean hasWrites() {
      return writtenOids.length + deletedOids.length > 0;
    }
  }

  /**
   * The client learned that an attempt was saved, at some time before {@code nanos}. An attempt
   * with neither this nor {@link NotSaved} is indeterminate, as after a client crash.
   */
  record Saved(long writeId, long tid, long nanos) implements HistoryEvent {}

  /** The client was told that an attempt was not saved. */
  record NotSaved(long writeId) implements HistoryEvent {}

  /** No byte from any server could reach the client during this whole interval. */
  record Disconnection(long startNanos, long endNanos) implements HistoryEvent {}

  /** A violation that the client's own data proves, such as a payload with a wrong checksum. */
  record Anomaly(Violation violation) implements HistoryEvent {}
}
