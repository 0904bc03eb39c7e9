package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.LogPosition;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that all servers apply the same entries, which shows a lost commit at once (P1). */
final class LogMonitor {
  private record AppliedEntry(long term, int checksum) {}

  private final Simulator simulator;
  private final NavigableMap<Long, AppliedEntry> entriesByIndex = new TreeMap<>();

  LogMonitor(Simulator simulator) {
    this.simulator = simulator;
  }

  void checkEntry(String serverName, LogPosition position, byte[] entry) {
    AppliedEntry actual = new AppliedEntry(position.term(), Arrays.hashCode(entry));
    // Indexes have gaps, so an entry may also appear where the others had none.
    Map.Entry<Long, AppliedEntry> expected = entriesByIndex.ceilingEntry(position.index());
    if (expected == null) {
      entriesByIndex.put(position.index(), actual);
    } else if (expected.getKey() != position.index() || !expected.getValue().equals(actual)) {
      simulator.reportViolation(
          "P1: %s applies %s, but the committed log continues with index %s of term %s"
              .formatted(serverName, position, expected.getKey(), expected.getValue().term()));
    }
  }

  boolean wasApplied(LogPosition position) {
    AppliedEntry applied = entriesByIndex.get(position.index());
    return applied != null && applied.term() == position.term();
  }

  /** Forgets the entries after {@code index}, where another history begins. */
  void clearEntriesAfter(long index) {
    entriesByIndex.tailMap(index, false).clear();
  }
}
