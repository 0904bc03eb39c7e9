package dev.tidemark.benchmark.promises;

import dev.tidemark.benchmark.promises.Event.Attempt;
import dev.tidemark.benchmark.promises.Event.Outcome;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The history that the recorded outcomes imply. It is immutable after construction. */
final class SavedCommits {
  private final NavigableMap<Long, Attempt> attemptsByTid = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, Long>> writersByOid = new HashMap<>();
  private final NavigableMap<Long, Long> highestTidByMicros = new TreeMap<>();

  /** {@code outcomes} holds the earliest outcome of each attempt. */
  SavedCommits(Map<Long, Attempt> attempts, Collection<Outcome> outcomes) {
    List<Outcome> savedOutcomes =
        outcomes.stream()
            .filter(outcome -> outcome.tid() != Event.NONE)
            .sorted(Comparator.comparingLong(Outcome::micros))
            .toList();
    long highestTid = 0;
    for (Outcome outcome : savedOutcomes) {
      Attempt attempt = Objects.requireNonNull(attempts.get(outcome.attemptId()));
      attemptsByTid.put(outcome.tid(), attempt);
      for (long oid : attempt.listWrittenOids()) {
        writersByOid
            .computeIfAbsent(oid, _ -> new TreeMap<>())
            .put(
                outcome.tid(),
                attempt.deletedOids().contains(oid) ? Event.NONE : attempt.attemptId());
      }
      highestTid = Math.max(highestTid, outcome.tid());
      highestTidByMicros.put(outcome.micros(), highestTid);
    }
  }

  NavigableMap<Long, Attempt> getAttemptsByTid() {
    return attemptsByTid;
  }

  /** Maps each TID that changed {@code oid} to its attempt, or to {@code NONE} for a delete. */
  NavigableMap<Long, Long> getWriters(long oid) {
    return writersByOid.getOrDefault(oid, Collections.emptyNavigableMap());
  }

  /** Returns the highest TID that a client knew to be saved before {@code micros}, or 0. */
  long getHighestTidBefore(long micros) {
    Map.Entry<Long, Long> entry = highestTidByMicros.lowerEntry(micros);
    return entry == null ? 0 : entry.getValue();
  }

  /** Returns the start and length, in microseconds, of each longer period without a new outcome. */
  Map<Long, Long> findCommitGaps(long minimumMicros) {
    Map<Long, Long> gaps = new TreeMap<>();
    long previousMicros = Long.MAX_VALUE;
    for (long micros : highestTidByMicros.keySet()) {
      if (micros - previousMicros >= minimumMicros) {
        gaps.put(previousMicros, micros - previousMicros);
      }
      previousMicros = micros;
    }
    return gaps;
  }
}
