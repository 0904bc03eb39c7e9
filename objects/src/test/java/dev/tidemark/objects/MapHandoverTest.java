package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.value.EntryValueCodec;
import dev.tidemark.objects.value.KeyCodec;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void copiedRootKeepsItsNodeSize() {
    MapHandle original = client.run(tx -> tx.createMap(4096));
    long copyOid = client.run(tx -> tx.create(tx.load(original.rootOid())));

    assertThatThrownBy(() -> database.run(tx -> openSet(copyOid).add(tx, 1)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("has maxNodeBytes=4096");
    try (Transaction tx = client.beginLatest()) {
      tx.openMap(new MapHandle(copyOid, 4096), NodeCache.NONE).put(TreeEntry.ofKey(new byte[1]));
      tx.commit();
    }
  }

  @Test
  void nodesOfALargerHandleAreTakenOver() {
    addAsPlainWrites(IntStream.range(0, 200), 4096);
    assertThat(loadNode(rootOid).getSizeBytes()).isGreaterThan(NODE_BYTES);

    database.run(tx -> set.add(tx, 200));

    assertThat(database.read(set::checkStructure).entryCount()).isEqualTo(201);
  }

  @Test
  void rootWithoutANodeSizeStaysValidAfterAWriteThroughALargerHandle() {
    try (Transaction tx = client.begin()) {
      MapWriter map = tx.openMap(new MapHandle(rootOid, 4096), NodeCache.NONE);
      IntStream.range(0, 200).forEach(key -> map.put(TreeEntry.ofKey(KEYS.encode(key).data())));
      tx.commit();
    }
    assertThat(loadNode(rootOid).getSizeBytes()).isGreaterThan(NODE_BYTES);

    assertThat(database.read(set::checkStructure).entryCount()).isEqualTo(200);
  }

  @Test
  void removalOfAStoredKeyAboveTheHandlesLimitIsNotIgnored() {
    MapHandle handle = client.run(tx -> tx.createMap(4096));
    byte[] key = new byte[100];
    try (Transaction tx = client.begin()) {
      tx.openMap(handle, NodeCache.NONE).put(TreeEntry.ofKey(key));
      tx.commit();
    }
    try (Transaction tx = client.begin()) {
      MapWriter map = tx.openMap(new MapHandle(handle.rootOid(), NODE_BYTES), NodeCache.NONE);
      map.remove(new byte[101]);
      assertThatThrownBy(() -> map.remove(key))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("maxNodeBytes");
    }
  }

  @Test
  void rootWithoutAnExportedKindSurvivesAWrongHandle() {
    try (Transaction tx = client.begin()) {
      tx.openMap(new MapHandle(rootOid, NODE_BYTES, true), NodeCache.NONE).remove(new byte[1]);
      tx.commit();
    } catch (RefusedException _) {
      // A refusal of the wrong handle is correct too.
    }
    assertThat(database.<Boolean>run(tx -> set.add(tx, 1))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rootWithoutAnExportedKindServesBothHandles(boolean isFirstUncached) {
    TidemarkClient otherClient = SERVER.openDatabase().getClient();
    for (int round = 0; round < 6; round++) {
      boolean uncached = isFirstUncached == (round % 2 == 0);
      try (Transaction tx = client.beginLatest()) {
        MapWriter map = tx.openMap(new MapHandle(rootOid, NODE_BYTES, uncached), NodeCache.NONE);
        for (int key = round; key < 600; key += 6) {
          assertThat(map.findEntry(KEYS.encode(key).data())).isNull();
          map.put(TreeEntry.ofKey(KEYS.encode(key).data()));
        }
        tx.commit();
      }
      try (ObjectSnapshot snapshot = ObjectDatabase.open(otherClient).beginLatest()) {
        assertThat(set.select(snapshot).countEntries()).isEqualTo(100L * (round + 1));
        assertThat(set.checkStructure(snapshot).entryCount()).isEqualTo(100L * (round + 1));
        assertThat(snapshot.unwrap().describeObjects(rootOid, loadNode(rootOid).getChildOid(0)))
            .allMatch(node -> node.kind().isUncached() == isFirstUncached);
      }
    }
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
    addAsPlainWrites(keys, NODE_BYTES);
  }

  private void addAsPlainWrites(IntStream keys, int maxNodeBytes) {
    MapChanges changes = new MapChanges(maxNodeBytes);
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
