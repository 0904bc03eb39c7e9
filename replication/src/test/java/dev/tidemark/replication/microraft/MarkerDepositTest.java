package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voters shuts down cleanly, mostly while another is absent. */
class MarkerDepositTest {
  private static final Duration EXPIRY = LogSettings.DEFAULT_MARKER_EXPIRY;

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;
  private Node holder;
  private Node depositor;
  private Node absent;

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedLogCluster(runtime, 3);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodesByRole();
    holder = nodes.get(0);
    depositor = nodes.get(1);
    absent = nodes.get(2);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 120})
  void votersRebootInTurnBesideADeadVoter(int downtimeSeconds) throws IOException {
    cluster.stop(absent);
    for (Node node : List.of(depositor, holder, depositor, depositor)) {
      cluster.commit();
      cluster.shutDown(node);
      runtime.runFor(Duration.ofSeconds(downtimeSeconds));
      cluster.startAfterReboot(node);
    }
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void voterRebootsBesideASilentVoter() throws IOException {
    cluster.partition(List.of(absent));
    cluster.shutDown(depositor);
    cluster.startAfterReboot(depositor);

    cluster.commit();
  }

  @Test
  void voterRebootsBesideAVoterWhoseDiskFillsMeanwhile() throws IOException {
    absent.setDiskFull(true);
    cluster.shutDown(depositor);
    cluster.getMachine(absent).suspendComponents(Component.DISK_WRITES);
    cluster.startAfterReboot(depositor);

    cluster.commit();
    cluster.getMachine(absent).resumeComponents();
  }

  @Test
  void majorityElectsAfterAJointStopThatReachedAStalledVoterLate() {
    absent.setDiskFull(true);
    var shutdown = depositor.getLog().prepareShutdown();
    runtime.runFor(Duration.ofMillis(100));
    cluster.shutDown(absent, holder);
    runtime.waitUntil("the depositor's log may close", shutdown::isDone);
    cluster.stop(depositor);
    absent.setDiskFull(false);

    List.of(absent, depositor).forEach(node -> node.start(false));

    cluster.commit();
  }

  @Test
  void holderThatLacksSpaceServesIfNoOtherVoterRuns() throws IOException {
    holder.setDiskFull(true);
    depositMarker();
    cluster.startAfterReboot(depositor);

    cluster.commit();
  }

  @Test
  void voterRebootsBesideTwoDeadVotersOfFive() throws IOException {
    cluster.close();
    cluster = new SimulatedLogCluster(new SimulatedRuntime(), 5);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodesByRole();
    nodes.subList(3, 5).forEach(cluster::stop);
    cluster.shutDown(nodes.get(1));
    cluster.startAfterReboot(nodes.get(1));

    cluster.commit();
  }

  @Test
  void healthyClusterNeedsNoDeposit() throws IOException {
    cluster.shutDown(depositor);

    assertThat(cluster.hasMarker(depositor)).isTrue();
  }

  @Test
  void majorityElectsAfterAnOrderlyStopWithoutTheLastServer() {
    List.of(absent, depositor, holder).forEach(cluster::shutDown);
    List.of(absent, depositor).forEach(node -> node.start(false));

    cluster.commit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanStopNoLongerPreventsADepositAfterItsExpiryOrARestart(boolean restarts)
      throws IOException {
    cluster.shutDown(absent);
    if (restarts) {
      absent.start(false);
      runtime.runFor(Duration.ofSeconds(1));
      cluster.stop(absent);
    } else {
      runtime.runFor(EXPIRY);
    }
    cluster.shutDown(depositor);
    cluster.startAfterReboot(depositor);

    cluster.commit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothSurvivorsRestart(boolean simultaneously) {
    cluster.stop(absent);
    if (simultaneously) {
      cluster.shutDown(depositor, holder);
    } else {
      List.of(depositor, holder).forEach(cluster::shutDown);
    }
    depositor.start(false);
    runtime.runFor(Duration.ofSeconds(10));
    cluster.stop(depositor);
    depositor.start(false);
    holder.start(false);

    cluster.commit();
  }

  @Test
  void diskFromBeforeTheShutdownIsNotVerified() throws IOException {
    cluster.stop(depositor);
    Backup backup = cluster.takeBackup(depositor);
    depositor.start(false);
    depositMarker();
    cluster.restoreBackup(depositor, backup);
    cluster.startAfterReboot(depositor);

    assertThatEveryVoterIsNeeded();
  }

  @Test
  void damagedLogIsNotVerified() throws IOException {
    cluster.stop(absent);
    long value = cluster.commit();
    cluster.shutDown(depositor);
    cluster.damageEntry(depositor, value);
    cluster.startAfterReboot(depositor);

    assertThatEveryVoterIsNeeded();
  }

  @Test
  void diskThatIsRolledBackToItsDepositDoesNotWaitForARemovedHolder() throws IOException {
    depositMarker();
    Backup backup = cluster.takeBackup(depositor);
    cluster.startAfterReboot(depositor);
    absent.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    Node added = cluster.addNode(false);
    cluster.changeMembers(
        List.of(holder.getMember(), depositor.getMember(), absent.getMember(), added.getMember()));
    cluster.stop(holder);
    cluster.commit();
    cluster.changeMembers(
        List.of(depositor.getMember(), absent.getMember(), added.getMember().toVoter()));
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> voters = List.of(depositor, absent, added);
    voters.forEach(cluster::stop);
    cluster.restoreBackup(depositor, backup);

    for (Node voter : voters) {
      cluster.startAfterReboot(voter);
    }

    cluster.commit();
  }

  @Test
  void tokenIsReturnedOnce() throws IOException {
    depositMarker();
    Backup backup = cluster.takeBackup(depositor);
    cluster.startAfterReboot(depositor);
    cluster.commit();
    List.of(depositor, holder).forEach(cluster::stop);
    holder.start(false);
    cluster.restoreBackup(depositor, backup);
    cluster.startAfterReboot(depositor);

    assertThatEveryVoterIsNeeded();
  }

  @Test
  void depositVoidsTheOwnMarker() throws IOException {
    byte[] marker = cluster.readMarker(depositor);
    depositMarker();
    cluster.writeMarker(depositor, marker);
    cluster.stop(holder);
    List.of(depositor, absent).forEach(node -> node.start(false));

    cluster.assertNoLeaderIsElected();
    holder.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  /** A forced recovery of the third server could have run meanwhile. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryOfTheHolderVoidsTheDeposit(boolean holderIsPaused) throws IOException {
    depositMarker();
    if (holderIsPaused) {
      cluster.getMachine(holder).suspendComponents(Component.values());
      runtime.runFor(EXPIRY);
      cluster.getMachine(holder).resumeComponents();
    } else {
      cluster.stop(holder);
      runtime.runFor(EXPIRY);
      holder.start(false);
    }
    cluster.startAfterReboot(depositor);

    assertThatEveryVoterIsNeeded();
  }

  @Test
  void pauseEndsTheWithdrawal() throws IOException {
    depositMarker();
    cluster.partition(List.of(depositor));
    cluster.startAfterReboot(depositor);
    runtime.runFor(Duration.ofSeconds(1));
    cluster.getMachine(depositor).stepWallClock(EXPIRY);
    runtime.runFor(Duration.ofSeconds(1));
    cluster.partition(List.of());

    assertThatEveryVoterIsNeeded();
  }

  @Test
  void emptyServerAtTheHoldersAddressEndsTheWait() throws IOException {
    cluster.partition(List.of(absent));
    cluster.shutDown(depositor);
    cluster.stop(holder);
    cluster.partition(List.of());
    cluster.startAfterReboot(depositor);
    cluster.restoreBackup(holder, FaultyCluster.EMPTY_DISK);
    cluster.startAfterReboot(holder);

    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  private void depositMarker() throws IOException {
    cluster.stop(absent);
    cluster.commit();
    cluster.shutDown(depositor);
    assertThat(cluster.hasMarker(depositor)).isFalse();
  }

  private void assertThatEveryVoterIsNeeded() {
    runtime.runFor(Duration.ofSeconds(2));
    cluster.assertNoLeaderIsElected();
    assertThat(depositor.getLog().isVerified()).isFalse();
    absent.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }
}
