package dev.tidemark.server.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.TestStores;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.run.NotResidentException;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.LeafStore;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeUpdate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares evaluation with a cache and patches against the plain algorithm on whole nodes. */
class MapEvaluatorTest {
  private static final long ROOT_OID = 1;

  private final Random random = new Random(1);
  private final Reference reference = new Reference();
  private final List<MapWrite> log = new ArrayList<>();
  private NodeWorkers workers = NodeWorkers.NONE;

  @ParameterizedTest
  @CsvSource({
    "1, 256, 0",
    "2, 256, 20000",
    "3, 512, 100000000",
    "4, 4096, 100000000",
    "5, 4096, 60000"
  })
  void versionsDoNotDependOnTheCache(long seed, int maxNodeBytes, long capacityBytes) {
    random.setSeed(seed);
    Server server = new Server(TestStores.openStore(), capacityBytes, 0, ROOT_OID + 1);
    for (int count = 0; count < 1500; count++) {
      long[] expectedOids = logRandomWrite(maxNodeBytes);
      assertThat(server.applyNext().invalidatedOids()).isEqualTo(expectedOids);
      for (long oid : expectedOids) {
        assertVersionMatches(server, oid, server.lastTid);
        assertVersionMatches(server, oid, Math.max(1, server.lastTid - random.nextInt(100)));
      }
    }
    assertThat(server.patchCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 200_000, 100_000_000})
  void largeWritesInParallelGiveTheVersionsOfOnePass(long capacityBytes) {
    try (ExecutorService pool = Executors.newFixedThreadPool(4)) {
      workers = NodeWorkers.create(pool, /* coreCount= */ 4);
      Server server = new Server(TestStores.openStore(), capacityBytes, 0, ROOT_OID + 1);
      for (int count = 0; count < 30; count++) {
        long[] expectedOids =
            logRandomWrite(256, 3000, 20_000, /* removePercent= */ count / 10 == 1 ? 90 : 10);
        assertThat(server.applyNext().invalidatedOids()).isEqualTo(expectedOids);
        for (long oid : expectedOids) {
          assertThat(server.store.load(oid, server.lastTid).envelope())
              .isEqualTo(reference.store.load(oid, server.lastTid).envelope());
          assertNodeMatches(server, oid, server.lastTid);
        }
      }
      assertThat(server.patchCount).isGreaterThan(5000);
    }
  }

  /** The commits have more maps than a {@link PreparedCommit} decodes. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100_000_000})
  void commitOfManyMapsGivesTheNodesOfOneCommitForEach(long capacityBytes) {
    int mapCount = 300;
    Server combined = new Server(TestStores.openStore(), capacityBytes, 0, mapCount + 1);
    Server separate = new Server(TestStores.openStore(), capacityBytes, 0, mapCount + 1);
    for (int round = 0; round < 6; round++) {
      List<Mutation> mutations = new ArrayList<>();
      for (long rootOid = 1; rootOid <= mapCount; rootOid++) {
        MapChanges changes = new MapChanges(256);
        if (round == 0) {
          changes.reset(MapWrite.Action.CREATE);
        }
        for (int count = 0; count < 12; count++) {
          changes.put(
              new TreeEntry(
                  ("" + random.nextInt(1000)).getBytes(UTF_8), new byte[20], new long[0]));
        }
        mutations.add(createMutation(rootOid, changes.createWrite(false)));
        separate.applyCommit(List.of(mutations.getLast()));
      }
      combined.applyCommit(mutations);
    }

    assertThat(combined.nextOid).isEqualTo(separate.nextOid).isGreaterThan(5L * mapCount);
    for (long oid = 1; oid < combined.nextOid; oid++) {
      assertThat(combined.store.load(oid, combined.lastTid).envelope())
          .isEqualTo(separate.store.load(oid, separate.lastTid).envelope());
    }
  }

  @Test
  void aReplayBehindTheStoreReadsItsOwnTid() {
    ObjectStore store = TestStores.openStore();
    Server crashed = new Server(store, 1 << 20, 0, ROOT_OID + 1);
    long checkpointOid = 0;
    for (int tid = 1; tid <= 400; tid++) {
      logRandomWrite(256);
      crashed.applyNext();
      checkpointOid = tid == 200 ? crashed.nextOid : checkpointOid;
    }
    Server restarted = new Server(store, 1 << 20, 200, checkpointOid);
    while (restarted.lastTid < 600) {
      // A reader must not cache a version of a commit that is not replayed yet.
      for (long oid = ROOT_OID; oid < restarted.nextOid; oid++) {
        assertVersionMatches(restarted, oid, restarted.lastTid);
      }
      if (restarted.lastTid == log.size()) {
        logRandomWrite(256);
      }
      restarted.applyNext();
    }
  }

  @Test
  void readersBesideApplyAndEvictionGetExactNodes() {
    for (int count = 0; count < 4000; count++) {
      logRandomWrite(512);
    }
    Server server = new Server(TestStores.openStore(), 30_000, 0, ROOT_OID + 1);
    server.applyNext();
    AtomicBoolean finished = new AtomicBoolean();
    Runnable reader =
        () -> {
          for (long count = 0; !finished.get(); count++) {
            long tid = Math.max(1, server.lastTid - count % 3);
            assertNodeMatches(server, ROOT_OID + count % server.nextOid, tid);
          }
        };
    List<CompletableFuture<Void>> readers =
        List.of(
            CompletableFuture.runAsync(reader, Thread.ofPlatform()::start),
            CompletableFuture.runAsync(reader, Thread.ofPlatform()::start));
    try {
      while (server.lastTid < log.size()) {
        server.applyNext();
      }
    } finally {
      finished.set(true);
    }
    readers.forEach(CompletableFuture::join);
  }

  @Test
  void aResidentViewWaitsForNoDiskAndUsesWhatAnotherReaderLoaded() {
    AtomicInteger loadCount = new AtomicInteger();
    ObjectStore coldStore =
        new ForwardingObjectStore(TestStores.openStore()) {
          @Override
          public Version load(long oid, long snapshotTid) {
            loadCount.incrementAndGet();
            return store.load(oid, snapshotTid);
          }

          @Override
          public Version loadIfResident(long oid, long snapshotTid) {
            return null;
          }
        };
    logRandomWrite(256);
    new Server(coldStore, 1 << 20, 0, ROOT_OID + 1).applyNext();
    NodeCachingStore restarted = new Server(coldStore, 1 << 20, 1, 100).store;

    assertThatThrownBy(() -> restarted.viewResidentNodes(1).getNode(ROOT_OID))
        .isInstanceOf(NotResidentException.class);
    assertThat(loadCount).hasValue(0);
    TreeNode root = restarted.viewNodes(1).getNode(ROOT_OID);
    assertThat(restarted.viewResidentNodes(1).getNode(ROOT_OID)).isSameAs(root);
  }

  /** The map grows and shrinks in turns. Returns the OIDs that the write changes. */
  private long[] logRandomWrite(int maxNodeBytes) {
    return logRandomWrite(maxNodeBytes, 0, 1200, log.size() / 300 % 2 == 0 ? 10 : 90);
  }

  private long[] logRandomWrite(
      int maxNodeBytes, int minOperationCount, int keyCount, int removePercent) {
    MapChanges changes = new MapChanges(maxNodeBytes);
    if (log.isEmpty() || random.nextInt(700) == 0) {
      changes.reset(log.isEmpty() ? MapWrite.Action.CREATE : MapWrite.Action.CLEAR);
    }
    for (int count = 1 + random.nextInt(random.nextInt(20) == 0 ? 200 : 8);
        count > -minOperationCount;
        count--) {
      // Long keys share the prefixes for which the evaluator keeps hints.
      int number = random.nextInt(keyCount);
      byte[] key =
          (number % 3 == 0 ? number % 7 + "-common-part-" + number : "" + number).getBytes(UTF_8);
      if (random.nextInt(100) < removePercent) {
        changes.remove(key);
      } else if (random.nextInt(5) == 0) {
        changes.add(key, random.nextLong());
      } else {
        byte[] value = new byte[random.nextInt(30)];
        random.nextBytes(value);
        changes.put(
            new TreeEntry(key, value, random.longs(random.nextInt(2), 0, 1 << 20).toArray()));
      }
    }
    log.add(changes.createWrite(false));
    return reference.applyWrite(log.size(), log.getLast());
  }

  private static Mutation createMutation(long rootOid, MapWrite write) {
    return new Mutation.MapOperations(
        rootOid, Envelope.encode(ObjectKind.MAP_WRITE, write.encode(), new long[0], true));
  }

  private void assertVersionMatches(Server server, long oid, long tid) {
    Version expected = reference.store.load(oid, tid);
    assertThat(server.store.load(oid, tid))
        .usingRecursiveComparison()
        .ignoringFields("envelope")
        .isEqualTo(expected);
    assertThat(server.store.load(oid, tid).envelope()).isEqualTo(expected.envelope());
    assertNodeMatches(server, oid, tid);
  }

  private void assertNodeMatches(Server server, long oid, long tid) {
    byte[] expected = reference.store.load(oid, tid).envelope();
    if (expected != null) {
      assertThat(NodeCodec.encode(server.store.viewNodes(tid).getNode(oid)))
          .isEqualTo(Envelope.getData(expected));
    }
  }

  /** Applies the log as the state machine does. A write's TID is its position, from 1. */
  private final class Server {
    final NodeCachingStore store;
    final MapEvaluator evaluator;
    volatile long lastTid;
    volatile long nextOid;
    int patchCount;

    Server(ObjectStore baseStore, long capacityBytes, long checkpointTid, long checkpointOid) {
      store = new NodeCachingStore(baseStore, capacityBytes, workers);
      evaluator = new MapEvaluator(store);
      evaluator.startAt(checkpointTid);
      lastTid = checkpointTid;
      nextOid = checkpointOid;
    }

    ChangeSet applyNext() {
      return applyCommit(List.of(createMutation(ROOT_OID, log.get((int) lastTid))));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread applies.
    ChangeSet applyCommit(List<Mutation> mutations) {
      long tid = lastTid + 1;
      Command.Commit commit =
          new Command.Commit(tid, new CommitId(0, 1, tid), mutations, CommitRecord.EMPTY);
      ChangeSet result =
          evaluator.evaluateCommit(PreparedCommit.prepareCommit(commit), lastTid, () -> nextOid++);
      if (tid > store.getLastTid()) {
        store.apply(result);
      }
      patchCount += result.patches().size();
      lastTid = tid;
      return result;
    }
  }

  /** Stores every version whole. */
  private static final class Reference implements NodeStore {
    final ObjectStore store = TestStores.openStore();
    private final Map<Long, TreeNode> nodes = new HashMap<>();
    private final Map<Long, WholeVersion> writes = new TreeMap<>();
    private long nextOid = ROOT_OID + 1;

    long[] applyWrite(long tid, MapWrite write) {
      writes.clear();
      TreeUpdate.applyWrite(
          this, ROOT_OID, MapWrite.decodeChecked(ByteBuffer.wrap(write.encode())));
      store.apply(tid, List.copyOf(writes.values()));
      return writes.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    @Override
    public TreeNode getNode(long oid) {
      return nodes.get(oid);
    }

    /** Joins the parts again, as the releases before parallel apply evaluated a write. */
    @Override
    public List<KeyOperations> updateParts(
        List<KeyOperations> parts, BiFunction<LeafStore, KeyOperations, KeyOperations> update) {
      return List.of(update.apply(this, KeyOperations.concatenate(parts)));
    }

    @Override
    public long createNode(TreeNode node) {
      setNode(nextOid, node);
      return nextOid++;
    }

    @Override
    public void setNode(long oid, TreeNode node) {
      nodes.put(oid, node);
      writes.put(oid, new Put(oid, NodeEnvelopes.encodeNode(oid, node, ROOT_OID, false)));
    }

    @Override
    public void deleteNode(long oid) {
      nodes.remove(oid);
      writes.put(oid, new Delete(oid));
    }
  }
}
