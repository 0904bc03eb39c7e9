package dev.tidemark.objects;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What remains of a scan: the OIDs in {@code [nextOid, endOidExclusive)} at one snapshot. Store it
 * in a record to resume after a restart, or send its parts to several workers.
 *
 * @param epochId the epoch that contains {@code snapshotTid}, by which any other history refuses
 *     this position; or null to treat that as a bare TID
 */
public record ScanPosition(
    long snapshotTid, long nextOid, long endOidExclusive, @Nullable UUID epochId) {
  public ScanPosition {
    if (nextOid < 0 || nextOid > endOidExclusive) {
      throw new IllegalArgumentException(
          "nextOid must be in [0, " + endOidExclusive + "], but is " + nextOid);
    }
  }

  /** Creates a position from a bare TID. */
  public ScanPosition(long snapshotTid, long nextOid, long endOidExclusive) {
    this(snapshotTid, nextOid, endOidExclusive, null);
  }

  /** Returns the position from which a feed reports the changes after this scan's snapshot. */
  public FeedPosition toFeedPosition() {
    return new FeedPosition(snapshotTid, epochId);
  }

  public boolean isFinished() {
    return nextOid == endOidExclusive;
  }

  /** Divides the remaining OIDs into {@code partCount} disjoint scans of the same snapshot. */
  public List<ScanPosition> split(int partCount) {
    if (partCount < 1) {
      throw new IllegalArgumentException("partCount must be positive, but is " + partCount);
    }
    long partSize = Math.ceilDiv(endOidExclusive - nextOid, partCount);
    return IntStream.range(0, partCount)
        .mapToObj(
            part ->
                new ScanPosition(
                    snapshotTid,
                    Math.min(endOidExclusive, nextOid + part * partSize),
                    Math.min(endOidExclusive, nextOid + (part + 1) * partSize),
                    epochId))
        .toList();
  }
}
