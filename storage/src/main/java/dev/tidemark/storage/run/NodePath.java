package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import org.jspecify.annotations.Nullable;

/**
 * A node of a run map, with its ancestors.
 *
 * @param parent null for the top node, which is a part of the root
 * @param childIndex the node's index in its parent
 */
record NodePath(
    @Nullable NodePath parent, int childIndex, long oid, BufferNode node, KeyInterval range) {
  /** Returns the node at {@code address}, or the top node if that is lower. */
  static NodePath findNode(RunReader reader, BufferNode top, NodeAddress address) {
    NodePath path = createTop(reader, top);
    while (path.node.level() > address.level()) {
      path = path.descendTo(reader, path.node.findChildIndex(address.key(), false));
    }
    return path;
  }

  static NodePath createTop(RunReader reader, BufferNode top) {
    return new NodePath(null, 0, reader.getRootOid(), top, KeyInterval.ALL);
  }

  NodePath descendTo(RunReader reader, int index) {
    return new NodePath(
        this,
        index,
        node.children().get(index).oid(),
        reader.readChild(node, index),
        node.getChildRange(index, range));
  }

  NodeAddress getAddress() {
    return new NodeAddress(node.level(), range.lowKey());
  }

  /** Returns whether {@code other} is this node, its parent or one of its children. */
  boolean isAdjacentTo(NodeAddress other) {
    int distance = other.level() - node.level();
    return distance == 1
        ? parent != null && parent.range.contains(other.key())
        : (distance == 0 || distance == -1) && range.contains(other.key());
  }
}
