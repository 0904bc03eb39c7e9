package dev.tidemark.peers;

import dev.tidemark.testkit.checker.History;
import dev.tidemark.testkit.checker.HistoryEvent;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Checks histories that have commit IDs but no snapshot IDs. A read-only transaction is torn if the
 * versions that it read were never current together. An update is lost if its writer had not read
 * the version that it replaced.
 */
final class VersionCheck {
  private final Long2LongOpenHashMap commitIdsByWriteId = new Long2LongOpenHashMap();

  /** The IDs of the commits that wrote each object, in ascending order. */
  private final Long2ObjectMap<LongArrayList> commitIdsByOid = new Long2ObjectOpenHashMap<>();

  private final boolean countsTornReads;
  private long readerCount;
  private long tornCount;
  private long wrongAnswerCount;

  /**
   * Runs the check.
   *
   * @param countsTornReads whether the IDs order all commits, not only those of one object
   */
  VersionCheck(List<? extends History> histories, boolean countsTornReads) {
    this.countsTornReads = countsTornReads;
    histories.forEach(history -> history.forEachEvent(this::noteOutcome));
    histories.forEach(history -> history.forEachEvent(this::noteWrites));
    commitIdsByOid.values().forEach(commitIds -> commitIds.sort(null));
    histories.forEach(history -> history.forEachEvent(this::checkReads));
  }

  /** Torn reads do not count, because a peer without snapshots does not promise otherwise. */
  boolean hasViolation() {
    return wrongAnswerCount > 0;
  }

  String formatCounts() {
    return "Lost updates, and reads of corrupt, absent or unsaved versions: "
        + wrongAnswerCount
        + (countsTornReads
            ? "\nTorn read-only transactions: " + tornCount + " of " + readerCount
            : "");
  }

  private void noteOutcome(HistoryEvent event) {
    if (event instanceof HistoryEvent.Saved saved) {
      commitIdsByWriteId.put(saved.writeId(), saved.tid());
    } else if (event instanceof HistoryEvent.Anomaly) {
      wrongAnswerCount++;
    }
  }

  private void noteWrites(HistoryEvent event) {
    if (event instanceof HistoryEvent.Attempt attempt) {
      long commitId = commitIdsByWriteId.get(attempt.writeId());
      if (commitId != 0) {
        for (long oid : attempt.writtenOids()) {
          commitIdsByOid.computeIfAbsent(oid, _ -> new LongArrayList(1)).add(commitId);
        }
      }
    }
  }

  private void checkReads(HistoryEvent event) {
    if (!(event instanceof HistoryEvent.Attempt attempt)) {
      return;
    }
    long latestStart = 0;
    long earliestEnd = Long.MAX_VALUE;
    Long2LongOpenHashMap lastEndsByOid = new Long2LongOpenHashMap();
    for (int index = 0; index < attempt.readOids().length; index++) {
      long oid = attempt.readOids()[index];
      long start = commitIdsByWriteId.get(attempt.readWriteIds()[index]);
      long end = findEnd(oid, start);
      latestStart = Math.max(latestStart, start);
      earliestEnd = Math.min(earliestEnd, end);
      lastEndsByOid.put(oid, end);
    }
    long commitId = commitIdsByWriteId.get(attempt.writeId());
    if (commitId != 0) {
      for (long oid : attempt.writtenOids()) {
        if (lastEndsByOid.getOrDefault(oid, commitId) != commitId) {
          wrongAnswerCount++;
        }
      }
    } else if (!attempt.hasWrites()) {
      readerCount++;
      tornCount += latestStart >= earliestEnd ? 1 : 0;
    }
  }

  /** Returns the ID of the commit that replaced a version, and counts a version that none wrote. */
  private long findEnd(long oid, long start) {
    LongArrayList commitIds = commitIdsByOid.getOrDefault(oid, LongArrayList.of());
    int index = Arrays.binarySearch(commitIds.elements(), 0, commitIds.size(), start);
    if (index < 0) {
      wrongAnswerCount++;
      return Long.MAX_VALUE;
    }
    return index + 1 < commitIds.size() ? commitIds.getLong(index + 1) : Long.MAX_VALUE;
  }
}
