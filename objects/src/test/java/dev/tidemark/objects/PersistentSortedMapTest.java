package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.tree.NodeCodec;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PersistentSortedMapTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();
  private static final int NODE_BYTES = 256;

  record Key(String group, int number) {}

  record Price(int cents, String currency) {}

  @StoredType(name = "Price")
  record OldPrice(int cents) {}

  record Shop(PersistentSortedMap<Key, Price> prices, PersistentSortedSet<Ref<Shop>> partners) {}

  @StoredType(name = "Shop")
  record OldShop(PersistentSortedMap<Key, OldPrice> prices) {}

  @StoredType(name = "Shop")
  record RekeyedShop(PersistentSortedMap<String, Price> prices) {}

  private static final Comparator<Key> ORDER =
      Comparator.comparing(Key::group).thenComparingInt(Key::number);
  private static final List<String> GROUPS =
      List.of("", "a", "a\0", "ab", "b", "long-group-name-of-25-chr");

  private final ObjectDatabase database = SERVER.openDatabase(Shop.class);
  private final PersistentSortedMap<Key, String> map =
      database.run(tx -> PersistentSortedMap.create(tx, Key.class, String.class, NODE_BYTES));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void equalsTreeMapWhileGrowingAndShrinking(long seed) {
    Random random = new Random(seed);
    TreeMap<Key, String> saved = new TreeMap<>(ORDER);
    int maxHeight = 0;
    for (int round = 0; round < 60; round++) {
      TreeMap<Key, String> expected = new TreeMap<>(saved);
      try (ObjectTransaction tx = database.begin()) {
        for (int step = 0; step < 100; step++) {
          Key key = createKey(random);
          if (random.nextInt(100) < (round < 25 ? 80 : 10)) {
            String value = "v".repeat(random.nextInt(22));
            assertThat(map.put(tx, key, value).orElse(null)).isEqualTo(expected.put(key, value));
          } else {
            Key target = Objects.requireNonNullElse(expected.ceilingKey(key), key);
            assertThat(map.remove(tx, target).orElse(null)).isEqualTo(expected.remove(target));
          }
          Key probe = createKey(random);
          assertThat(map.get(tx, probe).orElse(null)).isEqualTo(expected.get(probe));
        }
        checkRanges(tx, expected, random);
        if (random.nextInt(5) > 0) {
          tx.commit();
          saved = expected;
        }
      }
      maxHeight = Math.max(maxHeight, checkContents(saved).height());
    }
    assertThat(maxHeight).isGreaterThanOrEqualTo(4);
    database.run(
        tx -> {
          map.select(tx).stream().forEach(entry -> map.remove(tx, entry.getKey()));
        });
    assertThat(checkContents(Map.of()).nodeCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 11, 12, 13, 200, 3001})
  void bulkBuildEqualsTreeMapAndStaysChangeable(int entryCount) {
    TreeMap<Key, String> expected = new TreeMap<>(ORDER);
    IntStream.range(0, entryCount).forEach(index -> expected.put(new Key("a", index), "v"));
    database.run(
        tx -> {
          map.buildFromSorted(tx, expected.entrySet().stream());
        });
    checkContents(expected);
    database.run(
        tx -> {
          checkRanges(tx, expected, new Random(entryCount));
          while (expected.size() > entryCount / 2) {
            map.remove(tx, expected.pollLastEntry().getKey());
          }
        });
    checkContents(expected);
  }

  @Test
  void everyUnlinkedNodeIsDeleted() {
    Map<Key, String> entries =
        IntStream.range(0, 2000)
            .boxed()
            .collect(Collectors.toMap(index -> new Key("a", index), _ -> "v"));
    long initialCount = countStoredNodes();
    database.run(
        tx -> {
          map.putAll(tx, entries);
        });
    database.run(
        tx -> {
          entries.keySet().stream().limit(1500).forEach(key -> map.remove(tx, key));
        });
    assertThat(countStoredNodes() - initialCount)
        .isEqualTo(database.read(map::checkStructure).nodeCount() - 1);
    database.run(map::delete);
    assertThat(countStoredNodes()).isEqualTo(initialCount - 1);
  }

  @Test
  void failedChangeDoomsTheTransaction() {
    List<Consumer<ObjectTransaction>> invalidChanges =
        List.of(
            tx -> map.put(tx, new Key("x".repeat(NODE_BYTES / 8), 0), ""),
            tx -> map.put(tx, new Key("a", 0), "x".repeat(NODE_BYTES / 4)),
            tx -> map.put(tx, new Key(null, 0), ""),
            tx ->
                map.buildFromSorted(
                    tx, Stream.of(Map.entry(new Key("b", 0), ""), Map.entry(new Key("a", 0), ""))),
            tx ->
                map.buildFromSorted(
                    tx,
                    Stream.of(Map.entry(new Key("b", 0), ""), Map.entry(new Key("a", 0), ""))
                        .<Map.Entry<Key, String>>mapMulti(
                            (entry, sink) -> {
                              var _ = catchThrowable(() -> sink.accept(entry));
                            })));
    for (Consumer<ObjectTransaction> change : invalidChanges) {
      try (ObjectTransaction tx = database.begin()) {
        assertThatThrownBy(() -> change.accept(tx)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(tx::commit).hasCauseInstanceOf(IllegalArgumentException.class);
      }
    }
    checkContents(Map.of());
  }

  @Test
  void handlesAreStoredInRecordsAndValuesKeepNewerFields() {
    Key key = new Key("a", 1);
    Ref<Shop> shop =
        database.run(
            tx -> {
              Shop created =
                  new Shop(
                      PersistentSortedMap.create(tx, Key.class, Price.class),
                      PersistentSortedSet.createOfReferences(tx));
              created.prices().put(tx, key, new Price(5, "EUR"));
              Ref<Shop> reference = tx.create(created);
              assertThat(created.partners().add(tx, reference)).isTrue();
              assertThat(created.partners().add(tx, reference)).isFalse();
              return reference;
            });
    SERVER
        .openDatabase(OldShop.class)
        .run(
            tx -> {
              var prices = tx.get(new Ref<OldShop>(shop.oid())).prices();
              OldPrice original = prices.get(tx, key).orElseThrow();
              prices.put(tx, key, UnknownFields.copyFields(original, new OldPrice(6)));
            });
    SERVER
        .openDatabase(Shop.class)
        .read(
            tx -> {
              assertThat(tx.get(shop).prices().get(tx, key)).contains(new Price(6, "EUR"));
              PersistentSortedSet<Ref<Shop>> partners = tx.get(shop).partners();
              assertThat(partners.select(tx).stream()).containsExactly(shop);
              assertThat(tx.unwrap().loadVersion(partners.map.handle.rootOid()).referencedOids())
                  .containsExactly(shop.oid());
            });
    assertThatThrownBy(() -> SERVER.openDatabase(RekeyedShop.class).read(tx -> tx.get(shop)))
        .hasMessageContaining("stored keys are (string,integer)");
  }

  private long countStoredNodes() {
    long[] oids = LongStream.range(0, database.getClient().claimOids(0)).toArray();
    try (ReadTransaction tx = database.getClient().beginRead()) {
      return tx.loadVersions(oids).stream()
          .filter(
              version ->
                  version.data() != null && NodeCodec.isNode(ByteBuffer.wrap(version.data())))
          .count();
    }
  }

  private TreeStatistics checkContents(Map<Key, String> expected) {
    return database.read(
        tx -> {
          assertThat(map.select(tx).stream().toList()).isEqualTo(List.copyOf(expected.entrySet()));
          TreeStatistics statistics = map.checkStructure(tx);
          assertThat(statistics.entryCount()).isEqualTo(expected.size());
          return statistics;
        });
  }

  private void checkRanges(ObjectSnapshot tx, NavigableMap<Key, String> expected, Random random) {
    for (int round = 0; round < 10; round++) {
      Key low = createKey(random);
      Key high = createKey(random);
      boolean lowInclusive = random.nextBoolean();
      boolean highInclusive = random.nextBoolean();
      var range = lowInclusive ? map.select(tx).atLeast(low) : map.select(tx).greaterThan(low);
      range = highInclusive ? range.atMost(high) : range.lessThan(high);
      checkRange(
          range,
          ORDER.compare(low, high) > 0
              ? List.of()
              : List.copyOf(expected.subMap(low, lowInclusive, high, highInclusive).entrySet()));
      checkRange(
          map.select(tx).withPrefix(low.group()),
          expected.entrySet().stream()
              .filter(entry -> entry.getKey().group().equals(low.group()))
              .toList());
    }
    checkRange(map.select(tx), List.copyOf(expected.entrySet()));
  }

  private static void checkRange(
      KeyRange<Key, Map.Entry<Key, String>> range, List<Map.Entry<Key, String>> expected) {
    assertThat(range.stream().toList()).isEqualTo(expected);
    assertThat(range.descending().stream().toList()).isEqualTo(expected.reversed());
    assertThat(range.countEntries()).isEqualTo(expected.size());
  }

  private static Key createKey(Random random) {
    return new Key(GROUPS.get(random.nextInt(GROUPS.size())), random.nextInt(-300, 300));
  }
}
