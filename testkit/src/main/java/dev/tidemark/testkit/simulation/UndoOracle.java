package dev.tidemark.testkit.simulation;

import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks an undo (U1): no other commit depends on the undone ones, and it leaves what the history
 * would have left without them. It shares no logic with {@code UndoPlan}.
 */
final class UndoOracle {
  private final TrueHistory history;
  private final NavigableSet<Long> undoneTids;

  UndoOracle(TrueHistory history, NavigableSet<Long> undoneTids) {
    this.history = history;
    this.undoneTids = undoneTids;
  }

  /** Checks {@code undo} just before it is applied. */
  @Nullable String findViolation(Attempt undo) {
    NavigableMap<Long, Attempt> commits = history.listCommits(Long.MAX_VALUE);
    if (hasDependentCommit(commits, history::addsReference)) {
      return "U1: an undo is saved although another commit depends on the undone ones";
    }
    for (long tid : undoneTids) {
      Attempt undone = Objects.requireNonNull(commits.get(tid));
      for (long oid : undone.writes.keySet()) {
        byte[] envelope =
            undo.writes.containsKey(oid)
                ? undo.writes.get(oid)
                : findEnvelope(commits, oid, _ -> true);
        if (!Arrays.equals(envelope, findEnvelope(commits, oid, this::isKept))) {
          return "U1: an undo leaves a wrong version of object " + oid;
        }
      }
      for (MapAttempt map : undone.maps) {
        if (!hasExpectedEntries(commits, undo, map)) {
          return "U1: an undo leaves wrong entries in map " + map.rootOid;
        }
      }
    }
    return null;
  }

  /** A client may declare a reference that it only kept, so every listed one counts here. */
  boolean mayBeRefused(long snapshotTid) {
    return hasDependentCommit(history.listCommits(snapshotTid), (_, _) -> true);
  }

  private boolean isKept(long tid) {
    return !undoneTids.contains(tid);
  }

  private boolean hasDependentCommit(
      NavigableMap<Long, Attempt> commits, BiPredicate<Attempt, Long> addsReference) {
    for (long undoneTid : undoneTids) {
      Attempt undone = Objects.requireNonNull(commits.get(undoneTid));
      Predicate<Long> isDeleted =
          oid ->
              undone.writes.containsKey(oid)
                  && findEnvelope(commits, oid, _ -> true) != null
                  && findEnvelope(commits, oid, this::isKept) == null;
      for (Map.Entry<Long, Attempt> entry : commits.tailMap(undoneTid, false).entrySet()) {
        Attempt later = entry.getValue();
        if (isKept(entry.getKey())
            && (!Collections.disjoint(undone.writes.keySet(), later.writes.keySet())
                || later.maps.stream()
                    .anyMatch(map -> undone.maps.stream().anyMatch(map::sharesWrittenKey))
                || later
                    .streamTargets()
                    .anyMatch(oid -> isDeleted.test(oid) && addsReference.test(later, oid)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns what the last included commit that wrote {@code oid} left. */
  private static byte @Nullable [] findEnvelope(
      NavigableMap<Long, Attempt> commits, long oid, LongPredicate isIncluded) {
    for (Map.Entry<Long, Attempt> entry : commits.reversed().entrySet()) {
      if (isIncluded.test(entry.getKey()) && entry.getValue().writes.containsKey(oid)) {
        return entry.getValue().writes.get(oid);
      }
    }
    return null;
  }

  /** A negated addition leaves a count of 0 where there was no entry. */
  private boolean hasExpectedEntries(
      NavigableMap<Long, Attempt> commits, Attempt undo, MapAttempt undone) {
    NavigableMap<Integer, Long> expected = new TreeMap<>();
    for (Map.Entry<Long, Attempt> entry : commits.entrySet()) {
      expected =
          isKept(entry.getKey())
              ? applyWrites(entry.getValue(), undone.rootOid, expected)
              : expected;
    }
    Map<Integer, Long> actual =
        applyWrites(undo, undone.rootOid, history.maps.getEntries(undone.rootOid, Long.MAX_VALUE));
    for (int key :
        Stream.concat(undone.replacedKeys.stream(), undone.additions.keySet().stream()).toList()) {
      Long absentValue = MapTransaction.isCounter(key) ? 0L : null;
      if (!Objects.equals(
          actual.getOrDefault(key, absentValue), expected.getOrDefault(key, absentValue))) {
        return false;
      }
    }
    return true;
  }

  private static NavigableMap<Integer, Long> applyWrites(
      Attempt attempt, long rootOid, NavigableMap<Integer, Long> entries) {
    return attempt.maps.stream()
        .filter(map -> map.rootOid == rootOid)
        .findFirst()
        .map(map -> map.applyTo(entries))
        .orElse(entries);
  }
}
