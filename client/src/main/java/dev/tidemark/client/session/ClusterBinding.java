package dev.tidemark.client.session;

import dev.tidemark.base.Escapes;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.transport.discovery.ClusterTally;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which servers a client may use. The first accepted welcome binds it to one cluster, and a
 * server of any other is an unusable address. It moves at once to a cluster whose forced recovery
 * has retired its own. A restore may be a drill, so it follows one only if its own cluster is
 * unreachable and the other answers at a majority of the configured addresses. It never uses
 * another database or an ancestor of its cache's cluster, also after a restart. Confined to the
 * session's scheduler.
 */
final class ClusterBinding {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBinding.class);

  private final SessionOptions options;
  private final ObjectCache cache;
  private final boolean singleAddress;
  private @Nullable ClusterIdentity boundCluster;

  /** The result of the last survey. It holds for one round of connection attempts. */
  private @Nullable ClusterIdentity chosenCluster;

  private CompletableFuture<?> recordWrite = CompletableFuture.completedFuture(null);
  private boolean successorSeen;
  private @Nullable String lastRefusal;

  ClusterBinding(SessionOptions options, ObjectCache cache) {
    this.cache = cache;
    this.options = options;
    this.singleAddress = createTally().getAddresses().size() == 1;
  }

  ClusterTally createTally() {
    return new ClusterTally(options.servers(), cache.findLineage(options.databaseId()));
  }

  /** Starts a round of connection attempts, and returns whether a survey must precede it. */
  boolean startRound() {
    boolean surveyNeeded = boundCluster == null ? !singleAddress : successorSeen;
    chosenCluster = null;
    successorSeen = false;
    return surveyNeeded;
  }

  /** Takes a survey's result, and returns whether there is a cluster to connect to. */
  boolean acceptSurvey(ClusterTally tally) {
    if (boundCluster != null) {
      ClusterIdentity majority = tally.findMajority();
      chosenCluster = majority != null && isSuccessor(majority) ? majority : null;
      return true;
    }
    switch (tally.chooseCluster()) {
      case ClusterTally.Chosen(ClusterIdentity cluster) -> {
        chosenCluster = cluster;
        lastRefusal = null;
      }
      case ClusterTally.Rejected(String reason) -> recordRefusal(reason);
      case ClusterTally.Unanswered(String reason) -> lastRefusal = reason;
    }
    return chosenCluster != null;
  }

  /** Returns whether the client may use the server at {@code address}, and binds it if so. */
  boolean acceptServer(String address, Identity server) {
    // A disk of release 0.1 from before the cluster grew has the cluster's ID.
    if (!singleAddress && !ClusterTally.isUsableAmongSeveral(server)) {
      recordRefusal(
          address + " leads to a standalone server, which cannot be one of several addresses");
      return false;
    }
    ClusterIdentity cluster = server.cluster();
    ClusterLineage lineage = cache.findLineage(options.databaseId());
    String refusal = lineage == null ? null : lineage.findRefusal(cluster);
    if (refusal != null) {
      recordRefusal("%s leads to %s, but %s".formatted(address, cluster.formatName(), refusal));
      return false;
    }
    if (isBoundTo(cluster)
        || cluster.equals(chosenCluster)
        || (boundCluster == null ? singleAddress : server.hasRetired(boundCluster.clusterId()))) {
      boundCluster = cluster;
      recordWrite = cache.recordCluster(cluster);
      chosenCluster = null;
      successorSeen = false;
      lastRefusal = null;
      return true;
    }
    ClusterIdentity own = boundCluster != null ? boundCluster : chosenCluster;
    successorSeen |= isSuccessor(cluster);
    recordRefusal(
        "%s leads to %s, but this client uses %s"
            .formatted(address, cluster.formatName(), own == null ? "none" : own.formatName()));
    return false;
  }

  /** Returns the write of the bound cluster's ID to the cache, which must precede any use of it. */
  CompletableFuture<?> getRecordWrite() {
    return recordWrite;
  }

  /** Returns whether the client is bound to {@code cluster}, or is new and has chosen it. */
  boolean isOwnCluster(ClusterIdentity cluster) {
    return boundCluster == null ? cluster.equals(chosenCluster) : isBoundTo(cluster);
  }

  private boolean isBoundTo(ClusterIdentity cluster) {
    return cluster.equals(boundCluster);
  }

  /** Returns why the last survey or server was unusable, or null if one was accepted since. */
  @Nullable String getLastRefusal() {
    return lastRefusal;
  }

  /** The tally and {@link #acceptServer} have already excluded the bound cluster's ancestors. */
  private boolean isSuccessor(ClusterIdentity cluster) {
    ClusterIdentity own = boundCluster;
    return own != null && cluster.databaseId().equals(own.databaseId()) && !cluster.equals(own);
  }

  private void recordRefusal(String reason) {
    if (lastRefusal == null) {
      LOG.warn("Client {}: {}", Escapes.escapeText(options.name()), reason);
    }
    lastRefusal = reason;
  }
}
