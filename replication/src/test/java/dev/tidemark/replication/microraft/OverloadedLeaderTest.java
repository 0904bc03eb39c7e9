package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import dev.tidemark.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Delays that the load causes move neither the leadership nor the clients toward that load. */
class OverloadedLeaderTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(400);
  private static final Duration ENTRY_INTERVAL = ELECTION_TIMEOUT.dividedBy(20);
  private static final long LONG_LAG_COUNT =
      ELECTION_TIMEOUT.multipliedBy(4).dividedBy(ENTRY_INTERVAL);

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private final Set<Long> ledTerms = new HashSet<>();
  private final Set<Node> degradedNodes = new HashSet<>();
  private final Map<Node, Long> maxAppliedValues = new HashMap<>();
  private final Map<Node, Long> lagCountsByNode = new HashMap<>();
  private SimulatedLogCluster cluster;
  private Node leader;
  private List<Node> followers;
  private long entryCount;
  private int entryBytes = Long.BYTES;

  /** The entries by which the state machine of the current leader lags. */
  private long leaderLagCount;

  /** The entries by which every state machine lags. */
  private long commonLagCount;

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedLogCluster(runtime, 3, ELECTION_TIMEOUT);
    List<Node> nodes = cluster.getNodesByRole();
    leader = nodes.getFirst();
    followers = nodes.subList(1, 3);
    runLoad(ELECTION_TIMEOUT.multipliedBy(5));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void slowerFollowerBehindACongestedLeaderKeepsItsClients() {
    entryBytes = 20_000;
    setRequestDelays(250, 900);
    runLoad(ELECTION_TIMEOUT.multipliedBy(15));

    assertThat(degradedNodes).isEmpty();
    assertThat(ledTerms).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"8, 0, 700", "20000, 0, 700", "8, 120, 700", "20000, 120, 700"})
  void followerWithTheOnlyLateLinkIsDegraded(int bytes, int firstMillis, int secondMillis) {
    entryBytes = bytes;
    setRequestDelays(firstMillis, secondMillis);
    runLoad(ELECTION_TIMEOUT.multipliedBy(6));

    assertThat(degradedNodes).containsExactly(followers.getLast());
    assertThat(ledTerms).hasSize(1);
  }

  @Test
  void followerThatAppliesSlowlyIsDegradedBesideAHeavyJob() {
    commonLagCount = Duration.ofMillis(160).dividedBy(ENTRY_INTERVAL);
    lagCountsByNode.put(followers.getLast(), Duration.ofSeconds(1).dividedBy(ENTRY_INTERVAL));
    runLoad(ELECTION_TIMEOUT.multipliedBy(6));

    assertThat(degradedNodes).containsExactly(followers.getLast());
  }

  @Test
  void leaderWithLateLinksHandsOver() {
    setRequestDelays(250, 250);
    runLoad(ELECTION_TIMEOUT.multipliedBy(6));
    assertThat(ledTerms).hasSize(2);

    runLoad(ELECTION_TIMEOUT.multipliedBy(30));
    assertThat(ledTerms).hasSize(2);
  }

  @Test
  void leaderThatAppliesSlowlyHandsOverBesideAHeavyJob() {
    commonLagCount = Duration.ofMillis(160).dividedBy(ENTRY_INTERVAL);
    lagCountsByNode.put(leader, LONG_LAG_COUNT);
    runLoad(ELECTION_TIMEOUT.multipliedBy(7));

    assertThat(ledTerms).hasSize(2);
  }

  @Test
  void leaderThatAppliesSlowlyHandsOverAlthoughItsPredecessorIsASuspect() {
    lagCountsByNode.put(leader, LONG_LAG_COUNT);
    runLoad(ELECTION_TIMEOUT.multipliedBy(10));
    assertThat(ledTerms).hasSize(2);

    lagCountsByNode.clear();
    lagCountsByNode.put(cluster.getNodesByRole().getFirst(), LONG_LAG_COUNT);
    runLoad(ELECTION_TIMEOUT.multipliedBy(7));

    assertThat(ledTerms).hasSize(3);
  }

  @Test
  void applyLagThatFollowsTheRoleTriesEachVoterOnce() {
    leaderLagCount = LONG_LAG_COUNT;
    runLoad(ELECTION_TIMEOUT.multipliedBy(100));

    assertThat(ledTerms).hasSize(3);
  }

  @Test
  void leaderThatLagsByMoreThanALeaseHandsOverAlthoughEachVoterWasTried() {
    leaderLagCount = LONG_LAG_COUNT;
    runLoad(ELECTION_TIMEOUT.multipliedBy(20));
    assertThat(ledTerms).hasSize(3);

    for (int count = 0; count < 500 && ledTerms.size() == 3; count++) {
      leaderLagCount += count % 2;
      runLoad(ENTRY_INTERVAL);
    }

    assertThat(ledTerms).hasSize(4);
  }

  @Test
  @ExpectedFailure(bug = 1142, message = "degraded beside a congested majority")
  void followerThatIsPromptAgainTakesClientsFromACongestedMajority() {
    entryBytes = 20_000;
    setRequestDelays(0, 700);
    runLoad(ELECTION_TIMEOUT.multipliedBy(8));
    assertThat(degradedNodes).containsExactly(followers.getLast());

    // Its clients have moved, and their load now delays the other follower.
    setRequestDelay(followers.getLast(), 0);
    setRequestDelay(followers.getFirst(), 250);
    runLoad(ELECTION_TIMEOUT.multipliedBy(10));

    assertThat(followers.getLast().getLog().isDegraded())
        .as("degraded beside a congested majority")
        .isFalse();
  }

  @Test
  @ExpectedFailure(bug = 1143, message = "degraded after its cache is warm")
  void leaderWhoseColdReadsDelayedItsWritesGetsItsClientsBack() {
    cluster.getMachine(leader).setWriteDelay(ELECTION_TIMEOUT.multipliedBy(3));
    runLoad(ELECTION_TIMEOUT.multipliedBy(8));
    assertThat(ledTerms).hasSize(2);

    cluster.getMachine(leader).setWriteDelay(Duration.ZERO);
    runLoad(ELECTION_TIMEOUT.multipliedBy(10));

    assertThat(leader.getLog().isDegraded()).as("degraded after its cache is warm").isFalse();
  }

  /** Raises the delays in steps, as a queue does, so that no follower sees an election timeout. */
  private void setRequestDelays(int firstMillis, int secondMillis) {
    for (int step = 1; step <= 10; step++) {
      setRequestDelay(followers.getFirst(), firstMillis * step / 10);
      setRequestDelay(followers.getLast(), secondMillis * step / 10);
      runLoad(ENTRY_INTERVAL.multipliedBy(2));
    }
  }

  private void setRequestDelay(Node follower, int millis) {
    runtime.getNetwork().setRequestDelay(follower.getMember().id(), Duration.ofMillis(millis));
  }

  private void runLoad(Duration duration) {
    for (long count = duration.dividedBy(ENTRY_INTERVAL); count > 0; count--) {
      entryCount++;
      for (Node node : cluster.getRunningNodes()) {
        long term = node.getLedTerm();
        limitAppliedValues(node);
        if (term >= 0) {
          ledTerms.add(term);
          node.getLog().append(term, ByteBuffer.allocate(entryBytes).putLong(entryCount).array());
        }
        if (node.getLog().isDegraded()) {
          degradedNodes.add(node);
        }
      }
      runtime.runFor(ENTRY_INTERVAL);
    }
  }

  /** A state machine advances at a fifth of the rate until it lags enough. */
  private void limitAppliedValues(Node node) {
    long slowValue = maxAppliedValues.getOrDefault(node, 0L) + (entryCount % 5 == 0 ? 1 : 0);
    long lagCount =
        Math.max(
            lagCountsByNode.getOrDefault(node, commonLagCount),
            node.getLedTerm() >= 0 ? leaderLagCount : 0);
    long maxValue = Math.min(entryCount, Math.max(entryCount - lagCount, slowValue));
    maxAppliedValues.put(node, maxValue);
    node.setMaxAppliedValue(maxValue);
  }
}
