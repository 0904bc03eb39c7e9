package dev.tidemark.server.state;

import dev.tidemark.protocol.OidRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.Stream;

/**
 * The OIDs of the objects that an ancestor created after the target of a restore. Clients allocate
 * in advance, so these lie among the restored OIDs, below the range that the restore skips.
 *
 * <p>Every checkpoint has them, so the closest ranges are joined above a limit. A range may
 * therefore include existing objects, and OIDs that nobody has written.
 *
 * @param ranges disjoint and ascending
 */
public record AbandonedOids(List<OidRange> ranges) {
  public static final AbandonedOids NONE = new AbandonedOids(List.of());

  private static final int MAX_RANGE_COUNT = 4096;

  /** Collects ascending ranges, in memory that does not grow with their number. */
  private static final class Builder {
    private List<OidRange> ranges = new ArrayList<>();
    private long maxJoinedGap;

    void addRange(OidRange range) {
      if (ranges.isEmpty()
          || range.firstOid() - ranges.getLast().endOidExclusive() > maxJoinedGap) {
        ranges.add(range);
      } else if (range.endOidExclusive() > ranges.getLast().endOidExclusive()) {
        ranges.add(new OidRange(ranges.removeLast().firstOid(), range.endOidExclusive()));
      }
      if (ranges.size() > MAX_RANGE_COUNT) {
        List<OidRange> previousRanges = ranges;
        ranges = new ArrayList<>();
        maxJoinedGap = 2 * maxJoinedGap + 1;
        previousRanges.forEach(this::addRange);
      }
    }

    AbandonedOids build() {
      return new AbandonedOids(List.copyOf(ranges));
    }
  }

  public static AbandonedOids createFromOids(PrimitiveIterator.OfLong ascendingOids) {
    Builder builder = new Builder();
    ascendingOids.forEachRemaining((long oid) -> builder.addRange(new OidRange(oid, oid + 1)));
    return builder.build();
  }

  public boolean containsOid(long oid) {
    int lowIndex = 0;
    for (int endIndex = ranges.size(); lowIndex < endIndex; ) {
      int index = (lowIndex + endIndex) >>> 1;
      if (ranges.get(index).endOidExclusive() <= oid) {
        lowIndex = index + 1;
      } else {
        endIndex = index;
      }
    }
    return lowIndex < ranges.size() && ranges.get(lowIndex).containsOid(oid);
  }

  AbandonedOids addOids(AbandonedOids other) {
    Builder builder = new Builder();
    Stream.concat(ranges.stream(), other.ranges.stream())
        .sorted(Comparator.comparingLong(OidRange::firstOid))
        .forEachOrdered(builder::addRange);
    return builder.build();
  }
}
