package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.control.ControlException;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store whose blocking loads replace a damaged record with another server's copy. They get the
 * history that a store copy has left out in the same way. Thread-safe.
 */
public final class RepairingStore extends ForwardingObjectStore {

  private static final Logger LOGGER = LoggerFactory.getLogger(RepairingStore.class);

  private final RepairSource source;
  private final Supplier<List<Member>> peers;
  private final Runnable onRepair;
  private final PeerRetries retries = new PeerRetries();
  private final LargeVersionLock largeVersionLock = new LargeVersionLock();

  public RepairingStore(
      ObjectStore store, RepairSource source, Supplier<List<Member>> peers, Runnable onRepair) {
    super(store);
    this.source = source;
    this.peers = peers;
    this.onRepair = onRepair;
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    try {
      return store.load(oid, snapshotTid);
    } catch (DamagedRecordException _) {
      return largeVersionLock.runLoad(
          store.estimateLoadBytes(oid, snapshotTid), () -> loadOrRepair(oid, snapshotTid));
    }
  }

  /** Another thread may have repaired the version while this one waited. */
  private Version loadOrRepair(long oid, long snapshotTid) {
    try {
      return store.load(oid, snapshotTid);
    } catch (DamagedRecordException damage) {
      return repairFromAnyPeer(oid, snapshotTid, damage);
    }
  }

  private Version repairFromAnyPeer(long oid, long snapshotTid, DamagedRecordException damage) {
    StringBuilder message = new StringBuilder(String.valueOf(damage.getMessage()));
    Version version =
        retries.askPeers(
            peers.get(), peer -> repairFromPeer(peer, oid, snapshotTid, damage), message);
    if (version == null) {
      throw new DamagedRecordException(message.toString(), retries.hasSilentPeer(peers.get()));
    }
    return version;
  }

  private Version repairFromPeer(
      Member peer, long oid, long snapshotTid, DamagedRecordException damage) {
    RepairRequest request = RepairRequest.createFromIndex(store, oid, snapshotTid);
    Version intact = source.fetchVersion(peer, request, store.estimateLoadBytes(oid, snapshotTid));
    if (request.firstTid() == Math.abs(store.getCurrentTid(oid))
        && intact.startTid() != request.firstTid()) {
      throw new ControlException(
          ErrorCode.DAMAGED_RECORD,
          "Its version has TID %s; expected %s".formatted(intact.startTid(), request.firstTid()));
    }
    store.repair(intact);
    Version repaired;
    try {
      // The peer may know of later commits, so only this store can tell the end of the range.
      repaired = store.load(oid, snapshotTid);
    } catch (DamagedRecordException _) {
      throw new ControlException(
          ErrorCode.OVERLOADED, "The commit that superseded the version is not applied yet");
    }
    if (snapshotTid < store.getHistoryFloorTid() && repaired.endTid() != Version.OPEN) {
      return repaired;
    }
    onRepair.run();
    LOGGER.warn(
        "Replaced object {} of TID {} with the copy of server {}: {}",
        oid,
        intact.startTid(),
        peer.id(),
        damage.getMessage());
    return repaired;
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
}
