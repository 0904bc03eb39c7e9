package dev.tidemark.client.blocking;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.undo.MapUndo;
import dev.tidemark.client.undo.UndoPlan;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import dev.tidemark.tree.WrittenMap.WrittenKey;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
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

  /** The targets of later commits' references, of which none has been found in {@code present}. */
  private final LongSet unreferencedOids;

  /**
   * @param batchEnd the snapshot of the last undone commit
   * @param present the snapshot of the undo, without its writes
   */
  ReversalCheck(UndoPlan plan, ReadTransaction batchEnd, ReadTransaction present) {
    this.plan = plan;
    this.batchEnd = batchEnd;
    this.present = present;
    unreferencedOids = new LongOpenHashSet(plan.listLaterLinkedOids());
  }

  void checkMaps() {
    for (MapUndo map : plan.listReversedMaps()) {
      if (isUnchanged(map)) {
        plan.addUnchangedMap(map);
      }
    }
  }

  /** Takes the commits of {@link UndoPlan#listLaterLinkTids}. */
  void checkReferences(Iterator<LoggedCommit> commits) {
    while (!unreferencedOids.isEmpty() && commits.hasNext()) {
      WriteSet writeSet = WriteSet.decode(commits.next());
      UndoWriter.visitVersions(
          present,
          LongStream.of(writeSet.objectOids())
              .filter(oid -> !plan.restoresObject(oid) && visitedOids.add(oid))
              .toArray(),
          this::addHolder);
      writeSet.maps().forEach(this::visitEntries);
    }
    plan.setUnreferencedObjects(unreferencedOids);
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
  private void visitEntries(WrittenMap write) {
    long rootOid = write.rootOid();
    if (write.scope() == WrittenMap.Scope.INDEX
        || visitedOids.contains(rootOid)
        || !present.loadVersion(rootOid).kind().isRoot()) {
      return;
    }
    MapReader map =
        present.openMap(
            new MapHandle(rootOid, write.maxNodeBytes(), write.uncached()), NodeCache.NONE);
    if (write.scope() == WrittenMap.Scope.KEYS) {
      for (List<byte[]> keys : splitKeys(write.keys().stream().map(WrittenKey::key).toList())) {
        map.loadPaths(keys);
        keys.forEach(key -> addHolder(rootOid, map.findEntry(key)));
      }
      return;
    }
    visitedOids.add(rootOid);
    EntryCursor entries = map.openCursor(KeyInterval.ALL, false);
    for (TreeEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
      addHolder(rootOid, entry);
    }
  }

  private void addHolder(ObjectVersion object) {
    LongStream.of(object.referencedOids()).forEach(unreferencedOids::remove);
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
