package dev.tidemark.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.FaultyRuntime;
import dev.tidemark.replication.microraft.ReplicationEnvironment;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Machines on simulated time, which passes only while the test waits. The seed fixes the latencies
 * and the logs' random numbers; {@code -Dtidemark.simulationSeed} selects another.
 */
public final class SimulatedRuntime implements FaultyRuntime {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final EventQueue events = new EventQueue(Long.getLong("tidemark.simulationSeed", 1));
  private final MemoryNetwork network = new MemoryNetwork(events);
  private final Map<Integer, SimulatedMachine> machinesById = new HashMap<>();
  private int addressCount;

  public MemoryNetwork getNetwork() {
    return network;
  }

  public SimulatedMachine getMachine(int memberId) {
    return machinesById.computeIfAbsent(memberId, _ -> new SimulatedMachine(events, network));
  }

  public void runFor(Duration period) {
    events.runFor(period);
  }

  @Override
  public void waitUntil(String description, Callable<Boolean> condition) {
    waitUntil(description, TIMEOUT, condition);
  }

  public void waitUntil(String description, Duration timeout, Callable<Boolean> condition) {
    long endNanos = events.getNanos() + timeout.toNanos();
    while (!evaluateCondition(condition)) {
      assertThat(events.getNanos() < endNanos).as("%s within %s", description, timeout).isTrue();
      events.runFor(POLL_INTERVAL);
    }
  }

  /** Returns {@code future} once it is complete. */
  public <T> CompletableFuture<T> waitForCompletion(CompletableFuture<T> future) {
    waitUntil("the future completes", future::isDone);
    return future;
  }

  /** Fails unless {@code condition} holds at each poll during {@code period}. */
  public void assertHoldsFor(Duration period, String description, BooleanSupplier condition) {
    for (long endNanos = events.getNanos() + period.toNanos(); events.getNanos() < endNanos; ) {
      events.runFor(POLL_INTERVAL);
      assertThat(condition.getAsBoolean()).as(description).isTrue();
    }
  }

  private static boolean evaluateCondition(Callable<Boolean> condition) {
    try {
      return condition.call();
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String findPeerAddress() {
    return "simulated:" + ++addressCount;
  }

  @Override
  public void executeTask(Runnable task) {
    events.schedule(0, task);
  }

  @Override
  public InetSocketAddress prepareListenAddress(int memberId, InetSocketAddress peerAddress) {
    return peerAddress;
  }

  @Override
  public ReplicationEnvironment createEnvironment(LogSettings settings) {
    return getMachine(settings.memberId()).createEnvironment(settings.getSelf());
  }

  @Override
  public Disk getDisk(int memberId) {
    return getMachine(memberId).disk;
  }

  @Override
  public Disk getMarkerDisk(int memberId) {
    return getMachine(memberId).markerDisk;
  }

  @Override
  public Path getMarkerDirectory() {
    return SimulatedMachine.MARKER_DIRECTORY;
  }

  @Override
  public void setPartition(Set<Integer> memberIds) {
    network.setPartition(memberIds);
  }

  @Override
  public void close() {}
}
