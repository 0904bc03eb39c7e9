package dev.tidemark.benchmark.torture;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.benchmark.torture.FaultRunner.Fault;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults of server processes and their disks. Each ends when every server serves again, so no more
 * than a minority of the disks is ever wiped or old.
 */
public final class ServerFaults {
  private final ProxiedCluster cluster;
  private final LocalCluster servers;

  private ServerFaults(ProxiedCluster cluster) {
    this.cluster = cluster;
    servers = cluster.getServers();
  }

  public static List<Fault> createGroup(ProxiedCluster cluster) {
    ServerFaults faults = new ServerFaults(cluster);
    List<Fault> group =
        new ArrayList<>(
            List.of(
                new Fault("kill", faults::killSome),
                new Fault("kill-primary", faults::killPrimary),
                new Fault("kill-all", faults::killAll),
                new Fault("kill-during-start", faults::killDuringStart),
                new Fault("stop", faults::stopOne),
                new Fault("pause", faults::pauseSome)));
    if (cluster.getServerIndexes().size() > 1) {
      group.add(new Fault("lose-disk", choices -> faults.loseDisks(choices, false)));
      group.add(new Fault("lose-disk-and-kill-all", choices -> faults.loseDisks(choices, true)));
      group.add(new Fault("lose-disk-of-quorum", faults::loseDisksOfQuorum));
    }
    return group;
  }

  private void killSome(Choices choices) throws IOException, InterruptedException {
    killAndRestart(cluster.pickServers(choices), choices);
  }

  private void killPrimary(Choices choices) throws IOException, InterruptedException {
    killAndRestart(cluster.shufflePrimaryFirst(choices).subList(0, 1), choices);
  }

  private void killAll(Choices choices) throws IOException, InterruptedException {
    killAndRestart(cluster.getServerIndexes(), choices);
  }

  private void killAndRestart(List<Integer> targets, Choices choices)
      throws IOException, InterruptedException {
    kill(targets, choices);
    choices.sleepMillis(0, 4000);
    restoreCluster(choices);
  }

  private void killDuringStart(Choices choices) throws IOException, InterruptedException {
    List<Integer> targets = cluster.pickServers(choices);
    kill(targets, choices);
    targets.forEach(servers::startServer);
    choices.sleepMillis(300, 2500);
    killAndRestart(targets, choices);
  }

  private void stopOne(Choices choices) throws InterruptedException {
    int target = cluster.pickServers(choices).getFirst();
    cluster.requireAllRunning();
    choices.log().accept("SIGTERM to server " + target);
    servers.stopServer(target);
    restoreCluster(choices);
  }

  private void pauseSome(Choices choices) throws InterruptedException {
    List<Integer> targets = cluster.pickServers(choices);
    choices.log().accept("SIGSTOP to servers " + targets);
    targets.forEach(servers::pauseServer);
    choices.sleepMillis(100, 6000);
    targets.forEach(servers::resumeServer);
    cluster.requireAllRunning();
    restoreCluster(choices);
  }

  private void loseDisks(Choices choices, boolean killAll)
      throws IOException, InterruptedException {
    List<Integer> targets =
        choices
            .shuffle(cluster.getServerIndexes())
            .subList(0, choices.random().nextInt(getMinoritySize()) + 1);
    targets.forEach(cluster::saveDisk);
    choices.sleepMillis(200, 4000);
    kill(killAll ? cluster.getServerIndexes() : targets, choices);
    targets.forEach(target -> damageDisk(target, choices));
    restoreCluster(choices);
  }

  /**
   * The case that plain Raft loses. While a minority lags, a bare quorum commits. All of that
   * quorum is killed, a minority of it loses its disks, and returns before the intact rest: a
   * majority that knows nothing of those commits.
   */
  private void loseDisksOfQuorum(Choices choices) throws IOException, InterruptedException {
    List<Integer> order = cluster.shufflePrimaryFirst(choices);
    int quorumSize = getMinoritySize() + 1;
    List<Integer> lagging = order.subList(quorumSize, order.size());
    List<Integer> quorum = choices.shuffle(order.subList(0, quorumSize));
    List<Integer> targets = quorum.subList(0, getMinoritySize());
    targets.forEach(cluster::saveDisk);
    choices.log().accept("cutting off servers " + lagging);
    try (var _ = cluster.getNetwork().block(ProxiedCluster.listBothDirections(quorum, lagging))) {
      choices.sleepMillis(1500, 4000);
      kill(quorum, choices);
      cluster.getNetwork().resetConnections(ProxiedCluster.listBothDirections(quorum, lagging));
    }
    targets.forEach(target -> damageDisk(target, choices));
    targets.forEach(servers::startServer);
    choices.sleepMillis(4000, 8000);
    restoreCluster(choices);
  }

  private void damageDisk(int target, Choices choices) {
    boolean wipe = choices.random().nextInt(3) == 0;
    choices.log().accept((wipe ? "wiping" : "rolling back") + " the disk of server " + target);
    if (wipe) {
      FileTrees.deleteTree(servers.getDataDirectory(target));
    } else {
      cluster.restoreDisk(target);
    }
  }

  /** Kills the servers; one time in three their machines also lose their memory. */
  private void kill(List<Integer> targets, Choices choices) throws IOException {
    cluster.requireAllRunning();
    boolean reboot = choices.random().nextInt(3) == 0;
    choices.log().accept("SIGKILL to servers " + targets + (reboot ? ", with a reboot" : ""));
    targets.forEach(target -> servers.getProcess(target).ifPresent(ProcessHandle::destroyForcibly));
    targets.forEach(servers::killServer);
    if (reboot) {
      for (int target : targets) {
        cluster.deleteMarker(target);
      }
    }
  }

  /** Restarts what is down, then lets commits accumulate for the next fault to endanger. */
  private void restoreCluster(Choices choices) throws InterruptedException {
    servers.start();
    choices.log().accept("all servers serve");
    choices.sleepMillis(0, 4000);
  }

  private int getMinoritySize() {
    return cluster.getServerIndexes().size() / 2;
  }
}
