package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.simulation.SimulatedRuntime;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Delays that the load causes move neither the leadership nor the clients toward that load. */
class OverloadedLeaderTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(400);
  private static final Duration ENTRY_INTERVAL = ELECTION_TIMEOUT.dividedBy(20);

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private final Set<Long> ledTerms = new HashSet<>();
  private final Set<Node> degradedNodes = new HashSet<>();
  private final Map<Node, Long> maxAppliedValues = new HashMap<>();
  private SimulatedLogCluster cluster;
  private Node leader;
  private List<Node> followers;
  private long entryCount;
  private int entryBytes = Long.BYTES;
  private long clientBytesPerEntry;

  /** The entries by which the state machine of the current leader lags. */
  private long leaderLagCount;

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

  @ParameterizedTest
  @ValueSource(ints = {Long.BYTES, 20_000})
  void slowerFollowerBehindACongestedLeaderKeepsItsClients(int bytes) {
    entryBytes = bytes;
    setRequestDelays(120, 700);
    runLoad(ELECTION_TIMEOUT.multipliedBy(15));

    assertThat(degradedNodes).isEmpty();
    assertThat(ledTerms).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {Long.BYTES, 20_000})
  void onlyDelayedFollowerOfABusyLeaderIsDegraded(int bytes) {
    entryBytes = bytes;
    clientBytesPerEntry = 1 << 20;
    setRequestDelays(0, 700);
    runLoad(ELECTION_TIMEOUT.multipliedBy(8));

    assertThat(degradedNodes).containsExactly(followers.getLast());
  }

  @Test
  void leaderWhoseRepliesDelayItsLinksKeepsItsRole() {
    clientBytesPerEntry = 1 << 20;
    runLoad(ELECTION_TIMEOUT);
    setRequestDelays(250, 250);
    runLoad(ELECTION_TIMEOUT.multipliedBy(15));

    assertThat(ledTerms).hasSize(1);
    assertThat(degradedNodes).isEmpty();
  }

  @Test
  void leaderWhoseLinksStayLateAfterItsRepliesHandsOver() {
    clientBytesPerEntry = 1 << 20;
    runLoad(ELECTION_TIMEOUT);
    setRequestDelays(250, 250);
    clientBytesPerEntry = 0;
    runLoad(ELECTION_TIMEOUT.multipliedBy(15));

    assertThat(ledTerms).hasSizeGreaterThan(1);
  }

  @Test
  void applyLagThatFollowsTheRoleCostsOneElection() {
    leaderLagCount = ELECTION_TIMEOUT.multipliedBy(4).dividedBy(ENTRY_INTERVAL);
    runLoad(ELECTION_TIMEOUT.multipliedBy(50));

    assertThat(ledTerms).hasSize(2);
  }

  @Test
  void leaderThatLagsByMoreThanALeaseHandsOverAlthoughItsPredecessorIsASuspect() {
    leaderLagCount = ELECTION_TIMEOUT.multipliedBy(4).dividedBy(ENTRY_INTERVAL);
    runLoad(ELECTION_TIMEOUT.multipliedBy(20));
    assertThat(ledTerms).hasSize(2);

    for (int count = 0; count < 500 && ledTerms.size() == 2; count++) {
      leaderLagCount += count % 2;
      runLoad(ENTRY_INTERVAL);
    }

    assertThat(ledTerms).hasSize(3);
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
      leader.setClientSentBytes(leader.getClientSentBytes() + clientBytesPerEntry);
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

  /** A leader's state machine advances at a fifth of the rate until it lags enough. */
  private void limitAppliedValues(Node node) {
    long slowValue = maxAppliedValues.getOrDefault(node, 0L) + (entryCount % 5 == 0 ? 1 : 0);
    long maxValue =
        node.getLedTerm() >= 0 ? Math.max(entryCount - leaderLagCount, slowValue) : entryCount;
    maxAppliedValues.put(node, maxValue);
    node.setMaxAppliedValue(maxValue);
  }
}
