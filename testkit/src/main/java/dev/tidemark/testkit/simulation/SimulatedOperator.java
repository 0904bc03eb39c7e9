package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Asks for arbitrary membership changes, one at a time, and leaves it to the log to refuse the
 * unsafe ones. It retires the removed servers once the log reports a change as complete.
 */
final class SimulatedOperator {
  private static final long CHANGE_TIMEOUT_NANOS = SeededRandom.toNanos(2000);

  private final Simulator simulator;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final double growthProbability;
  private int nextMemberId;

  /** The fewest voters of any membership since the last complete one. */
  private int minVoterCount;

  private boolean finished;
  private Runnable voterChangeListener = () -> {};

  SimulatedOperator(Simulator simulator, SimulatedCluster cluster) {
    this.simulator = simulator;
    this.cluster = cluster;
    random = simulator.random;
    growthProbability = random.choose(0.4, 0.6, 0.9);
    nextMemberId = simulator.scenario.serverCount();
    minVoterCount = simulator.scenario.serverCount();
    finished = simulator.scenario.kind() != RunKind.MEMBERSHIP;
  }

  /** Returns how many more servers may lose data now, without the loss of a saved commit. */
  int getTolerableLossCount() {
    // The loss of one disk must be tolerable with any number of voters that the log accepts.
    return Math.max(1, (minVoterCount - 1) / 2)
        - (int) cluster.servers.stream().filter(SimulatedServer::hasLostData).count();
  }

  /** Returns whether, after healing, the last change is complete. */
  boolean isFinished() {
    return finished;
  }

  /** Runs {@code listener} whenever a change of the voters is requested. */
  void setVoterChangeListener(Runnable listener) {
    voterChangeListener = listener;
  }

  void scheduleNextChange() {
    if (!finished) {
      simulator.schedule(
          random.nextDurationNanos(10, 500),
          () ->
              cluster.findLeader().ifPresentOrElse(this::requestChange, this::scheduleNextChange));
    }
  }

  private void requestChange(ServerIncarnation leader) {
    List<Member> current = leader.log.getMembers();
    boolean last = simulator.isHealed();
    List<Member> target = last ? current : chooseTarget(current);
    boolean changesVoters = !listVoters(target).equals(listVoters(current));
    simulator.trace(
        () ->
            "the operator asks %s for %s"
                .formatted(leader.process.name, Traces.describeValue(target)));
    if (changesVoters) {
      voterChangeListener.run();
    }
    int formerMinVoterCount = minVoterCount;
    minVoterCount = Math.min(minVoterCount, listVoters(target).size());
    CompletableFuture<Void> result = leader.log.changeMembers(target).copy();
    simulator.schedule(
        CHANGE_TIMEOUT_NANOS, () -> result.completeExceptionally(new TimeoutException()));
    var _ =
        result.whenComplete(
            (_, failure) -> {
              simulator.trace(
                  () -> "the change " + (failure == null ? "succeeded" : "failed: " + failure));
              if (failure == null && (changesVoters || target.equals(current))) {
                simulator.count(Coverage.VOTER_CHANGE, changesVoters ? 1 : 0);
                minVoterCount = listVoters(target).size();
                cluster.servers.stream()
                    .filter(server -> !server.isMemberOf(target))
                    .forEach(SimulatedServer::retire);
                finished = last;
              } else if (failure != null
                  && failure.getCause() instanceof IllegalArgumentException) {
                minVoterCount = formerMinVoterCount;
              }
              scheduleNextChange();
            });
  }

  /** Adds, promotes, removes or replaces one member, or changes nothing. */
  private List<Member> chooseTarget(List<Member> current) {
    List<Member> target = new ArrayList<>(current);
    boolean grows = random.isHit(growthProbability);
    if (!grows || random.isHit(0.15)) {
      target.remove(random.nextInt(target.size()));
    }
    if (!grows) {
      return target;
    }
    List<Member> replicas = target.stream().filter(member -> !member.voter()).toList();
    List<SimulatedServer> freeHosts =
        cluster.servers.stream()
            .filter(
                server ->
                    !server.isInstalled()
                        && current.stream()
                            .noneMatch(member -> member.clientAddress().equals(server.name)))
            .toList();
    if (!replicas.isEmpty() && random.isHit(0.7)) {
      Member promoted = random.choose(replicas);
      target.set(target.indexOf(promoted), promoted.toVoter());
    } else if (!freeHosts.isEmpty()) {
      String name = random.choose(freeHosts).name;
      target.add(new Member(nextMemberId++, name, name, random.isHit(0.7)));
      cluster.installMember(target.getLast(), List.copyOf(target));
    }
    return target;
  }

  private static List<Member> listVoters(List<Member> members) {
    return members.stream().filter(Member::voter).toList();
  }
}
