package dev.tidemark.agent;

import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's commit. Each object names the TID that the worker read, because its copy may be older
 * than the agent's.
 *
 * @param checks pairs of an OID and the TID that must be current
 */
record VoteRequest(String label, List<ObjectWrite> writes, long[] checks) {
  /** {@code readTid} is 0 for a new object, and {@code data} is null for a delete. */
  record ObjectWrite(long oid, long readTid, byte @Nullable [] data) {}

  static VoteRequest read(WorkerChannel channel) throws IOException {
    String label =
        new String(channel.readBytes(4 * Limits.MAX_LABEL_CHARS), StandardCharsets.UTF_8);
    List<ObjectWrite> writes = new ArrayList<>();
    int remainingBytes = Limits.MAX_COMMIT_BYTES;
    for (int count = channel.readCount(Limits.MAX_COMMIT_OBJECTS); count > 0; count--) {
      long oid = channel.in.readLong();
      long readTid = channel.in.readLong();
      byte[] data = null;
      if (channel.in.readBoolean()) {
        data = channel.readBytes(Math.min(Limits.MAX_OBJECT_BYTES, remainingBytes));
        remainingBytes -= data.length;
      }
      writes.add(new ObjectWrite(oid, readTid, data));
    }
    long[] checks = channel.readLongs(2 * channel.readCount(Limits.MAX_COMMIT_OBJECTS));
    return new VoteRequest(label, writes, checks);
  }

  void addTo(Transaction transaction) {
    transaction.setLabel(label);
    for (ObjectWrite write : writes) {
      byte[] data = write.data();
      if (data == null) {
        transaction.deleteIfCurrent(write.oid(), write.readTid());
      } else {
        transaction.storeIfCurrent(write.oid(), write.readTid(), data);
      }
    }
    for (int index = 0; index < checks.length; index += 2) {
      transaction.checkCurrent(checks[index], checks[index + 1]);
    }
  }
}
