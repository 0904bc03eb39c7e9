package dev.tidemark.client;

import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeCursor;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One map in one transaction, valid while that is open. Nobody modifies an entry's arrays. */
public sealed class MapReader permits MapWriter {
  final MapHandle handle;
  private final SnapshotNodes nodes;

  MapReader(MapHandle handle, SnapshotNodes nodes) {
    this.handle = handle;
    this.nodes = nodes;
  }

  /** Returns the entry of {@code key}, or null. */
  public @Nullable TreeEntry findEntry(byte[] key) {
    return nodes.findEntry(handle.rootOid(), key);
  }

  /** Returns a lazy cursor over the entries of {@code interval}. */
  public EntryCursor openCursor(KeyInterval interval, boolean descending) {
    return new TreeCursor(nodes, handle.rootOid(), interval, descending);
  }

  /** Loads the nodes of all {@code keys} with one round trip per tree level. */
  public void loadPaths(List<byte[]> keys) {
    TreeNode root = nodes.getNode(handle.rootOid());
    List<TreeNode> parents = Collections.nCopies(keys.size(), root);
    for (int level = root.level(); level > 0; level--) {
      long[] childOids = new long[keys.size()];
      for (int index = 0; index < childOids.length; index++) {
        TreeNode parent = parents.get(index);
        childOids[index] = parent.getChildOid(parent.findChildIndex(keys.get(index)));
      }
      parents = nodes.getNodes(childOids);
    }
  }

  /**
   * Checks the stored tree, and passes each of its nodes to {@code visitor}.
   *
   * @throws TidemarkException naming the first invalid node
   */
  public void checkStructure(TreeChecker.Visitor visitor) {
    try {
      TreeChecker.checkTree(nodes, handle.rootOid(), handle.maxNodeBytes(), visitor);
    } catch (MalformedTreeException e) {
      throw new TidemarkException("In map " + handle.rootOid() + ", " + e.getMessage(), e);
    }
  }

  /** Returns whether the handle's object is a node in the snapshot, rather than a plain object. */
  public final boolean isStored() {
    return nodes.isNode(handle.rootOid());
  }

  /** Returns whether this transaction creates the map. */
  public boolean isCreatedHere() {
    return false;
  }

  /** Returns the number of node reads so far, repetitions included. */
  public final int getReadCount() {
    return nodes.getReadCount();
  }
}
