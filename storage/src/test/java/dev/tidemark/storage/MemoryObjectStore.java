package dev.tidemark.storage;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.segment.DeltaCodec;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A store on the heap, as a model for tests. Its monitor guards all state. */
public final class MemoryObjectStore implements ObjectStore {
  private record Commit(long tid, List<WholeVersion> writes) {}

  private final Map<Long, NavigableMap<Long, WholeVersion>> versionsByOid = new HashMap<>();

  /** The commits whose predecessors have not been reclaimed, which includes all unsynced ones. */
  private final Deque<Commit> recentCommits = new ArrayDeque<>();

  private long lastTid;
  private long syncedTid;
  private long horizonTid;
  private int unsyncedCommitCount;
  private long sizeBytes;

  @Override
  public synchronized long getLastTid() {
    return lastTid;
  }

  @Override
  public synchronized void apply(ChangeSet changes) {
    long tid = changes.tid();
    Invariant.check(tid > lastTid, "TIDs increase", lastTid, tid);
    List<WholeVersion> writes = new ArrayList<>(changes.versions());
    for (Patch patch : changes.patches()) {
      patch.checkBase(getCurrentTid(patch.oid()));
      writes.add(new Put(patch.oid(), patch.createEnvelope(this)));
    }
    for (Delta delta : changes.deltas()) {
      byte[] base = Objects.requireNonNull(load(delta.oid(), tid).envelope());
      byte[] envelope = DeltaCodec.applyPayload(base, DeltaCodec.getPayload(delta));
      writes.add(new Put(delta.oid(), Objects.requireNonNull(envelope)));
    }
    for (WholeVersion write : writes) {
      getVersions(write.oid()).put(tid, write);
      sizeBytes += getLength(write);
    }
    recentCommits.add(new Commit(tid, writes));
    unsyncedCommitCount++;
    lastTid = tid;
  }

  @Override
  public synchronized Version load(long oid, long snapshotTid) {
    NavigableMap<Long, WholeVersion> versions = findVersions(oid);
    Map.Entry<Long, WholeVersion> version = versions.floorEntry(snapshotTid);
    long endTid = Objects.requireNonNullElse(versions.higherKey(snapshotTid), Version.OPEN);
    return version == null
        ? new Version(oid, 0, endTid, null)
        : new Version(oid, version.getKey(), endTid, version.getValue().envelope());
  }

  @Override
  public Version loadIfResident(long oid, long snapshotTid) {
    return load(oid, snapshotTid);
  }

  @Override
  public synchronized long getCurrentTid(long oid) {
    Map.Entry<Long, WholeVersion> current = findVersions(oid).lastEntry();
    if (current == null) {
      return 0;
    }
    return current.getValue().envelope() == null ? -current.getKey() : current.getKey();
  }

  @Override
  public synchronized ObjectKind getCurrentKind(long oid) {
    Map.Entry<Long, WholeVersion> current = findVersions(oid).lastEntry();
    byte[] envelope = current == null ? null : current.getValue().envelope();
    return envelope == null ? ObjectKind.PLAIN : Envelope.getKind(envelope);
  }

  @Override
  public synchronized long[] listOids(long firstOid, long endOid, int maxCount) {
    return versionsByOid.keySet().stream()
        .mapToLong(Long::longValue)
        .filter(oid -> oid >= firstOid && oid < endOid && getCurrentTid(oid) != 0)
        .sorted()
        .limit(maxCount)
        .toArray();
  }

  @Override
  public synchronized void setHorizon(long horizonTid) {
    this.horizonTid = Math.max(this.horizonTid, horizonTid);
    reclaimVersions();
  }

  @Override
  public synchronized void repair(Version version) {
    WholeVersion write = WholeVersion.fromEnvelope(version.oid(), version.envelope());
    WholeVersion damaged = getVersions(version.oid()).replace(version.startTid(), write);
    if (damaged != null) {
      sizeBytes += getLength(write) - getLength(damaged);
    }
  }

  @Override
  public synchronized void sync() {
    syncedTid = lastTid;
    unsyncedCommitCount = 0;
    reclaimVersions();
  }

  /** Crashes and reopens. At most the first {@code survivorCount} unsynced commits survive. */
  public synchronized void simulateCrash(int survivorCount) {
    for (; unsyncedCommitCount > survivorCount; unsyncedCommitCount--) {
      Commit commit = recentCommits.removeLast();
      for (WholeVersion write : commit.writes()) {
        getVersions(write.oid()).remove(commit.tid());
        sizeBytes -= getLength(write);
      }
    }
    lastTid = unsyncedCommitCount == 0 ? syncedTid : recentCommits.getLast().tid();
    horizonTid = 0;
    sync();
  }

  /** Returns an independent, synced store with the same content; it replaces {@link #exportTo}. */
  public synchronized MemoryObjectStore createCopy() {
    MemoryObjectStore copy = new MemoryObjectStore();
    versionsByOid.forEach((oid, versions) -> copy.versionsByOid.put(oid, new TreeMap<>(versions)));
    copy.recentCommits.addAll(recentCommits);
    copy.lastTid = lastTid;
    copy.syncedTid = lastTid;
    copy.sizeBytes = sizeBytes;
    return copy;
  }

  @Override
  public void exportTo(Path directory) {
    throw new UnsupportedOperationException("A memory store has no files; use createCopy");
  }

  @Override
  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public synchronized long getHistoryBytes() {
    long historyBytes = 0;
    for (Commit commit : recentCommits) {
      for (WholeVersion write : commit.writes()) {
        Map.Entry<Long, WholeVersion> previous = findVersions(write.oid()).lowerEntry(commit.tid());
        if (previous != null && commit.tid() > horizonTid) {
          historyBytes += getLength(previous.getValue());
        }
      }
    }
    return historyBytes;
  }

  @Override
  public void close() {}

  /** Keeps the predecessors of unsynced commits, because a crash makes them current again. */
  private void reclaimVersions() {
    long limitTid = Math.min(horizonTid, syncedTid);
    while (!recentCommits.isEmpty() && recentCommits.getFirst().tid() <= limitTid) {
      Commit commit = recentCommits.removeFirst();
      for (WholeVersion write : commit.writes()) {
        Map<Long, WholeVersion> superseded = getVersions(write.oid()).headMap(commit.tid());
        superseded.values().forEach(previous -> sizeBytes -= getLength(previous));
        superseded.clear();
      }
    }
  }

  private NavigableMap<Long, WholeVersion> getVersions(long oid) {
    return versionsByOid.computeIfAbsent(oid, _ -> new TreeMap<>());
  }

  private NavigableMap<Long, WholeVersion> findVersions(long oid) {
    return versionsByOid.getOrDefault(oid, Collections.emptyNavigableMap());
  }

  private static int getLength(WholeVersion write) {
    return write.envelope() == null ? 0 : write.envelope().length;
  }
}
