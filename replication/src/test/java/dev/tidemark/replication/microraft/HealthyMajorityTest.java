package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.replication.LogCluster;
import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A majority that can write commits again after any interruption of one of its voters that loses no
 * proof of its disk, whatever keeps the minority from helping. Beside a silent voter, a crash or
 * pause must end before the marker expires ({@link MarkerExpiryTest}). For a longer search, set
 * {@code -Dtidemark.majoritySeedCount}.
 */
class HealthyMajorityTest {
  private static final int SEED_COUNT = Integer.getInteger("tidemark.majoritySeedCount", 2);
  private static final Duration EXPIRY = LogSettings.DEFAULT_MARKER_EXPIRY;

  enum MinorityState {
    DEAD,
    PARTITIONED,
    PAUSED,
    FULL_DISK,
    HUNG_DISK,
    COPYING;

    /** A voter whose disk writes are suspended stops answering when it has to save a vote. */
    boolean isSilent() {
      return this != COPYING;
    }
  }

  enum Interruption {
    CRASH,
    PAUSE,
    CLEAN_RESTART,
    CLEAN_REBOOT
  }

  private record Step(Interruption interruption, Duration duration) {}

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;

  static Stream<Arguments> listScenarios() {
    return Stream.of(MinorityState.values())
        .flatMap(
            state -> IntStream.range(0, SEED_COUNT).mapToObj(seed -> Arguments.of(state, seed)));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.getNodes().forEach(node -> cluster.getMachine(node).resumeComponents());
    cluster.close();
  }

  /** An odd {@code seed} has five voters, of which the second to fail has a random state. */
  @ParameterizedTest
  @MethodSource("listScenarios")
  void majorityCommitsAfterEachInterruption(MinorityState state, int seed) throws IOException {
    Random random = new Random(31L * seed + state.name().hashCode());
    cluster = new SimulatedLogCluster(runtime, seed % 2 == 0 ? 3 : 5);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> majority = new ArrayList<>(cluster.getNodesByRole());
    List<Node> partitionedNodes = new ArrayList<>();
    impairVoter(majority.removeLast(), state, majority, partitionedNodes);
    boolean hasSilentVoter = state.isSilent();
    if (majority.size() == 4) {
      MinorityState secondState =
          MinorityState.values()[random.nextInt(MinorityState.values().length)];
      impairVoter(majority.removeLast(), secondState, majority, partitionedNodes);
      hasSilentVoter |= secondState.isSilent();
    }

    List<Step> steps = new ArrayList<>();
    for (Interruption interruption : Interruption.values()) {
      steps.add(new Step(interruption, Duration.ofMillis(random.nextInt(3000))));
      boolean isClean =
          interruption == Interruption.CLEAN_RESTART || interruption == Interruption.CLEAN_REBOOT;
      Duration longDuration = isClean || !hasSilentVoter ? EXPIRY : EXPIRY.minusSeconds(5);
      steps.add(new Step(interruption, longDuration.plusMillis(random.nextInt(3000))));
    }
    Collections.shuffle(steps, random);
    for (Step step : steps) {
      Node node = majority.get(random.nextInt(majority.size()));
      interruptVoter(node, step);
      assertThatCode(cluster::commit)
          .as("a commit after %s of %s", step, node.getMember())
          .doesNotThrowAnyException();
      runtime.runFor(Duration.ofSeconds(1));
      assertThat(majority).allMatch(voter -> voter.getLog().isVerified());
    }
  }

  private void impairVoter(
      Node node, MinorityState state, List<Node> others, List<Node> partitionedNodes) {
    switch (state) {
      case DEAD -> cluster.stop(node);
      case PARTITIONED -> {
        partitionedNodes.add(node);
        cluster.partition(partitionedNodes);
      }
      case PAUSED -> cluster.getMachine(node).suspendComponents(Component.values());
      case FULL_DISK -> {
        node.setDiskFull(true);
        cluster.getMachine(node).suspendComponents(Component.DISK_WRITES, Component.STATE_MACHINE);
      }
      case HUNG_DISK -> cluster.getMachine(node).suspendComponents(Component.DISK_WRITES);
      case COPYING -> {
        cluster.stop(node);
        for (int round = 0; round < 12; round++) {
          cluster.commit(4, (int) (LogCluster.RETAINED_BYTES / 4));
          others.forEach(Node::writeCheckpoint);
          runtime.runFor(Duration.ofSeconds(1));
        }
        CompletableFuture<Void> copyStart = new CompletableFuture<>();
        node.delayCopies(copyStart);
        node.start(false);
        runtime.waitUntil("the copy is requested", () -> copyStart.getNumberOfDependents() > 0);
      }
    }
    cluster.commit();
    runtime.runFor(Duration.ofSeconds(2));
  }

  private void interruptVoter(Node node, Step step) throws IOException {
    switch (step.interruption()) {
      case CRASH -> cluster.stop(node);
      case PAUSE -> cluster.getMachine(node).suspendComponents(Component.values());
      case CLEAN_RESTART, CLEAN_REBOOT -> cluster.shutDown(node);
    }
    runtime.runFor(step.duration());
    switch (step.interruption()) {
      case PAUSE -> cluster.getMachine(node).resumeComponents();
      case CRASH, CLEAN_RESTART -> node.start(false);
      case CLEAN_REBOOT -> cluster.startAfterReboot(node);
    }
  }
}
