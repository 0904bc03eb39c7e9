package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real logs, on real threads, files and sockets, under a seeded sequence of partitions, restarts,
 * reboots and disk rollbacks. No server may ever apply a value that differs from another's, and all
 * must recover at the end. The seed fixes the random choices but not the threads' timing. For a
 * longer search, set {@code -Dtidemark.faultSeeds=FIRST-LAST}.
 */
class RandomFaultTest {
  private static final int STEP_COUNT = 40;

  @TempDir Path directory;
  private final Map<Node, List<Backup>> backups = new HashMap<>();
  private final Set<Node> nodesWithLostData = new HashSet<>();
  private FaultyCluster cluster;
  private Random random;

  static LongStream listSeeds() {
    String[] range = System.getProperty("tidemark.faultSeeds", "1-2").split("-", 2);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsEveryAppliedValue(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    try (FaultyCluster started =
        new FaultyCluster(
            new SystemRuntime(),
            directory,
            seed % 2 == 0 ? 5 : 3,
            FaultyCluster.ELECTION_TIMEOUT)) {
      cluster = started;
      cluster.commit();
      cluster.waitUntilCaughtUp();
      for (int step = 0; step < STEP_COUNT; step++) {
        injectFault();
        generateLoad();
      }
      int appliedCount = cluster.getAppliedCount();
      repairCluster();
      cluster.commit();
      cluster.waitUntilCaughtUp();
      assertThat(cluster.getAppliedCount()).isGreaterThan(appliedCount);
    }
  }

  private void injectFault() throws IOException {
    List<Node> nodes = cluster.getNodes();
    Node node = nodes.get(random.nextInt(nodes.size()));
    switch (random.nextInt(10)) {
      case 0, 1 -> cluster.partition(nodes.stream().filter(_ -> random.nextInt(3) == 0).toList());
      case 2 -> cluster.partition(nodes.stream().filter(each -> each.getLedTerm() >= 0).toList());
      case 3 -> stopNode(node);
      case 4 -> {
        stopNode(node);
        cluster.clearMarker(node);
        node.start(false);
      }
      case 5, 6 -> rollBackNode(node);
      default -> repairCluster();
    }
  }

  private void stopNode(Node node) throws IOException {
    if (cluster.getRunningNodes().contains(node) && node.getLog().isVerified()) {
      nodesWithLostData.remove(node);
    }
    cluster.stop(node);
    backups
        .computeIfAbsent(node, _ -> new ArrayList<>(List.of(FaultyCluster.EMPTY_DISK)))
        .add(cluster.takeBackup(node));
  }

  private void rollBackNode(Node node) throws IOException {
    stopNode(node);
    nodesWithLostData.removeIf(
        each -> cluster.getRunningNodes().contains(each) && each.getLog().isVerified());
    if (nodesWithLostData.contains(node)
        || nodesWithLostData.size() < cluster.getNodes().size() / 2) {
      nodesWithLostData.add(node);
      List<Backup> choices = backups.get(node);
      cluster.restoreBackup(node, choices.get(random.nextInt(choices.size())));
    }
    node.start(false);
  }

  private void repairCluster() {
    cluster.partition(List.of());
    for (Node node : cluster.getNodes()) {
      if (!cluster.getRunningNodes().contains(node)) {
        node.start(false);
      }
    }
  }

  private void generateLoad() throws InterruptedException {
    for (int remaining = random.nextInt(40); remaining > 0; remaining--) {
      cluster.propose(random.nextInt(10) == 0 ? 100 << 10 : 16);
      Thread.sleep(random.nextInt(10));
    }
    boolean writesCheckpoints = random.nextBoolean();
    for (Node node : cluster.getRunningNodes()) {
      cluster.checkAppliedValues(node);
      if (writesCheckpoints) {
        node.writeCheckpoint();
      }
    }
  }
}
