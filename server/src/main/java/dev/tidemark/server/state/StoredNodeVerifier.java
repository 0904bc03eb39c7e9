package dev.tidemark.server.state;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the store, not only the node cache, has the nodes that a vote needs. A replay after a
 * crash reads them there, and a standalone server has no peer to repair them. Each node is read
 * once per checkpoint, and not at all if a commit has written it since. Thread-safe.
 */
final class StoredNodeVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredNodeVerifier.class);
  private static final int SLOT_COUNT = 1 << 14;

  /**
   * The time since the last checkpoint.
   *
   * @param verifiedKeys a direct-mapped set of {@code ~oid}; a collision only repeats a read
   */
  private record Interval(long syncedTid, AtomicLongArray verifiedKeys) {
    Interval(long syncedTid) {
      this(syncedTid, new AtomicLongArray(SLOT_COUNT));
    }
  }

  private final ObjectStore store;
  private final LongFunction<@Nullable Version> cachedVersions;
  private final Consumer<Version> copyWriter;

  /** A repair holds the write lock, so that no vote relies on a record that is not synced yet. */
  private final ReadWriteLock repairLock = new ReentrantReadWriteLock();

  private volatile Interval interval;

  /** {@code cachedVersions} returns the cache's copy of a node's current version, or null. */
  StoredNodeVerifier(
      ObjectStore store,
      LongFunction<@Nullable Version> cachedVersions,
      Consumer<Version> copyWriter) {
    this.copyWriter = copyWriter;
    this.store = store;
    this.cachedVersions = cachedVersions;
    interval = new Interval(store.getLastTid());
  }

  /** Forgets all results after a checkpoint that covers {@code syncedTid}. */
  void startInterval(long syncedTid) {
    interval = new Interval(syncedTid);
  }

  boolean isVerified(long oid) {
    Interval current = interval;
    return current.verifiedKeys().get(computeSlot(oid)) == ~oid
        || store.getCurrentTid(oid) > current.syncedTid();
  }

  /**
   * Reads the node from the store, and durably replaces a damaged record with the cache's copy.
   *
   * @throws DamagedRecordException if the record is damaged and the cache lacks the node
   */
  void verifyNode(long oid) {
    Interval current = interval;
    Version version;
    try {
      version = readNode(oid);
    } catch (DamagedRecordException damage) {
      repairNode(oid, damage);
      version = readNode(oid);
    }
    if (version.envelope() != null && version.startTid() <= current.syncedTid()) {
      copyWriter.accept(version);
    }
    current.verifiedKeys().set(computeSlot(oid), ~oid);
  }

  private Version readNode(long oid) {
    repairLock.readLock().lock();
    try {
      return store.load(oid, store.getLastTid());
    } finally {
      repairLock.readLock().unlock();
    }
  }

  private void repairNode(long oid, DamagedRecordException damage) {
    Version version = cachedVersions.apply(oid);
    if (version == null) {
      throw damage;
    }
    repairLock.writeLock().lock();
    try {
      store.repair(version);
      store.sync();
    } finally {
      repairLock.writeLock().unlock();
    }
    LOGGER.warn(
        "Replaced object {} of TID {} with the node cache's copy: {}",
        oid,
        version.startTid(),
        damage.getMessage());
  }

  private static int computeSlot(long oid) {
    return Math.floorMod(HashCommon.mix(oid), SLOT_COUNT);
  }
}
