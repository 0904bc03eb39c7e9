package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.LogTail;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FourVoterRuleTest {
  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;

  /** The first leader comes first. */
  private List<Node> nodes;

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedLogCluster(runtime, 4);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    nodes = cluster.getNodesByRole();
    waitUntilRuleIsEnabled();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void voterCrashesAndRebootsBesideADeadVoter(int nodeIndex) throws IOException {
    cluster.stop(nodes.get(3));
    for (int downtimeSeconds : new int[] {0, 5}) {
      cluster.commit();
      cluster.stop(nodes.get(nodeIndex));
      runtime.runFor(Duration.ofSeconds(downtimeSeconds));
      cluster.startAfterReboot(nodes.get(nodeIndex));
      cluster.commit();
      cluster.waitUntilCaughtUp();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void threeOfFourElectAfterAPowerCut(int missingIndex) throws IOException {
    nodes.forEach(cluster::stop);
    startAllBut(nodes.get(missingIndex));

    cluster.commit();
    cluster.waitUntilCaughtUp();
    cluster.startAfterReboot(nodes.get(missingIndex));
    cluster.waitUntilCaughtUp();
  }

  @Test
  void threeWithOneOldAndOneLaggingDiskKeepEveryCommit() throws IOException {
    Node restored = nodes.get(1);
    cluster.stop(restored);
    Backup backup = cluster.takeBackup(restored);
    restored.start(false);
    cluster.stop(nodes.get(3));
    long value = cluster.commit();
    nodes.forEach(cluster::stop);
    cluster.restoreBackup(restored, backup);
    startAllBut(nodes.get(0));

    cluster.commit();
    cluster.waitUntilCaughtUp();
    assertThat(cluster.getRunningNodes())
        .allMatch(node -> node.getState().values().contains(value));
  }

  @Test
  void nobodyIsVerifiedUntilThreeHoldTheBarrier() throws IOException {
    nodes.forEach(cluster::stop);
    startAllBut(nodes.get(3));
    stepUntil(() -> nodes.stream().anyMatch(node -> node.getLedTerm() > 0));
    Node follower = nodes.stream().filter(node -> node.getLedTerm() < 0).findFirst().orElseThrow();
    cluster.stop(follower);

    runtime.assertHoldsFor(
        Duration.ofSeconds(5),
        "no voter is verified",
        () -> cluster.getRunningNodes().stream().noneMatch(node -> node.getLog().isVerified()));
  }

  @Test
  void emptyDiskIsNotOneOfTheThree() throws IOException {
    nodes.forEach(cluster::stop);
    cluster.restoreBackup(nodes.get(2), FaultyCluster.EMPTY_DISK);
    startAllBut(nodes.get(3));

    cluster.assertNoLeaderIsElected();
    cluster.startAfterReboot(nodes.get(3));
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  /** The first follower's acknowledgment is void when the second one's old disk adds its own. */
  @Test
  void acknowledgmentsFromBeforeARestartDoNotCountWithLaterOnes() throws IOException {
    Node leader = nodes.get(0);
    int appliedCount = cluster.getAppliedCount();
    nodes.subList(2, 4).forEach(cluster::stop);
    cluster.propose(16);
    runtime.runFor(Duration.ofMillis(20));
    cluster.stop(nodes.get(1));
    cluster.startAfterReboot(nodes.get(2));
    long lastIndex = getDurableLog(leader).getDurableIndex();
    runtime.waitUntil(
        "the restarted follower holds the entry",
        () -> getDurableLog(nodes.get(2)).getDurableIndex() >= lastIndex);

    runtime.runFor(Duration.ofSeconds(1));
    assertThat(leader.getState().values()).hasSize(appliedCount);
  }

  @Test
  void leadershipTransferNeedsNoSecondElection() {
    // The target then knows no process from an earlier pre-vote.
    cluster.stop(nodes.get(1));
    nodes.get(1).start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    cluster.stop(nodes.get(3));
    cluster.commit();
    long term = nodes.get(0).getLedTerm();
    CompletableFuture<Void> result =
        nodes.get(0).getLog().transferLeadership(nodes.get(1).getMember().id());
    runtime.waitUntil("the target leads", () -> nodes.get(1).getLedTerm() > 0 && result.isDone());

    assertThat(nodes.get(1).getLedTerm()).isEqualTo(term + 1);
  }

  /** Two of the remaining voters commit, while the third and the removed one know four voters. */
  @Test
  void voterThatMissedARemovalElectsNobodyWithAnOldDisk() throws IOException {
    Node restored = nodes.get(1);
    Node lagging = nodes.get(2);
    Node removed = nodes.get(3);
    cluster.stop(removed);
    cluster.stop(restored);
    Backup backup = cluster.takeBackup(restored);
    restored.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    runtime.runFor(Duration.ofMillis(200));
    var _ = nodes.get(0).getLog().changeMembers(listMembers(nodes.subList(0, 3)));
    stepUntil(() -> endsWithMembership(nodes.get(0)));
    cluster.stop(lagging);
    cluster.commit();
    nodes.forEach(cluster::stop);
    cluster.restoreBackup(restored, backup);
    startAllBut(nodes.get(0));

    assertThat(endsWithMembership(lagging)).isFalse();
    cluster.assertNoLeaderIsElected();
  }

  @Test
  void ruleOutlastsAReadReplicaAndReturnsAfterAReplacement() throws IOException {
    Node dead = nodes.get(3);
    cluster.stop(dead);
    Node added = cluster.addNode(false);
    List<Member> members = new ArrayList<>(listMembers(nodes));
    members.add(added.getMember());
    cluster.changeMembers(members);
    assertThat(isRuleEnabled(nodes.get(0))).isTrue();

    members.removeAll(List.of(dead.getMember(), added.getMember()));
    members.add(added.getMember().toVoter());
    cluster.changeMembers(members);
    waitUntilRuleIsEnabled();
    cluster.getNodes().forEach(cluster::stop);
    for (Node node : List.of(nodes.get(1), nodes.get(2), added)) {
      cluster.startAfterReboot(node);
    }
    cluster.commit();
  }

  private void startAllBut(Node missing) throws IOException {
    for (Node node : nodes) {
      if (!node.equals(missing)) {
        cluster.startAfterReboot(node);
      }
    }
  }

  /** Returns before the messages of the event that meets {@code condition} have arrived. */
  private void stepUntil(BooleanSupplier condition) {
    for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
      assertThat(stepCount).isLessThan(1_000_000);
      runtime.runFor(Duration.ofNanos(10_000));
    }
  }

  private void waitUntilRuleIsEnabled() {
    runtime.waitUntil(
        "the rule is enabled",
        () -> cluster.getRunningNodes().stream().allMatch(FourVoterRuleTest::isRuleEnabled));
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  private static boolean isRuleEnabled(Node node) {
    return getDurableLog(node).getLatestNonces().enablesFourVoterRule();
  }

  private static boolean endsWithMembership(Node node) {
    LogTail tail = getDurableLog(node).getTail();
    Batch batch = tail.getEntries(tail.getLastIndex(), tail.getLastIndex(), Integer.MAX_VALUE);
    return batch != null && batch.entries().getLast().kind() == Entry.Kind.MEMBERS;
  }

  private static DurableLog getDurableLog(Node node) {
    return ((MicroRaftLog) node.getLog()).getDurableLog();
  }

  private static List<Member> listMembers(List<Node> nodes) {
    return nodes.stream().map(Node::getMember).toList();
  }
}
