package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.StoreSpace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes every version of a map's node to a second store, the mirror, and repairs either store from
 * the other. A replay of the log reads those nodes, and a standalone server has no peer to supply a
 * damaged one. Each {@link #sync} covers both stores, so both have every node that a replay reads.
 *
 * <p>The mirror retains the same history as the store, because a superseded version cannot be
 * repaired in place. So {@link #apply} need not read the versions that it supersedes.
 *
 * <p>A mirror that fails is no longer used. The server then refuses writes of maps, so that the
 * nodes stay unchanged while a {@link NodeMirrorRebuilder} copies them.
 */
public final class NodeMirroringStore extends ForwardingObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMirroringStore.class);

  private final Runnable onRepair;

  /** Shared by each use of {@link #mirrorStore}, and exclusive while it is replaced. */
  private final ReadWriteLock mirrorLock = new ReentrantReadWriteLock();

  /** Null unless the mirror has every node. */
  private volatile @Nullable SegmentObjectStore mirrorStore;

  /** The last mirror, also after its failure. Guarded by the exclusive {@link #mirrorLock}. */
  private @Nullable SegmentObjectStore openMirror;

  private volatile long checkpointTid;

  // Only the apply thread writes these, under the shared mirrorLock.
  private volatile long previousCommitTid;
  private volatile long lastUnmirroredNodeTid;

  /** {@code checkpointTid} is the last commit that the log does not replay. */
  NodeMirroringStore(
      ObjectStore store,
      @Nullable SegmentObjectStore mirrorStore,
      long checkpointTid,
      Runnable onRepair) {
    super(store);
    this.mirrorStore = mirrorStore;
    openMirror = mirrorStore;
    this.onRepair = onRepair;
    previousCommitTid = checkpointTid;
    this.checkpointTid = checkpointTid;
  }

  /** Records a durable checkpoint's TID, which limits the mirror's horizon. */
  public void setCheckpointTid(long checkpointTid) {
    this.checkpointTid = checkpointTid;
  }

  @Override
  public void setHorizon(long horizonTid) {
    updateMirror(mirror -> mirror.setHorizon(Math.min(horizonTid, checkpointTid)));
    store.setHorizon(horizonTid);
  }

  /** Includes the mirror's history, which shares the disk and the horizon. */
  @Override
  public long getHistoryBytes() {
    // These sizes are on the heap, so they need no lock against the mirror's close.
    SegmentObjectStore mirror = mirrorStore;
    return store.getHistoryBytes() + (mirror == null ? 0 : mirror.getHistoryBytes());
  }

  @Override
  public StoreSpace measureSpace(long horizonTid) {
    SegmentObjectStore mirror = mirrorStore;
    return store
        .measureSpace(horizonTid)
        .addSpace(mirror == null ? StoreSpace.NONE : mirror.measureSpace(horizonTid));
  }

  @Override
  public int getNodeCopyCount() {
    return lacksNodeMirror() ? 1 : 2;
  }

  @Override
  public boolean lacksNodeMirror() {
    return mirrorStore == null;
  }

  /** The mirror goes first, so that it has every version that a concurrent load can find. */
  @Override
  public void apply(ChangeSet changes) {
    replayStoredCommit(changes);
    store.apply(changes);
  }

  @Override
  public void replayStoredCommit(ChangeSet changes) {
    long tid = changes.tid();
    mirrorLock.readLock().lock();
    try {
      updateMirror(
          mirror -> {
            if (tid > mirror.getLastTid()) {
              applyToMirror(mirror, changes);
            }
          });
      if (lacksNodeMirror()
          && (!changes.patches().isEmpty()
              || changes.versions().stream().anyMatch(this::changesNode))) {
        lastUnmirroredNodeTid = tid;
      }
      previousCommitTid = tid;
    } finally {
      mirrorLock.readLock().unlock();
    }
  }

  private boolean changesNode(WholeVersion write) {
    return isNode(write.envelope()) || !store.getCurrentKind(write.oid()).isObject();
  }

  /**
   * Closes a failed mirror, and calls {@code builder} for a new one with the nodes at a TID. Uses
   * that unless a commit has changed a node since. One caller at a time.
   */
  void replaceMirror(LongFunction<SegmentObjectStore> builder) {
    close();
    long tid = store.getLastTid();
    // The replay has not reached the store's last commit, or a commit of nodes is being applied.
    if (tid > previousCommitTid || tid < lastUnmirroredNodeTid) {
      return;
    }
    SegmentObjectStore mirror = builder.apply(tid);
    mirrorLock.writeLock().lock();
    try {
      openMirror = mirror;
      if (lastUnmirroredNodeTid <= tid) {
        if (previousCommitTid > tid) {
          mirror.apply(previousCommitTid, List.of());
        }
        mirrorStore = mirror;
      }
    } finally {
      mirrorLock.writeLock().unlock();
    }
  }

  private void applyToMirror(SegmentObjectStore mirror, ChangeSet changes) {
    long tid = changes.tid();
    if (mirror.getLastTid() != previousCommitTid) {
      throw new IllegalStateException(
          "The mirror ends at TID %s, but commit %s follows TID %s"
              .formatted(mirror.getLastTid(), tid, previousCommitTid));
    }
    List<Patch> mirrorPatches = new ArrayList<>(changes.patches());
    // The mirror lacks a node that was unreadable when the mirror was built.
    mirrorPatches.removeIf(patch -> mirror.getCurrentTid(patch.oid()) != patch.baseTid());
    // The iteration is lazy, because the list encodes each node on demand to bound its memory.
    Iterable<WholeVersion> mirrorWrites =
        () ->
            changes.versions().stream()
                .filter(write -> isNode(write.envelope()) || mirror.getCurrentTid(write.oid()) > 0)
                .map(write -> isNode(write.envelope()) ? write : new Delete(write.oid()))
                .iterator();
    mirror.applyVersions(tid, mirrorWrites, mirrorPatches);
  }

  static boolean isNode(byte @Nullable [] envelope) {
    return envelope != null && !Envelope.getKind(envelope).isObject();
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    try {
      return store.load(oid, snapshotTid);
    } catch (DamagedRecordException damage) {
      Version version = readMirror(mirror -> findMirroredVersion(mirror, oid, snapshotTid));
      if (version == null) {
        throw damage;
      }
      if (version.startTid() == Math.abs(store.getCurrentTid(oid))) {
        store.repair(version);
        onRepair.run();
        LOGGER.warn(
            "Replaced object {} of TID {} with the node mirror's copy: {}",
            oid,
            version.startTid(),
            damage.getMessage());
      }
      return version;
    }
  }

  private @Nullable Version findMirroredVersion(ObjectStore mirror, long oid, long snapshotTid) {
    long signedTid = store.getCurrentTid(oid);
    long currentTid = Math.abs(signedTid);
    // The mirror's tombstone alone could also stand for a plain object that replaced the node.
    if (signedTid < 0 && currentTid <= snapshotTid && mirror.getCurrentTid(oid) == signedTid) {
      return new Version(oid, currentTid, Version.OPEN, null);
    }
    Version version = findIntactVersion(mirror, oid, Math.min(snapshotTid, currentTid));
    if (version == null || version.startTid() == currentTid) {
      return version;
    }
    if (currentTid <= snapshotTid) {
      return null;
    }
    // During a replay, the mirror may lack the commit that superseded the version in the store.
    return version.endTid() == Version.OPEN
        ? new Version(oid, version.startTid(), snapshotTid + 1, version.envelope())
        : version;
  }

  /** Returns null if {@code oid} is absent or damaged at {@code snapshotTid}. */
  static @Nullable Version findIntactVersion(StoreReader source, long oid, long snapshotTid) {
    try {
      Version version = source.load(oid, snapshotTid);
      return version.envelope() == null ? null : version;
    } catch (DamagedRecordException _) {
      return null;
    }
  }

  /** Replaces every damaged current node of the store that is intact in the mirror. */
  public void repairNodes() {
    updateMirror(
        mirror ->
            mirror.visitOids(
                oid -> {
                  var _ = findIntactVersion(this, oid, store.getLastTid());
                }));
  }

  /** Also scans the mirror, and returns the OIDs that are left in either store. */
  @Override
  public long[] scanDevice(long[] oids, Consumer<Version> visitor) {
    LongSet remainingOids = new LongOpenHashSet(store.scanDevice(oids, visitor));
    updateMirror(
        mirror -> {
          long[] nodeOids =
              Arrays.stream(oids).filter(oid -> mirror.getCurrentTid(oid) != 0).toArray();
          remainingOids.addAll(LongArrayList.wrap(mirror.scanDevice(nodeOids, _ -> {})));
        });
    return remainingOids.toLongArray();
  }

  /** Also replaces the mirror's record of {@code oid} if that is damaged on the device. */
  @Override
  public boolean verifyOnDevice(long oid) {
    updateMirror(
        mirror -> {
          Version version =
              mirror.verifyOnDevice(oid) ? null : findIntactVersion(store, oid, store.getLastTid());
          if (version != null) {
            mirror.repair(version);
            onRepair.run();
            LOGGER.warn(
                "Replaced damaged object {} of TID {} in the node mirror", oid, version.startTid());
          }
        });
    return store.verifyOnDevice(oid);
  }

  @Override
  public long estimateIndexMemoryBytes() {
    Long mirrorBytes = readMirror(SegmentObjectStore::estimateIndexMemoryBytes);
    return store.estimateIndexMemoryBytes() + (mirrorBytes == null ? 0 : mirrorBytes);
  }

  @Override
  public void requestMetadataScrub() {
    updateMirror(SegmentObjectStore::requestMetadataScrub);
    store.requestMetadataScrub();
  }

  @Override
  public void sync() {
    updateMirror(SegmentObjectStore::sync);
    store.sync();
  }

  /** Returns null if there is no mirror. */
  private <T> @Nullable T readMirror(Function<SegmentObjectStore, @Nullable T> read) {
    mirrorLock.readLock().lock();
    try {
      SegmentObjectStore mirror = mirrorStore;
      return mirror == null ? null : read.apply(mirror);
    } finally {
      mirrorLock.readLock().unlock();
    }
  }

  private void updateMirror(Consumer<SegmentObjectStore> update) {
    var _ =
        readMirror(
            mirror -> {
              try {
                update.accept(mirror);
              } catch (RuntimeException failure) {
                mirrorStore = null;
                LOGGER.error(
                    "The node mirror has failed; writes of maps are refused until it is rebuilt",
                    failure);
              }
              return mirror;
            });
  }

  /** Closes only the mirror. The caller owns the store. */
  @Override
  public void close() {
    SegmentObjectStore mirror;
    mirrorLock.writeLock().lock();
    try {
      mirror = openMirror;
      openMirror = null;
      mirrorStore = null;
    } finally {
      mirrorLock.writeLock().unlock();
    }
    if (mirror != null) {
      mirror.close();
    }
  }
}
