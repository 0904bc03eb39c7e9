package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster;
import dev.tidemark.replication.LogCluster.Leadership;
import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.MemoryTempDirFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader that lags behind its commits still sends heartbeats, so only a handover replaces it. A
 * node applies entries under its own lock, which the tests hold to block its state machine.
 */
class SlowLeaderTest {
  /** Each entry of this size starts a segment, which needs the disk lock. */
  private static final int SEGMENT_BYTES = 64 << 10;

  /** A handover is due two to three election timeouts after a commit. */
  private static final long HANDOVER_MILLIS = 4_000;

  @TempDir(factory = MemoryTempDirFactory.class)
  Path directory;

  private final AtomicLong nextValue = new AtomicLong();
  private LogCluster cluster;
  private Leadership leadership;
  private List<Node> followers;

  @BeforeEach
  void startCluster() {
    cluster = new LogCluster(directory, 3, MicroRaftLog::new);
    leadership = cluster.waitForLeader();
    followers =
        cluster.getRunningNodes().stream().filter(node -> !node.equals(leadership.node())).toList();
    leadership.append(nextValue.getAndIncrement(), 16);
    waitUntilAllHaveApplied();
    waitUntil(
        "the followers are verified",
        () -> followers.stream().allMatch(node -> node.getLog().isVerified()));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
    assertThat(cluster.getFailures()).isEmpty();
  }

  @Test
  void handsOverWhenOnlyItsOwnStateMachineIsBlocked() {
    synchronized (leadership.node()) {
      leadership.append(nextValue.getAndIncrement(), 16);
      waitUntilAFollowerLeads();
    }
    cluster.waitForLeader().append(nextValue.getAndIncrement(), 16);
    waitUntilAllHaveApplied();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void handsOverToTheFollowerThatHasAppliedTheOverdueEntry(int blockedIndex) {
    Node successor = followers.get(1 - blockedIndex);
    synchronized (leadership.node()) {
      synchronized (followers.get(blockedIndex)) {
        leadership.append(nextValue.getAndIncrement(), 16);
        waitUntilAFollowerLeads();
        assertThat(successor.getLedTerm()).isEqualTo(leadership.term() + 1);
      }
    }
    cluster.waitForLeader().append(nextValue.getAndIncrement(), 16);
    waitUntilAllHaveApplied();
  }

  @Test
  void handsOverWhenItsDiskLagsAlthoughItAppliesEveryEntry() {
    synchronized (ResourceLimitTest.getDiskLock(leadership.node())) {
      leadership.append(nextValue.getAndIncrement(), SEGMENT_BYTES);
      waitUntilAllHaveApplied();
      waitUntilAFollowerLeads();
    }
    cluster.waitForLeader().append(nextValue.getAndIncrement(), 16);
    waitUntilAllHaveApplied();
  }

  @Test
  void keepsItsRoleWhenEveryServerIsSlow() throws InterruptedException {
    synchronized (leadership.node()) {
      synchronized (followers.getFirst()) {
        synchronized (followers.getLast()) {
          leadership.append(nextValue.getAndIncrement(), 16);
          Thread.sleep(HANDOVER_MILLIS);
          assertThat(cluster.waitForLeader()).isEqualTo(leadership);
        }
      }
    }
    waitUntilAllHaveApplied();
  }

  @Test
  void keepsItsRoleWhenOnlyAFollowerIsSlow() throws InterruptedException {
    synchronized (followers.getFirst()) {
      leadership.append(nextValue.getAndIncrement(), 16);
      Thread.sleep(HANDOVER_MILLIS);
      assertThat(cluster.waitForLeader()).isEqualTo(leadership);
    }
    waitUntilAllHaveApplied();
  }

  private void waitUntilAFollowerLeads() {
    waitUntil(
        "a follower leads", () -> followers.stream().anyMatch(node -> node.getLedTerm() >= 0));
  }

  private void waitUntilAllHaveApplied() {
    List<Long> expected = LongStream.range(0, nextValue.get()).boxed().toList();
    for (Node node : cluster.getRunningNodes()) {
      waitUntil(node.getMember() + " applies", () -> node.getState().values().equals(expected));
    }
  }
}
