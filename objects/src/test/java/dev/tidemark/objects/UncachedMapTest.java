package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.FetchHint;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is a posting: one byte for the word, and two for the document. */
class UncachedMapTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final int NODE_BYTES = 256;
  private static final int DOCUMENT_COUNT = 1 << 16;

  private final TidemarkClient writer = SERVER.connectClient();
  private final TidemarkClient reader = SERVER.connectClient();
  private final MapHandle handle = writer.run(tx -> tx.createUncachedMap(NODE_BYTES));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsAgreeWithAModelUnderOwnWrites(boolean uncached) {
    MapHandle tested = uncached ? handle : writer.run(tx -> tx.createMap(NODE_BYTES));
    Random random = new Random(1);
    NavigableSet<Integer> model = new TreeSet<>();
    for (int round = 0; round < 30; round++) {
      try (Transaction tx = (round % 2 == 0 ? writer : reader).beginLatest()) {
        MapWriter map = tx.openMap(tested, NodeCache.NONE);
        for (int step = 0; step < 20; step++) {
          changeRandomKeys(map, model, random, round == 0 ? 200 : 3);
          checkRandomReads(map, model, random);
        }
        tx.commit();
      }
    }
  }

  @Test
  void intersectionContinuesWhenOneRequestCannotReachTheNextMatch() {
    putAll(IntStream.range(0, 40_000).map(n -> toPosting(n % 2, n)));
    putAll(IntStream.of(toPosting(0, 1), toPosting(1, 39_998)));
    try (ReadTransaction tx = reader.beginLatest()) {
      MapReader map = tx.openMap(handle, NodeCache.NONE);

      assertThat(readPostings(intersect(map, 0, 1, true, 10), 10)).containsExactly(39_998, 1);
      assertThat(reader.getStatistics().readRequestCount()).isBetween(3L, 20L);
    }
  }

  @Test
  void eachQueryTakesOneRoundTripAndCachesNothing() {
    putAll(IntStream.range(0, 6000).map(n -> toPosting(n % 3, n / 3)));
    try (ReadTransaction tx = reader.beginLatest()) {
      MapReader map = tx.openMap(handle, NodeCache.NONE);
      assertThat(map.findEntry(toKey(7))).isNotNull();
      assertThat(map.findEntry(toKey(7))).isNotNull();
      assertThat(readPostings(map.openCursor(KeyInterval.ALL, true, new FetchHint(99, 0)), 99))
          .hasSize(99);
      assertThat(readPostings(intersect(map, 0, 2, true, 2), 2)).containsExactly(1999, 1998);
      List<byte[]> keys = IntStream.range(0, 100).mapToObj(n -> toKey(n * 30)).toList();
      map.loadPaths(keys);
      assertThat(keys.stream().filter(key -> map.findEntry(key) != null)).hasSize(67);
      assertThat(reader.getStatistics().readRequestCount()).isEqualTo(4);

      map.checkStructure((_, _) -> {});
    }
    assertThat(reader.getStatistics().cacheEntryCount()).isZero();
  }

  @Test
  void invalidationNamesOnlyTheMap() {
    putAll(IntStream.range(0, 5000));
    reader.beginLatest().close();
    long before = reader.getStatistics().invalidatedOidCount();
    putAll(IntStream.range(0, 100).map(n -> n * 50));
    reader.beginLatest().close();

    assertThat(reader.getStatistics().invalidatedOidCount() - before).isEqualTo(1);
  }

  @Test
  void nodeThatIsLoadedByItsOidIsNeverStale() {
    long firstNodeOid = writer.claimOids(0);
    assertThat(reader.<Boolean>read(tx -> tx.exists(firstNodeOid))).isFalse();
    putAll(IntStream.range(0, 50).map(n -> 2 * n));
    assertThat(loadLatestNode(firstNodeOid).findEntry(toKey(2))).isNotNull();
    writer.run(
        tx -> {
          removeKey(tx, 2);
        });

    assertThat(loadLatestNode(firstNodeOid).findEntry(toKey(2))).isNull();
  }

  @Test
  void oldSnapshotKeepsItsEntries() {
    putAll(IntStream.range(0, 500));
    try (ReadTransaction old = reader.beginLatest()) {
      EntryCursor cursor = old.openMap(handle, NodeCache.NONE).openCursor(KeyInterval.ALL, false);
      assertThat(readPostings(cursor, 10)).hasSize(10);
      writer.run(
          tx -> {
            tx.openMap(handle, NodeCache.NONE).clear();
          });

      assertThat(readPostings(cursor, 1000)).hasSize(490);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void serializableIntersectionConflictsOnlyWithWritesInWhatItRead(int writtenWord) {
    putAll(IntStream.of(10, 20, 30).flatMap(n -> IntStream.of(n, toPosting(1, n))));
    try (Transaction unaffected = readTwoNewestMatches()) {
      putAll(IntStream.of(toPosting(writtenWord, 19), toPosting(2, 25)));
      unaffected.commit();
    }
    try (Transaction affected = readTwoNewestMatches()) {
      putAll(IntStream.of(toPosting(writtenWord, 25)));
      assertThatThrownBy(affected::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void handleMustAgreeWithTheMapToWriteIt() {
    MapHandle cachedHandle = new MapHandle(handle.rootOid(), NODE_BYTES);

    assertThatThrownBy(
            () ->
                writer.run(
                    tx -> {
                      tx.openMap(cachedHandle, NodeCache.NONE).remove(toKey(1));
                    }))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("its handle has uncached=false");
  }

  @Test
  void importedMapBecomesUncachedWithItsFirstWrite() {
    long rootOid = writer.run(tx -> tx.create(NodeCodec.encode(TreeNode.EMPTY)));
    MapHandle imported = new MapHandle(rootOid, NODE_BYTES, true);
    assertThat(loadLatestNode(rootOid).getEntryCount()).isZero();
    assertThat(findEntry(imported, 1)).isNull();
    for (int count = 1; count <= 2; count++) {
      TreeEntry entry = TreeEntry.ofKey(toKey(count));
      writer.run(
          tx -> {
            tx.openMap(imported, NodeCache.NONE).put(entry);
          });
      assertThat(loadLatestNode(rootOid).getEntryCount()).isEqualTo(count);
    }
    assertThat(reader.<Long>read(tx -> tx.findCachedStartTid(rootOid))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 2 << 20})
  void queryOfAnObjectThatIsNoMapNamesIt(int sizeBytes) {
    long plainOid = writer.run(tx -> tx.create(new byte[sizeBytes]));

    assertThatThrownBy(() -> findEntry(new MapHandle(plainOid, NODE_BYTES, true), 1))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining("Cannot read node " + plainOid);
    assertThatThrownBy(() -> findEntry(new MapHandle(1L << 30, NODE_BYTES, true), 1))
        .isInstanceOf(ObjectNotFoundException.class);
  }

  @Test
  void boundsLongerThanAnyKeyStillSelectTheRightKeys() {
    putAll(IntStream.range(0, 3));
    byte[] bound = ByteBuffer.allocate(1 << 20).put(toKey(1)).array();
    try (ReadTransaction tx = reader.beginLatest()) {
      MapReader map = tx.openMap(handle, NodeCache.NONE);

      assertThat(map.findEntry(bound)).isNull();
      assertThat(readPostings(map.openCursor(new KeyInterval(bound, null), false), 9))
          .containsExactly(2);
      assertThat(readPostings(map.openCursor(new KeyInterval(toKey(0), bound), true), 9))
          .containsExactly(1, 0);
    }
  }

  private static void changeRandomKeys(
      MapWriter map, NavigableSet<Integer> model, Random random, int count) {
    for (int index = 0; index < count; index++) {
      int posting = toPosting(choosePrefix(random), random.nextInt(600));
      if (random.nextInt(3) == 0) {
        map.remove(toKey(posting));
        model.remove(posting);
      } else {
        map.put(TreeEntry.ofKey(toKey(posting)));
        model.add(posting);
      }
    }
  }

  private static void checkRandomReads(MapReader map, NavigableSet<Integer> model, Random random) {
    int word = choosePrefix(random);
    int otherWord = choosePrefix(random);
    int low = random.nextInt(600);
    int high = low + random.nextInt(300);
    boolean descending = random.nextBoolean();
    int limit = random.nextInt(1, 80);
    FetchHint hint = new FetchHint(random.nextInt(20), random.nextInt(2));
    NavigableSet<Integer> ascending =
        model.subSet(toPosting(word, low), true, toPosting(word, high), false);
    NavigableSet<Integer> range = descending ? ascending.reversed() : ascending;

    assertThat(map.findEntry(toKey(toPosting(word, low))) != null)
        .isEqualTo(model.contains(toPosting(word, low)));
    KeyInterval keys = new KeyInterval(toKey(toPosting(word, low)), toKey(toPosting(word, high)));
    assertThat(readPostings(map.openCursor(keys, descending, hint), limit))
        .isEqualTo(range.stream().limit(limit).toList());
    KeyInterval suffixes = new KeyInterval(toSuffix(low), toSuffix(high));
    assertThat(
            readPostings(
                map.openIntersection(
                    toPrefix(word), toPrefix(otherWord), suffixes, descending, hint),
                limit))
        .isEqualTo(
            range.stream()
                .filter(posting -> model.contains(toPosting(otherWord, posting % DOCUMENT_COUNT)))
                .limit(limit)
                .toList());
  }

  /** The last prefix has no successor. */
  private static int choosePrefix(Random random) {
    return List.of(0, 0, 0, 1, 1, 1, 1, 2, 255).get(random.nextInt(9));
  }

  private Transaction readTwoNewestMatches() {
    Transaction tx = reader.beginLatest().setIsolation(Isolation.SERIALIZABLE);
    assertThat(readPostings(intersect(tx.openMap(handle, NodeCache.NONE), 0, 1, true, 2), 2))
        .containsExactly(30, 20);
    tx.create(new byte[1]);
    return tx;
  }

  private TreeEntry findEntry(MapHandle map, int posting) {
    try (ReadTransaction tx = reader.beginLatest()) {
      return tx.openMap(map, NodeCache.NONE).findEntry(toKey(posting));
    }
  }

  private TreeNode loadLatestNode(long oid) {
    try (ReadTransaction tx = reader.beginLatest()) {
      return NodeCodec.decode(ByteBuffer.wrap(tx.load(oid)));
    }
  }

  private void removeKey(Transaction tx, int posting) {
    tx.openMap(handle, NodeCache.NONE).remove(toKey(posting));
  }

  private void putAll(IntStream postings) {
    try (Transaction tx = writer.begin()) {
      MapWriter map = tx.openMap(handle, NodeCache.NONE);
      postings.forEach(posting -> map.put(TreeEntry.ofKey(toKey(posting))));
      tx.commit();
    }
  }

  private static EntryCursor intersect(
      MapReader map, int word, int otherWord, boolean descending, int count) {
    return map.openIntersection(
        toPrefix(word), toPrefix(otherWord), KeyInterval.ALL, descending, new FetchHint(count, 0));
  }

  private static List<Integer> readPostings(EntryCursor cursor, int limit) {
    List<Integer> postings = new ArrayList<>();
    for (TreeEntry entry; postings.size() < limit && (entry = cursor.readNext()) != null; ) {
      postings.add(ByteBuffer.allocate(Integer.BYTES).put(1, entry.key()).getInt());
    }
    return postings;
  }

  private static int toPosting(int word, int document) {
    return word * DOCUMENT_COUNT + document;
  }

  private static byte[] toKey(int posting) {
    return new byte[] {(byte) (posting >> 16), (byte) (posting >> 8), (byte) posting};
  }

  private static byte[] toPrefix(int word) {
    return new byte[] {(byte) word};
  }

  private static byte[] toSuffix(int document) {
    return new byte[] {(byte) (document >> 8), (byte) document};
  }
}
