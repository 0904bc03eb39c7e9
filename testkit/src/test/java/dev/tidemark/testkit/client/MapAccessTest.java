package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.FetchHint;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The byte-level map API: ownership of arrays, the lease, and the check for a faulty cache. */
class MapAccessTest {
  @AutoClose private static final EmbeddedServer SERVER = EmbeddedServer.start();

  @AutoClose private final TidemarkClient client = SERVER.createClientBuilder().connect();

  @Test
  void writesCopyTheirArguments() {
    MapHandle handle = createMap(false);
    try (Transaction transaction = client.begin()) {
      MapWriter map = transaction.openMap(handle, NodeCache.NONE);
      TreeEntry reused = TreeEntry.ofCounter(encodeKey(4), 40);
      map.put(reused);
      reused.value()[7] = 0;
      reused.key()[0] = 1;
      map.remove(reused.key());
      reused.key()[0] = 2;
      map.add(reused.key(), 5);
      reused.key()[0] = 9;
      transaction.commit();
    }
    assertThat(readCounts(handle)).containsExactly(25L, 30L, 40L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsShareNoArrayWithTheCaller(boolean uncached) {
    MapHandle handle = createMap(uncached);
    try (Transaction transaction = client.begin()) {
      MapWriter map = transaction.openMap(handle, NodeCache.NONE);
      byte[] key = encodeKey(1);
      map.findEntry(key).value()[7] = 0;
      key[0] = 2;
      assertThat(TreeEntry.getCount(map.findEntry(key))).isEqualTo(20);
      assertThat(TreeEntry.getCount(map.findEntry(encodeKey(1)))).isEqualTo(10);

      map.add(encodeKey(3), 3);
      EntryCursor cursor = map.openCursor(new KeyInterval(key, null), false);
      key[0] = 9;
      cursor.readNext().key()[0] = 9;
      assertThat(TreeEntry.getCount(cursor.readNext())).isEqualTo(33);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksCopyTheirKeys(boolean explicit) {
    MapHandle handle = createMap(false);
    try (Transaction transaction = client.begin().setIsolation(Isolation.SERIALIZABLE)) {
      MapWriter map = transaction.openMap(handle, NodeCache.NONE);
      byte[] key = encodeKey(1);
      if (explicit) {
        map.checkCurrent(KeyInterval.ofKey(key));
      } else {
        map.findEntry(key);
      }
      key[0] = 9;
      map.add(key, 1);
      updateMap(handle, other -> other.add(encodeKey(1), 1));
      assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void cursorChecksTheLeaseInsideALeaf() {
    MapHandle handle = createMap(false);
    try (TidemarkClient reader =
            SERVER.createClientBuilder().unavailableTimeout(Duration.ofSeconds(3)).connect();
        ReadTransaction transaction = reader.beginRead()) {
      EntryCursor cursor =
          transaction.openMap(handle, NodeCache.NONE).openCursor(KeyInterval.ALL, false);
      assertThat(cursor.readNext()).isNotNull();
      SERVER.setReachable(false);
      await().until(() -> !reader.getStatistics().serving());
      assertThatThrownBy(cursor::readNext).isInstanceOf(UnavailableException.class);
    } finally {
      SERVER.setReachable(true);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyThatAStaleLeafOmitsIsNotOverwritten(boolean intersection) {
    MapHandle handle = createMap(false);
    NodeCache staleCache = new StaleNodeCache();
    client.read(transaction -> transaction.openMap(handle, staleCache).findEntry(encodeKey(1)));
    updateMap(handle, map -> map.add(encodeKey(4), 40));
    try (Transaction transaction = client.begin()) {
      transaction.load(handle.rootOid());
      MapWriter map = transaction.openMap(handle, staleCache);
      EntryCursor cursor =
          intersection
              ? map.openIntersection(
                  encodeKey(1), encodeKey(4), KeyInterval.ALL, false, FetchHint.NONE)
              : map.openCursor(KeyInterval.ofPrefix(encodeKey(4)), false);
      assertThat(cursor.readNext()).isNull();
      map.put(TreeEntry.ofCounter(encodeKey(4), 1));
      assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
    }
    assertThat(client.getStatistics().cacheFaultCount()).isEqualTo(1);
    assertThat(readCounts(handle)).containsExactly(10L, 20L, 30L, 40L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleLookupConflictsAfterClearOrDelete(boolean deletesMap) {
    assertCacheFault(
        map -> map.add(encodeKey(1), 1),
        (map, _) -> {
          assertThat(TreeEntry.getCount(map.findEntry(encodeKey(1)))).isEqualTo(10);
          if (deletesMap) {
            map.delete();
          } else {
            map.clear();
            map.add(encodeKey(1), 10);
          }
        });
  }

  /** The stale leaf has another value of key 1, still has key 2, or lacks key 4. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void staleScanConflictsAfterClear(int key) {
    assertCacheFault(
        map -> changeKey(map, key),
        (map, _) -> {
          scanKey(map, key);
          map.clear();
        });
  }

  @Test
  void staleIntersectionConflictsAfterClear() {
    assertCacheFault(
        map -> changeKey(map, 4),
        (map, _) -> {
          map.openIntersection(encodeKey(1), encodeKey(4), KeyInterval.ALL, false, FetchHint.NONE)
              .readNext();
          map.clear();
        });
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "4,false", "1,true", "2,true", "4,true"})
  void staleScanConflictsDespiteACorrectSecondRead(int key, boolean scansAgain) {
    assertCacheFault(
        map -> changeKey(map, key),
        (map, cache) -> {
          scanKey(map, key);
          cache.nodes.clear();
          if (scansAgain) {
            scanKey(map, key);
          } else {
            map.findEntry(encodeKey(key));
          }
          map.put(TreeEntry.ofCounter(encodeKey(key), 7));
        });
  }

  @Test
  void correctReadsAroundAClearCommit() {
    MapHandle handle = createMap(false);
    updateMap(
        handle,
        map -> {
          map.put(TreeEntry.ofCounter(encodeKey(0), 1));
          map.remove(encodeKey(2));
          List.of(1, 1, 2, 4).forEach(key -> scanKey(map, key));
          map.findEntry(encodeKey(3));
          map.openIntersection(encodeKey(1), encodeKey(3), KeyInterval.ALL, false, FetchHint.NONE)
              .readNext();
          map.openCursor(KeyInterval.ALL, true).readNext();
          EntryCursor cursor = map.openCursor(KeyInterval.ALL, false);
          cursor.readNext();
          map.clear();
          assertThat(cursor.readNext()).isNull();
          map.clear();
          map.add(encodeKey(3), 5);
        });
    assertThat(readCounts(handle)).containsExactly(5L);
  }

  @Test
  void correctScansOfSeveralPagesCommitAfterAClear() {
    MapHandle handle = createMap(false);
    updateMap(
        handle,
        map -> {
          for (int index = 0; index < 3 * MapQuery.MAX_PAGE_ENTRIES; index++) {
            map.add(
                new byte[] {(byte) (4 + index % 2), (byte) (index >> 9), (byte) (index >> 1)}, 1);
          }
        });
    updateMap(
        handle,
        map -> {
          for (EntryCursor cursor :
              List.of(
                  map.openCursor(KeyInterval.ALL, true),
                  map.openCursor(KeyInterval.ofPrefix(encodeKey(5)), false),
                  map.openIntersection(
                      encodeKey(4), encodeKey(5), KeyInterval.ALL, false, FetchHint.NONE))) {
            assertThat(Stream.generate(cursor::readNext).takeWhile(Objects::nonNull).count())
                .isGreaterThan(MapQuery.MAX_PAGE_ENTRIES);
          }
          map.clear();
        });
    assertThat(readCounts(handle)).isEmpty();
  }

  @Test
  void correctLookupsOfSeveralPagesCommitAfterAClear() {
    MapHandle handle = createMap(false);
    List<byte[]> keys =
        IntStream.range(0, 3 * MapQuery.MAX_PAGE_ENTRIES)
            .mapToObj(index -> new byte[] {4, (byte) (index >> 8), (byte) index})
            .toList();
    updateMap(handle, map -> keys.stream().skip(100).forEach(key -> map.add(key, 1)));
    updateMap(
        handle,
        map -> {
          map.loadPaths(keys);
          keys.forEach(map::findEntry);
          map.findEntry(keys.getLast());
          map.findEntry(new byte[MapQuery.MAX_KEY_BYTES + 1]);
          map.clear();
        });
    assertThat(readCounts(handle)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void staleLookupConflictsAfterClearDespiteACorrectSecondRead(int key) {
    assertCacheFault(
        map -> changeKey(map, key),
        (map, cache) -> {
          map.findEntry(encodeKey(key));
          cache.nodes.clear();
          map.findEntry(encodeKey(key));
          map.clear();
        });
  }

  private void assertCacheFault(
      Consumer<MapWriter> missedUpdate, BiConsumer<MapWriter, StaleNodeCache> body) {
    MapHandle handle = createMap(false);
    StaleNodeCache staleCache = new StaleNodeCache();
    client.read(transaction -> transaction.openMap(handle, staleCache).findEntry(encodeKey(1)));
    updateMap(handle, missedUpdate);
    List<Long> expectedCounts = readCounts(handle);
    try (Transaction transaction = client.begin()) {
      transaction.load(handle.rootOid());
      body.accept(transaction.openMap(handle, staleCache), staleCache);
      assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
    }
    assertThat(client.getStatistics().cacheFaultCount()).isEqualTo(1);
    assertThat(readCounts(handle)).isEqualTo(expectedCounts);
  }

  private static void changeKey(MapWriter map, int key) {
    if (key == 2) {
      map.remove(encodeKey(key));
    } else {
      map.add(encodeKey(key), 1);
    }
  }

  private static void scanKey(MapWriter map, int key) {
    map.openCursor(KeyInterval.ofKey(encodeKey(key)), false).readNext();
  }

  @Test
  void secondHandleWithOtherParametersIsRefused() {
    MapHandle handle = createMap(false);
    try (Transaction transaction = client.begin()) {
      transaction.openMap(handle, NodeCache.NONE);
      assertThatThrownBy(
              () -> transaction.openMap(new MapHandle(handle.rootOid(), 256), NodeCache.NONE))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("maxNodeBytes=4096");
    }
  }

  /** Creates the counts 10, 20 and 30 under the keys 1, 2 and 3. */
  private MapHandle createMap(boolean uncached) {
    MapHandle handle =
        client.run(
            transaction ->
                uncached ? transaction.createUncachedMap(4096) : transaction.createMap(4096));
    updateMap(handle, map -> List.of(1, 2, 3).forEach(key -> map.add(encodeKey(key), 10L * key)));
    return handle;
  }

  private void updateMap(MapHandle handle, Consumer<MapWriter> update) {
    try (Transaction transaction = client.begin()) {
      update.accept(transaction.openMap(handle, NodeCache.NONE));
      transaction.commit();
    }
  }

  private List<Long> readCounts(MapHandle handle) {
    try (ReadTransaction transaction = client.beginRead()) {
      EntryCursor cursor =
          transaction.openMap(handle, NodeCache.NONE).openCursor(KeyInterval.ALL, false);
      List<Long> counts = new ArrayList<>();
      for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
        counts.add(TreeEntry.getCount(entry));
      }
      return counts;
    }
  }

  private static byte[] encodeKey(int key) {
    return new byte[] {(byte) key};
  }

  /** Returns the first version of each node, whichever is requested. */
  private static final class StaleNodeCache implements NodeCache {
    private final Map<Long, TreeNode> nodes = new HashMap<>();

    @Override
    public TreeNode findNode(long generation, long oid, long startTid) {
      return nodes.get(oid);
    }

    @Override
    public void putNode(long generation, long oid, long startTid, TreeNode node) {
      nodes.putIfAbsent(oid, node);
    }
  }
}
