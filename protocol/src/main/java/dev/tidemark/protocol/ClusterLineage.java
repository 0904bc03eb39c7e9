package dev.tidemark.protocol;

import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a client remembers of the cluster that it used last: the IDs in its identity. */
public record ClusterLineage(UUID databaseId, UUID clusterId, List<UUID> ancestorIds) {
  /** Marks the line of the checksum, which release 0.4 lacks, and reads as one more ancestor. */
  private static final long CHECKSUM_PREFIX = 0x7469_6465_0000_0000L;

  public static ClusterLineage createFrom(ClusterIdentity cluster) {
    return new ClusterLineage(
        cluster.databaseId(),
        cluster.clusterId(),
        cluster.ancestors().stream().map(Ancestor::clusterId).toList());
  }

  /**
   * Returns the first of {@code lineages} that no other has superseded, with the ancestors of all.
   *
   * @param databaseId the only database that counts, or null for that of the first lineage
   * @return null if none is of that database
   */
  public static @Nullable ClusterLineage mergeLineages(
      List<ClusterLineage> lineages, @Nullable UUID databaseId) {
    UUID selectedId =
        databaseId != null || lineages.isEmpty() ? databaseId : lineages.getFirst().databaseId;
    List<ClusterLineage> selected =
        lineages.stream().filter(lineage -> lineage.databaseId.equals(selectedId)).toList();
    List<UUID> ancestorIds =
        selected.stream().flatMap(lineage -> lineage.ancestorIds.stream()).distinct().toList();
    return selected.stream()
        .filter(lineage -> !ancestorIds.contains(lineage.clusterId))
        .findFirst()
        .map(lineage -> new ClusterLineage(lineage.databaseId, lineage.clusterId, ancestorIds))
        .orElse(null);
  }

  /**
   * Parses the result of {@link #formatText}.
   *
   * @throws IllegalArgumentException if {@code text} is not such a result
   */
  public static ClusterLineage parseText(String text) {
    List<UUID> ids = text.lines().map(UUID::fromString).toList();
    if (!ids.isEmpty() && ids.getLast().getMostSignificantBits() == CHECKSUM_PREFIX) {
      UUID checksum = ids.getLast();
      ids = ids.subList(0, ids.size() - 1);
      if (!checksum.equals(computeChecksum(ids))) {
        throw new IllegalArgumentException("the IDs do not match their checksum " + checksum);
      }
    }
    if (ids.size() < 2) {
      throw new IllegalArgumentException("expected at least 2 IDs, but found " + ids.size());
    }
    return new ClusterLineage(ids.get(0), ids.get(1), ids.subList(2, ids.size()));
  }

  /**
   * Returns one ID on each line: of the database, the cluster and each ancestor, and a checksum.
   */
  public String formatText() {
    List<UUID> ids = Stream.concat(Stream.of(databaseId, clusterId), ancestorIds.stream()).toList();
    return formatIds(ids) + formatIds(List.of(computeChecksum(ids)));
  }

  private static String formatIds(List<UUID> ids) {
    return ids.stream().map(id -> id + "\n").collect(Collectors.joining());
  }

  private static UUID computeChecksum(List<UUID> ids) {
    CRC32C checksum = new CRC32C();
    checksum.update(formatIds(ids).getBytes(StandardCharsets.US_ASCII));
    return new UUID(CHECKSUM_PREFIX, checksum.getValue());
  }

  /**
   * Returns why a client of this cluster must not use {@code other}, or null if it may. An ancestor
   * holds a history that this cluster has abandoned.
   */
  public @Nullable String findRefusal(ClusterIdentity other) {
    if (!other.databaseId().equals(databaseId)) {
      return ("this client's cache belongs to database %s."
              + " To use another database, restart the client with an empty cache directory")
          .formatted(databaseId);
    }
    if (ancestorIds.contains(other.clusterId())) {
      return ("a restore or a recovery has replaced it with cluster %s, which this client's cache belongs to."
              + " To return to the abandoned history, restart the client with an empty cache directory")
          .formatted(clusterId);
    }
    return null;
  }
}
