package dev.tidemark.protocol;

import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * Names a cluster, and the clusters from whose data it was made. It never changes: a restore, a
 * conversion and a forced recovery each make a new cluster of the same database.
 *
 * @param ancestors oldest first; empty for a cluster that began empty
 */
public record ClusterIdentity(UUID databaseId, UUID clusterId, List<Ancestor> ancestors) {
  /** Matches no cluster, so only a server that has no data yet accepts it. */
  public static final UUID NO_CLUSTER_ID = new UUID(0, 0);

  /**
   * A cluster from whose data the next one was made.
   *
   * @param lastSharedTid the last TID of this ancestor that its successor's history contains
   * @param successorStartTid the first TID of the successor's own history
   * @param skippedOids the OIDs that this ancestor may have issued after that data ended
   */
  public record Ancestor(
      UUID clusterId, long lastSharedTid, long successorStartTid, OidRange skippedOids) {}

  /** Returns the identity of a database's first cluster, which has the database's ID. */
  public static ClusterIdentity createInitial(UUID databaseId) {
    return new ClusterIdentity(databaseId, databaseId, List.of());
  }

  public boolean descendsFrom(UUID otherClusterId) {
    return ancestors.stream().anyMatch(ancestor -> ancestor.clusterId().equals(otherClusterId));
  }

  /** Names this cluster in a message. */
  public String formatName() {
    return "cluster " + clusterId + (ancestors.isEmpty() ? "" : " of database " + databaseId);
  }

  public OidGaps listOidGaps() {
    return new OidGaps(
        ancestors.stream().map(Ancestor::skippedOids).filter(gap -> gap.countOids() > 0).toList());
  }

  // Not generated: the JDK would keep this class, and so its loader, softly reachable.
  @Override
  public boolean equals(Object object) {
    return object instanceof ClusterIdentity other
        && databaseId.equals(other.databaseId)
        && clusterId.equals(other.clusterId)
        && ancestors.equals(other.ancestors);
  }

  @Override
  public int hashCode() {
    return Objects.hash(databaseId, clusterId, ancestors);
  }
}
