package dev.tidemark.client.cache;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which a cache belongs. It is stored apart from the checkpoint, which a client
 * deletes when it follows a restore and may not write again for minutes. A starting client may get
 * any slot, so until it has a cluster it goes by the files of all. The writer thread owns it.
 */
final class LineageRecord {
  private final @Nullable CacheFiles files;
  private final BackgroundQueue background;

  /** The newest first. */
  private final List<ClusterLineage> knownLineages = new ArrayList<>();

  /** The highest position in the directory's checkpoints when the cache was opened. */
  private final Map<UUID, HistoryPosition> positionsByClusterId = new HashMap<>();

  private @Nullable UUID recoveredClusterId;
  private @Nullable UUID boundClusterId;
  private CompletableFuture<?> firstWrite = CompletableFuture.completedFuture(null);

  /** The text that the file has once the queued writes have succeeded. */
  private String requestedText;

  /** After the constructor, only background tasks use it. */
  private String storedText = "";

  LineageRecord(
      @Nullable CacheFiles files, @Nullable Checkpoint checkpoint, BackgroundQueue background) {
    this.files = files;
    this.background = background;
    if (files != null) {
      background.tryDiskOperation(
          "read the ID of its cluster", () -> storedText = files.readLineage());
      ClusterLineage ownLineage = tryParseText(storedText);
      // The file is damaged, or a release up to 0.4 wrote none for a database's first cluster.
      if (ownLineage == null && checkpoint != null) {
        ownLineage = createInitialLineage(checkpoint);
        knownLineages.add(ownLineage);
      }
      background.tryDiskOperation(
          "read the IDs of its directory's clusters",
          () ->
              files.readSharedLineages().stream()
                  .map(this::tryParseText)
                  .filter(Objects::nonNull)
                  .forEach(knownLineages::add));
      if (checkpoint != null && ownLineage != null) {
        recoveredClusterId =
            Objects.requireNonNullElse(checkpoint.clusterId(), ownLineage.clusterId());
        addPosition(recoveredClusterId, checkpoint.position());
      }
      background.tryDiskOperation(
          "read its directory's positions",
          () ->
              files.readSharedCheckpoints(Checkpoint.MAX_HEADER_BYTES).stream()
                  .map(Checkpoint::tryDecodeHeader)
                  .filter(Objects::nonNull)
                  .forEach(this::addSharedCheckpoint));
    }
    requestedText = storedText;
  }

  private static ClusterLineage createInitialLineage(Checkpoint checkpoint) {
    return ClusterLineage.createFrom(
        ClusterIdentity.createInitial(checkpoint.position().databaseId()));
  }

  /**
   * A slot of release 0.4 may name its database only in its checkpoint, and its cluster nowhere.
   */
  private void addSharedCheckpoint(Checkpoint checkpoint) {
    knownLineages.add(createInitialLineage(checkpoint));
    addPosition(checkpoint.clusterId(), checkpoint.position());
  }

  private void addPosition(@Nullable UUID clusterId, HistoryPosition position) {
    if (clusterId != null) {
      positionsByClusterId.merge(
          clusterId,
          position,
          BinaryOperator.maxBy(Comparator.comparingLong(HistoryPosition::tid)));
    }
  }

  @Nullable UUID getRecoveredClusterId() {
    return recoveredClusterId;
  }

  /** See {@link ObjectCache#findSeenPosition}. */
  @Nullable HistoryPosition findSeenPosition(UUID clusterId) {
    return positionsByClusterId.get(clusterId);
  }

  private @Nullable ClusterLineage tryParseText(String text) {
    try {
      return text.isEmpty() ? null : ClusterLineage.parseText(text);
    } catch (IllegalArgumentException damage) {
      background.reportDiskError("read the ID of a cluster", new IOException(damage));
      return null;
    }
  }

  /**
   * Returns the cluster of the cache's position, or null. After a crash, the file may already name
   * its successor.
   */
  @Nullable UUID findClusterId() {
    return boundClusterId != null ? boundClusterId : recoveredClusterId;
  }

  /** See {@link ObjectCache#findLineage}. */
  @Nullable ClusterLineage findLineage(@Nullable UUID databaseId) {
    return ClusterLineage.mergeLineages(knownLineages, databaseId);
  }

  /** See {@link ObjectCache#recordCluster}. A later call repeats a failed write, without a wait. */
  CompletableFuture<?> recordCluster(ClusterIdentity cluster) {
    ClusterLineage ownLineage = ClusterLineage.createFrom(cluster);
    boundClusterId = cluster.clusterId();
    knownLineages.clear();
    knownLineages.add(ownLineage);
    String text = ownLineage.formatText();
    if (!text.equals(requestedText) && files != null) {
      firstWrite = CompletableFuture.runAsync(() -> writeText(text), background::submit);
      requestedText = text;
    } else if (files != null) {
      background.submit(() -> writeText(text));
    }
    return firstWrite;
  }

  private void writeText(String text) {
    CacheFiles target = files;
    if (target != null
        && !text.equals(storedText)
        && background.tryDiskOperation(
            "write the ID of its cluster", () -> target.replaceLineage(text))) {
      storedText = text;
    }
  }
}
