package dev.tidemark.storage.run;

import static dev.tidemark.storage.run.RunMapFixture.ROOT_OID;
import static dev.tidemark.storage.run.RunMapFixture.createKey;
import static dev.tidemark.storage.run.RunMapFixture.createPut;
import static dev.tidemark.storage.run.RunMapFixture.createRemoval;
import static dev.tidemark.storage.run.RunMapFixture.createTerm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.KeyCursor;
import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.QueryMemory;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs and the failures of run maps. Every member has word 0, and 19 others. */
final class RunMapTest {
  private static final int WORD_COUNT = 2000;
  private static final int MEMBER_WORD_COUNT = 20;

  /** Has no cache, so that every read is a load. */
  private RunMapFixture map = new RunMapFixture(512, 0, Runnable::run);

  @Test
  void runsAreFewAndEachOperationIsWrittenFewTimes() {
    long operationBytes = 0;
    for (int member = 0; member < 10_000; member++) {
      operationBytes += KeyOperations.of(listOperations(member, true)).data().length;
      addMembers(member, member + 1);
      RunRoot root = map.readRoot();
      assertThat(root.top().runs()).hasSizeLessThan(16);
      assertThat(root.waitingNodes()).hasSizeLessThan(40);
    }
    assertThat(map.readRoot().top().level()).isBetween(2, 5);
    assertThat(countMaxRuns(map.readRoot().top())).isLessThan(12);
    assertThat(map.writtenBytes).isLessThan(12 * operationBytes);
    assertThat(map.nextOid).isLessThan(4L * map.listExistingOids().size());
  }

  @Test
  void shapeCountsTheRunsOfEveryNode() {
    addMembers(0, 3000);
    RunMapShape shape =
        RunMapShape.measureMap(
            ROOT_OID, oid -> Objects.requireNonNull(map.objects.load(oid, map.lastTid).envelope()));

    assertThat(shape.maxPathRunCount())
        .isEqualTo(
            IntStream.range(0, WORD_COUNT)
                .map(word -> countPathRuns(createTerm(word)))
                .max()
                .orElseThrow());
    assertThat(shape.runCount()).isGreaterThan(shape.maxPathRunCount());
    // The newest operations are still in tables.
    assertThat(shape.operationCount())
        .isBetween(2900L * MEMBER_WORD_COUNT, 3000L * MEMBER_WORD_COUNT);
    assertThat(shape.removalCount()).isZero();
  }

  @Test
  void searchOpensOnlyTheRunsThatItReaches() {
    map = new RunMapFixture(512, 1 << 24, Runnable::run);
    addMembers(0, 3000);
    long tableLoadCount = countColdLoads(() -> map.viewMap(map.lastTid));
    int nodeCount = map.readRoot().top().level();

    assertThat(countColdLoads(() -> assertThat(findNewest(0, 3)).containsExactly(2999, 2998, 2997)))
        .isEqualTo(tableLoadCount + nodeCount);
    // The filters spare all but a few blocks.
    int runCount = countPathRuns(createTerm(WORD_COUNT));
    assertThat(runCount).isGreaterThan(5);
    assertThat(countColdLoads(() -> assertThat(findNewest(WORD_COUNT, 3)).isEmpty()))
        .isBetween(
            tableLoadCount + nodeCount + runCount, tableLoadCount + nodeCount + runCount + 1);
  }

  @Test
  void unionOfAllWordsReadsOnlyTheRunsOfItsNewestMembers() {
    map = new RunMapFixture(512, 1 << 24, Runnable::run);
    addMembers(0, 3000);
    KeyInterval words = KeyInterval.ofPrefix(new byte[] {'w'});
    MapQuery.Range newest = new MapQuery.Range(KeyInterval.ALL, true, 3);

    long loadCount =
        countColdLoads(
            () ->
                assertThat(map.readUnion(map.lastTid, words, newest, 3))
                    .extracting(TreeEntry::key)
                    .containsExactly(createKey(0, 2999), createKey(0, 2998), createKey(0, 2997)));

    assertThat(loadCount).isLessThan(countColdLoads(this::listKeys) / 3);
  }

  /** The suffix ranges of runs describe other bytes of such a string's keys. */
  @Test
  void unionFindsStringsThatStartLikeAnInteger() {
    for (int member = 0; member < 3000; member++) {
      byte[] key = createKey(member % 50, member);
      key[0] = '!';
      var _ = map.update(List.of(createPut(key, new byte[0])));
    }
    KeyInterval keys = KeyInterval.ofPrefix(new byte[] {'!'});
    MapQuery.Range oldest = new MapQuery.Range(KeyInterval.ALL, false, 3);

    assertThat(map.readUnion(map.lastTid, keys, oldest, 3))
        .extracting(entry -> entry.key()[entry.key().length - 1])
        .containsExactly((byte) 0, (byte) 1, (byte) 2);
  }

  @Test
  void searchSkipsFewRemovalsAfterTheNewestMembersAreDeleted() {
    addMembers(0, 6000);
    for (int member = 5999; member >= 1000; member--) {
      var _ = map.update(listOperations(member, false));
    }

    KeyCursor cursor =
        map.viewMap(map.lastTid).openCursor(KeyInterval.ofPrefix(createTerm(0)), true);
    int removalCount = 0;
    while (cursor.peekKey() != null && cursor.takePeekedEntry() == null) {
      removalCount++;
    }
    assertThat(removalCount).isLessThan(150);
    assertThat(findNewest(0, 2)).containsExactly(999, 998);
  }

  @Test
  void largeWriteBecomesRunsAboveTheEarlierCommits() {
    addMembers(0, 10);
    List<Operation> operations = new ArrayList<>(listOperations(9, false));
    IntStream.range(10, 30).forEach(member -> operations.addAll(listOperations(member, true)));

    var _ = map.update(operations);

    assertThat(map.readRoot().tables()).hasSize(1);
    assertThat(RunMapState.readState(map.createReader()).slotCount).isZero();
    assertThat(listKeys())
        .hasSize(29 * MEMBER_WORD_COUNT)
        .doesNotContain(ByteBuffer.wrap(createKey(0, 9)));
  }

  @Test
  void cacheStaysWithinItsCapacity() {
    map = new RunMapFixture(512, 30_000, Runnable::run);
    addMembers(0, 2000);

    assertThat(listKeys()).hasSize(2000 * MEMBER_WORD_COUNT);
    assertThat(map.runs.getCacheBytes()).isBetween(20_000L, 30_000L);
  }

  @Test
  void eachDiscardDeletesABoundedPartAndLeavesOnlyFormerEntries() {
    addMembers(0, 4000);
    for (int member = 0; member < 4000; member += 7) {
      var _ = map.update(listOperations(member, false));
    }
    int objectCount = map.listExistingOids().size();
    int discardCount = 0;
    for (Set<ByteBuffer> keys = listKeys(); !keys.isEmpty(); discardCount++) {
      MapWrite discard = map.createWrite(MapWrite.Action.DISCARD, List.of());
      assertThat(map.runs.countDeletedObjects(ROOT_OID, map.lastTid, discard))
          .isLessThan(objectCount / 3);
      var _ = map.commit(MapWrite.Action.DISCARD, List.of());
      Set<ByteBuffer> remainingKeys = listKeys();
      assertThat(keys.containsAll(remainingKeys)).isTrue();
      keys = remainingKeys;
      RunMapChecker.checkMap(map.objects, ROOT_OID, map.lastTid, _ -> {});
    }
    assertThat(discardCount).isGreaterThan(3);
    var _ = map.commit(MapWrite.Action.DELETE, List.of());
    assertThat(map.listExistingOids()).isEmpty();
  }

  @Test
  void damagedBlockFailsOnlyTheQueriesThatNeedItAndTheMapCanBeCleared() {
    addMembers(0, 2000);
    BufferNode leaf = findLeaf(createKey(0, 0));
    map.damagedOids.add(map.createReader().readIndex(leaf.runs().getFirst()).blockOids()[0]);

    assertThatThrownBy(() -> map.viewMap(map.lastTid).findEntry(createKey(0, 0)))
        .isInstanceOf(DamagedRecordException.class);
    assertThat(findNewest(0, 2)).containsExactly(1999, 1998);
    assertThat(findNewest(999, 1)).hasSize(1);
    map.runs.readRequiredObjects(
        ROOT_OID, map.lastTid, map.createWrite(MapWrite.Action.CLEAR, List.of()));
    var _ = map.commit(MapWrite.Action.CLEAR, List.of());
    assertThat(listKeys()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesAreRefusedBeforeAMergeOfADamagedBlockIsDue(boolean restarts) {
    int member = damageMergeInput();
    if (restarts) {
      map.restart(false);
    }
    MapWrite write = map.createWrite(MapWrite.Action.UPDATE, listOperations(member, true));

    assertThat(map.runs.isKnownWritable(ROOT_OID)).isFalse();
    assertThatThrownBy(() -> map.runs.readRequiredObjects(ROOT_OID, map.lastTid, write))
        .isInstanceOf(DamagedRecordException.class);

    map.damagedOids.clear();
    map.runs.readRequiredObjects(ROOT_OID, map.lastTid, write);
    addMembers(member, member + 100);
    assertThat(map.runs.isKnownWritable(ROOT_OID)).isTrue();
    assertThat(listKeys()).hasSize((member + 100) * MEMBER_WORD_COUNT);
  }

  @Test
  void onlyAForcedRecoverySkipsAMergeAndItLosesNoEntry() {
    int member = damageMergeInput();
    assertThatThrownBy(() -> addMembers(member, member + 100))
        .isInstanceOf(DamagedRecordException.class);

    map.restart(true);
    addMembers(member, member + 100);

    assertThatThrownBy(this::listKeys).isInstanceOf(DamagedRecordException.class);
    map.damagedOids.clear();
    assertThat(listKeys()).hasSize((member + 100) * MEMBER_WORD_COUNT);
  }

  @Test
  void importedMapReadsItsTablesOnceUntilASlotChanges() {
    map = new RunMapFixture(512, 1 << 24, Runnable::run);
    addMembers(0, 102);
    long ownedTid = map.lastTid;
    for (long oid : map.listExistingOids().reversed()) {
      storePlainCopy(oid, ownedTid);
    }
    map.restart(false);
    assertThat(findNewest(0, 1)).containsExactly(101);

    long loadCount = map.loadCount.get();
    assertThat(findNewest(0, 1)).containsExactly(101);
    assertThat(map.loadCount.get() - loadCount).as("the root").isEqualTo(1);
    for (long oid : map.listExistingOids()) {
      if (map.objects.load(oid, ownedTid).startTid() == ownedTid) {
        storePlainCopy(oid, ownedTid - 1);
      }
    }
    assertThat(findNewest(0, 1)).containsExactly(100);
  }

  private void storePlainCopy(long oid, long tid) {
    byte[] envelope =
        Compression.expand(Objects.requireNonNull(map.objects.load(oid, tid).envelope()));
    storeObject(
        oid, Envelope.encode(Envelope.getData(envelope), Envelope.getReferencedOids(envelope)));
  }

  /** An import may store any bytes. A changed map must fail the check, or else work. */
  @Test
  void queriesEndAndTheCheckRejectsOrAcceptsAfterAnyChangedByte() {
    map = new RunMapFixture(256, 0, Runnable::run);
    addMembers(0, 40);
    List<Long> oids = map.listExistingOids();
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int attempt = 0; attempt < 1500; attempt++) {
      long oid = attempt % 4 == 0 ? ROOT_OID : oids.get(random.nextInt(oids.size()));
      byte[] original =
          Compression.expand(Objects.requireNonNull(map.objects.load(oid, map.lastTid).envelope()));
      byte[] data = Envelope.getData(original);
      data[random.nextInt(30, data.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      storeObject(
          oid, Envelope.encode(ObjectKind.PLAIN, data, Envelope.getReferencedOids(original), true));
      boolean isValid =
          succeeds(() -> RunMapChecker.checkMap(map.objects, ROOT_OID, map.lastTid, _ -> {}));
      boolean isReadable = succeeds(this::readBothDirections);
      assertThat(isReadable || !isValid).isTrue();
      rejectedCount += isValid ? 0 : 1;
      storeObject(oid, original);
    }
    assertThat(rejectedCount).isGreaterThan(500);
  }

  private void readBothDirections() {
    MapView view =
        map.runs.findMap(ROOT_OID, map.lastTid, true, () -> {}, QueryMemory.createUnlimited());
    if (view == null) {
      throw new MalformedTreeException("it is no run map");
    }
    for (boolean descending : new boolean[] {false, true}) {
      MapQuery.Range range =
          new MapQuery.Range(KeyInterval.ALL, descending, MapQuery.MAX_PAGE_ENTRIES);
      var _ = range.readPage(view);
      var _ =
          new MapQuery.Intersection(range, new KeyIntersection(createTerm(0), createTerm(1)))
              .readPage(view);
    }
  }

  /** A server answers these exceptions with "not a map". */
  private static boolean succeeds(Runnable read) {
    try {
      read.run();
      return true;
    } catch (MalformedTreeException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  private void storeObject(long oid, byte[] envelope) {
    map.objects.apply(++map.lastTid, List.of(WholeVersion.fromEnvelope(oid, envelope)));
  }

  /**
   * Damages a block of the top node, and writes until a merge meets it. Returns the next member.
   */
  private int damageMergeInput() {
    int member = damageFirstRun();
    for (; map.runs.isKnownWritable(ROOT_OID) && member < 1000; member++) {
      addMembers(member, member + 1);
    }
    return member;
  }

  /** Returns the next member. */
  private int damageFirstRun() {
    int member = 0;
    for (; map.readRoot().top().runs().isEmpty(); member++) {
      addMembers(member, member + 1);
    }
    map.damagedOids.add(
        map.createReader().readIndex(map.readRoot().top().runs().getFirst()).blockOids()[0]);
    return member;
  }

  private long countColdLoads(Runnable read) {
    map.restart(false);
    long initialCount = map.loadCount.get();
    read.run();
    return map.loadCount.get() - initialCount;
  }

  private BufferNode findLeaf(byte[] key) {
    return NodePath.findNode(map.createReader(), map.readRoot().top(), new NodeAddress(0, key))
        .node();
  }

  private int countPathRuns(byte[] key) {
    int count = 0;
    for (NodePath path =
            NodePath.findNode(map.createReader(), map.readRoot().top(), new NodeAddress(0, key));
        path != null;
        path = path.parent()) {
      count += path.node().runs().size();
    }
    return count;
  }

  private int countMaxRuns(BufferNode node) {
    int count = node.runs().size();
    for (int index = 0; index < node.children().size(); index++) {
      count = Math.max(count, countMaxRuns(map.createReader().readChild(node, index)));
    }
    return count;
  }

  private List<Integer> findNewest(int word, int count) {
    MapView view =
        Objects.requireNonNull(
            map.runs.findMap(ROOT_OID, map.lastTid, true, () -> {}, QueryMemory.createUnlimited()));
    TreeNode page =
        new MapQuery.Range(KeyInterval.ofPrefix(createTerm(word)), true, count).readPage(view);
    return IntStream.range(0, page.getEntryCount())
        .mapToObj(index -> ByteBuffer.wrap(page.getKey(index)).getInt(createTerm(word).length))
        .toList()
        .reversed();
  }

  private Set<ByteBuffer> listKeys() {
    Set<ByteBuffer> keys = new HashSet<>();
    map.readPages(
            map.lastTid,
            KeyInterval.ALL,
            false,
            unread -> new MapQuery.Range(unread, false, MapQuery.MAX_PAGE_ENTRIES))
        .forEach(entry -> keys.add(ByteBuffer.wrap(entry.key())));
    return keys;
  }

  private void addMembers(int firstMember, int endMember) {
    for (int member = firstMember; member < endMember; member++) {
      var _ = map.update(listOperations(member, true));
    }
  }

  private static List<Operation> listOperations(int member, boolean puts) {
    return IntStream.concat(
            IntStream.of(0), new SplittableRandom(member).ints(1, WORD_COUNT).distinct())
        .limit(MEMBER_WORD_COUNT)
        .mapToObj(word -> createKey(word, member))
        .map(key -> puts ? createPut(key, new byte[0]) : createRemoval(key))
        .toList();
  }
}
