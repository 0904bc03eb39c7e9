package dev.tidemark.benchmark.promises;

import dev.tidemark.benchmark.promises.Event.Attempt;
import dev.tidemark.benchmark.promises.Event.Begin;
import dev.tidemark.benchmark.promises.Event.Conflict;
import dev.tidemark.benchmark.promises.Event.DiskFull;
import dev.tidemark.benchmark.promises.Event.Failure;
import dev.tidemark.benchmark.promises.Event.Invalidation;
import dev.tidemark.benchmark.promises.Event.Outcome;
import dev.tidemark.benchmark.promises.Event.Reads;
import dev.tidemark.benchmark.promises.Event.Sent;
import dev.tidemark.benchmark.promises.Event.Source;
import dev.tidemark.benchmark.promises.Event.Statistics;
import dev.tidemark.benchmark.promises.Event.Version;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Checks a record against the promises of docs/consistency.md. The first pass builds the history of
 * saved commits, and the second compares every event with it. Both may use several threads.
 */
final class PromiseChecker {
  private static final long LEASE_MICROS = 3_000_000;

  /** docs/operations.md: once a full disk has space, commits resume within a second. */
  private static final long DISK_RECOVERY_MICROS = 1_000_000;

  /** That second, and 2 s for the commit itself under load. */
  private static final long RESUME_TIMEOUT_MICROS = DISK_RECOVERY_MICROS + 2_000_000;

  private static final long MIN_REPORTED_GAP_MICROS = 250_000;
  private static final int MAX_EXAMPLE_COUNT = 3;
  private static final Set<String> EXPECTED_EXCEPTIONS =
      Set.of("UnavailableException", "CommitOutcomeUnknownException", "ConflictException");

  enum Rule {
    P1_SAVED_COMMIT_SURVIVES,
    P2_READ_MATCHES_SNAPSHOT,
    P2_BALANCES_ADD_UP,
    P3_SNAPSHOT_INCLUDES_KNOWN_COMMITS,
    P4_NO_LOST_UPDATE,
    P4_CONFLICT_HAS_RECEIVED_WINNER,
    P5_NO_READ_WITHOUT_LEASE,
    P6_SNAPSHOT_WITHIN_LEASE,
    P6_LATEST_INCLUDES_ALL,
    P7_ONE_TRUE_OUTCOME,
    TIDS_INCREASE,
    OIDS_ARE_NEW,
    CHECKED_OBJECTS_UNCHANGED,
    BEGIN_AT_IS_EXACT,
    INVALIDATIONS_MATCH_COMMITS,
    RESTORE_IS_EXACT,
    CACHE_IS_KEPT,
    REFUSED_ONLY_WHILE_DISK_IS_FULL,
    FULL_DISK_REFUSES_COMMITS,
    READS_CONTINUE_ON_FULL_DISK,
    COMMITS_RESUME_AFTER_FULL_DISK,
    ONLY_EXPECTED_EXCEPTIONS
  }

  record Period(long startMicros, long endMicros) {}

  /**
   * The faults that change what a client may receive.
   *
   * @param outages throughout each, no client of the record could reach a majority of the servers
   * @param fullDisks each starts before a majority's disks were filled, and ends once they had
   *     space
   */
  record Faults(List<Period> outages, List<Period> fullDisks) {}

  private final Map<Long, Attempt> attempts = new ConcurrentHashMap<>();
  private final Map<Long, Outcome> outcomes = new ConcurrentHashMap<>();
  private final Set<Long> recordedOids = ConcurrentHashMap.newKeySet();
  private final Map<Long, Integer> invalidationHashesByTid = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  private final Map<Rule, LongAdder> checkCounts = new ConcurrentHashMap<>();
  private final Map<Rule, AtomicLong> violationCounts = new ConcurrentHashMap<>();
  private final Queue<String> examples = new ConcurrentLinkedQueue<>();
  private final Set<Period> fullDisksWithRefusal = ConcurrentHashMap.newKeySet();
  private final Set<Period> fullDisksWithRead = ConcurrentHashMap.newKeySet();
  private final Set<Period> fullDisksWithLaterCommit = ConcurrentHashMap.newKeySet();
  private final Faults faults;
  private final SavedCommits commits;

  /** Runs the check. {@code record} passes all events to its argument, and is called twice. */
  PromiseChecker(Consumer<Consumer<Event>> record, Faults faults) {
    this.faults = faults;
    record.accept(this::collectEvent);
    commits = new SavedCommits(attempts, outcomes.values());
    record.accept(this::checkEvent);
    faults.fullDisks().forEach(this::checkFullDisk);
  }

  Set<Rule> getViolatedRules() {
    return Set.copyOf(violationCounts.keySet());
  }

  String formatReport() {
    StringBuilder report = new StringBuilder();
    new TreeMap<>(counts).forEach((name, count) -> report.append(name + ": " + count + "\n"));
    report.append("Seconds without a commit, by start:");
    commits
        .findCommitGaps(MIN_REPORTED_GAP_MICROS)
        .forEach(
            (startMicros, lengthMicros) ->
                report.append(
                    String.format(
                        Locale.ROOT,
                        " %s=%.2f",
                        Instant.ofEpochSecond(startMicros / 1_000_000),
                        lengthMicros / 1e6)));
    for (Rule rule : Rule.values()) {
      report.append(
          "\n%-36s %12s checks %8s violations"
              .formatted(
                  rule,
                  checkCounts.getOrDefault(rule, new LongAdder()),
                  violationCounts.getOrDefault(rule, new AtomicLong())));
    }
    examples.forEach(example -> report.append("\n" + example));
    return report.toString();
  }

  private void collectEvent(Event event) {
    if (event instanceof Attempt attempt) {
      attempts.put(attempt.attemptId(), attempt);
      recordedOids.addAll(attempt.listWrittenOids());
    } else if (event instanceof Outcome outcome) {
      outcomes.merge(
          outcome.attemptId(),
          outcome,
          (first, second) -> first.micros() <= second.micros() ? first : second);
    }
  }

  private void checkEvent(Event event) {
    switch (event) {
      case Reads reads -> checkReads(reads);
      case Attempt attempt -> checkAttempt(attempt);
      case Sent _ -> addCount("Commit IDs", 1);
      case Outcome outcome -> checkOutcome(outcome);
      case Conflict conflict -> checkConflict(conflict);
      case DiskFull refusal -> checkRefusal(refusal);
      case Invalidation invalidation -> checkInvalidation(invalidation);
      case Failure failure -> {
        addCount(failure.type(), 1);
        checkRule(
            Rule.ONLY_EXPECTED_EXCEPTIONS, EXPECTED_EXCEPTIONS.contains(failure.type()), failure);
      }
      case Statistics statistics -> {
        addCount("Caches reopened with entries", Long.signum(statistics.openingEntryCount()));
        addCount("Cache hits", statistics.hitCount());
        addCount("Cache misses", statistics.missCount());
        addCount("Load replies that crossed an invalidation", statistics.crossedReplyCount());
        addCount("Reconnections", statistics.reconnectionCount());
        checkRule(
            Rule.CACHE_IS_KEPT,
            statistics.cacheResetCount() + statistics.cacheFaultCount() == 0,
            statistics);
      }
    }
  }

  private void checkReads(Reads reads) {
    Begin begin = reads.begin();
    addCount("Objects read, " + begin.source(), reads.versions().size());
    reads.versions().forEach(version -> checkVersion(begin, version));
    long balanceSum = reads.versions().stream().mapToLong(Version::balance).sum();
    checkRule(Rule.P2_BALANCES_ADD_UP, balanceSum == 0, begin);
    if (begin.source() == Source.RESTORED) {
      return;
    }
    checkSnapshot(begin);
    noteReadOnFullDisk(reads);
    // A read is allowed if the lease was valid at any time during the call.
    long leaseStartMicros = reads.readMicros() - LEASE_MICROS;
    boolean current = reads.watermarkTid() >= commits.getHighestTidBefore(leaseStartMicros);
    boolean duringOutage =
        faults.outages().stream()
            .anyMatch(
                outage ->
                    leaseStartMicros > outage.startMicros()
                        && reads.returnMicros() < outage.endMicros());
    checkRule(Rule.P5_NO_READ_WITHOUT_LEASE, current && !duringOutage, begin, reads.readMicros());
  }

  private void checkSnapshot(Begin begin) {
    long snapshotTid = begin.snapshotTid();
    if (begin.source() == Source.AT) {
      checkRule(Rule.BEGIN_AT_IS_EXACT, snapshotTid == begin.minimumTid(), begin);
      return;
    }
    checkRule(Rule.P3_SNAPSHOT_INCLUDES_KNOWN_COMMITS, snapshotTid >= begin.minimumTid(), begin);
    boolean latest = begin.source() == Source.LATEST || begin.source() == Source.FINAL;
    long requiredTid =
        commits.getHighestTidBefore(begin.beginMicros() - (latest ? 0 : LEASE_MICROS));
    checkRule(
        latest ? Rule.P6_LATEST_INCLUDES_ALL : Rule.P6_SNAPSHOT_WITHIN_LEASE,
        snapshotTid >= requiredTid,
        begin,
        requiredTid);
  }

  private void checkVersion(Begin begin, Version version) {
    NavigableMap<Long, Long> writers = commits.getWriters(version.oid());
    Map.Entry<Long, Long> expected =
        Objects.requireNonNullElse(
            writers.floorEntry(begin.snapshotTid()), Map.entry(0L, Event.NONE));
    boolean matches = version.attemptId() == expected.getValue();
    if (begin.source() == Source.RESTORED) {
      // A restore may give new TIDs to objects.
      checkRule(Rule.RESTORE_IS_EXACT, matches, begin, version, expected);
      return;
    }
    // An open range says nothing about later commits; a closed one must not outlast the version.
    long nextTid =
        Objects.requireNonNullElse(writers.higherKey(begin.snapshotTid()), Long.MAX_VALUE);
    boolean rangeIsTrue =
        version.startTid() == expected.getKey()
            && version.endTid() > begin.snapshotTid()
            && (version.endTid() == Long.MAX_VALUE || version.endTid() <= nextTid);
    Rule rule =
        begin.source() == Source.FINAL
            ? Rule.P1_SAVED_COMMIT_SURVIVES
            : Rule.P2_READ_MATCHES_SNAPSHOT;
    checkRule(rule, matches && rangeIsTrue, begin, version, expected);
  }

  private void checkAttempt(Attempt attempt) {
    Outcome outcome = outcomes.get(attempt.attemptId());
    checkRule(Rule.P7_ONE_TRUE_OUTCOME, outcome != null, attempt);
    if (outcome == null || outcome.tid() == Event.NONE) {
      return;
    }
    long tid = outcome.tid();
    addCount("Saved commits", 1);
    noteCommitAfterFullDisk(attempt, outcome);
    checkRule(
        Rule.TIDS_INCREASE,
        attempt.equals(commits.getAttemptsByTid().get(tid))
            && tid > attempt.snapshotTid()
            && tid > commits.getHighestTidBefore(attempt.commitMicros()),
        outcome);
    for (long oid : attempt.listWrittenOids()) {
      checkRule(
          Rule.P4_NO_LOST_UPDATE, !hasChanged(oid, attempt.snapshotTid(), tid - 1), outcome, oid);
    }
    for (long oid : attempt.checkedOids()) {
      checkRule(
          Rule.CHECKED_OBJECTS_UNCHANGED,
          !hasChanged(oid, attempt.snapshotTid(), tid - 1),
          outcome,
          oid);
    }
    for (long oid : attempt.createdOids()) {
      checkRule(Rule.OIDS_ARE_NEW, !hasChanged(oid, 0, tid - 1), outcome, oid);
    }
  }

  private void checkOutcome(Outcome outcome) {
    addCount(
        "Outcomes of " + outcome.call() + (outcome.tid() == Event.NONE ? ", unsaved" : ", saved"),
        1);
    Outcome first = Objects.requireNonNull(outcomes.get(outcome.attemptId()));
    checkRule(Rule.P7_ONE_TRUE_OUTCOME, outcome.tid() == first.tid(), first, outcome);
  }

  private void checkConflict(Conflict conflict) {
    long snapshotTid = Objects.requireNonNull(attempts.get(conflict.attemptId())).snapshotTid();
    checkRule(
        Rule.P4_CONFLICT_HAS_RECEIVED_WINNER,
        conflict.oids().stream()
            .anyMatch(oid -> hasChanged(oid, snapshotTid, conflict.watermarkTid())),
        conflict,
        snapshotTid);
  }

  /** The attempt counts as unsaved, so the other rules report any read or invalidation of it. */
  private void checkRefusal(DiskFull refusal) {
    long commitMicros = Objects.requireNonNull(attempts.get(refusal.attemptId())).commitMicros();
    // The server decided at some time between commitMicros and refusal.micros().
    List<Period> overlappingPeriods =
        faults.fullDisks().stream()
            .filter(period -> refusal.micros() >= period.startMicros())
            .filter(period -> commitMicros <= period.endMicros() + DISK_RECOVERY_MICROS)
            .toList();
    fullDisksWithRefusal.addAll(overlappingPeriods);
    checkRule(
        Rule.REFUSED_ONLY_WHILE_DISK_IS_FULL, !overlappingPeriods.isEmpty(), refusal, commitMicros);
    Outcome outcome = outcomes.get(refusal.attemptId());
    checkRule(Rule.P7_ONE_TRUE_OUTCOME, outcome != null && outcome.tid() == Event.NONE, refusal);
  }

  private void checkFullDisk(Period period) {
    checkRule(Rule.FULL_DISK_REFUSES_COMMITS, fullDisksWithRefusal.contains(period), period);
    checkRule(Rule.READS_CONTINUE_ON_FULL_DISK, fullDisksWithRead.contains(period), period);
    checkRule(
        Rule.COMMITS_RESUME_AFTER_FULL_DISK, fullDisksWithLaterCommit.contains(period), period);
  }

  /** Only {@code beginLatest} shows that the servers answer; other reads may be cache hits. */
  private void noteReadOnFullDisk(Reads reads) {
    for (Period period : faults.fullDisks()) {
      long earliestMicros = Math.max(period.startMicros(), period.endMicros() - LEASE_MICROS);
      if (reads.begin().source() == Source.LATEST
          && reads.begin().beginMicros() >= earliestMicros
          && reads.returnMicros() <= period.endMicros()) {
        fullDisksWithRead.add(period);
      }
    }
  }

  private void noteCommitAfterFullDisk(Attempt attempt, Outcome outcome) {
    for (Period period : faults.fullDisks()) {
      if (attempt.commitMicros() > period.endMicros()
          && outcome.micros() <= period.endMicros() + RESUME_TIMEOUT_MICROS) {
        fullDisksWithLaterCommit.add(period);
      }
    }
  }

  /** Another workload's commit must avoid the recorded objects, and all its reports must agree. */
  private void checkInvalidation(Invalidation invalidation) {
    Attempt attempt = commits.getAttemptsByTid().get(invalidation.tid());
    Long nextTid = commits.getAttemptsByTid().higherKey(invalidation.previousTid());
    checkRule(
        Rule.INVALIDATIONS_MATCH_COMMITS,
        invalidation.tid() > invalidation.previousTid()
            && (nextTid == null || nextTid >= invalidation.tid())
            && (attempt == null
                ? invalidation.oids().stream().noneMatch(recordedOids::contains)
                : invalidation.oids().equals(attempt.listWrittenOids()))
            && invalidationHashesByTid
                .computeIfAbsent(invalidation.tid(), _ -> invalidation.hashCode())
                .equals(invalidation.hashCode()),
        invalidation);
  }

  /** Returns whether a commit in {@code (afterTid, throughTid]} wrote {@code oid}. */
  private boolean hasChanged(long oid, long afterTid, long throughTid) {
    Long changeTid = commits.getWriters(oid).higherKey(afterTid);
    return changeTid != null && changeTid <= throughTid;
  }

  private void addCount(String name, long count) {
    counts.computeIfAbsent(name, _ -> new LongAdder()).add(count);
  }

  private void checkRule(Rule rule, boolean holds, Object... evidence) {
    checkCounts.computeIfAbsent(rule, _ -> new LongAdder()).increment();
    if (!holds
        && violationCounts.computeIfAbsent(rule, _ -> new AtomicLong()).incrementAndGet()
            <= MAX_EXAMPLE_COUNT) {
      examples.add(rule + " " + Arrays.toString(evidence));
    }
  }
}
