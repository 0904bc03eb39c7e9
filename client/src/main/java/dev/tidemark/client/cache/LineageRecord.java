package dev.tidemark.client.cache;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which a cache belongs. It is stored apart from the checkpoint, which a client
 * deletes when it follows a restore and may not write again for minutes. A cache that has known
 * only first clusters has no file, since its checkpoint names the database. The writer thread owns
 * it.
 */
final class LineageRecord {
  private final @Nullable CacheFiles files;
  private final BackgroundQueue background;
  private @Nullable ClusterLineage lineage;
  private String storedText = "";

  LineageRecord(
      @Nullable CacheFiles files, @Nullable HistoryPosition position, BackgroundQueue background) {
    this.files = files;
    this.background = background;
    if (position != null) {
      lineage = ClusterLineage.createFrom(ClusterIdentity.createInitial(position.databaseId()));
    }
    try {
      storedText = files == null ? "" : files.readLineage();
      if (!storedText.isEmpty()) {
        lineage = ClusterLineage.parseText(storedText);
      }
    } catch (IOException | IllegalArgumentException failure) {
      background.reportDiskError("read the ID of its cluster", new IOException(failure));
    }
  }

  @Nullable ClusterLineage findLineage() {
    return lineage;
  }

  /** Writes on the calling thread, so that the file precedes any use of {@code cluster}. */
  void recordCluster(ClusterIdentity cluster) {
    lineage = ClusterLineage.createFrom(cluster);
    String text = cluster.ancestors().isEmpty() ? "" : lineage.formatText();
    CacheFiles target = files;
    if (target != null
        && !text.equals(storedText)
        && background.tryDiskOperation(
            "write the ID of its cluster", () -> target.replaceLineage(text))) {
      storedText = text;
    }
  }
}
