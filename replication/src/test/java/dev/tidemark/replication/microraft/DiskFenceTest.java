package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server moves to another machine, and later the old one starts with its disk and marker. */
class DiskFenceTest {
  private static final int MARKER_INDEX_OFFSET = 32;

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;
  private List<Node> nodes;
  private Node moved;
  private Backup oldDisk;
  private byte[] oldMarker;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oldDiskAndLaggingServersWaitForTheOneWithTheCommits(int voterCount) throws IOException {
    startCluster(voterCount);
    leaveOldMachine();
    moved.start(false);
    cluster.waitUntilCaughtUp();

    assertOldDiskLosesNoCommit();
  }

  @Test
  void fencesDiskWhoseSuccessorWasVerifiedByAnElection() throws IOException {
    startCluster(3);
    leaveOldMachine();
    cluster.stop(nodes.getFirst());
    cluster.clearMarker(nodes.getFirst());
    nodes.getFirst().start(false);
    moved.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();

    assertOldDiskLosesNoCommit();
  }

  @Test
  void fenceSurvivesPurgeAndStoreCopy() throws IOException {
    startCluster(3);
    leaveOldMachine();
    moved.start(false);
    cluster.waitUntilCaughtUp();
    Node copied = nodes.get(1);
    cluster.stop(copied);
    for (int round = 0; round < 12; round++) {
      cluster.commit(2, 60 << 10);
      cluster.waitUntilCaughtUp();
      cluster.getRunningNodes().forEach(Node::writeCheckpoint);
    }
    cluster.restoreBackup(copied, FaultyCluster.EMPTY_DISK);
    copied.start(false);
    cluster.waitUntilCaughtUp();

    assertOldDiskLosesNoCommit();
  }

  @Test
  void oldDiskGivesLeaderNoMajority() throws IOException {
    startCluster(3);
    leaveOldMachine();
    moved.start(false);
    cluster.waitUntilCaughtUp();
    returnToOldMachine();
    cluster.partition(List.of(moved));
    moved.start(false);
    assertThat(moved.getLog().isVerified()).isTrue();

    cluster.partition(
        List.of(
            cluster.getNodesByRole().stream()
                .skip(1)
                .filter(node -> !node.equals(moved))
                .findFirst()
                .orElseThrow()));

    runtime.waitUntil("the old disk is fenced", () -> !moved.getLog().isVerified());
    assertThat(cluster.hasMarker(moved)).isFalse();
    cluster.partition(List.of());
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void trustedOldDiskCounts() throws IOException {
    startCluster(3);
    leaveOldMachine();
    moved.start(false);
    cluster.waitUntilCaughtUp();
    nodes.forEach(cluster::stop);
    returnToOldMachine();
    cluster.trustDisk(moved);

    nodes.getFirst().start(false);
    moved.start(false);

    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void machineThatIsRestoredWithItsMarkerIsFencedByAnEntryThatItAcknowledged(int voterCount)
      throws IOException {
    startCluster(voterCount);
    commitAfterSnapshotWithMarker();

    assertOldDiskLosesNoCommit();
  }

  @Test
  void restoredMachineIsFencedByAnIndexThatOnlyAnotherVoterKnows() throws IOException {
    startCluster(5);
    commitAfterSnapshotWithMarker();
    Node candidate = nodes.get(2);
    Node witness = nodes.get(3);
    cluster.stop(witness);
    cluster.stop(candidate);
    // The candidate has missed the heartbeats with a unanimous index.
    cluster.writeMarker(
        candidate,
        ByteBuffer.wrap(cluster.readMarker(candidate)).putLong(MARKER_INDEX_OFFSET, 0).array());

    assertCandidateFencesOldDisk(candidate, witness);
  }

  @Test
  void restoredMachineIsFencedAfterAReadReplicaWasAddedWithoutAVoter() throws IOException {
    startCluster(5);
    commitAfterSnapshotWithMarker();

    assertOldDiskIsFencedAfterAddingReplica();
  }

  @Test
  void leaderFencesRestoredMachineBeforeItCatchesUp() throws IOException {
    startCluster(5);
    commitAfterSnapshotWithMarker();

    assertLeaderFencesOldDisk();
  }

  @Test
  void leaderFencesMachineThatIsRestoredToBeforeItsPromotion() throws IOException {
    promoteAfterSnapshotWithMarker();

    assertLeaderFencesOldDisk();
  }

  /** A process that is cut off while its acknowledgment is recorded stands for a restored one. */
  @Test
  void leaderFencesTrustedProcessAfterItsOverrideHasEnded() throws IOException {
    startCluster(5);
    cluster.stop(moved);
    cluster.trustDisk(moved);
    cluster.setElectionTimeout(moved, Duration.ofHours(1));
    moved.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    waitUntilUnanimous(commitAndGetIndex());
    long previousNonce = getCommittedNonce();

    cluster.partition(List.of(moved));
    long acknowledgedIndex = commitAndGetIndex();
    for (Node node : nodes.subList(0, 4)) {
      ((MicroRaftLog) node.getLog()).getDurableLog().recordUnanimousIndex(acknowledgedIndex);
    }
    // The partition only delays the earlier appends, which would refill the log.
    cluster.closeConnectionsTo(moved);
    cluster.partition(List.of());

    runtime.waitUntil("the process has rejoined", () -> getCommittedNonce() != previousNonce);
  }

  /** A fenced member rejoins with a new nonce. */
  private void assertLeaderFencesOldDisk() throws IOException {
    long previousNonce = getCommittedNonce();
    returnToOldMachine();
    moved.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();

    runtime.waitUntil("the old disk has rejoined", () -> getCommittedNonce() != previousNonce);
  }

  private long getCommittedNonce() {
    return ((MicroRaftLog) nodes.getFirst().getLog())
        .getDurableLog()
        .getTail()
        .getCommitPoint()
        .nonces()
        .getNonce(moved.getMember().id());
  }

  @Test
  void machineThatIsRestoredToBeforeItsPromotionIsFenced() throws IOException {
    promoteAfterSnapshotWithMarker();

    assertOldDiskIsFencedAfterAddingReplica();
  }

  private void promoteAfterSnapshotWithMarker() throws IOException {
    startCluster(4);
    List<Member> members = new ArrayList<>(cluster.waitForLeader().getLog().getMembers());
    moved = cluster.addNode(false);
    Member replica = moved.getMember();
    members.add(replica);
    cluster.changeMembers(List.copyOf(members));
    cluster.commit();
    cluster.waitUntilCaughtUp();
    takeSnapshotWithMarker();
    moved.start(false);
    members.remove(replica);
    members.add(new Member(replica.id(), replica.clientAddress(), replica.peerAddress(), true));
    cluster.changeMembers(members);
    waitUntilUnanimous(commitAndGetIndex());
  }

  private void assertOldDiskIsFencedAfterAddingReplica() throws IOException {
    Node candidate = nodes.get(2);
    Node witness = nodes.get(3);
    cluster.stop(witness);
    List<Member> members = new ArrayList<>(cluster.waitForLeader().getLog().getMembers());
    Node replica = cluster.addNode(false);
    members.add(replica.getMember());
    cluster.changeMembers(members);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    cluster.waitUntilDurable(candidate);
    cluster.stop(replica);
    cluster.stop(candidate);

    assertCandidateFencesOldDisk(candidate, witness);
  }

  /** Both are stopped and miss the last commits. {@code witness} votes, but requests no vote. */
  private void assertCandidateFencesOldDisk(Node candidate, Node witness) throws IOException {
    cluster.commit();
    nodes.subList(0, 2).forEach(cluster::stop);
    returnToOldMachine();
    cluster.setElectionTimeout(witness, Duration.ofHours(1));
    witness.start(false);
    candidate.start(false);
    cluster.assertNoLeaderIsElected();

    moved.start(false);
    runtime.waitUntil(
        "the old disk is fenced or elects a leader",
        () -> !moved.getLog().isVerified() || candidate.getLedTerm() >= 0);
    assertThat(moved.getLog().isVerified()).as("the old disk is verified").isFalse();
    cluster.assertNoLeaderIsElected();

    cluster.stop(witness);
    nodes.subList(0, 2).forEach(node -> node.start(false));
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  private void commitAfterSnapshotWithMarker() throws IOException {
    takeSnapshotWithMarker();
    long laterIndex = commitAndGetIndex();
    moved.start(false);
    waitUntilUnanimous(laterIndex);
  }

  private void takeSnapshotWithMarker() throws IOException {
    cluster.stop(moved);
    oldDisk = cluster.takeBackup(moved);
    oldMarker = cluster.readMarker(moved);
  }

  private long commitAndGetIndex() {
    cluster.commit();
    return cluster.getRunningNodes().stream()
        .mapToLong(node -> node.getState().position().index())
        .max()
        .orElseThrow();
  }

  private void waitUntilUnanimous(long laterIndex) {
    for (Node node : nodes) {
      runtime.waitUntil(
          "every voter is known to hold an entry after the snapshot",
          () -> ((MicroRaftLog) node.getLog()).getDurableLog().getUnanimousIndex() >= laterIndex);
    }
  }

  private void startCluster(int voterCount) {
    cluster = new SimulatedLogCluster(runtime, voterCount);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    nodes = cluster.getNodesByRole();
    moved = nodes.getLast();
  }

  private void leaveOldMachine() throws IOException {
    cluster.stop(moved);
    oldDisk = cluster.takeBackup(moved);
    oldMarker = cluster.readMarker(moved);
    cluster.clearMarker(moved);
  }

  private void returnToOldMachine() throws IOException {
    cluster.stop(moved);
    cluster.restoreBackup(moved, oldDisk);
    cluster.writeMarker(moved, oldMarker);
  }

  /** The last commits are on a bare majority that includes the new machine. */
  private void assertOldDiskLosesNoCommit() throws IOException {
    int minorityCount = nodes.size() / 2;
    List<Node> intact = nodes.subList(0, minorityCount);
    List<Node> lagging = nodes.subList(minorityCount, 2 * minorityCount);
    lagging.forEach(cluster::stop);
    cluster.commit();
    intact.forEach(cluster::stop);
    returnToOldMachine();

    moved.start(false);
    lagging.forEach(node -> node.start(false));
    runtime.waitUntil(
        "the old disk is fenced or elects a leader",
        () -> !moved.getLog().isVerified() || moved.getLeader() != null);
    cluster.assertNoLeaderIsElected();

    intact.forEach(node -> node.start(false));
    cluster.commit();
    cluster.waitUntilCaughtUp();
    lagging.forEach(cluster::stop);
    cluster.commit();
  }
}
