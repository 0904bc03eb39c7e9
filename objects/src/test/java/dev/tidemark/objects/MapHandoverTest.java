package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeUpdate;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Maps whose nodes are plain objects, as version 0.1 and an import write them. */
class MapHandoverTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final int NODE_BYTES = 256;
  private static final int KEY_COUNT = 40_000;
  private static final KeyCodec KEYS = KeyCodec.create(Integer.class);

  private final ObjectDatabase database = SERVER.openDatabase();
  private final TidemarkClient client = database.getClient();
  private final long rootOid = client.run(tx -> tx.create(NodeCodec.encode(TreeNode.EMPTY)));
  private final PersistentSortedSet<Integer> set = openSet(rootOid);

  @Test
  void concurrentFirstOperationsCommitAndPlainWritesAreThenRefused() {
    addAsPlainWrites(IntStream.range(0, KEY_COUNT));
    long childOid = loadNode(rootOid).getChildOid(0);
    try (ObjectTransaction first = database.begin();
        ObjectTransaction second = database.begin()) {
      set.add(first, -1);
      set.remove(second, 0);
      first.commit();
      second.commit();
    }

    assertThat(database.read(set::checkStructure).entryCount()).isEqualTo(KEY_COUNT);
    for (long oid : List.of(rootOid, childOid)) {
      assertThatThrownBy(() -> client.run(tx -> tx.store(oid, tx.load(oid))))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("node of a map");
      assertThatThrownBy(() -> client.run(tx -> tx.delete(oid)))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void operationConflictsWithAPlainWriteAfterItsSnapshot() {
    try (ObjectTransaction tx = database.begin()) {
      set.addAll(tx, List.of(7));
      addAsPlainWrites(IntStream.of(7));
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void invalidTreeIsNamedAndStaysPlain() {
    addAsPlainWrites(IntStream.range(0, 50));
    long leafOid = loadNode(rootOid).getChildOid(0);
    byte[] leaf = client.read(tx -> tx.load(leafOid));
    client.run(tx -> tx.store(leafOid, NodeCodec.encode(TreeNode.EMPTY)));

    assertThatThrownBy(() -> database.read(set::checkStructure))
        .hasMessageContainingAll("node " + leafOid, "range differs");
    assertThatThrownBy(() -> database.run(tx -> set.add(tx, 100)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("node " + leafOid, "range differs");

    client.run(tx -> tx.store(leafOid, leaf));
    assertThat(database.<Boolean>run(tx -> set.add(tx, 100))).isTrue();
  }

  @Test
  void copyOfARootCannotShareTheNodesOfAnotherMap() {
    addAsPlainWrites(IntStream.range(0, 50));
    long copyOid = client.run(tx -> tx.create(tx.load(rootOid)));
    database.run(tx -> set.add(tx, 100));

    assertThatThrownBy(() -> database.run(tx -> openSet(copyOid).add(tx, 101)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("another map");
  }

  private static PersistentSortedSet<Integer> openSet(long oid) {
    return new PersistentSortedSet<>(
        new PersistentSortedMap<>(new MapHandle(oid, NODE_BYTES), KEYS, EntryValueCodec.NONE));
  }

  private TreeNode loadNode(long oid) {
    return NodeCodec.decode(ByteBuffer.wrap(client.read(tx -> tx.load(oid))));
  }

  private void addAsPlainWrites(IntStream keys) {
    MapChanges changes = new MapChanges(NODE_BYTES);
    keys.forEach(key -> changes.put(TreeEntry.ofKey(KEYS.encode(key).data())));
    try (Transaction tx = client.begin()) {
      TreeUpdate.applyWrite(new PlainNodes(tx), rootOid, changes.createWrite(false));
      tx.commit();
    }
  }

  private record PlainNodes(Transaction tx) implements NodeStore {
    @Override
    public TreeNode getNode(long oid) {
      return NodeCodec.decode(ByteBuffer.wrap(tx.load(oid)));
    }

    @Override
    public long createNode(TreeNode node) {
      return tx.create(NodeCodec.encode(node), node.collectReferencedOids());
    }

    @Override
    public void setNode(long oid, TreeNode node) {
      tx.store(oid, NodeCodec.encode(node), node.collectReferencedOids());
    }

    @Override
    public void deleteNode(long oid) {
      tx.delete(oid);
    }
  }
}
