package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.TypedObjects;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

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

  /** Returns the first OID of the next batch, unless {@link #isLast}. */
  long getNextOid() {
    return oids[oids.length - 1] + 1;
  }

  /** Loads and visits the intact members, past the caches. Returns the OIDs of the damaged ones. */
  List<Long> visitMembers(
      ObjectSnapshot snapshot,
      long collectionOid,
      Class<?> memberType,
      Consumer<ObjectVersion> visitor) {
    BatchLoader<?> loader =
        new BatchLoader<>(snapshot, memberType, snapshot.database.codec.createFilter(memberType));
    List<Long> damagedOids = new ArrayList<>();
    int refusedEnd = 0; // The members of a refused request are loaded one at a time.
    for (int position = 0; position < oids.length; ) {
      int end =
          Math.min(oids.length, position + (position < refusedEnd ? 1 : loader.getBatchSize()));
      try {
        for (ObjectVersion member : loader.loadPrefix(Arrays.copyOfRange(oids, position, end))) {
          if (hasOnlyMembers || hasMembership(member, collectionOid)) {
            visitor.accept(member);
          }
          position++;
        }
      } catch (RefusedException refusal) {
        if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
          throw refusal;
        }
        if (end - position == 1) {
          damagedOids.add(oids[position++]);
        } else {
          refusedEnd = end;
        }
      }
    }
    if (!hasOnlyMembers) {
      damagedOids.clear(); // They may include the damaged node, which no commit can replace.
    }
    return damagedOids;
  }

  private static boolean hasMembership(ObjectVersion version, long collectionOid) {
    byte[] data = version.data();
    return data != null && TypedObjects.findCollectionOid(ByteBuffer.wrap(data)) == collectionOid;
  }
}
