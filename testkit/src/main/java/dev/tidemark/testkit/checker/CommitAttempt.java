package dev.tidemark.testkit.checker;

import java.util.Locale;

/** A writing attempt, joined with its outcome. One thread at a time modifies it. */
final class CommitAttempt {
  enum State {
    SAVED,
    NOT_SAVED,
    INDETERMINATE
  }

  static final long NO_TID = Long.MAX_VALUE;

  final History history;
  final long writeId;
  final long snapshotTid;
  final long sendNanos;
  final long[] writtenOids;
  final long[] deletedOids;

  State state = State.INDETERMINATE;

  /** The acknowledged TID or, if indeterminate, the lowest snapshot that saw one of the writes. */
  long tid = NO_TID;

  long acknowledgedNanos;

  CommitAttempt(History history, HistoryEvent.Attempt attempt) {
    this.history = history;
    writeId = attempt.writeId();
    snapshotTid = attempt.snapshotTid();
    sendNanos = attempt.endNanos();
    writtenOids = attempt.writtenOids();
    deletedOids = attempt.deletedOids();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "write %016x (%s, snapshot %d, %s%s)",
        writeId,
        history.getName(),
        snapshotTid,
        state,
        tid == NO_TID ? "" : " at TID " + tid);
  }
}
