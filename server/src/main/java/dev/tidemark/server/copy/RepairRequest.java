package dev.tidemark.server.copy;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Asks a peer for the version that {@code oid} has at every TID in {@code [firstTid, lastTid]}. So
 * the peer needs neither the requester's newest commits nor its horizon.
 *
 * <pre>
 * request: oid:8  lastTid:8  [firstTid:8]
 * reply:   startTid:8  endTid:8  envelope
 * </pre>
 */
public record RepairRequest(long oid, long firstTid, long lastTid) {
  public static final String COMMAND = "repair.read";

  private static final int REPLY_HEADER_BYTES = 2 * Long.BYTES;

  /** Describes the version at {@code snapshotTid}, from the index of the damaged {@code store}. */
  public static RepairRequest createFromIndex(StoreReader store, long oid, long snapshotTid) {
    // In this order, the object has no write between its current TID and storeTid.
    long storeTid = store.getLastTid();
    long firstTid = Math.min(snapshotTid, Math.abs(store.getCurrentTid(oid)));
    return new RepairRequest(oid, firstTid, Math.clamp(storeTid, firstTid, snapshotTid));
  }

  public static RepairRequest decodeRequest(byte[] bytes) {
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    long oid = fields.getLong();
    long lastTid = fields.getLong();
    if (oid < 0 || oid > Limits.MAX_OID) {
      throw new ControlException(ErrorCode.INVALID_REQUEST, "OID " + oid + " is out of range");
    }
    return new RepairRequest(oid, fields.hasRemaining() ? fields.getLong() : lastTid, lastTid);
  }

  byte[] encodeRequest() {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(oid)
        .putLong(lastTid)
        .putLong(firstTid)
        .array();
  }

  /**
   * Answers from a store that does not repair, so that two servers with the same damage do not ask
   * each other in a loop.
   *
   * @throws ControlException with {@code OVERLOADED} if a repetition may succeed. {@code
   *     UNAVAILABLE} would make the requester close the connection that its other repairs share
   */
  public Version readVersion(StoreReader store, Supplier<ReplicatedState> state) {
    // The store is ahead of the published state within an entry of several commits.
    long appliedTid = Math.max(state.get().getLastTid(), store.getLastTid());
    if (firstTid > appliedTid) {
      throw new ControlException(ErrorCode.OVERLOADED, "TID " + firstTid + " is not applied yet");
    }
    long tid = Math.max(state.get().getHorizonTid(), Math.min(lastTid, appliedTid));
    Version version = store.load(oid, tid);
    if (tid < state.get().getHorizonTid()) {
      throw new ControlException(
          ErrorCode.OVERLOADED, "The horizon passed TID " + tid + " during the read");
    }
    if (version.startTid() > lastTid) {
      throw new ControlException(
          ErrorCode.SNAPSHOT_TOO_OLD, "The version at TID " + lastTid + " ended below the horizon");
    }
    return version;
  }

  public static byte[] encodeReply(Version version) {
    byte[] envelope = Objects.requireNonNullElse(version.envelope(), new byte[0]);
    return ByteBuffer.allocate(REPLY_HEADER_BYTES + envelope.length)
        .putLong(version.startTid())
        .putLong(version.endTid())
        .put(envelope)
        .array();
  }

  Version decodeReply(byte[] reply) {
    byte[] envelope =
        reply.length == REPLY_HEADER_BYTES
            ? null
            : Arrays.copyOfRange(reply, REPLY_HEADER_BYTES, reply.length);
    if (envelope != null && !Envelope.isIntact(envelope)) {
      throw new ControlException(ErrorCode.DAMAGED_RECORD, "The reply fails its checksum");
    }
    ByteBuffer header = ByteBuffer.wrap(reply);
    return new Version(oid, header.getLong(), header.getLong(), envelope);
  }
}
