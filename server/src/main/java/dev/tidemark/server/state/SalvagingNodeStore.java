package dev.tidemark.server.state;

import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.LeafStore;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeTail;
import dev.tidemark.tree.TreeUpdate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a write to a map that has unreadable nodes. It drops only the operations on keys below
 * such a node, which stays in the tree: reads of those keys fail, and never return older values.
 */
record SalvagingNodeStore(NodeStore nodes) implements NodeStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(SalvagingNodeStore.class);

  /** Leaves every operation to the second stage, which first drops the unreadable ones. */
  static final MapEvaluator.TreeUpdater UPDATER =
      new MapEvaluator.TreeUpdater() {
        @Override
        public KeyOperations updateLeaves(LeafStore leaves, long rootOid, MapWrite write) {
          return write.operations();
        }

        @Override
        public void completeWrite(
            NodeStore nodes, long rootOid, MapWrite write, KeyOperations remainder) {
          applyWrite(nodes, rootOid, write);
        }
      };

  private static void applyWrite(NodeStore nodes, long rootOid, MapWrite write) {
    SalvagingNodeStore store = new SalvagingNodeStore(nodes);
    MapWrite.Action action = write.action();
    KeyOperations operations = write.operations();
    if (action == MapWrite.Action.UPDATE) {
      operations = store.selectReadableKeys(rootOid, operations);
    } else if (action == MapWrite.Action.DISCARD && store.hasLostTail(rootOid, write)) {
      return;
    } else if (!action.isCreate() && store.isLost(rootOid)) {
      store.setNode(rootOid, TreeNode.EMPTY);
    }
    TreeUpdate.applyWrite(
        store,
        rootOid,
        new MapWrite(action, write.maxNodeBytes(), operations, List.of(), List.of()));
  }

  private boolean hasLostTail(long rootOid, MapWrite write) {
    try {
      TreeTail.visitDeletedLeaves(nodes, rootOid, write, _ -> {});
      return false;
    } catch (DamagedRecordException | MalformedTreeException _) {
      return true;
    }
  }

  private KeyOperations selectReadableKeys(long rootOid, KeyOperations operations) {
    IntArrayList readableIndexes = new IntArrayList();
    for (int index = 0; index < operations.getCount(); index++) {
      try {
        var _ = nodes.findEntry(rootOid, operations.getKey(index));
        readableIndexes.add(index);
      } catch (DamagedRecordException | MalformedTreeException damage) {
        LOGGER.warn(
            "A write of a key of map {} is lost with its node: {}", rootOid, damage.getMessage());
      }
    }
    return operations.selectOperations(readableIndexes);
  }

  @Override
  public boolean isLost(long oid) {
    try {
      var _ = nodes.getNode(oid);
      return false;
    } catch (DamagedRecordException | MalformedTreeException _) {
      return true;
    }
  }

  @Override
  public TreeNode getNode(long oid) {
    return nodes.getNode(oid);
  }

  @Override
  public long createNode(TreeNode node) {
    return nodes.createNode(node);
  }

  @Override
  public void setNode(long oid, TreeNode node) {
    nodes.setNode(oid, node);
  }

  @Override
  public void updateLeaf(long oid, TreeNode leaf, KeyOperations operations, int start, int end) {
    nodes.updateLeaf(oid, leaf, operations, start, end);
  }

  @Override
  public void deleteNode(long oid) {
    nodes.deleteNode(oid);
  }
}
