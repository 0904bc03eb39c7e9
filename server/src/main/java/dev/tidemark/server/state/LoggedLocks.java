package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitId;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The locks of the granted vote {@code commitId}, which later primaries take again.
 *
 * <pre>
 * id:8  commitId:24  count:4 exclusiveId:8 ...  count:4 sharedId:8 ...
 * </pre>
 *
 * @param id the vote's {@code loggedLocksId}
 */
public record LoggedLocks(long id, CommitId commitId, long[] exclusiveIds, long[] sharedIds) {
  public int countLocks() {
    return exclusiveIds.length + sharedIds.length;
  }

  int getEncodedBytes() {
    return 40 + Long.BYTES * countLocks();
  }

  void encode(ByteBuffer out) {
    EntryCodec.putCommitId(out.putLong(id), commitId);
    putIds(out, exclusiveIds);
    putIds(out, sharedIds);
  }

  static LoggedLocks decode(ByteBuffer in) {
    return new LoggedLocks(in.getLong(), EntryCodec.getCommitId(in), getIds(in), getIds(in));
  }

  private static void putIds(ByteBuffer out, long[] lockIds) {
    out.putInt(lockIds.length);
    Arrays.stream(lockIds).forEach(out::putLong);
  }

  private static long[] getIds(ByteBuffer in) {
    long[] lockIds = new long[in.getInt()];
    Arrays.setAll(lockIds, _ -> in.getLong());
    return lockIds;
  }
}
