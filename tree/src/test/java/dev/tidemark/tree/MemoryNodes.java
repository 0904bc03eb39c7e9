package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One tree in memory. Every node passes through its stored form. */
final class MemoryNodes implements NodeStore {
  static final long ROOT_OID = 1;

  final Map<Long, byte[]> nodes = new HashMap<>(Map.of(ROOT_OID, NodeCodec.encode(TreeNode.EMPTY)));

  /** The nodes that the last {@link #applyWrite} stored. */
  final Set<Long> writtenOids = new HashSet<>();

  private long nextOid = ROOT_OID + 1;

  void applyWrite(MapWrite write) {
    replayWrite(MapWrite.decodeChecked(ByteBuffer.wrap(write.encode())));
  }

  /** Applies a write from a log, which may have operations that a vote no longer may. */
  void replayWrite(MapWrite write) {
    writtenOids.clear();
    TreeUpdate.applyWrite(this, ROOT_OID, write);
  }

  /** Checks the tree, and that it contains every stored node. */
  void assertValid(int maxNodeBytes) {
    Set<Long> linkedOids = new HashSet<>();
    TreeChecker.checkTree(this, ROOT_OID, maxNodeBytes, (oid, _) -> linkedOids.add(oid));
    assertThat(linkedOids).isEqualTo(nodes.keySet());
  }

  @Override
  public TreeNode getNode(long oid) {
    byte[] data = nodes.get(oid);
    if (data == null) {
      throw new MalformedTreeException("node " + oid + " is absent");
    }
    return NodeCodec.decode(ByteBuffer.wrap(data));
  }

  @Override
  public long createNode(TreeNode node) {
    setNode(nextOid, node);
    return nextOid++;
  }

  @Override
  public void setNode(long oid, TreeNode node) {
    nodes.put(oid, NodeCodec.encode(node));
    writtenOids.add(oid);
  }

  @Override
  public void deleteNode(long oid) {
    assertThat(nodes.remove(oid)).isNotNull();
  }
}
