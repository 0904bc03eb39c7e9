package dev.tidemark.storage.run;

import static dev.tidemark.storage.run.RunMapFixture.ROOT_OID;
import static dev.tidemark.storage.run.RunMapFixture.createKey;
import static dev.tidemark.storage.run.RunMapFixture.createPut;
import static dev.tidemark.storage.run.RunMapFixture.createRemoval;
import static dev.tidemark.storage.run.RunMapFixture.createTerm;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares run maps of tiny limits with a sorted map, over random writes and reads. */
final class RunMapModelTest {
  private static final int WORD_COUNT = 40;

  private final ExecutorService mergeThreads = Executors.newFixedThreadPool(2);
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private Random random = new Random(0);
  private final Random unionRandom = new Random(0);
  private int memberCount = 1;

  @AfterEach
  void stopThreads() {
    mergeThreads.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void everySnapshotReadsItsEntries(int seed) {
    random = new Random(seed);
    RunMapFixture map =
        new RunMapFixture(seed % 3 == 2 ? 400 : 256, seed % 2 == 0 ? 1 << 20 : 8192, mergeThreads);
    map.isCold = seed >= 4;
    NavigableMap<Long, NavigableMap<byte[], byte[]>> snapshots = new TreeMap<>();
    int maxLevel = 0;
    for (int step = 0; step < 1200; step++) {
      // The map grows, is nearly emptied, and grows again.
      var _ = map.update(createOperations(step >= 700 && step < 900 ? 0.97 : 0.25));
      if (step % 40 == 0) {
        snapshots.put(map.lastTid, new TreeMap<>(entries));
        long oldTid = Objects.requireNonNull(snapshots.ceilingKey(random.nextLong(map.lastTid)));
        checkReads(map, oldTid, Objects.requireNonNull(snapshots.get(oldTid)));
        checkScan(map, map.lastTid, entries, KeyInterval.ALL);
      }
      checkReads(map, map.lastTid, entries);
      maxLevel = Math.max(maxLevel, map.readRoot().top().level());
      if (random.nextInt(100) == 0) {
        map.restart(false);
      }
    }
    assertThat(maxLevel).isGreaterThanOrEqualTo(2);

    List<Long> reachableOids = new ArrayList<>();
    RunMapChecker.checkMap(
        map.objects, ROOT_OID, map.lastTid, version -> reachableOids.add(version.oid()));
    assertThat(reachableOids.stream().sorted().toList()).isEqualTo(map.listExistingOids());
    var _ = map.commit(MapWrite.Action.CLEAR, List.of(createPut(createKey(1, 1), new byte[0])));
    assertThat(
            map.readPages(
                map.lastTid, KeyInterval.ALL, false, keys -> new MapQuery.Range(keys, false, 9)))
        .hasSize(1);
    checkScan(map, map.lastTid - 1, entries, KeyInterval.ALL);
    var _ = map.commit(MapWrite.Action.DELETE, List.of());
    assertThat(map.listExistingOids()).isEmpty();
  }

  @Test
  void threadsCachesRestartsAndReplaysDoNotChangeTheObjects() {
    RunMapFixture reference = new RunMapFixture(256, 0, _ -> {});
    RunMapFixture other = new RunMapFixture(256, 1 << 20, mergeThreads);
    List<Collection<Operation>> log = new ArrayList<>();
    List<Map<Long, Integer>> expectedObjects = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      log.add(createOperations(0.3));
      expectedObjects.add(reference.update(log.getLast()));
    }
    int checkpointIndex = 0;
    long checkpointNextOid = other.nextOid;
    for (int index = 0; index < log.size(); index++) {
      assertThat(other.update(log.get(index))).isEqualTo(expectedObjects.get(index));
      if (random.nextInt(10) == 0) {
        checkpointIndex = index + 1;
        checkpointNextOid = other.nextOid;
      } else if (random.nextInt(20) == 0) {
        other.restart(false);
        other.lastTid -= index + 1 - checkpointIndex;
        other.nextOid = checkpointNextOid;
        index = checkpointIndex - 1;
      }
    }
    checkScan(other, other.lastTid, entries, KeyInterval.ALL);
  }

  private Collection<Operation> createOperations(double removalShare) {
    NavigableMap<byte[], Operation> operations = new TreeMap<>(Arrays::compareUnsigned);
    memberCount++;
    for (int count = 1 + random.nextInt(random.nextInt(50) == 0 ? 400 : 30); count > 0; count--) {
      byte[] key = chooseKey();
      if (random.nextDouble() < removalShare) {
        byte[] storedKey = entries.ceilingKey(key);
        key = storedKey != null && random.nextInt(10) > 0 ? storedKey : key;
        operations.put(key, createRemoval(key));
        entries.remove(key);
      } else {
        byte[] value = new byte[random.nextBoolean() ? 0 : random.nextInt(30)];
        random.nextBytes(value);
        operations.put(key, createPut(key, value));
        entries.put(key, value);
      }
    }
    return operations.values();
  }

  /** Mostly the keys of a word index, and some of any bytes, which may have no term. */
  private byte[] chooseKey() {
    if (random.nextInt(10) > 0) {
      return createKey(
          chooseWord(), random.nextBoolean() ? memberCount : random.nextInt(memberCount));
    }
    byte[] key = new byte[random.nextInt(5)];
    byte[] alphabet = {0, 1, 0x1e, 0x20, 0x21, 0x22, 'w', -1};
    for (int index = 0; index < key.length; index++) {
      key[index] = alphabet[random.nextInt(alphabet.length)];
    }
    return key;
  }

  private int chooseWord() {
    return random.nextInt(random.nextInt(WORD_COUNT) + 1);
  }

  private void checkReads(RunMapFixture map, long tid, NavigableMap<byte[], byte[]> expected) {
    byte[] key = chooseKey();
    TreeEntry found = map.viewMap(tid).findEntry(key);
    assertThat(found == null ? null : found.value()).isEqualTo(expected.get(key));
    switch (random.nextInt(12)) {
      case 0 -> checkScan(map, tid, expected, new KeyInterval(key, chooseKey()));
      case 1, 2 -> checkScan(map, tid, expected, KeyInterval.ofPrefix(createTerm(chooseWord())));
      case 3 -> checkScan(map, tid, expected, KeyInterval.ofPrefix(key));
      case 4, 5, 6 -> checkIntersection(map, tid, expected);
      case 7, 8 -> checkUnion(map, tid, expected);
      default -> {}
    }
  }

  /** It draws from a generator of its own, which leaves the writes of each seed unchanged. */
  private void checkUnion(RunMapFixture map, long tid, NavigableMap<byte[], byte[]> expected) {
    boolean descending = unionRandom.nextBoolean();
    String prefix = List.of("word", "word1", "word2", "word3\0").get(unionRandom.nextInt(4));
    KeyInterval keys = KeyInterval.ofPrefix(prefix.getBytes(StandardCharsets.US_ASCII));
    int low = unionRandom.nextBoolean() ? 0 : unionRandom.nextInt(memberCount);
    int high =
        low + 1 + (unionRandom.nextBoolean() ? memberCount : unionRandom.nextInt(memberCount));
    NavigableMap<Integer, TreeEntry> entriesByMember = new TreeMap<>();
    expected
        .subMap(keys.lowKey(), Objects.requireNonNull(keys.highKey()))
        .forEach(
            (key, value) ->
                entriesByMember.putIfAbsent(
                    ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES),
                    new TreeEntry(key, value, new long[0])));
    NavigableMap<Integer, TreeEntry> selected = entriesByMember.subMap(low, true, high, false);
    KeyInterval suffixes =
        new KeyInterval(
            ByteBuffer.allocate(Integer.BYTES).putInt(low).array(),
            ByteBuffer.allocate(Integer.BYTES).putInt(high).array());
    MapQuery.Range range = new MapQuery.Range(suffixes, descending, 1 + unionRandom.nextInt(20));

    assertThat(formatEntries(map.readUnion(tid, keys, range, 30)))
        .isEqualTo(
            formatEntries(
                (descending ? selected.descendingMap() : selected)
                    .values().stream().limit(30).toList()));
  }

  private void checkScan(
      RunMapFixture map, long tid, NavigableMap<byte[], byte[]> expected, KeyInterval interval) {
    boolean descending = random.nextBoolean();
    int pageSize = 1 + random.nextInt(300);
    List<TreeEntry> actual =
        map.readPages(
            tid, interval, descending, keys -> new MapQuery.Range(keys, descending, pageSize));
    assertThat(formatEntries(actual))
        .isEqualTo(selectEntries(expected, descending, interval::contains));
  }

  private void checkIntersection(
      RunMapFixture map, long tid, NavigableMap<byte[], byte[]> expected) {
    boolean descending = random.nextBoolean();
    byte[] term = createTerm(chooseWord());
    int otherWord = chooseWord();
    KeyIntersection intersection = new KeyIntersection(term, createTerm(otherWord));
    KeyInterval interval = KeyInterval.ofPrefix(term);
    List<TreeEntry> actual =
        map.readPages(
            tid,
            interval,
            descending,
            keys ->
                new MapQuery.Intersection(new MapQuery.Range(keys, descending, 10), intersection));
    assertThat(formatEntries(actual))
        .isEqualTo(
            selectEntries(
                expected,
                descending,
                key ->
                    interval.contains(key)
                        && expected.containsKey(
                            createKey(otherWord, ByteBuffer.wrap(key).getInt(term.length)))));
  }

  private static List<String> selectEntries(
      NavigableMap<byte[], byte[]> entries, boolean descending, Predicate<byte[]> isSelected) {
    return formatEntries(
        (descending ? entries.descendingMap() : entries)
            .entrySet().stream()
                .filter(entry -> isSelected.test(entry.getKey()))
                .map(entry -> new TreeEntry(entry.getKey(), entry.getValue(), new long[0]))
                .toList());
  }

  private static List<String> formatEntries(List<TreeEntry> entries) {
    HexFormat hex = HexFormat.of();
    return entries.stream()
        .map(entry -> hex.formatHex(entry.key()) + "=" + hex.formatHex(entry.value()))
        .toList();
  }
}
