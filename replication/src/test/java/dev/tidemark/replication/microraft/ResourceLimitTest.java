package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster;
import dev.tidemark.replication.LogCluster.Leadership;
import dev.tidemark.replication.LogCluster.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs that outgrow the memory of the library and the entry cache, and parts that stall. */
class ResourceLimitTest {
  private static final int SEGMENT_BYTES = 64 << 10;

  @TempDir Path directory;
  private LogCluster cluster;
  private long valueCount;

  @BeforeEach
  void startCluster() {
    cluster = new LogCluster(directory, 3, MicroRaftLog::new);
    commitValues(1, 16);
    waitUntil(
        "every server is verified",
        () -> cluster.getRunningNodes().stream().allMatch(node -> node.getLog().isVerified()));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
    assertThat(cluster.getFailures()).isEmpty();
  }

  @Test
  void newLeaderSendsEntriesFromDiskAcrossLibrarySnapshots() {
    Node lagging = getFollowers().getFirst();
    lagging.stop();
    // The restart falls just before the library's snapshot at index 16,384.
    commitValues(16_300, 16);
    for (Node node : cluster.getRunningNodes()) {
      node.stop();
      node.start(false);
    }
    commitValues(35_000, 16);
    lagging.start(false);
    commitValues(1, 16);
    assertThat(lagging.getInstallCount()).isZero();
  }

  @Test
  void blockedStateMachinesHoldBackCommitsWithoutElection() throws InterruptedException {
    Leadership leadership = cluster.waitForLeader();
    List<Node> followers = getFollowers();
    int entryCount = 80;
    // A node applies entries under its own lock.
    synchronized (followers.getFirst()) {
      synchronized (followers.getLast()) {
        for (int i = 0; i < entryCount; i++) {
          leadership.append(valueCount++, 1 << 20);
        }
        waitUntil("the caches fill", () -> leadership.node().getState().values().size() > 40);
        Thread.sleep(1_500); // Longer than the election timeout.
        assertThat(leadership.node().getState().values()).hasSizeLessThan(entryCount);
      }
    }
    commitValues(1, 16);
    assertThat(cluster.waitForLeader()).isEqualTo(leadership);
  }

  @Test
  void stalledFollowerDisksHoldBackCommitsWithoutElection() throws InterruptedException {
    Leadership leadership = cluster.waitForLeader();
    List<Node> followers = getFollowers();
    synchronized (getDiskLock(followers.getFirst())) {
      synchronized (getDiskLock(followers.getLast())) {
        leadership.append(valueCount++, SEGMENT_BYTES);
        Thread.sleep(1_500); // Longer than the election timeout.
        assertThat(leadership.node().getState().values()).hasSize(1);
      }
      waitUntil("one disk suffices", () -> leadership.node().getState().values().size() == 2);
    }
    assertThat(cluster.waitForLeader()).isEqualTo(leadership);
  }

  @Test
  void leaderWithStalledDiskDoesNotCountItselfAndHandsOver() throws InterruptedException {
    Leadership leadership = cluster.waitForLeader();
    List<Node> followers = getFollowers();
    synchronized (getDiskLock(leadership.node())) {
      synchronized (getDiskLock(followers.getFirst())) {
        leadership.append(valueCount++, SEGMENT_BYTES);
        Thread.sleep(500);
        assertThat(leadership.node().getState().values()).hasSize(1);
      }
      waitUntil("two followers suffice", () -> leadership.node().getState().values().size() == 2);
      waitUntil("a follower leads", () -> followers.stream().anyMatch(n -> n.getLedTerm() >= 0));
    }
    commitValues(1, 16);
  }

  /** The writer needs this lock to start a segment, as it must for an entry of SEGMENT_BYTES. */
  static Object getDiskLock(Node node) {
    return ((MicroRaftLog) node.getLog()).getDurableLog().getStateFile();
  }

  private List<Node> getFollowers() {
    Node leader = cluster.waitForLeader().node();
    return cluster.getRunningNodes().stream().filter(node -> !node.equals(leader)).toList();
  }

  private void commitValues(int count, int entryBytes) {
    Leadership leadership = cluster.waitForLeader();
    for (int i = 0; i < count; i++) {
      leadership.append(valueCount++, entryBytes);
    }
    List<Long> expected = LongStream.range(0, valueCount).boxed().toList();
    for (Node node : cluster.getRunningNodes()) {
      waitUntil(node.getMember() + " applies", () -> node.getState().values().equals(expected));
    }
  }
}
