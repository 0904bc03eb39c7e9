package dev.tidemark.storage.run;

import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Visits the OIDs of a run map's objects. It reads only nodes and indexes, so a map with a damaged
 * block can be cleared.
 *
 * @param skipsDamage whether to omit what lies below an unreadable object, instead of throwing
 */
record RunMapWalker(RunReader reader, boolean skipsDamage, LongConsumer visitor) {
  /**
   * Visits what {@code action} deletes: everything but the root, or for a discard of a large map
   * its first subtree above the leaves, which has about 5,000 objects.
   *
   * @return that subtree, or null for everything
   */
  @Nullable NodePath visitDeletedObjects(RunRoot root, MapWrite.Action action) {
    NodePath subtree = action == MapWrite.Action.DISCARD ? findFirstSubtree(root.top()) : null;
    if (subtree != null) {
      visitDescendants(subtree.node());
      visitor.accept(subtree.oid());
      return subtree;
    }
    for (LogTable table : root.tables()) {
      Arrays.stream(table.listOids(0, table.capacity())).forEach(visitor);
    }
    visitDescendants(root.top());
    return null;
  }

  /**
   * Returns the first node of level 1 with those ancestors that have no other, unless that is all.
   */
  private @Nullable NodePath findFirstSubtree(BufferNode top) {
    NodePath subtree = NodePath.findNode(reader, top, new NodeAddress(1, OperationSource.NO_BYTES));
    for (NodePath parent; (parent = subtree.parent()) != null; subtree = parent) {
      if (parent.node().children().size() > 1) {
        return subtree;
      }
    }
    return null;
  }

  /** Visits the runs and the children of {@code node}, and everything below them. */
  private void visitDescendants(BufferNode node) {
    reader.prefetchObjects(node.streamReferences().toArray());
    for (Run run : node.runs()) {
      visitObject(
          run.indexOid(), () -> Arrays.stream(reader.readIndex(run).blockOids()).forEach(visitor));
    }
    for (int index = 0; index < node.children().size(); index++) {
      int childIndex = index;
      visitObject(
          node.children().get(index).oid(),
          () -> visitDescendants(reader.readChild(node, childIndex)));
    }
  }

  private void visitObject(long oid, Runnable contentVisit) {
    try {
      contentVisit.run();
    } catch (DamagedRecordException | MalformedTreeException damage) {
      if (!skipsDamage) {
        throw damage;
      }
    }
    visitor.accept(oid);
  }
}
