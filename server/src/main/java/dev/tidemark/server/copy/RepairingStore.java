package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.control.ControlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store whose blocking loads replace a damaged record with another server's copy. Thread-safe.
 */
public final class RepairingStore extends ForwardingObjectStore {

  private static final Logger LOGGER = LoggerFactory.getLogger(RepairingStore.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final RepairSource source;
  private final Supplier<List<Member>> peers;
  private final Runnable onRepair;
  private final PeerOutages outages = new PeerOutages();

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
    } catch (DamagedRecordException damage) {
      return repairFromAnyPeer(oid, snapshotTid, damage);
    }
  }

  /** Asks every peer in turn, and then again those that were late or silent. */
  private Version repairFromAnyPeer(long oid, long snapshotTid, DamagedRecordException damage) {
    long startNanos = System.nanoTime();
    List<Member> remainingPeers = new ArrayList<>(peers.get());
    StringBuilder message = new StringBuilder(String.valueOf(damage.getMessage()));
    while (true) {
      for (Member peer : List.copyOf(remainingPeers)) {
        try {
          return repairFromPeer(peer, oid, snapshotTid, damage);
        } catch (ControlException failure) {
          if (!shouldRetry(peer, failure, startNanos)) {
            remainingPeers.remove(peer);
            message.append(
                ". Server %s cannot supply it: %s".formatted(peer.id(), failure.getMessage()));
          }
        }
      }
      if (remainingPeers.isEmpty()) {
        throw new DamagedRecordException(message.toString());
      }
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
  }

  private static boolean isTransient(ControlException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE || failure.getCode() == ErrorCode.OVERLOADED;
  }

  private boolean shouldRetry(Member peer, ControlException failure, long startNanos) {
    if (!isTransient(failure)) {
      outages.recordAnswer(peer.id());
      return false;
    }
    long nowNanos = System.nanoTime();
    return outages.recordFailure(peer.id(), nowNanos)
        && nowNanos - startNanos < PeerOutages.TIMEOUT_NANOS
        && !Thread.currentThread().isInterrupted();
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
    outages.recordAnswer(peer.id());
    store.repair(intact);
    Version repaired;
    try {
      // The peer may know of later commits, so only this store can tell the end of the range.
      repaired = store.load(oid, snapshotTid);
    } catch (DamagedRecordException _) {
      throw new ControlException(
          ErrorCode.OVERLOADED, "The commit that superseded the version is not applied yet");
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
