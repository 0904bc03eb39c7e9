package dev.tidemark.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the oracle reports planted violations. */
class TrueHistoryTest {
  private static final long OID = 7;
  private static final long TARGET_OID = 8;

  private final Simulator simulator = new Simulator(0, null);
  private final TrueHistory history = new TrueHistory(simulator);

  private Attempt createAttempt(long snapshotTid) {
    Attempt attempt = history.createAttempt(snapshotTid);
    attempt.writes.put(OID, attempt.createEnvelope(OID, false, 0));
    attempt.finishRequested = true;
    return attempt;
  }

  private static Attempt applyCommit(TrueHistory target, long tid, Attempt attempt) {
    target.recordCommit(
        tid,
        attempt.writes.entrySet().stream()
            .map(write -> WholeVersion.fromEnvelope(write.getKey(), write.getValue()))
            .toList());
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

  @Test
  void referenceToAnAbsentObjectIsReported() {
    applyCommit(history, 1, createReferringAttempt(0));

    assertThat(simulator.getViolation()).hasMessageContaining("reference to an absent object");
  }

  @Test
  void deleteOfAConcurrentlyReferencedObjectIsReported() {
    Attempt creation = createAttempt(0);
    creation.writes.put(TARGET_OID, creation.createEnvelope(TARGET_OID, false, 0));
    applyCommit(history, 1, creation);
    applyCommit(history, 2, createReferringAttempt(1));
    assertThat(simulator.getViolation()).isNull();

    Attempt deletion = history.createAttempt(1);
    deletion.finishRequested = true;
    deletion.writes.put(TARGET_OID, null);
    deletion.writes.put(TARGET_OID + 1, deletion.createEnvelope(TARGET_OID + 1, false, 0));
    applyCommit(history, 3, deletion);
    assertThat(simulator.getViolation()).hasMessageContaining("gained a reference");
  }

  private Attempt createReferringAttempt(long snapshotTid) {
    Attempt attempt = createAttempt(snapshotTid);
    attempt.references.put(OID, List.of(TARGET_OID));
    return attempt;
  }
}
