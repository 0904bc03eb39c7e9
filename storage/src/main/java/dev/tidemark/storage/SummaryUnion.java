package dev.tidemark.storage;

import dev.tidemark.protocol.OidSet;
import dev.tidemark.storage.SummaryStorage.StoredPart;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The union of stored summaries, computed in slices: intervals of OIDs in which a bounded number of
 * stored parts begin. So its memory does not grow with the number of OIDs.
 */
final class SummaryUnion {
  /** The stored set of {@link #range} is deleted or damaged. */
  static final class MissingRangeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient SummaryRange range;

    MissingRangeException(SummaryRange range) {
      this.range = range;
    }
  }

  private static final int PARTS_PER_SLICE = 8;

  private final Map<SummaryRange, List<StoredPart>> partsByRange = new LinkedHashMap<>();
  private final NavigableSet<Long> boundaryOids = new TreeSet<>(List.of(0L, Long.MAX_VALUE));

  SummaryUnion(SummaryStorage storage, List<SummaryRange> ranges) {
    for (SummaryRange range : ranges) {
      List<StoredPart> parts = storage.listParts(range);
      if (parts == null) {
        throw new MissingRangeException(range);
      }
      partsByRange.put(range, parts);
    }
    // Every slice reads at least one part of each range, so the first parts end no slice.
    long[] firstOids =
        partsByRange.values().stream()
            .flatMap(parts -> parts.stream().skip(1))
            .mapToLong(StoredPart::getFirstOid)
            .sorted()
            .toArray();
    for (int index = PARTS_PER_SLICE - 1; index < firstOids.length; index += PARTS_PER_SLICE) {
      boundaryOids.add(firstOids[index]);
    }
  }

  /** Returns the end of the slice that contains {@code oid}; the last ends at Long.MAX_VALUE. */
  long getSliceEndOid(long oid) {
    return Objects.requireNonNull(boundaryOids.higher(oid));
  }

  /** Returns the slice that ends at {@code endOid}. */
  OidSet readSlice(long endOid) {
    long firstOid = Objects.requireNonNull(boundaryOids.lower(endOid));
    OidSet oids = new OidSet();
    partsByRange.forEach(
        (range, parts) -> {
          for (int index = 0;
              index < parts.size() && parts.get(index).getFirstOid() < endOid;
              index++) {
            if (index + 1 == parts.size() || parts.get(index + 1).getFirstOid() > firstOid) {
              byte[] part = parts.get(index).readBytes();
              if (part == null) {
                throw new MissingRangeException(range);
              }
              oids.addPart(part, firstOid, endOid);
            }
          }
        });
    return oids;
  }

  /** Returns the whole union, for {@link SummaryStorage#writeParts}. */
  List<byte[]> serializeParts() {
    List<byte[]> parts = new ArrayList<>();
    for (long endOid : boundaryOids.tailSet(0L, false)) {
      parts.addAll(readSlice(endOid).serializeParts());
    }
    return parts;
  }
}
