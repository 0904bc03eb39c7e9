package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import java.time.Duration;

/**
 * The tuning of a {@link SegmentObjectStore}.
 *
 * @param garbageRatio the superseded bytes tolerated before compaction, as a fraction of the
 *     current bytes; a higher value trades disk space for fewer writes
 * @param minSegmentBytes the segment size of a small database
 * @param bufferBytes the size of each writer's ring buffer; a multiple of the memory page size
 * @param chunkBytes the unit of file writes and write-back
 * @param spareLifetime how long the file of a deleted segment is kept for reuse
 * @param maxChainAge the age of a segment of patches by which its chains have ended or moved
 */
public record SegmentSettings(
    double garbageRatio,
    long minSegmentBytes,
    int bufferBytes,
    int chunkBytes,
    Duration spareLifetime,
    Duration maxChainAge) {
  public static final SegmentSettings DEFAULT =
      new SegmentSettings(
          0.4, 32 << 20, 32 << 20, 512 << 10, Duration.ofSeconds(10), Duration.ofMinutes(10));

  public SegmentSettings {
    if (!(garbageRatio >= 0.05 && garbageRatio <= 10)) {
      throw new IllegalArgumentException(
          "garbageRatio is " + garbageRatio + "; it must be between 0.05 and 10");
    }
    Invariant.check(bufferBytes >= 2 * chunkBytes, "the buffer holds two chunks");
  }
}
