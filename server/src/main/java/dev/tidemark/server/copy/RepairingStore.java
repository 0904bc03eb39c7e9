package dev.tidemark.server.copy;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store whose blocking loads replace a damaged record with another server's copy. Thread-safe.
 */
public final class RepairingStore extends ForwardingObjectStore {
  /** Takes {@code oid:8 snapshotTid:8}, and returns {@code startTid:8 endTid:8 envelope}. */
  public static final String COMMAND = "repair.read";

  private static final Logger LOGGER = LoggerFactory.getLogger(RepairingStore.class);
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private final PeerConnections connections;
  private final Supplier<List<Member>> peers;
  private final Runnable onRepair;

  public RepairingStore(
      ObjectStore store,
      PeerConnections connections,
      Supplier<List<Member>> peers,
      Runnable onRepair) {
    super(store);
    this.connections = connections;
    this.peers = peers;
    this.onRepair = onRepair;
  }

  /**
   * Answers {@link #COMMAND} from a store that does not repair, so that two servers with the same
   * damage do not ask each other in a loop.
   */
  public static byte[] readForPeer(
      byte[] request, ObjectStore store, Supplier<ReplicatedState> state) {
    ByteBuffer fields = ByteBuffer.wrap(request);
    long oid = fields.getLong();
    long snapshotTid = fields.getLong();
    if (oid < 0 || oid > Limits.MAX_OID) {
      throw new ControlException(ErrorCode.INVALID_REQUEST, "OID " + oid + " is out of range");
    }
    if (snapshotTid > state.get().getLastTid()) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE, "TID " + snapshotTid + " is not applied yet");
    }
    Version version = store.load(oid, snapshotTid);
    byte[] envelope = version.envelope();
    if (snapshotTid < state.get().getHorizonTid()) {
      throw new ControlException(
          ErrorCode.SNAPSHOT_TOO_OLD, "TID " + snapshotTid + " is below the horizon");
    }
    ByteBuffer reply = ByteBuffer.allocate(HEADER_BYTES + (envelope == null ? 0 : envelope.length));
    reply.putLong(version.startTid()).putLong(version.endTid());
    return (envelope == null ? reply : reply.put(envelope)).array();
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    try {
      return store.load(oid, snapshotTid);
    } catch (DamagedRecordException damage) {
      for (Member peer : peers.get()) {
        Version intact = fetchVersion(peer, oid, snapshotTid);
        if (intact != null) {
          store.repair(intact);
          onRepair.run();
          LOGGER.warn(
              "Replaced object {} of TID {} with the copy of server {}: {}",
              oid,
              intact.startTid(),
              peer.id(),
              damage.getMessage());
          // The peer may know of later commits, so only this store can tell the end of the range.
          return store.load(oid, snapshotTid);
        }
      }
      throw damage;
    }
  }

  /**
   * Replaces the current record of {@code oid} if it is damaged on the device: with the page
   * cache's copy if that is intact, which also serves a standalone server, or else with a peer's.
   *
   * @throws DamagedRecordException if no copy is intact
   */
  void scrubRecord(long oid, long lastTid) {
    if (store.verifyOnDevice(oid)) {
      return;
    }
    Version version = load(oid, lastTid);
    if (version.endTid() == Version.OPEN && !store.verifyOnDevice(oid)) {
      store.repair(version);
      onRepair.run();
      LOGGER.warn(
          "Replaced object {} of TID {}, which is damaged on the device, with the page cache's copy",
          oid,
          version.startTid());
    }
  }

  private @Nullable Version fetchVersion(Member peer, long oid, long snapshotTid) {
    byte[] request = ByteBuffer.allocate(HEADER_BYTES).putLong(oid).putLong(snapshotTid).array();
    try {
      byte[] reply = connections.runCommand(peer, COMMAND, request);
      byte[] envelope =
          reply.length == HEADER_BYTES
              ? null
              : Arrays.copyOfRange(reply, HEADER_BYTES, reply.length);
      ByteBuffer header = ByteBuffer.wrap(reply);
      return envelope == null || Envelope.isIntact(envelope)
          ? new Version(oid, header.getLong(), header.getLong(), envelope)
          : null;
    } catch (ControlException failure) {
      LOGGER.warn("Server {} cannot supply object {}: {}", peer.id(), oid, failure.getMessage());
      return null;
    }
  }
}
