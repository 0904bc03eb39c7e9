package dev.tidemark.testkit.checker;

import dev.tidemark.testkit.checker.CommitAttempt.State;
import dev.tidemark.testkit.checker.HistoryEvent.Attempt;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.Violation.Kind;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Checks what clients sent and received against P1 to P7. It uses no code of the product.
 *
 * <p>The saved commits, ordered by TID, give each object's chain of versions; a writer whose
 * snapshot lacks its predecessor in a chain has lost an update. Every read is then compared with
 * the chain. Memory grows with the writes only, because the reads are streamed.
 *
 * <p>Two things may be missing from the histories:
 *
 * <ul>
 *   <li>An object's version from before the first recorded write. All reads of it must agree.
 *   <li>An attempt's outcome. The attempt counts as saved at the lowest snapshot that saw one of
 *       its writes. That is exact provided that every writer first reads what it overwrites.
 * </ul>
 */
public final class HistoryChecker {
  private final long leaseNanos;
  private final ViolationLog violations = new ViolationLog();
  private final Long2ObjectMap<CommitAttempt> attemptsByWriteId = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<VersionChain> chains = new Long2ObjectOpenHashMap<>();
  private final Map<Long, Long> initialWriteIds = new ConcurrentHashMap<>();
  private final LongAdder transactionCount = new LongAdder();
  private final LongAdder readCount = new LongAdder();
  private final LongAdder finalReadCount = new LongAdder();
  private final LongAdder skippedReadCount = new LongAdder();
  private long lastSavedTid;

  private HistoryChecker(Duration lease) {
    leaseNanos = lease.toNanos();
  }

  /**
   * Checks the histories of all clients that wrote to one database. If any of them holds a {@link
   * Freshness#FINAL} transaction, the read-back must cover every object of a saved commit.
   */
  public static CheckResult check(List<? extends History> histories, Duration lease) {
    return new HistoryChecker(lease).checkAll(histories);
  }

  /** Returns in ascending order the OIDs that any attempt wrote, which the read-back must cover. */
  public static long[] collectWrittenOids(List<? extends History> histories) {
    LongSet oids = new LongOpenHashSet();
    histories.parallelStream()
        .forEach(
            history -> {
              LongArrayList written = new LongArrayList();
              history.forEachEvent(
                  event -> {
                    if (event instanceof Attempt attempt) {
                      written.addElements(written.size(), attempt.writtenOids());
                      written.addElements(written.size(), attempt.deletedOids());
                    }
                  });
              synchronized (oids) {
                written.forEach(oids::add);
              }
            });
    return oids.longStream().sorted().toArray();
  }

  private CheckResult checkAll(List<? extends History> histories) {
    List<HistorySummary> summaries =
        histories.parallelStream().map(each -> HistorySummary.summarize(each, violations)).toList();
    summaries.forEach(
        summary -> summary.attempts().forEach(each -> attemptsByWriteId.put(each.writeId, each)));
    inferOutcomes(histories);
    buildChains();
    Map<String, SavedTimeline> timelines = SavedTimeline.buildAll(summaries);
    summaries.parallelStream()
        .forEach(
            summary ->
                checkHistory(
                    summary,
                    Objects.requireNonNull(timelines.get(summary.history().getClockId()))));
    if (finalReadCount.sum() > 0) {
      checkReadBackCoverage();
    }
    return new CheckResult(
        transactionCount.sum(),
        readCount.sum(),
        countAttempts(State.SAVED),
        countAttempts(State.NOT_SAVED),
        countAttempts(State.INDETERMINATE),
        finalReadCount.sum(),
        skippedReadCount.sum(),
        summaries.stream().mapToLong(summary -> summary.disconnections().size()).sum(),
        violations.getCounts(),
        violations.getExamples());
  }

  private long countAttempts(State state) {
    return attemptsByWriteId.values().stream().filter(each -> each.state == state).count();
  }

  private void inferOutcomes(List<? extends History> histories) {
    if (countAttempts(State.INDETERMINATE) == 0) {
      return;
    }
    histories.parallelStream().forEach(history -> history.forEachEvent(this::noteObservedWrites));
  }

  private void noteObservedWrites(HistoryEvent event) {
    if (event instanceof Attempt reader) {
      for (long writeId : reader.readWriteIds()) {
        CommitAttempt writer = attemptsByWriteId.get(writeId);
        if (writer != null && writer.state == State.INDETERMINATE) {
          synchronized (writer) {
            writer.tid = Math.min(writer.tid, reader.snapshotTid());
          }
        }
      }
    }
  }

  private void buildChains() {
    CommitAttempt[] attempts = attemptsByWriteId.values().toArray(CommitAttempt[]::new);
    Arrays.parallelSort(attempts, Comparator.comparingLong(each -> each.tid));
    for (CommitAttempt attempt : attempts) {
      if (attempt.state == State.INDETERMINATE) {
        for (long oid : attempt.deletedOids) {
          VersionChain chain = chains.computeIfAbsent(oid, _ -> new VersionChain());
          chain.lastCertainTid = Math.min(chain.lastCertainTid, attempt.snapshotTid);
        }
      }
      if (attempt.tid == CommitAttempt.NO_TID) {
        continue;
      }
      if (attempt.tid <= attempt.snapshotTid) {
        violations.report(Kind.TID_ORDER, "%s is not above its own snapshot", attempt);
      }
      if (attempt.state == State.SAVED) {
        if (attempt.tid == lastSavedTid) {
          violations.report(Kind.TID_ORDER, "%s shares its TID with another commit", attempt);
        }
        lastSavedTid = attempt.tid;
        for (long oid : attempt.deletedOids) {
          appendVersion(attempt, oid, HistoryEvent.ABSENT);
        }
      }
      for (long oid : attempt.writtenOids) {
        appendVersion(attempt, oid, attempt.writeId);
      }
    }
  }

  private void appendVersion(CommitAttempt attempt, long oid, long writeId) {
    VersionChain chain = chains.computeIfAbsent(oid, _ -> new VersionChain());
    int last = chain.getLength() - 1;
    if (last >= 0 && chain.getTid(last) > attempt.snapshotTid) {
      violations.report(
          Kind.LOST_UPDATE,
          "%s overwrote object %d, which changed after its snapshot, at TID %d",
          attempt,
          oid,
          chain.getTid(last));
    }
    chain.append(attempt.tid, writeId);
  }

  private void checkHistory(HistorySummary summary, SavedTimeline timeline) {
    RunningMaximum ownTids =
        new RunningMaximum(summary.streamSaved(), each -> each.acknowledgedNanos, each -> each.tid);
    String name = summary.history().getName();
    summary
        .history()
        .forEachEvent(
            event -> {
              if (event instanceof Attempt attempt) {
                transactionCount.increment();
                checkFreshness(name, attempt, ownTids, timeline);
                summary.disconnections().forEach(each -> checkRefusal(name, attempt, each));
                checkReads(name, attempt);
              }
            });
  }

  private void checkFreshness(
      String name, Attempt attempt, RunningMaximum ownTids, SavedTimeline timeline) {
    if (attempt.freshness() == Freshness.HISTORICAL) {
      return;
    }
    requireTid(
        Kind.MISSED_OWN_COMMIT, name, attempt, ownTids.getMaximumBelow(attempt.beginNanos()));
    requireTid(Kind.MISSED_INVALIDATION, name, attempt, attempt.receivedTid());
    if (attempt.freshness() == Freshness.FINAL) {
      requireTid(Kind.LOST_COMMIT, name, attempt, lastSavedTid);
    } else {
      long allowedLagNanos = attempt.freshness() == Freshness.LATEST ? 0 : leaseNanos;
      long requiredTid = timeline.getHighestTidBefore(attempt.beginNanos() - allowedLagNanos);
      requireTid(Kind.STALE_SNAPSHOT, name, attempt, requiredTid);
    }
  }

  private void requireTid(Kind kind, String name, Attempt attempt, long requiredTid) {
    if (attempt.snapshotTid() < requiredTid) {
      violations.report(
          kind,
          "%s began a %s transaction at snapshot %d, which lacks TID %d",
          name,
          attempt.freshness(),
          attempt.snapshotTid(),
          requiredTid);
    }
  }

  private void checkRefusal(String name, Attempt attempt, HistoryEvent.Disconnection interval) {
    long elapsedNanos = attempt.lastReadNanos() - interval.startNanos();
    if (elapsedNanos > leaseNanos && attempt.endNanos() < interval.endNanos()) {
      violations.report(
          Kind.READ_WHILE_DISCONNECTED,
          "%s read at snapshot %d, %d ms after it was disconnected",
          name,
          attempt.snapshotTid(),
          TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
    }
  }

  private void checkReads(String name, Attempt attempt) {
    long[] oids = attempt.readOids();
    boolean isFinal = attempt.freshness() == Freshness.FINAL;
    (isFinal ? finalReadCount : readCount).add(oids.length);
    for (int index = 0; index < oids.length; index++) {
      long oid = oids[index];
      long actual = attempt.readWriteIds()[index];
      VersionChain chain = chains.get(oid);
      if (chain != null && isFinal) {
        chain.readBack = true;
      }
      if (chain != null
          && actual == HistoryEvent.ABSENT
          && attempt.snapshotTid() > chain.lastCertainTid) {
        skippedReadCount.increment();
        continue;
      }
      int version = chain == null ? -1 : chain.findVersion(attempt.snapshotTid());
      if (chain != null && version >= 0) {
        if (actual != chain.getWriteId(version)) {
          reportWrongRead(name, attempt, oid, actual, chain.getWriteId(version));
        }
      } else if (attemptsByWriteId.containsKey(actual)) {
        reportWrongRead(name, attempt, oid, actual, HistoryEvent.ABSENT);
      } else {
        long expected = initialWriteIds.computeIfAbsent(oid, _ -> actual);
        if (actual != expected) {
          reportWrongRead(name, attempt, oid, actual, expected);
        }
      }
    }
  }

  private void reportWrongRead(String name, Attempt reader, long oid, long actual, long expected) {
    CommitAttempt writer = attemptsByWriteId.get(actual);
    Kind kind;
    if (writer != null && writer.state == State.NOT_SAVED) {
      kind = Kind.WRONG_OUTCOME;
    } else if (reader.freshness() == Freshness.FINAL) {
      kind = Kind.LOST_COMMIT;
    } else if ((writer != null && writer.tid > reader.snapshotTid())
        || Arrays.stream(reader.readWriteIds()).anyMatch(writeId -> writeId == expected)) {
      kind = Kind.TORN_SNAPSHOT;
    } else {
      kind = Kind.STALE_READ;
    }
    violations.report(
        kind,
        "%s read object %d at snapshot %d and got %s instead of %s",
        name,
        oid,
        reader.snapshotTid(),
        describeWrite(actual),
        describeWrite(expected));
  }

  private String describeWrite(long writeId) {
    if (writeId == HistoryEvent.ABSENT) {
      return "no recorded version";
    }
    CommitAttempt writer = attemptsByWriteId.get(writeId);
    return writer != null
        ? writer.toString()
        : String.format(Locale.ROOT, "unrecorded write %016x", writeId);
  }

  private void checkReadBackCoverage() {
    for (Long2ObjectMap.Entry<VersionChain> entry : chains.long2ObjectEntrySet()) {
      if (!entry.getValue().readBack) {
        violations.report(Kind.LOST_COMMIT, "object %d was not read back", entry.getLongKey());
      }
    }
  }
}
