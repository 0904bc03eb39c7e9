package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.TreeNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeTableTest {
  private static final int CAPACITY_BYTES = 4 << 20;

  @Test
  void evictedNodesCountWhileTheyLinkToSmallerPredecessors() {
    TreeNode filled =
        new TreeNode(0, new byte[0], null, new byte[48_000], new int[] {0, 48_000}, 0);
    NodeTable table = new NodeTable(CAPACITY_BYTES);
    List<CachedNode> nodes = new ArrayList<>();
    for (long oid = 1; oid <= 2_000; oid++) {
      nodes.add(new CachedNode(oid, oid, false, 2, filled, 0));
      table.putNode(new CachedNode(oid, oid, false, 1, TreeNode.EMPTY, 0));
      table.putNode(nodes.getLast());
      table.evictNodes();
    }

    // The table refers to every node whose link it has yet to clear.
    long reachableBytes =
        nodes.stream()
            .filter(node -> node.previous != null || table.findNode(node.oid) != null)
            .mapToLong(CachedNode::getWeightBytes)
            .sum();
    assertThat(reachableBytes).isBetween(CAPACITY_BYTES / 2L, (long) CAPACITY_BYTES);
  }
}
