package dev.tidemark.objects;

import dev.tidemark.client.RefusedException;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;

/**
 * The next OIDs of a scan of a collection's members, in ascending order.
 *
 * @param hasOnlyMembers false if the map of members is damaged here. Then {@code oids} has every
 *     object of its range, and only their headers identify the members
 */
record MemberBatch(long[] oids, boolean isLast, boolean hasOnlyMembers) {
  /** Shorter batches approach a damaged node, so that the range without the map is short. */
  private static final int RETRY_DIVISOR = 16;

  static MemberBatch listBatch(
      ObjectSnapshot snapshot, StoredCollection collection, long firstOid, int maxCount) {
    for (int count = maxCount; count > 0; count /= RETRY_DIVISOR) {
      try {
        long[] oids = collection.listMemberOids(snapshot, firstOid, count);
        return new MemberBatch(oids, oids.length < count, true);
      } catch (RefusedException refusal) {
        if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
          throw refusal;
        }
      }
    }
    long[] oids =
        snapshot
            .database
            .getClient()
            .listOids(snapshot.getSnapshotTid(), firstOid, Limits.END_CLIENT_OID)
            .limit(maxCount)
            .toArray();
    return new MemberBatch(oids, oids.length < maxCount, false);
  }
}
