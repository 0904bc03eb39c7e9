package dev.tidemark.objects;

import dev.tidemark.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Lists the OIDs of one round's members, in ascending order. Each chunk has its own snapshot, so no
 * snapshot grows old. One thread uses it at a time.
 */
final class MemberChunks {
  private static final int MAX_CHUNK_SIZE = 1024;

  private final ObjectDatabase database;
  private final MemberMap members;
  private long nextOid;
  private int remainingCount;

  MemberChunks(ObjectDatabase database, MemberMap members, long firstOid, int maxCount) {
    this.database = database;
    this.members = members;
    nextOid = firstOid;
    remainingCount = maxCount;
  }

  /** Returns an OID above all that it has listed. */
  long getNextOid() {
    return nextOid;
  }

  /** Returns null at the end of the round or of the map. */
  long @Nullable [] listNextChunk() {
    int maxCount = Math.min(MAX_CHUNK_SIZE, remainingCount);
    if (maxCount == 0) {
      return null;
    }
    long[] oids =
        database.read(
            snapshot -> {
              snapshot.unwrap().setCacheAdmission(false);
              return members.listOids(snapshot, nextOid, maxCount);
            });
    remainingCount = oids.length < maxCount ? 0 : remainingCount - maxCount;
    // A member that is added later is indexed by its writer.
    nextOid = oids.length < maxCount ? Limits.MAX_OID + 1 : oids[maxCount - 1] + 1;
    return oids.length == 0 ? null : oids;
  }
}
