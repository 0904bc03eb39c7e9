package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Version;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
