package dev.tidemark.tree;

import static dev.tidemark.tree.MemoryNodes.ROOT_OID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.MapWrite.Action;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeUpdateTest {
  private final MemoryNodes nodes = new MemoryNodes();
  private final NavigableMap<byte[], TreeEntry> model = new TreeMap<>(Arrays::compareUnsigned);
  private KeyOperations.Kind additionKind = KeyOperations.Kind.ADD;

  @ParameterizedTest
  @CsvSource({"1, 256, 3", "2, 256, 400", "3, 512, 40", "4, 4096, 1500"})
  void transactionsAndTheTreeAgreeWithAModel(long seed, int maxNodeBytes, int maxBatchSize) {
    Random random = new Random(seed);
    for (int commit = 0; commit < 300; commit++) {
      MapChanges changes = runRandomOperations(random, maxNodeBytes, maxBatchSize, commit);
      assertReadsMatchModel(random, changes);
      MapWrite write = changes.createWrite(false);
      nodes.applyWrite(write);
      nodes.assertValid(maxNodeBytes);
      assertReadsMatchModel(random, new MapChanges(maxNodeBytes));
      for (int index = 0; index < write.operations().getCount(); index++) {
        assertThat(nodes.writtenOids)
            .contains(nodes.findLeafOid(ROOT_OID, write.operations().getKey(index)));
      }
    }
    MapChanges deletion = new MapChanges(maxNodeBytes);
    deletion.reset(Action.DELETE);
    nodes.applyWrite(deletion.createWrite(false));
    assertThat(nodes.nodes).isEmpty();
  }

  /** A log that an earlier release wrote must give the same nodes, so these values never change. */
  @ParameterizedTest
  @CsvSource({"WRAPPING_ADD, 1101906018", "ADD, 92590749"})
  void theSameOperationsAlwaysGiveTheSameNodes(KeyOperations.Kind kind, long expectedChecksum) {
    additionKind = kind;
    Random random = new Random(5);
    CRC32C crc = new CRC32C();
    for (int commit = 0; commit < 200; commit++) {
      nodes.replayWrite(runRandomOperations(random, 256, 100, commit).createWrite(false));
      new TreeMap<>(nodes.nodes)
          .forEach(
              (oid, data) -> {
                crc.update(ByteBuffer.allocate(Long.BYTES).putLong(oid).array());
                crc.update(data);
              });
    }
    assertThat(crc.getValue()).isEqualTo(expectedChecksum);
  }

  @Test
  void ascendingKeysFillTheirLeaves() {
    for (int number = 0; number < 20_000; number++) {
      MapChanges changes = new MapChanges(1024);
      changes.put(TreeEntry.ofKey(ByteBuffer.allocate(10).putInt(number).array()));
      nodes.applyWrite(changes.createWrite(false));
    }
    nodes.assertValid(1024);
    assertThat(nodes.nodes.size()).isLessThan((int) (20_000 * 16 / (1024 * 0.8)));
  }

  @Test
  void aSmallerLimitThanTheEntriesWereWrittenUnderLosesNothing() {
    Random random = new Random(6);
    for (int commit = 0; commit < 200; commit++) {
      int maxNodeBytes = commit % 2 == 0 ? 4096 : 256;
      nodes.applyWrite(runRandomOperations(random, maxNodeBytes, 20, commit).createWrite(false));
      assertReadsMatchModel(random, new MapChanges(maxNodeBytes));
      nodes.assertValid(4096);
    }
  }

  @Test
  void aCursorSeesLaterOperationsOnKeysThatItHasNotReached() {
    MapChanges changes = new MapChanges(256);
    List.of(1, 3, 5).forEach(key -> changes.put(TreeEntry.ofKey(createKey(key))));
    nodes.applyWrite(changes.createWrite(false));

    MapChanges later = new MapChanges(256);
    EntryCursor cursor = openCursor(later, KeyInterval.ALL, false);
    assertThat(cursor.readNext().key()).isEqualTo(createKey(1));
    List.of(0, 2).forEach(key -> later.put(TreeEntry.ofKey(createKey(key))));
    assertThat(cursor.readNext().key()).isEqualTo(createKey(2));
    later.remove(createKey(3));
    assertThat(cursor.readNext().key()).isEqualTo(createKey(5));
    assertThat(cursor.readNext()).isNull();
  }

  @Test
  void aSerializableWriteChecksOnlyWhatWasRead() {
    MapChanges changes = new MapChanges(256);
    List.of(10, 20, 30).forEach(key -> changes.put(TreeEntry.ofKey(createKey(key))));
    nodes.applyWrite(changes.createWrite(false));

    MapChanges reader = new MapChanges(256);
    openCursor(reader, new KeyInterval(createKey(5), null), false).readNext();
    reader.findEntry(createKey(25), key -> nodes.findEntry(ROOT_OID, key));
    reader.findEntry(createKey(30), key -> nodes.findEntry(ROOT_OID, key));
    assertThat(reader.createWrite(false)).isNull();
    reader.remove(createKey(30));

    MapWrite write = reader.createWrite(true);
    assertThat(write.checks())
        .map(check -> formatBytes(check.lowKey()) + "-" + formatBytes(check.highKey()))
        .containsExactly("05-0a00", "19-1900");
    assertThat(write.reads())
        .map(MapWrite.KeyRead::checksum)
        .containsExactly(TreeEntry.computeChecksum(TreeEntry.ofKey(createKey(30))));
  }

  /** The tree grows and shrinks in turns of 50 commits. */
  private MapChanges runRandomOperations(
      Random random, int maxNodeBytes, int maxBatchSize, int commit) {
    MapChanges changes = new MapChanges(maxNodeBytes);
    if (random.nextInt(100) == 0) {
      changes.reset(Action.CLEAR);
      model.clear();
    }
    int removePercent = commit / 50 % 2 == 0 ? 10 : 85;
    for (int count = 1 + random.nextInt(maxBatchSize); count > 0; count--) {
      byte[] key = createRandomKey(random, maxNodeBytes);
      byte[] nearKey = model.ceilingKey(key);
      boolean nearFits = nearKey != null && NodeLimits.isStorableKey(nearKey, maxNodeBytes);
      if (random.nextInt(100) < removePercent) {
        key = nearFits && random.nextInt(10) > 0 ? nearKey : key;
        changes.remove(key);
        model.remove(key);
      } else if (random.nextInt(5) == 0) {
        key = nearFits ? nearKey : key;
        long delta = random.nextLong();
        changes.combineAddition(
            new KeyOperations.Operation(additionKind, TreeEntry.ofCounter(key, delta)));
        model.put(key, Count.fromEntry(model.get(key)).add(Count.fromLong(delta)).toEntry(key));
      } else {
        byte[] value = new byte[random.nextInt(maxNodeBytes / 4 - key.length - 11)];
        random.nextBytes(value);
        long[] oids = random.longs(random.nextInt(2), 0, 1L << 35).toArray();
        changes.put(new TreeEntry(key, value, oids));
        model.put(key, new TreeEntry(key, value, oids));
      }
    }
    return changes;
  }

  private void assertReadsMatchModel(Random random, MapChanges changes) {
    KeyInterval part = new KeyInterval(createRandomKey(random, 256), createRandomKey(random, 256));
    for (KeyInterval interval : List.of(KeyInterval.ALL, part)) {
      boolean descending = random.nextBoolean();
      List<String> actual = new ArrayList<>();
      EntryCursor cursor = openCursor(changes, interval, descending);
      for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
        actual.add(formatEntry(entry));
      }
      assertThat(actual)
          .isEqualTo(
              (descending ? model.descendingMap() : model)
                  .values().stream()
                      .filter(entry -> interval.contains(entry.key()))
                      .map(TreeUpdateTest::formatEntry)
                      .toList());
    }
    for (byte[] key : Arrays.asList(part.lowKey(), model.ceilingKey(part.lowKey()))) {
      if (key != null) {
        assertThat(formatEntry(changes.findEntry(key, _ -> nodes.findEntry(ROOT_OID, key))))
            .isEqualTo(formatEntry(model.get(key)));
      }
    }
  }

  private EntryCursor openCursor(MapChanges changes, KeyInterval interval, boolean descending) {
    return changes.overlayCursor(
        new TreeCursor(nodes, ROOT_OID, interval, descending), interval, descending);
  }

  /** Few distinct bytes give keys with long common prefixes, and keys that prefix others. */
  private static byte[] createRandomKey(Random random, int maxNodeBytes) {
    byte[] key = new byte[random.nextInt(random.nextInt(10) == 0 ? maxNodeBytes / 8 + 1 : 9)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(4) * 85);
    }
    return key;
  }

  private static byte[] createKey(int value) {
    return new byte[] {(byte) value};
  }

  private static String formatEntry(TreeEntry entry) {
    return entry == null
        ? "absent"
        : formatBytes(entry.key())
            + "="
            + Arrays.hashCode(entry.value())
            + Arrays.toString(entry.referencedOids());
  }

  private static String formatBytes(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
