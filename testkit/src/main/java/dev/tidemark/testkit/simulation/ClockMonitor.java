package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.EntryCodec;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Checks the TID and the time of each commit against the true time when it is proposed, for as long
 * as only one server's wall clock has been wrong.
 */
final class ClockMonitor {
  static final long START_MICROS = 1_000_000_000;

  /** The tolerance between clocks, plus the longest transit of a reading and clock drift. */
  private static final long MAX_ERROR_MICROS = 2_000_000;

  private final Simulator simulator;
  private final Set<String> wrongHosts = new HashSet<>();

  private boolean restored;

  ClockMonitor(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Ends the checks, since a simulated restore moves TIDs far ahead. */
  void recordRestore() {
    restored = true;
  }

  void recordWrongClock(String host) {
    wrongHosts.add(host);
  }

  /** Checks an entry that {@code host} appends now. */
  void checkEntry(String host, byte[] entry) {
    // A standalone server cannot tell that its clock was wrong when it started.
    if (simulator.scenario.serverCount() == 1
        || simulator.scenario.wallClockFrozen()
        || restored
        || wrongHosts.size() > 1) {
      return;
    }
    for (Command command : EntryCodec.decode(entry).commands()) {
      switch (command) {
        case Command.Commit commit -> checkCommit(host, commit.tid(), commit.record());
        case Command.CommitStaged commit -> checkCommit(host, commit.tid(), commit.record());
        default -> {}
      }
    }
  }

  private void checkCommit(String host, long tid, CommitRecord record) {
    long trueMicros = START_MICROS + simulator.getNanos() / 1000;
    CommitTime time = Objects.requireNonNull(record.getTime());
    long errorMicros =
        Math.min(
            Math.abs(time.micros() - trueMicros), Math.abs(time.alternativeMicros() - trueMicros));
    if (tid > trueMicros + MAX_ERROR_MICROS || (time.isKnown() && errorMicros > MAX_ERROR_MICROS)) {
      simulator.reportViolation(
          "TID %s has %s at the true time %s".formatted(tid, time, trueMicros));
    }
    if (time.isKnown() && !time.isDisputed() && wrongHosts.contains(host)) {
      simulator.count(Coverage.DATED_DESPITE_WRONG_CLOCK);
    }
  }
}
