package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The nodes of one snapshot. */
public interface NodeSource {
  TreeNode getNode(long oid);

  /** Returns the nodes in the order of {@code oids}. A remote source needs one round trip. */
  default List<TreeNode> getNodes(long[] oids) {
    return Arrays.stream(oids).mapToObj(this::getNode).toList();
  }

  /**
   * Returns the next node on the way to the first key of {@code unread} that a cursor reads. A
   * remote source may return a {@linkplain MapQuery page} that starts at that key instead.
   *
   * @param level the node's, or {@code Integer.MAX_VALUE} for the root
   */
  default TreeNode getPathNode(long oid, int level, KeyInterval unread) {
    return getNode(oid);
  }

  /** Announces nodes that will probably be asked for soon. */
  default void prefetchNodes(long[] oids) {}

  /** Returns the OID of the leaf whose range contains {@code key}, without reading that leaf. */
  default long findLeafOid(long rootOid, byte[] key) {
    long oid = rootOid;
    for (TreeNode node = getNode(oid); !node.isLeaf(); node = getNode(oid)) {
      oid = node.getChildOid(node.findChildIndex(key));
      if (node.level() == 1) {
        break;
      }
    }
    return oid;
  }

  /** Visits the OID of each leaf whose range overlaps {@code interval}, without reading it. */
  default void visitLeafOids(long rootOid, KeyInterval interval, LongConsumer visitor) {
    TreeNode node = getNode(rootOid);
    if (node.isLeaf()) {
      visitor.accept(rootOid);
      return;
    }
    int start = Math.max(0, node.findChildIndex(interval.lowKey()));
    for (long childOid : node.getChildOids(start, node.countBelow(interval.highKey()))) {
      if (node.level() == 1) {
        visitor.accept(childOid);
      } else {
        visitLeafOids(childOid, interval, visitor);
      }
    }
  }

  default @Nullable TreeEntry findEntry(long rootOid, byte[] key) {
    TreeNode node = getNode(rootOid);
    while (!node.isLeaf()) {
      node = getNode(node.getChildOid(node.findChildIndex(key)));
    }
    return node.findEntry(key);
  }
}
