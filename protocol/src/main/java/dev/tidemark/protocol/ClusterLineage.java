package dev.tidemark.protocol;

import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a client remembers of the cluster that it used last: the IDs in its identity. */
public record ClusterLineage(UUID databaseId, UUID clusterId, List<UUID> ancestorIds) {
  public static ClusterLineage createFrom(ClusterIdentity cluster) {
    return new ClusterLineage(
        cluster.databaseId(),
        cluster.clusterId(),
        cluster.ancestors().stream().map(Ancestor::clusterId).toList());
  }

  /**
   * Parses the result of {@link #formatText}.
   *
   * @throws IllegalArgumentException if {@code text} is not such a result
   */
  public static ClusterLineage parseText(String text) {
    List<UUID> ids = text.lines().map(UUID::fromString).toList();
    if (ids.size() < 2) {
      throw new IllegalArgumentException("expected at least 2 IDs, but found " + ids.size());
    }
    return new ClusterLineage(ids.get(0), ids.get(1), ids.subList(2, ids.size()));
  }

  /** Returns one ID on each line: of the database, of the cluster, and of each ancestor. */
  public String formatText() {
    return Stream.concat(Stream.of(databaseId, clusterId), ancestorIds.stream())
        .map(id -> id + "\n")
        .collect(Collectors.joining());
  }

  /** An ancestor holds a history that this cluster has abandoned. */
  public boolean descendsFrom(ClusterIdentity other) {
    return ancestorIds.contains(other.clusterId());
  }
}
