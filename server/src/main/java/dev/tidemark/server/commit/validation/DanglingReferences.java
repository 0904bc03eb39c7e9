package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the absent objects among a vote's {@link AddedReferences}, by the stored versions of what
 * it writes. An entry of a map counts as an object. Its memory depends only on the number of absent
 * targets, however long the reference lists are.
 */
final class DanglingReferences {
  private final LongSet absentTargets;
  private final LongSet gainedTargets = new LongOpenHashSet();
  private final Long2LongOpenHashMap countChanges = new Long2LongOpenHashMap();

  private DanglingReferences(LongSet absentTargets) {
    this.absentTargets = absentTargets;
  }

  /** Returns those of {@code absentTargets} to which the vote adds a reference, ascending. */
  static long[] findAddedTargets(
      Footprint footprint,
      LongSet absentTargets,
      NodeCachingStore store,
      ReplacedVersions versions,
      long tid) {
    DanglingReferences references = new DanglingReferences(absentTargets);
    for (Write write : footprint.objectWrites()) {
      references.compareLists(
          AddedReferences.streamReferences(versions.loadVersion(write.oid(), tid).envelope()),
          AddedReferences.streamReferences(write.envelope()));
    }
    NodeSource nodes = store.viewNodes(tid);
    for (MapFootprint map : footprint.maps()) {
      if (store.getRuns().isRunMap(map.rootOid())) {
        continue; // Its entries have no references.
      }
      KeyOperations operations = map.write().operations();
      boolean created = map.write().action().isCreate();
      for (int index = 0; index < operations.getCount(); index++) {
        TreeEntry entry = operations.getEntry(index);
        TreeEntry previous = created ? null : nodes.findEntry(map.rootOid(), entry.key());
        references.compareLists(streamReferences(previous), streamReferences(entry));
        if (map.writesEveryKey()) {
          // Otherwise subtractSubtree would subtract this entry a second time.
          streamReferences(previous)
              .filter(absentTargets::contains)
              .forEach(oid -> references.countChanges.addTo(oid, 1));
        }
      }
    }
    for (Write write : footprint.objectWrites()) {
      if (write.envelope() != null) {
        references.gainedTargets.remove(write.oid());
      }
    }
    references.gainedTargets.removeIf((long oid) -> references.countChanges.get(oid) <= 0);
    for (MapFootprint map : footprint.maps()) {
      if (map.writesEveryKey()
          && !map.write().action().isCreate()
          && !store.getRuns().isRunMap(map.rootOid())) {
        references.subtractSubtree(nodes, map.rootOid());
      }
    }
    return references.gainedTargets.longStream().sorted().toArray();
  }

  /** Subtracts the references of a cleared or deleted subtree, until no target has gained any. */
  private void subtractSubtree(NodeSource nodes, long nodeOid) {
    if (gainedTargets.isEmpty()) {
      return;
    }
    TreeNode node = nodes.getNode(nodeOid);
    for (long oid : node.collectReferencedOids()) {
      if (!node.isLeaf()) {
        subtractSubtree(nodes, oid);
      } else if (gainedTargets.contains(oid) && countChanges.addTo(oid, -1) == 1) {
        gainedTargets.remove(oid);
      }
    }
  }

  private void compareLists(LongStream previous, LongStream current) {
    LongSet previousTargets = new LongOpenHashSet(0);
    previous
        .filter(absentTargets::contains)
        .forEach(
            oid -> {
              previousTargets.add(oid);
              countChanges.addTo(oid, -1);
            });
    current
        .filter(absentTargets::contains)
        .forEach(
            oid -> {
              countChanges.addTo(oid, 1);
              if (!previousTargets.contains(oid)) {
                gainedTargets.add(oid);
              }
            });
  }

  private static LongStream streamReferences(@Nullable TreeEntry entry) {
    return entry == null ? LongStream.empty() : LongStream.of(entry.referencedOids());
  }
}
