package dev.tidemark.testkit.checker;

import dev.tidemark.testkit.checker.HistoryEvent.Disconnection;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Everything in one history except its reads, which are too many to hold in memory. */
record HistorySummary(
    History history, List<CommitAttempt> attempts, List<Disconnection> disconnections) {

  static HistorySummary summarize(History history, ViolationLog violations) {
    Long2ObjectMap<CommitAttempt> attempts = new Long2ObjectOpenHashMap<>();
    List<HistoryEvent.Saved> saved = new ArrayList<>();
    LongArrayList notSaved = new LongArrayList();
    List<Disconnection> disconnections = new ArrayList<>();
    history.forEachEvent(
        event -> {
          switch (event) {
            case HistoryEvent.Attempt attempt -> {
              if (attempt.hasWrites()) {
                attempts.put(attempt.writeId(), new CommitAttempt(history, attempt));
              }
            }
            case HistoryEvent.Saved outcome -> saved.add(outcome);
            case HistoryEvent.NotSaved outcome -> notSaved.add(outcome.writeId());
            case Disconnection disconnection -> disconnections.add(disconnection);
            case HistoryEvent.Anomaly anomaly -> violations.add(anomaly.violation());
          }
        });
    notSaved.forEach(
        writeId -> getAttempt(history, attempts, writeId).state = CommitAttempt.State.NOT_SAVED);
    for (HistoryEvent.Saved outcome : saved) {
      CommitAttempt attempt = getAttempt(history, attempts, outcome.writeId());
      boolean repeated = attempt.state == CommitAttempt.State.SAVED && attempt.tid == outcome.tid();
      if (attempt.state != CommitAttempt.State.INDETERMINATE && !repeated) {
        violations.report(
            Violation.Kind.WRONG_OUTCOME,
            "%s was also reported as saved at TID %d",
            attempt,
            outcome.tid());
      }
      attempt.acknowledgedNanos =
          repeated ? Math.min(attempt.acknowledgedNanos, outcome.nanos()) : outcome.nanos();
      attempt.state = CommitAttempt.State.SAVED;
      attempt.tid = outcome.tid();
    }
    return new HistorySummary(history, List.copyOf(attempts.values()), disconnections);
  }

  Stream<CommitAttempt> streamSaved() {
    return attempts.stream().filter(attempt -> attempt.state == CommitAttempt.State.SAVED);
  }

  private static CommitAttempt getAttempt(
      History history, Long2ObjectMap<CommitAttempt> attempts, long writeId) {
    CommitAttempt attempt = attempts.get(writeId);
    if (attempt == null) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "History %s has an outcome but no attempt for write %016x",
              history.getName(),
              writeId));
    }
    return attempt;
  }
}
