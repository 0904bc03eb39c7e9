package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeUpdate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The validation of operations on a map (M0 to M2). */
class MapVoteTest {
  private static final long ROOT_OID = 1;
  private static final int NODE_BYTES = NodeLimits.MIN_NODE_BYTES;
  private static final int KEY_COUNT = 600;

  private ScriptedServer server = new ScriptedServer();
  private ScriptedServer.Client client = server.connect();

  @BeforeEach
  void allocateOids() {
    client.call(new AllocateOids(100_000, 0));
  }

  @Test
  void belowTheFloorEveryWrittenKeyConflictsWhateverSplitsAndMerges() {
    createMap();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      int key = random.nextInt(KEY_COUNT);
      List<Vote> staleVotes =
          List.of(
              createVote(changes -> putKeys(changes, key, key + 1)),
              createVote(changes -> changes.checkCurrent(createRange(key, key + 1))),
              createVote(changes -> changes.reset(MapWrite.Action.CLEAR)));
      // The key may be absent already.
      commit(changes -> changes.remove(toKey(key)));
      int firstKey = Math.max(0, key - random.nextInt(200));
      int endKey = key + random.nextInt(1, 200);
      switch (random.nextInt(7)) {
        case 0, 1 -> commit(changes -> putKeys(changes, firstKey, endKey));
        case 2, 3 ->
            commit(
                changes ->
                    IntStream.range(firstKey, endKey).forEach(old -> changes.remove(toKey(old))));
        default -> {}
      }
      server.startNextTerm();
      for (Vote vote : staleVotes) {
        assertThat(client.call(vote)).as("round %s", round).isInstanceOf(Conflict.class);
      }
    }
  }

  @Test
  void onlyBelowTheFloorDoOtherKeysOfALeafConflict() {
    createMap();
    Vote neighbor = createVote(changes -> putKeys(changes, 1, 2));
    Vote lateNeighbor = createVote(changes -> putKeys(changes, 2, 3));
    Vote distant = createVote(changes -> putKeys(changes, KEY_COUNT - 1, KEY_COUNT));
    commit(changes -> putKeys(changes, 0, 1));
    assertThat(client.call(neighbor)).isInstanceOf(Saved.class);

    server.startNextTerm();
    assertThat(client.call(lateNeighbor)).isInstanceOf(Conflict.class);
    assertThat(client.call(distant)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voteAheadOfThePrimaryExcludesNoMapWriter(boolean appliedDuringDelivery) {
    createMap();
    Write heldWrite = createWrite(changes -> putKeys(changes, 1, 2), Write.BLIND);
    assertThat(client.call(client.createVote(false, 0, new long[0], heldWrite)))
        .isInstanceOf(Voted.class);
    server.setCommitting(false);
    long firstRequest = client.submit(createVote(changes -> putKeys(changes, 2, 3)));
    long snapshotTid = getNextTid();
    ScriptedServer.Client standby = server.connectStandby();

    long earlyRequest = standby.deliver(createCheckingVote(snapshotTid));
    if (!appliedDuringDelivery) {
      server.runDueTasks();
      assertThat(standby.getReply(earlyRequest)).isNull();
    }
    server.setCommitting(true);

    assertThat(client.getReply(firstRequest)).isEqualTo(new Saved(snapshotTid));
    assertThat(standby.getReply(earlyRequest)).isInstanceOf(Saved.class);
    assertThat(client.call(createVote(changes -> putKeys(changes, 4, 5))))
        .isInstanceOf(Saved.class);
    server.checkCommitMemory();
  }

  @Test
  void voteAheadOfThePrimaryIsRefusedForAnUnassignedTidOrAtTheEndOfTheTerm() {
    createMap();
    server.setCommitting(false);
    client.submit(createVote(changes -> putKeys(changes, 2, 3)));
    ScriptedServer.Client standby = server.connectStandby();
    long earlyRequest = standby.submit(createCheckingVote(getNextTid()));

    assertThat(standby.call(createCheckingVote(getNextTid() + 1)))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    server.startNextTerm();
    assertThat(((Refused) standby.getReply(earlyRequest)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    server.checkCommitMemory();
  }

  @Test
  void waitingVoteKeepsTheMemoryOfKeysSinceItsSnapshot() {
    replaceServer(/* keyMemoryBytes= */ 32 << 10);
    createMap();
    Write check = createWrite(changes -> changes.checkCurrent(createRange(0, 1)), Write.BLIND);
    Vote blocker = client.createVote(false, 0, new long[0], check);
    client.call(blocker);
    long waitingRequest = client.submit(createVote(changes -> putKeys(changes, 0, 1)));
    Vote unsent = createVote(changes -> putKeys(changes, 1, 2));

    for (int count = 0; count < 20; count++) {
      commit(changes -> putKeys(changes, 2, 200));
    }
    client.call(new Finish(blocker.commitId(), 0));
    assertThat(client.getReply(waitingRequest)).isInstanceOf(Saved.class);

    commit(changes -> putKeys(changes, 2, 200));
    assertThat(client.call(unsent)).as("a vote below the floor").isInstanceOf(Conflict.class);
  }

  /** The memory has generations of 32 KiB, so each commit of 1,000 keys starts a new one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void largeWriteConflictsWithAKeyInAnyGenerationAndOnlyWithThat(int laterCommitCount) {
    replaceServer(/* keyMemoryBytes= */ 1 << 20);
    createMap();
    Vote overlapping = createVote(changes -> putKeys(changes, 0, 3_000));
    Vote adjacent = createVote(changes -> putKeys(changes, 3_000, 6_000));
    commit(changes -> putKeys(changes, 2_999, 3_000));
    for (int count = 0; count < laterCommitCount; count++) {
      commit(changes -> putKeys(changes, 6_000, 7_000));
    }

    assertThat(client.call(overlapping))
        .isInstanceOfSatisfying(
            Conflict.class,
            conflict -> assertThat(conflict.keys().getFirst().key()).isEqualTo(toKey(2_999)));
    assertThat(client.call(adjacent)).isInstanceOf(Saved.class);
  }

  @Test
  void insertWaitsForAGrantedRangeCheckWhileOtherKeysPass() {
    createMap();
    Vote checking =
        client.createVote(
            false,
            0,
            new long[0],
            createWrite(changes -> changes.checkCurrent(createRange(1000, 1010)), Write.BLIND));
    client.call(checking);
    long insert = client.submit(createVote(changes -> putKeys(changes, 1009, 1010)));
    commit(changes -> putKeys(changes, 1010, 1011));
    assertThat(client.getReply(insert)).isNull();

    assertThat(client.call(new Finish(checking.commitId(), 0))).isInstanceOf(Saved.class);
    assertThat(client.getReply(insert)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mapWriteWaitsForAGrantedCheckOfANode(boolean root) {
    createMap();
    long nextOid = ((OidBlock) client.call(AllocateOids.QUERY)).firstOid();
    Vote checking = client.createVote(false, 0, new long[] {root ? ROOT_OID : nextOid - 1});
    client.call(checking);
    long update = client.submit(createVote(changes -> putKeys(changes, 0, KEY_COUNT)));
    assertThat(client.getReply(update)).isNull();

    client.call(new Finish(checking.commitId(), 0));
    assertThat(client.getReply(update)).isInstanceOf(Saved.class);
  }

  /** Few reads are compared without locks, and many under them. */
  @ParameterizedTest
  @ValueSource(ints = {1, KEY_COUNT})
  void entryFromAFaultyCacheCannotBeWrittenBack(int readCount) {
    createMap();
    Message faulty = client.call(createUpdate(readCount, 99));
    assertThat(faulty)
        .isInstanceOfSatisfying(
            Conflict.class, conflict -> assertThat(conflict.cacheFault()).isTrue());

    Vote stale = createUpdate(readCount, 0);
    assertThat(client.call(createUpdate(readCount, 0))).isInstanceOf(Saved.class);
    assertThat(client.call(stale))
        .isInstanceOfSatisfying(
            Conflict.class, conflict -> assertThat(conflict.cacheFault()).isFalse());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 99})
  void entryThatACursorReadIsCheckedToo(int cachedCount) {
    createMap();
    TreeEntry cached = TreeEntry.ofCounter(toKey(3), cachedCount);
    Vote vote =
        createVote(
            changes -> {
              changes.overlayCursor(() -> cached, createRange(3, 4), false).readNext();
              changes.put(TreeEntry.ofCounter(cached.key(), cachedCount + 1));
            });
    assertThat(client.call(vote)).isInstanceOf(cachedCount == 0 ? Saved.class : Conflict.class);
  }

  @Test
  void interruptedHandoverContinuesInTheNextTermAndMissesNoPlainWrite() {
    Vote beforePlainWrite = createVote(changes -> putKeys(changes, 5, 6));
    List<Write> nodes = createPlainNodes(60_000);
    client.commit(nodes.toArray(Write[]::new));
    long firstLeafOid = nodes.get(1).oid();

    // The first batch of the handover is saved, and the term ends before the second.
    server.setCommitting(false);
    long interrupted = client.submit(createVote(changes -> putKeys(changes, 5, 6)));
    server.commitUntil(() -> server.store.getCurrentKind(firstLeafOid) != ObjectKind.PLAIN);
    assertThat(server.store.getCurrentKind(ROOT_OID)).isEqualTo(ObjectKind.PLAIN);
    server.startNextTerm();
    server.setCommitting(true);
    assertThat(((Refused) client.getReply(interrupted)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(server.store.getCurrentKind(ROOT_OID)).isEqualTo(ObjectKind.PLAIN);

    client.call(new AllocateOids(0, 0));
    assertThat(client.call(beforePlainWrite)).isInstanceOf(Conflict.class);
    assertThat(nodes).allMatch(node -> server.store.getCurrentKind(node.oid()) != ObjectKind.PLAIN);
    commit(changes -> putKeys(changes, 5, 6));
    assertRefused(ScriptedServer.write(firstLeafOid, Write.BLIND), "is a node of a map");
  }

  @Test
  void refusesMalformedOperationsAndKeepsServing() {
    createMap();
    KeyOperations none = KeyOperations.of(List.of());
    KeyOperations descending = KeyOperations.of(List.of(createPut(2), createPut(1)));
    List<KeyInterval> overlapping = List.of(createRange(1, 5), createRange(4, 6));
    assertRefused(
        createRawWrite(MapWrite.Action.UPDATE, NODE_BYTES, descending, List.of()), "ascend");
    assertRefused(createRawWrite(MapWrite.Action.UPDATE, NODE_BYTES, none, overlapping), "overlap");
    assertRefused(
        createRawWrite(MapWrite.Action.UPDATE, NODE_BYTES, none, List.of(createRange(2, 2))),
        "empty");
    assertRefused(createRawWrite(MapWrite.Action.CLEAR, 1, none, List.of()), "maxNodeBytes");
    assertRefused(new Write(ROOT_OID, Write.BLIND, new byte[2]), "checksum");

    MapChanges changes = new MapChanges(NODE_BYTES);
    putKeys(changes, 0, 3);
    changes.checkCurrent(createRange(7, 9));
    byte[] valid = changes.createWrite(false).encode();
    for (int length = 0; length < valid.length; length++) {
      assertRefused(wrapWrite(Arrays.copyOf(valid, length), Write.BLIND), "malformed");
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      byte[] damaged = valid.clone();
      damaged[random.nextInt(1, damaged.length)] = (byte) random.nextInt();
      assertThat(client.call(client.createCommit(wrapWrite(damaged, Write.BLIND))))
          .isInstanceOfAny(Saved.class, Refused.class);
    }
    commit(last -> putKeys(last, 0, 3));
  }

  private void assertRefused(Write write, String reason) {
    Refused refused = (Refused) client.call(client.createCommit(write));
    assertThat(refused.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(refused.reason()).contains(reason);
  }

  private void replaceServer(int keyMemoryBytes) {
    server = new ScriptedServer(ServerSettings.DEFAULTS.heapBytes(), keyMemoryBytes / 8);
    client = server.connect();
    allocateOids();
  }

  /**
   * The smaller vote exceeds the heap only by its leaves' bytes, which apply can keep in a file.
   */
  @ParameterizedTest
  @CsvSource({"9000, true", "18000, false"})
  void finishCountsTheNodesOfAMapThatHasGrownSinceTheVote(int keyCount, boolean saved) {
    server = new ScriptedServer(8 << 20, 1 << 16);
    client = server.connect();
    allocateOids();
    client.commit(createWrite(changes -> changes.reset(MapWrite.Action.CREATE), Write.CREATE));
    int keysPerLeaf = 20;
    Write heldWrite =
        createWrite(
            changes ->
                IntStream.range(0, keyCount)
                    .forEach(index -> changes.put(createPut(keysPerLeaf * index).entry())),
            Write.BLIND);
    Vote heldVote = client.createVote(false, 0, new long[0], heldWrite);
    assertThat(client.call(heldVote)).isInstanceOf(Voted.class);
    for (int start = 0; start < keyCount; start += 500) {
      IntStream indexes = IntStream.range(start, start + 500);
      commit(
          changes ->
              indexes.forEach(
                  index -> putKeys(changes, keysPerLeaf * index + 1, keysPerLeaf * (index + 1))));
    }

    Message reply = client.call(new Message.Finish(heldVote.commitId(), 0));

    if (saved) {
      assertThat(reply).isInstanceOf(Saved.class);
    } else {
      assertThat(reply).isInstanceOf(Refused.class).asString().contains("-Xmx");
    }
    server.checkCommitMemory();
  }

  private void createMap() {
    client.commit(
        createWrite(
            changes -> {
              changes.reset(MapWrite.Action.CREATE);
              putKeys(changes, 0, KEY_COUNT);
            },
            Write.CREATE));
  }

  /** Increments the first keys, having read {@code lastCount} in the last of them and else 0. */
  private Vote createUpdate(int keyCount, long lastCount) {
    return createVote(
        changes -> {
          for (int key = 0; key < keyCount; key++) {
            TreeEntry read = TreeEntry.ofCounter(toKey(key), key == keyCount - 1 ? lastCount : 0);
            changes.findEntry(read.key(), _ -> read);
            changes.put(TreeEntry.ofCounter(read.key(), TreeEntry.getCount(read) + 1));
          }
        });
  }

  private void commit(Consumer<MapChanges> body) {
    client.commit(createWrite(body, Write.BLIND));
  }

  private Vote createVote(Consumer<MapChanges> body) {
    return client.createCommit(createWrite(body, Write.BLIND));
  }

  private long getNextTid() {
    return server.core.getState().getTidResidue().alignTid(client.watermark + 1);
  }

  /** Like a typed write, it checks an object besides writing a key. */
  private Vote createCheckingVote(long snapshotTid) {
    long watermark = client.watermark;
    client.watermark = snapshotTid;
    Write write = createWrite(changes -> putKeys(changes, 3, 4), Write.BLIND);
    Vote vote = client.createVote(true, 0, new long[] {99_999}, write);
    client.watermark = watermark;
    return vote;
  }

  private static Write createWrite(Consumer<MapChanges> body, long readTid) {
    MapChanges changes = new MapChanges(NODE_BYTES);
    body.accept(changes);
    return wrapWrite(changes.createWrite(false).encode(), readTid);
  }

  private static Write createRawWrite(
      MapWrite.Action action, int nodeBytes, KeyOperations operations, List<KeyInterval> checks) {
    return wrapWrite(
        new MapWrite(action, nodeBytes, operations, checks, List.of()).encode(), Write.BLIND);
  }

  private static Write wrapWrite(byte[] data, long readTid) {
    byte[] envelope = Envelope.encode(ObjectKind.MAP_WRITE, data, new long[0], true);
    return new Write(ROOT_OID, readTid, Compression.compress(envelope));
  }

  /** Returns the creates of a tree of plain objects, as version 0.1 wrote it. */
  private static List<Write> createPlainNodes(int keyCount) {
    Map<Long, TreeNode> nodes = new TreeMap<>();
    MapChanges changes = new MapChanges(NODE_BYTES);
    changes.reset(MapWrite.Action.CREATE);
    putKeys(changes, 0, keyCount);
    TreeUpdate.applyWrite(
        new NodeStore() {
          @Override
          public TreeNode getNode(long oid) {
            return nodes.get(oid);
          }

          @Override
          public long createNode(TreeNode node) {
            nodes.put(nodes.size() + 1L, node);
            return nodes.size();
          }

          @Override
          public void setNode(long oid, TreeNode node) {
            nodes.put(oid, node);
          }

          @Override
          public void deleteNode(long oid) {
            throw new AssertionError("A new tree has no node to delete");
          }
        },
        ROOT_OID,
        changes.createWrite(false));
    List<Write> writes = new ArrayList<>();
    nodes.forEach(
        (oid, node) ->
            writes.add(
                new Write(
                    oid,
                    Write.CREATE,
                    Envelope.encode(NodeCodec.encode(node), node.collectReferencedOids()))));
    return writes;
  }

  private static void putKeys(MapChanges changes, int firstKey, int endKey) {
    IntStream.range(firstKey, endKey).forEach(key -> changes.put(createPut(key).entry()));
  }

  private static KeyOperations.Operation createPut(int key) {
    return new KeyOperations.Operation(KeyOperations.Kind.PUT, TreeEntry.ofCounter(toKey(key), 0));
  }

  private static KeyInterval createRange(int firstKey, int endKey) {
    return new KeyInterval(toKey(firstKey), toKey(endKey));
  }

  private static byte[] toKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
