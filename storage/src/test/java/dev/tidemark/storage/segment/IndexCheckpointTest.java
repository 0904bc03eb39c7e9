package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.storage.StoreReader;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class IndexCheckpointTest {
  private static final Path DIRECTORY = Path.of("/index");

  private final RandomGenerator random = new SplittableRandom(1);
  private final Arena arena = Arena.ofShared();
  private final MemoryDisk disk = new MemoryDisk(1);
  private final IndexFiles files =
      new IndexFiles(StoreEnvironment.createDeterministic(disk, () -> 0), DIRECTORY, Map.of());
  private ObjectIndex index = new ObjectIndex(List.of(), files, arena);

  @BeforeEach
  void createDirectory() throws IOException {
    disk.createDirectory(DIRECTORY);
  }

  @AfterEach
  void closeIndex() {
    index.getPages().forEach(IndexPage::closePage);
    arena.close();
  }

  @Test
  void writesFollowTheChangesAndFilesStayFew() throws IOException {
    int oidCount = 8 * IndexPage.SLOT_COUNT;
    long[] addresses = new long[oidCount];
    IntStream.range(0, oidCount).forEach(oid -> index.putEntry(oid, 1, 0));
    writeCheckpoint();
    long writtenBytes = 0;
    int changeCount = 0;
    for (int round = 0; round < 600; round++) {
      for (int oid : random.ints(50, 0, oidCount).toArray()) {
        addresses[oid] = ++changeCount;
        index.putEntry(oid, 2, addresses[oid]);
      }
      writeCheckpoint();
      writtenBytes += files.getSizesByFileId().lastEntry().getValue();
    }

    assertThat(writtenBytes / changeCount).isLessThan(150);
    assertThat(disk.listDirectory(DIRECTORY)).hasSizeLessThan(2 * 30);
    reopenIndex();
    assertThat(IntStream.range(0, oidCount).filter(oid -> index.getAddress(oid) != addresses[oid]))
        .isEmpty();
  }

  @Test
  void aSmallIndexUnderManyChangesRenewsFewerBytesThanChange() throws IOException {
    int oidCount = 4 * IndexPage.SLOT_COUNT;
    IntStream.range(0, oidCount).forEach(oid -> index.putEntry(oid, 1, 0));
    writeCheckpoint();
    long writtenBytes = 0;
    long changeCount = 0;
    for (int round = 0; round < 200; round++) {
      random.ints(20_000, 0, oidCount).forEach(oid -> index.putEntry(oid, 2, oid));
      changeCount += index.getUnsavedUpdateCount();
      writeCheckpoint();
      writtenBytes += files.getSizesByFileId().lastEntry().getValue();
      assertThat(files.getSizeBytes()).isLessThan(5L * oidCount * IndexPage.ENTRY_BYTES);
    }

    // A change itself takes 24 bytes.
    assertThat(writtenBytes / changeCount).isLessThan(48);
  }

  /** bin/check-endurance counts these descriptors, which rise with the number of index files. */
  @Test
  @ExpectedFailure(bug = 985, message = "open index files")
  void renewalsLeaveFewFilesOpen() throws IOException {
    int oidCount = 4 * IndexPage.SLOT_COUNT;
    IntStream.range(0, oidCount).forEach(oid -> index.putEntry(oid, 1, 0));
    writeCheckpoint();
    for (int round = 0; round < 100; round++) {
      random.ints(20_000, 0, oidCount).forEach(oid -> index.putEntry(oid, 2, oid));
      writeCheckpoint();

      assertThat(disk.getOpenFileCount()).as("open index files").isLessThan(10);
    }
  }

  @Test
  void chainsSurviveResizesMergesAndRenewalsInProportionalMemory() throws IOException {
    Map<Long, Integer> segmentIdsByOid = new HashMap<>();
    for (int targetCount : new int[] {100, 3000, 70_000, 2000, 10, 500, 0}) {
      for (int round = 0; round < 12; round++) {
        segmentIdsByOid.keySet().removeIf(oid -> random.nextBoolean() && removeChain(oid));
        while (segmentIdsByOid.size() < targetCount) {
          long oid = random.nextInt(IndexPage.SLOT_COUNT);
          segmentIdsByOid.put(oid, 1 + round);
          index.putChain(oid, 1 + round, oid);
        }
        writeCheckpoint();
      }
      checkChains(segmentIdsByOid);
      reopenIndex();
      checkChains(segmentIdsByOid);
    }
    assertThat(files.getSizeBytes()).isLessThan(1 << 20);
  }

  @Test
  void scansFindEveryEntryOfLoadedAndUnloadedPages() throws IOException {
    int endOid = 4 * IndexPage.SLOT_COUNT;
    NavigableSet<Long> oids = new TreeSet<>();
    for (int round = 0; round < 60; round++) {
      // Runs begin next to the boundaries of blocks, of bitmap words and of pages.
      int alignment = List.of(1, 256, 64 * 256, IndexPage.SLOT_COUNT).get(round % 4);
      long firstOid = Math.max(0, random.nextInt(endOid) / alignment * alignment - round % 3);
      int runLength = List.of(1, 1, 2, 256, 700).get(round % 5);
      for (long oid = firstOid; oid < firstOid + runLength; oid++) {
        index.putEntry(oid, 1, 1);
        oids.add(oid);
      }
      checkScans(oids, endOid);
      writeCheckpoint();
      reopenIndex();
      if (random.nextBoolean()) {
        checkScans(oids, endOid);
      }
    }
  }

  @Test
  void loadOfAnIsolatedChainSkipsEmptySlots() throws IOException {
    int pageCount = 1024;
    for (long pageNumber = 0; pageNumber < pageCount; pageNumber++) {
      // The key of a page's first OID is in the last slot.
      index.putChain(pageNumber * IndexPage.SLOT_COUNT, 1, 1);
    }
    writeCheckpoint();
    reopenIndex();
    long startFaultCount = ObjectIndexTest.readMinorFaultCount();

    int chainCount = index.listChains(_ -> true).size();

    assertThat((ObjectIndexTest.readMinorFaultCount() - startFaultCount) / pageCount)
        .as("page faults per chain")
        .isLessThan(64);
    assertThat(chainCount).isEqualTo(pageCount);
  }

  private void checkScans(NavigableSet<Long> oids, int maxOid) {
    for (int round = 0; round < 20; round++) {
      long firstOid = random.nextInt(maxOid);
      long endOid = firstOid + random.nextInt(maxOid);
      int maxCount = random.nextInt(2000);
      assertThat(index.listOids(firstOid, endOid, maxCount))
          .isEqualTo(
              oids.subSet(firstOid, endOid).stream()
                  .limit(maxCount)
                  .mapToLong(Long::longValue)
                  .toArray());
    }
    List<Long> visitedOids = new ArrayList<>();
    for (long oid = 0; oid != StoreReader.END_OF_INDEX; ) {
      oid = index.visitPage(oid, (visitedOid, _, _, _) -> visitedOids.add(visitedOid));
    }
    assertThat(visitedOids).isEqualTo(List.copyOf(oids));
  }

  private boolean removeChain(long oid) {
    index.putChain(oid, 0, RecordAddress.NONE);
    return true;
  }

  private void checkChains(Map<Long, Integer> segmentIdsByOid) {
    Map<Long, Integer> storedIds = new HashMap<>();
    for (long oid : index.listChains(_ -> true).toLongArray()) {
      storedIds.put(oid, index.getChainSegmentId(oid));
    }
    assertThat(storedIds.equals(segmentIdsByOid)).as("the chains are equal").isTrue();
    assertThat(index.estimateMemoryBytes())
        .isLessThanOrEqualTo(8192 + 86L * segmentIdsByOid.size());
  }

  private void writeCheckpoint() throws IOException {
    List<IndexPage.State> states = IndexCheckpoint.writeCheckpoint(files, index.takeDeltas(), 4096);
    files.deleteFilesBefore(
        states.stream().mapToLong(IndexPage.State::imageFileId).min().orElseThrow());
  }

  private void reopenIndex() {
    List<IndexPage.State> states =
        index.getPages().stream().map(IndexPage::getStoredState).toList();
    index.getPages().forEach(IndexPage::closePage);
    index = new ObjectIndex(states, files, arena);
  }
}
