package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Version;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeIndexTest {
  private static final int MAX_ENTRY_COUNT = 40_000;

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void aGrowingIndexEqualsOneThatNeverGrows() {
    RangeIndex index = createIndex(MAX_ENTRY_COUNT);
    RangeIndex expectedIndex = createIndex(MAX_ENTRY_COUNT);
    expectedIndex.ensureCapacity(MAX_ENTRY_COUNT);
    List<RangeIndex> indexes = List.of(index, expectedIndex);
    int slotCount = 0;
    for (long tid = 1; expectedIndex.getTable().getEntryCount() < 30_000; tid++) {
      changeIndexes(indexes, tid);
      if (index.getTable().getSlotCount() != slotCount) {
        slotCount = index.getTable().getSlotCount();
        assertThat(listEntries(index)).isEqualTo(listEntries(expectedIndex));
      }
    }
    assertThat(listEntries(index)).isEqualTo(listEntries(expectedIndex));
    indexes.forEach(RangeIndex::clear);
  }

  private void changeIndexes(List<RangeIndex> indexes, long tid) {
    long oid = random.nextLong(1 + tid / 8);
    IndexEntry current = indexes.getLast().getTable().find(oid, tid);
    int choice = random.nextInt(1000);
    for (RangeIndex index : indexes) {
      if (choice == 0) {
        index.clampTo(tid - 50);
      } else if (current == null) {
        index.put(new IndexEntry(oid, tid, Version.OPEN, 8 * tid));
      } else if (choice < 200) {
        index.removeEntry(current);
      } else if (choice < 400) {
        index.replaceEntry(current.withLocation(8 * tid));
      } else {
        index.invalidate(oid, tid);
      }
    }
  }

  @Test
  void growthIsSpreadOverManyPutsAndKeepsTheEntryLimit() {
    int maxEntryCount = 12_300;
    RangeIndex index = createIndex(maxEntryCount);
    index.ensureCapacity(12_288);
    int slotCount = index.getTable().getSlotCount();
    long oid = 0;
    for (; index.getTable().getSlotCount() == slotCount; oid++) {
      index.put(new IndexEntry(oid, 1, Version.OPEN, 8));
      assertThat(index.getTable().getEntryCount()).isLessThanOrEqualTo(maxEntryCount);
    }
    assertThat(oid).isGreaterThan(12_288 + slotCount / 128);
    assertThat(listEntries(index)).hasSize(maxEntryCount);
    index.clear();
  }

  /** Each insertion probes its cluster, so the longest one bounds the time of the recovery. */
  @ParameterizedTest
  @CsvSource({
    "40000, 40000, 40000",
    "20000, 40000, 19900",
    "40000, 20000, 22000",
    "80000, 40000, 40000"
  })
  void checkpointIsReadWithoutALongCluster(int maxEntryCount, int estimate, int minKeptCount)
      throws IOException {
    // Long entries make several blocks, between which the clusters are measured.
    long tid = 1L << 60;
    RangeIndex written = createIndex(MAX_ENTRY_COUNT);
    for (long oid = 0; oid < MAX_ENTRY_COUNT; oid++) {
      written.put(new IndexEntry(oid, tid, Version.OPEN, 8));
    }
    LogLayout layout = LogLayout.compute(1 << 20, 1 << 20);
    LogState state = new LogState(0, 1 << 20, new long[0], new long[0]);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    new Checkpoint(TestVersions.createPosition(tid), null, layout, estimate, List.of(state, state))
        .write(file, written.getTable(), new FrequencySketch(1 << 20));
    RangeIndex index = createIndex(maxEntryCount);
    int[] maxClusterLength = {0};

    var _ =
        Checkpoint.read(
            new ByteArrayInputStream(file.toByteArray()) {
              @Override
              public synchronized int read(byte[] bytes, int offset, int length) {
                maxClusterLength[0] = Math.max(maxClusterLength[0], findMaxClusterLength(index));
                return super.read(bytes, offset, length);
              }
            },
            layout,
            index,
            new FrequencySketch(1 << 20));

    assertThat(maxClusterLength[0]).isLessThan(1000);
    assertThat(index.getTable().getEntryCount()).isBetween(minKeptCount, maxEntryCount);
    written.clear();
    index.clear();
  }

  private static int findMaxClusterLength(RangeIndex index) {
    int maxLength = 0;
    int length = 0;
    for (int slot = 0; slot < index.getTable().getSlotCount(); slot++) {
      length = index.getTable().readSlot(slot) == null ? 0 : length + 1;
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  private RangeIndex createIndex(int maxEntryCount) {
    return new RangeIndex(
        maxEntryCount, new FrequencySketch(1 << 20), new BackgroundQueue(Runnable::run), random);
  }

  private static List<String> listEntries(RangeIndex index) {
    RangeTable table = index.getTable();
    return IntStream.range(0, table.getSlotCount())
        .mapToObj(table::readSlot)
        .filter(Objects::nonNull)
        .map(IndexEntry::toString)
        .sorted()
        .toList();
  }
}
