package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
 * <p>A mirror that fails is no longer used. It then ends before the next checkpoint, and {@link
 * NodeMirrors} rebuilds it at the next start.
 */
public final class NodeMirroringStore extends ForwardingObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMirroringStore.class);

  private final @Nullable SegmentObjectStore mirrorStore;
  private final Runnable onRepair;
  private volatile boolean mirrorFailed;
  private volatile long checkpointTid;

  /** Confined to the apply thread. */
  private long previousCommitTid;

  /** {@code checkpointTid} is the last commit that the log does not replay. */
  NodeMirroringStore(
      ObjectStore store,
      @Nullable SegmentObjectStore mirrorStore,
      long checkpointTid,
      Runnable onRepair) {
    super(store);
    this.mirrorStore = mirrorStore;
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
    return store.getHistoryBytes()
        + (mirrorStore == null || mirrorFailed ? 0 : mirrorStore.getHistoryBytes());
  }

  @Override
  public int getNodeCopyCount() {
    return mirrorStore == null || mirrorFailed ? 1 : 2;
  }

  /** The mirror goes first, so that it has every version that a concurrent load can find. */
  @Override
  public void apply(long tid, List<Write> writes, List<Patch> patches) {
    replayStoredCommit(tid, writes, patches);
    store.apply(tid, writes, patches);
  }

  @Override
  public void replayStoredCommit(long tid, List<Write> writes, List<Patch> patches) {
    updateMirror(
        mirror -> {
          if (tid > mirror.getLastTid()) {
            applyToMirror(mirror, tid, writes, patches);
          }
        });
    previousCommitTid = tid;
  }

  private void applyToMirror(
      SegmentObjectStore mirror, long tid, List<Write> writes, List<Patch> patches) {
    if (mirror.getLastTid() != previousCommitTid) {
      throw new IllegalStateException(
          "The mirror ends at TID %s, but commit %s follows TID %s"
              .formatted(mirror.getLastTid(), tid, previousCommitTid));
    }
    List<Patch> mirrorPatches = new ArrayList<>(patches);
    // The mirror lacks a node that was unreadable when the mirror was built.
    mirrorPatches.removeIf(patch -> mirror.getCurrentTid(patch.oid()) != patch.baseTid());
    // The iteration is lazy, because the list encodes each node on demand to bound its memory.
    Iterable<Write> mirrorWrites =
        () ->
            writes.stream()
                .filter(write -> isNode(write.envelope()) || mirror.getCurrentTid(write.oid()) > 0)
                .map(
                    write ->
                        isNode(write.envelope())
                            ? write
                            : new Write(write.oid(), Write.BLIND, null))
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
      Version version = findMirroredVersion(oid, snapshotTid);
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

  private @Nullable Version findMirroredVersion(long oid, long snapshotTid) {
    if (mirrorStore == null || mirrorFailed) {
      return null;
    }
    long signedTid = store.getCurrentTid(oid);
    long currentTid = Math.abs(signedTid);
    // The mirror's tombstone alone could also stand for a plain object that replaced the node.
    if (signedTid < 0 && currentTid <= snapshotTid && mirrorStore.getCurrentTid(oid) == signedTid) {
      return new Version(oid, currentTid, Version.OPEN, null);
    }
    Version version = findIntactVersion(mirrorStore, oid, Math.min(snapshotTid, currentTid));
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
  static @Nullable Version findIntactVersion(ObjectStore source, long oid, long snapshotTid) {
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
  public void requestMetadataScrub() {
    updateMirror(SegmentObjectStore::requestMetadataScrub);
    store.requestMetadataScrub();
  }

  @Override
  public void sync() {
    updateMirror(SegmentObjectStore::sync);
    store.sync();
  }

  private void updateMirror(Consumer<SegmentObjectStore> update) {
    if (mirrorStore == null || mirrorFailed) {
      return;
    }
    try {
      update.accept(mirrorStore);
    } catch (RuntimeException failure) {
      mirrorFailed = true;
      LOGGER.error("The node mirror has failed; map nodes have one copy until a restart", failure);
    }
  }

  /** Closes only the mirror. The caller owns the store. */
  @Override
  public void close() {
    if (mirrorStore != null) {
      mirrorStore.close();
    }
  }
}
