package dev.tidemark.client.blocking;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.undo.MapUndo;
import dev.tidemark.client.undo.UndoPlan;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads whether later commits and their undos have left no key changed and no reference added, and
 * tells an {@link UndoPlan} (journal/undo.md).
 */
final class ReversalCheck {
  private final UndoPlan plan;
  private final ReadTransaction batchEnd;
  private final ReadTransaction present;
  private final LongSet visitedOids = new LongOpenHashSet();

  private final LongSet pendingOids = new LongOpenHashSet();

  /** The objects that reversed commits wrote. */
  private final LongSet reversedOids = new LongOpenHashSet();

  /** The visited objects that do not state their references. */
  private final LongSet opaqueOids = new LongOpenHashSet();

  private final LongSet scannedRootOids = new LongOpenHashSet();
  private final Map<MapHandle, Set<byte[]>> pendingKeysByMap = new HashMap<>();
  private int pendingKeyCount;

  /** The objects that the undo deletes, to which no reference has been found in {@code present}. */
  private final LongSet unreferencedOids;

  /**
   * @param batchEnd the snapshot of the last undone commit
   * @param present the snapshot of the undo, without its writes
   */
  ReversalCheck(UndoPlan plan, ReadTransaction batchEnd, ReadTransaction present) {
    this.plan = plan;
    this.batchEnd = batchEnd;
    this.present = present;
    unreferencedOids = new LongOpenHashSet(plan.listDeletedOids());
  }

  void checkMaps() {
    for (MapUndo map : plan.listLaterWrittenMaps()) {
      if (isUnchanged(map)) {
        plan.addUnchangedMap(map);
      }
    }
  }

  /** Takes the commits of {@link UndoPlan#createHolderScan}. */
  void checkReferences(Stream<LoggedCommit> commits) {
    commits.takeWhile(_ -> !unreferencedOids.isEmpty()).forEach(this::addWrites);
    visitPendingWrites();
    if (!hasUnknownReferences()) {
      unreferencedOids.forEach(plan::addUnreferencedObject);
    }
  }

  private void addWrites(LoggedCommit commit) {
    WriteSet writeSet = WriteSet.decode(commit);
    boolean isReversed = plan.isReversed(commit.getTid());
    for (long oid : writeSet.objectOids()) {
      if (oid >= Limits.END_CLIENT_OID || plan.restoresObject(oid)) {
        continue;
      }
      if (visitedOids.add(oid)) {
        pendingOids.add(oid);
      }
      if (isReversed) {
        reversedOids.add(oid);
      }
    }
    writeSet.maps().forEach(this::addMapWrite);
    if (pendingOids.size() + pendingKeyCount >= UndoWriter.BATCH_SIZE) {
      visitPendingWrites();
    }
  }

  /** Returns whether a reversed commit has left a change in an object of {@link #opaqueOids}. */
  private boolean hasUnknownReferences() {
    long[] oids = opaqueOids.longStream().filter(reversedOids::contains).toArray();
    LongSet changedOids = new LongOpenHashSet();
    UndoWriter.visitVersions(
        batchEnd,
        oids,
        expected -> {
          if (!Arrays.equals(expected.data(), present.loadVersion(expected.oid()).data())) {
            changedOids.add(expected.oid());
          }
        });
    return !changedOids.isEmpty();
  }

  private boolean isUnchanged(MapUndo undo) {
    MapHandle handle = undo.getHandle();
    boolean exists = present.exists(handle.rootOid());
    if (!exists || !batchEnd.exists(handle.rootOid())) {
      return exists == batchEnd.exists(handle.rootOid());
    }
    MapReader expected = batchEnd.openMap(handle, NodeCache.NONE);
    MapReader actual = present.openMap(handle, NodeCache.NONE);
    if (undo.getWholeRestoreTid() != 0) {
      return haveEqualEntries(expected, actual);
    }
    return splitKeys(undo.listOverwrittenKeys()).stream()
        .allMatch(keys -> haveEqualEntries(expected, actual, keys));
  }

  private static boolean haveEqualEntries(MapReader expected, MapReader actual, List<byte[]> keys) {
    expected.loadPaths(keys);
    actual.loadPaths(keys);
    return keys.stream()
        .allMatch(key -> BlockingHistory.areEqual(expected.findEntry(key), actual.findEntry(key)));
  }

  private static boolean haveEqualEntries(MapReader expected, MapReader actual) {
    EntryCursor expectedEntries = expected.openCursor(KeyInterval.ALL, false);
    EntryCursor actualEntries = actual.openCursor(KeyInterval.ALL, false);
    while (true) {
      TreeEntry first = expectedEntries.readNext();
      TreeEntry second = actualEntries.readNext();
      if (first == null || second == null) {
        return first == null && second == null;
      }
      if (!Arrays.equals(first.key(), second.key()) || !BlockingHistory.areEqual(first, second)) {
        return false;
      }
    }
  }

  /** An index entry refers only to what its member refers to, and to that member. */
  private void addMapWrite(WrittenMap write) {
    if (write.scope() == WrittenMap.Scope.INDEX || scannedRootOids.contains(write.rootOid())) {
      return;
    }
    MapHandle handle = new MapHandle(write.rootOid(), write.maxNodeBytes(), write.uncached());
    if (write.scope() == WrittenMap.Scope.KEYS) {
      Set<byte[]> keys =
          pendingKeysByMap.computeIfAbsent(handle, _ -> new TreeSet<>(Arrays::compareUnsigned));
      write.keys().forEach(key -> pendingKeyCount += keys.add(key.key()) ? 1 : 0);
      return;
    }
    scannedRootOids.add(handle.rootOid());
    if (hasRoot(handle)) {
      EntryCursor entries =
          present.openMap(handle, NodeCache.NONE).openCursor(KeyInterval.ALL, false);
      for (TreeEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
        addHolder(handle.rootOid(), entry);
      }
    }
  }

  private void visitPendingWrites() {
    UndoWriter.visitVersions(present, pendingOids.toLongArray(), this::addHolder);
    pendingOids.clear();
    pendingKeysByMap.forEach(this::visitKeys);
    pendingKeysByMap.clear();
    pendingKeyCount = 0;
  }

  private void visitKeys(MapHandle handle, Set<byte[]> writtenKeys) {
    if (!hasRoot(handle)) {
      return;
    }
    MapReader map = present.openMap(handle, NodeCache.NONE);
    for (List<byte[]> keys : splitKeys(List.copyOf(writtenKeys))) {
      map.loadPaths(keys);
      keys.forEach(key -> addHolder(handle.rootOid(), map.findEntry(key)));
    }
  }

  private boolean hasRoot(MapHandle handle) {
    return present.loadVersion(handle.rootOid()).kind().isRoot();
  }

  private void addHolder(ObjectVersion object) {
    LongStream.of(object.referencedOids()).forEach(unreferencedOids::remove);
    if (object.exists() && !object.referencesComplete()) {
      opaqueOids.add(object.oid());
    }
  }

  private void addHolder(long rootOid, @Nullable TreeEntry entry) {
    if (entry != null && !plan.restoresKey(rootOid, entry.key())) {
      LongStream.of(entry.referencedOids()).forEach(unreferencedOids::remove);
    }
  }

  private static List<List<byte[]>> splitKeys(List<byte[]> keys) {
    return keys.stream().gather(Gatherers.windowFixed(UndoWriter.BATCH_SIZE)).toList();
  }
}
