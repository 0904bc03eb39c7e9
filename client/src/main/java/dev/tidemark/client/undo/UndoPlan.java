package dev.tidemark.client.undo;

import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.MapLabels;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Decides from the change log what undoes some commits, and whether other commits prevent that (U1,
 * journal/undo.md). It has no I/O. One thread uses it, in this order:
 *
 * <ol>
 *   <li>The constructor takes the undone commits.
 *   <li>{@link #addOtherCommit} takes the commits of {@link #createInterleavedScan}.
 *   <li>{@link #addObject} takes the current and the restored state of each object.
 *   <li>{@link #addOtherCommit} takes the commits of {@link #createLaterScan}.
 *   <li>{@link #addUnchangedMap} takes what the data shows.
 *   <li>{@link #addLaterUndo} takes the commits of {@link #createUndoScan}.
 *   <li>{@link #addUnreferencedObject} takes what the writes of {@link #createHolderScan} show.
 *   <li>{@link #checkNoConflict}. The vote covers the commits after the snapshot.
 * </ol>
 *
 * <p>{@link ReversedCommits} after the last undone commit prevent nothing, where the caller reports
 * that they have left no change. So a batch whose commits share an object can be undone in parts.
 */
public final class UndoPlan {
  /** The commits in {@code (afterTid, maxTid]} that {@code filter} selects. */
  public record Scan(long afterTid, long maxTid, CommitFilter filter) {
    public boolean isEmpty() {
      return maxTid <= afterTid;
    }
  }

  private final LongSortedSet undoneTids = new LongRBTreeSet();
  private final LongSet sweepTids = new LongOpenHashSet();
  private final Long2LongMap firstTidsByOid = new Long2LongLinkedOpenHashMap();
  private final Map<Long, MapUndo> mapsByRootOid = new TreeMap<>();
  private final LongSortedSet indexRootOids = new LongRBTreeSet();

  /** The objects that another commit wrote after the first undone one, but before their own. */
  private final LongSet previouslyWrittenOids = new LongOpenHashSet();

  private final LongSortedSet deletedOids = new LongRBTreeSet();
  private final LongSet referencedOids = new LongOpenHashSet();
  private final LongSortedSet changedOids = new LongRBTreeSet();
  private long conflictTid;

  private final ReversedCommits reversedCommits;

  /** The conflicting commits after the last undone one, by object or root of a map. */
  private final Long2ObjectMap<LongList> laterWriteTidsByOid = new Long2ObjectOpenHashMap<>();

  /**
   * The commits after the last undone one that added a reference to one of {@link #deletedOids}.
   */
  private final Long2ObjectMap<LongList> laterLinkTidsByOid = new Long2ObjectOpenHashMap<>();

  /** The objects and maps that later commits wrote, and left as the undone ones had. */
  private final LongSet unchangedOids = new LongOpenHashSet();

  private final LongSet unreferencedOids = new LongOpenHashSet();

  /** Takes one or more {@code undoneCommits} in ascending order, and retains none. */
  public UndoPlan(Iterator<LoggedCommit> undoneCommits) {
    undoneCommits.forEachRemaining(this::addUndoneCommit);
    reversedCommits = new ReversedCommits(getLastTid());
  }

  private void addUndoneCommit(LoggedCommit commit) {
    long tid = commit.getTid();
    if (commit.record().getTime() == null) {
      throw new UndoRefusedException(
          "release 0.1 saved the commit %s. It recorded neither the keys of maps nor the references that later commits added"
              .formatted(tid),
          commit.listInvalidatedOids());
    }
    undoneTids.add(tid);
    if (commit.record().getLabel().equals(GarbageOptions.LABEL)) {
      sweepTids.add(tid);
    }
    WriteSet writeSet = WriteSet.decode(commit);
    for (long oid : writeSet.objectOids()) {
      // The ZODB storage's state records events, such as a pack, that no undo takes back.
      if (oid != Limits.CLIENT_STATE_OID) {
        firstTidsByOid.putIfAbsent(oid, tid);
      }
    }
    for (WrittenMap write : writeSet.maps()) {
      if (write.scope() == WrittenMap.Scope.INDEX) {
        if (writeSet.objectOids().length == 0) {
          indexRootOids.add(write.rootOid());
        }
        continue;
      }
      MapUndo map =
          mapsByRootOid.computeIfAbsent(
              write.rootOid(), _ -> new MapUndo(write, tid, getInitialTid()));
      map.addUndoneWrite(tid, write);
      if (map.isCreated()) {
        deletedOids.add(write.rootOid());
      }
    }
  }

  /** Returns the snapshot before the first undone commit. */
  public long getInitialTid() {
    return undoneTids.firstLong() - 1;
  }

  public long getLastTid() {
    return undoneTids.lastLong();
  }

  public boolean restoresObject(long oid) {
    return firstTidsByOid.containsKey(oid);
  }

  public boolean restoresKey(long rootOid, byte[] key) {
    MapUndo map = mapsByRootOid.get(rootOid);
    return map != null && map.restoresKey(key);
  }

  /** Returns whether {@code tid} is an undone commit of a garbage collection. */
  public boolean isSweep(long tid) {
    return sweepTids.contains(tid);
  }

  /** Returns the objects, and the roots of the maps, that the undo writes. */
  public long[] listOids() {
    return streamWithMaps(firstTidsByOid.keySet()).sorted().distinct().toArray();
  }

  /** Returns the roots of the indexes that a commit wrote without any object, as builds do. */
  public long[] listIndexRootOids() {
    return indexRootOids.toLongArray();
  }

  public Collection<MapUndo> getMaps() {
    return mapsByRootOid.values();
  }

  public Scan createInterleavedScan() {
    return createScan(undoneTids.firstLong(), undoneTids.lastLong(), listOids());
  }

  /** An object's own TID shows a later write, so an object that has changed needs no log. */
  public Scan createLaterScan(long snapshotTid) {
    long[] oids =
        LongStream.concat(streamWithMaps(deletedOids), unchangedOids.longStream())
            .distinct()
            .toArray();
    return createScan(
        undoneTids.lastLong(), oids.length == 0 ? undoneTids.lastLong() : snapshotTid, oids);
  }

  /** Takes a commit of a scan, and ignores an undone one. */
  public void addOtherCommit(LoggedCommit commit) {
    long tid = commit.getTid();
    if (undoneTids.contains(tid)) {
      return;
    }
    if (tid > getLastTid()) {
      addLaterUndo(commit);
    }
    WriteSet writeSet = WriteSet.decode(commit, mapsByRootOid::containsKey);
    for (long oid : writeSet.objectOids()) {
      MapUndo map = mapsByRootOid.get(oid);
      if (map != null && map.addOtherWrite(tid, null)) {
        addConflict(oid, tid);
      } else if (tid > firstTidsByOid.getOrDefault(oid, Long.MAX_VALUE)) {
        addOtherWrite(oid, tid, unchangedOids.contains(oid));
      } else if (firstTidsByOid.containsKey(oid)) {
        previouslyWrittenOids.add(oid);
      }
    }
    for (WrittenMap write : writeSet.maps()) {
      if (Objects.requireNonNull(mapsByRootOid.get(write.rootOid())).addOtherWrite(tid, write)) {
        addOtherWrite(write.rootOid(), tid, /* mayBeReversed= */ tid > getLastTid());
      }
    }
    // The undo itself removes the entries of the members that it deletes or changes.
    if (commit.record().getLabel().equals(MapLabels.INDEX_BATCH)) {
      return;
    }
    for (long oid : commit.record().getAddedReferences()) {
      if (tid > getLastTid()) {
        if (deletedOids.contains(oid)) {
          laterLinkTidsByOid.computeIfAbsent(oid, _ -> new LongArrayList()).add(tid);
        }
      } else if (tid > firstTidsByOid.getOrDefault(oid, Long.MAX_VALUE)
          || mapsByRootOid.containsKey(oid)) {
        referencedOids.add(oid);
      }
    }
  }

  /** Returns the objects by the snapshot whose version they get. They share one where they can. */
  public Map<Long, LongList> groupObjectsByRestoreTid() {
    Map<Long, LongList> oidsByTid = new TreeMap<>();
    for (Long2LongMap.Entry entry : firstTidsByOid.long2LongEntrySet()) {
      long oid = entry.getLongKey();
      long tid = previouslyWrittenOids.contains(oid) ? entry.getLongValue() - 1 : getInitialTid();
      oidsByTid.computeIfAbsent(tid, _ -> new LongArrayList()).add(oid);
    }
    return oidsByTid;
  }

  /**
   * Takes an object's state, and returns whether the undo may write it.
   *
   * @param currentTid the start of its version in the snapshot, or at {@link #getLastTid} after
   *     {@link #addUnchangedObject}
   * @param isDeleted whether it exists there, but not at its restore TID
   */
  public boolean addObject(long oid, long currentTid, boolean isDeleted) {
    if (!undoneTids.contains(currentTid)) {
      addConflict(oid, currentTid);
    }
    if (isDeleted) {
      deletedOids.add(oid);
    }
    return !changedOids.contains(oid);
  }

  /** Takes an object whose version of the later {@code currentTid} equals that at the last TID. */
  public void addUnchangedObject(long oid, long currentTid) {
    unchangedOids.add(oid);
    addOtherWrite(oid, currentTid, /* mayBeReversed= */ true);
  }

  /** Returns the maps with conflicting later writes, unless the undo is already refused. */
  public List<MapUndo> listLaterWrittenMaps() {
    return getMaps().stream()
        .filter(
            map ->
                changedOids.isEmpty() && laterWriteTidsByOid.containsKey(map.getHandle().rootOid()))
        .toList();
  }

  /** Takes a map whose overwritten entries are those at {@link #getLastTid} again. */
  public void addUnchangedMap(MapUndo map) {
    unchangedOids.add(map.getHandle().rootOid());
  }

  /**
   * No filter selects an undo that only removes a reference or leaves a map unwritten, so this scan
   * reads every commit.
   */
  public Scan createUndoScan(long snapshotTid) {
    return createFullScan(
        snapshotTid,
        hasLaterWriteOrLink()
            && changedOids.isEmpty()
            && unchangedOids.containsAll(laterWriteTidsByOid.keySet()));
  }

  /**
   * Returns the commits whose writes may hold a reference to one of {@link #listDeletedOids}. A
   * record omits a reference that moves, or whose target the commit stores. Only the conflict of
   * another write or link covers those, so after an exemption every later commit counts.
   */
  public Scan createHolderScan(long snapshotTid) {
    return createFullScan(
        snapshotTid,
        hasLaterWriteOrLink()
            && !deletedOids.isEmpty()
            && changedOids.isEmpty()
            && laterWriteTidsByOid.keySet().longStream().allMatch(this::hasOnlyReversedWrites)
            && deletedOids.longStream().noneMatch(this::hasEffectiveLink));
  }

  /** Returns the objects, and the roots of the maps, that the undo deletes. */
  public long[] listDeletedOids() {
    return deletedOids.toLongArray();
  }

  public boolean isReversed(long tid) {
    return reversedCommits.containsAll(LongList.of(tid));
  }

  /** Takes an object to which no write of {@link #createHolderScan} refers after the undo. */
  public void addUnreferencedObject(long oid) {
    unreferencedOids.add(oid);
  }

  /** Takes a commit after {@link #getLastTid}, and ignores it unless it is an undo. */
  public void addLaterUndo(LoggedCommit commit) {
    reversedCommits.addCommit(commit);
  }

  /** Throws an {@link UndoRefusedException} if another commit prevents the undo. */
  public void checkNoConflict() {
    for (Long2ObjectMap.Entry<LongList> entry : laterWriteTidsByOid.long2ObjectEntrySet()) {
      long oid = entry.getLongKey();
      LongList tids = entry.getValue();
      if (!hasOnlyReversedWrites(oid)) {
        addConflict(oid, tids.getLong(tids.size() - 1));
      }
    }
    if (!changedOids.isEmpty()) {
      throw new UndoRefusedException(
          "later commits, such as TID %s, wrote the same objects or keys. Undo those too"
              .formatted(conflictTid),
          changedOids.toLongArray());
    }
    long[] linkedOids = deletedOids.longStream().filter(this::hasEffectiveLink).toArray();
    if (linkedOids.length == 0 && hasLaterWriteOrLink()) {
      linkedOids =
          deletedOids.longStream().filter(oid -> !unreferencedOids.contains(oid)).toArray();
    }
    if (linkedOids.length > 0) {
      throw new UndoRefusedException(
          "later commits added references to objects that the undo would delete. Undo those too",
          linkedOids);
    }
  }

  private boolean hasLaterWriteOrLink() {
    return !laterWriteTidsByOid.isEmpty() || !laterLinkTidsByOid.isEmpty();
  }

  private boolean hasOnlyReversedWrites(long oid) {
    return unchangedOids.contains(oid)
        && reversedCommits.containsAll(laterWriteTidsByOid.getOrDefault(oid, LongList.of()));
  }

  private boolean hasEffectiveLink(long oid) {
    return referencedOids.contains(oid)
        || !reversedCommits.containsAll(laterLinkTidsByOid.getOrDefault(oid, LongList.of()));
  }

  private Scan createFullScan(long snapshotTid, boolean isNeeded) {
    return new Scan(getLastTid(), isNeeded ? snapshotTid : getLastTid(), CommitFilter.ALL);
  }

  private void addOtherWrite(long oid, long tid, boolean mayBeReversed) {
    if (mayBeReversed) {
      laterWriteTidsByOid.computeIfAbsent(oid, _ -> new LongArrayList()).add(tid);
    } else {
      addConflict(oid, tid);
    }
  }

  private void addConflict(long oid, long tid) {
    changedOids.add(oid);
    conflictTid = Math.max(conflictTid, tid);
  }

  private LongStream streamWithMaps(LongSet oids) {
    return LongStream.concat(
        oids.longStream(), mapsByRootOid.keySet().stream().mapToLong(Long::longValue));
  }

  private static Scan createScan(long afterTid, long maxTid, long[] oids) {
    return new Scan(
        afterTid,
        maxTid,
        oids.length > CommitFilter.MAX_OID_COUNT
            ? CommitFilter.ALL
            : CommitFilter.ALL.withOids(oids).withReferences());
  }
}
