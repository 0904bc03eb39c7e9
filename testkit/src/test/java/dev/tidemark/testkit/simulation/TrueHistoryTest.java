package dev.tidemark.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the oracle reports planted violations. */
class TrueHistoryTest {
  private static final long OID = 7;

  private final Simulator simulator = new Simulator(0, null);
  private final TrueHistory history = new TrueHistory(simulator);

  private Attempt createAttempt(long snapshotTid) {
    Attempt attempt = history.createAttempt(snapshotTid);
    attempt.writes.put(OID, attempt.createEnvelope(OID, 0));
    attempt.finishRequested = true;
    return attempt;
  }

  private static Attempt applyCommit(TrueHistory target, long tid, Attempt attempt) {
    target.recordCommit(tid, List.of(new Write(OID, Write.BLIND, attempt.writes.get(OID))));
    return attempt;
  }

  @Test
  void staleReadIsReported() {
    Attempt first = applyCommit(history, 1, createAttempt(0));
    applyCommit(history, 2, createAttempt(1));
    Version version = new Version(OID, 1, Version.OPEN, first.writes.get(OID));
    history.checkRead("reader", OID, 1, version);
    assertThat(simulator.getViolation()).isNull();

    history.checkRead("reader", OID, 2, version);
    assertThat(simulator.getViolation()).hasMessageStartingWith("P2");
  }

  @Test
  void lostUpdateIsReported() {
    applyCommit(history, 1, createAttempt(0));
    applyCommit(history, 2, createAttempt(0));

    assertThat(simulator.getViolation()).hasMessageStartingWith("P4");
  }

  @Test
  void replayIsAcceptedButASecondTidIsReported() {
    Attempt attempt = applyCommit(history, 1, createAttempt(0));
    applyCommit(history, 1, attempt);
    assertThat(simulator.getViolation()).isNull();

    applyCommit(history, 2, attempt);
    assertThat(simulator.getViolation()).hasMessageContaining("applied twice");
  }

  @Test
  void commitAfterANotSavedAnswerIsReported() {
    Attempt attempt = createAttempt(0);
    attempt.reportedNotSaved = true;
    applyCommit(history, 1, attempt);

    assertThat(simulator.getViolation()).hasMessageStartingWith("P7");
  }

  @Test
  void commitFromALostSnapshotIsReported() {
    applyCommit(history, 1, createAttempt(0));
    applyCommit(history.fork(0), 2, createAttempt(1));

    assertThat(simulator.getViolation()).hasMessageContaining("lost history");
  }
}
