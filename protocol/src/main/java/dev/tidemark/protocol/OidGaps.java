package dev.tidemark.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The OIDs that restores, conversions and forced recoveries have skipped. No object has one, and a
 * gap holds a billion or more, so anything that visits OIDs in order must skip them.
 *
 * @param ranges disjoint and ascending
 */
public record OidGaps(List<OidRange> ranges) {
  public static final OidGaps NONE = new OidGaps(List.of());

  public boolean containsOid(long oid) {
    return skipGaps(oid) != oid;
  }

  /** Returns the lowest OID from {@code oid} on that is in no gap. */
  public long skipGaps(long oid) {
    long nextOid = oid;
    for (OidRange gap : ranges) {
      if (gap.containsOid(nextOid)) {
        nextOid = gap.endOidExclusive();
      }
    }
    return nextOid;
  }

  /** Returns how many OIDs of {@code [firstOid, endOidExclusive)} are outside the gaps. */
  public long countIssuedOids(long firstOid, long endOidExclusive) {
    return listIssuedRanges(firstOid, endOidExclusive).stream()
        .mapToLong(OidRange::countOids)
        .sum();
  }

  /** Returns the non-empty parts of {@code [firstOid, endOidExclusive)} outside the gaps. */
  public List<OidRange> listIssuedRanges(long firstOid, long endOidExclusive) {
    List<OidRange> issuedRanges = new ArrayList<>();
    long nextOid = firstOid;
    for (OidRange gap : ranges) {
      long endOid = Math.min(gap.firstOid(), endOidExclusive);
      if (nextOid < endOid) {
        issuedRanges.add(new OidRange(nextOid, endOid));
      }
      nextOid = Math.max(nextOid, gap.endOidExclusive());
    }
    if (nextOid < endOidExclusive) {
      issuedRanges.add(new OidRange(nextOid, endOidExclusive));
    }
    return issuedRanges;
  }
}
