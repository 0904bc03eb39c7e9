package dev.tidemark.testkit;

import dev.tidemark.replication.Member;
import dev.tidemark.server.directory.DirectoryIdentity;
import dev.tidemark.server.status.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One start of a {@link LocalCluster}. Its directory keeps the servers that were removed, and only
 * a serving member can tell which those are. Confined to the calling thread.
 */
final class ClusterStartup {
  /**
   * How long servers without data, and the verdict on an exit, wait for the list of members.
   * Removed founders would otherwise form an empty cluster, but an interrupted first start needs
   * them all.
   */
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final List<Integer> serverIndexes;
  private final Set<Integer> launchedIndexes = new HashSet<>();
  private final Set<Integer> servingIndexes = new HashSet<>();
  private final long startNanos = System.nanoTime();

  /** All servers, until one serves. */
  private List<Integer> memberIndexes;

  ClusterStartup(LocalCluster cluster) {
    this.cluster = cluster;
    serverIndexes = cluster.getServerIndexes();
    memberIndexes = serverIndexes;
  }

  /** Returns when all members serve, and no removed server runs. */
  void startMembers() throws IOException, InterruptedException {
    while (true) {
      launchServers();
      checkProcesses();
      pollStatuses();
      List<Integer> pendingIndexes =
          memberIndexes.stream().filter(index -> !servingIndexes.contains(index)).toList();
      if (pendingIndexes.isEmpty()) {
        break;
      }
      cluster.awaitNextPoll(pendingIndexes.getFirst(), startNanos);
    }
    serverIndexes.stream()
        .filter(index -> !memberIndexes.contains(index))
        .forEach(cluster::stopServer);
  }

  private void launchServers() {
    if (launchedIndexes.containsAll(memberIndexes)) {
      return;
    }
    List<Integer> indexesWithData =
        memberIndexes.stream()
            .filter(index -> DirectoryIdentity.existsIn(cluster.getDataDirectory(index)))
            .toList();
    boolean launchesAll =
        indexesWithData.isEmpty() || !servingIndexes.isEmpty() || hasMembershipTimedOut();
    for (int index : launchesAll ? memberIndexes : indexesWithData) {
      if (launchedIndexes.add(index)) {
        cluster.startServer(index);
      }
    }
  }

  /** A removed server exits too, which is no failure once the members confirm its removal. */
  private void checkProcesses() throws IOException {
    List<Integer> exitedIndexes =
        memberIndexes.stream()
            .filter(index -> launchedIndexes.contains(index) && cluster.getProcess(index).isEmpty())
            .toList();
    for (int index : exitedIndexes) {
      if (!servingIndexes.isEmpty()
          || exitedIndexes.size() == memberIndexes.size()
          || (hasMembershipTimedOut()
              && !DirectoryIdentity.recordsRemoval(cluster.getConfig(index)))) {
        throw cluster.getServer(index).createStartFailure("has exited");
      }
    }
  }

  private boolean hasMembershipTimedOut() {
    return System.nanoTime() - startNanos > MEMBERSHIP_TIMEOUT.toNanos();
  }

  private void pollStatuses() {
    for (int index : memberIndexes) {
      if (!servingIndexes.contains(index)) {
        cluster.findStatus(index).filter(ServerStatus::serving).ifPresent(this::recordServing);
      }
    }
  }

  private void recordServing(ServerStatus status) {
    servingIndexes.add(status.memberId());
    List<Integer> memberIds = status.members().stream().map(Member::id).toList();
    memberIndexes = serverIndexes.stream().filter(memberIds::contains).toList();
  }
}
