package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.storage.segment.IndexChunk.Pointer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChainPageTest {
  private final Arena arena = Arena.ofShared();
  private final RandomGenerator random = new SplittableRandom(1);
  private final int[] segmentIds = new int[IndexPage.SLOT_COUNT];
  private ChainPage page;

  @BeforeEach
  void createPage(@TempDir Path directory) {
    page =
        new ChainPage(
            new IndexPage.State(-1, 0, 0, Pointer.NONE),
            new IndexFiles(StoreEnvironment.SYSTEM, directory, Map.of()),
            arena);
  }

  @AfterEach
  void closePage() {
    page.closePage();
    arena.close();
  }

  @Test
  void entriesMatchAModelBeforeDuringAndAfterEachResize() {
    int checkCount = 0;
    for (int putPercent : new int[] {90, 0, 30, 0}) {
      for (int count = 0; count < 8 * IndexPage.SLOT_COUNT; count++) {
        putEntry(
            random.nextInt(IndexPage.SLOT_COUNT),
            random.nextInt(100) < putPercent ? 1 + random.nextInt(3) : 0);
        if (isResizing() && random.nextInt(1 + (int) page.estimateMemoryBytes() / 4096) == 0) {
          assertEntriesMatch();
          checkCount++;
        }
      }
      assertEntriesMatch();
    }
    assertThat(checkCount).isGreaterThan(10);
    assertThat(page.estimateMemoryBytes()).isLessThanOrEqualTo(8192);
  }

  @Test
  void aResizeOfALargeTableIsSpreadOverManyChanges() {
    int resizingChangeCount = 0;
    for (int slot = 0; slot < IndexPage.SLOT_COUNT; slot++) {
      putEntry(slot, 1);
      resizingChangeCount += isResizing() ? 1 : 0;
    }
    assertThat(resizingChangeCount).isGreaterThan(IndexPage.SLOT_COUNT / 128);
    assertThat(page.estimateMemoryBytes()).isEqualTo(IndexPage.PAGE_BYTES);
    assertEntriesMatch();
  }

  /** The size of one table is a power of two, and the sum of two different ones is not. */
  private boolean isResizing() {
    return Long.bitCount(page.estimateMemoryBytes()) > 1;
  }

  private void putEntry(int slot, int segmentId) {
    segmentIds[slot] = segmentId;
    page.storeEntry(slot, segmentId, (long) segmentId * slot);
  }

  private void assertEntriesMatch() {
    assertThat(
            IntStream.range(0, IndexPage.SLOT_COUNT)
                .filter(
                    slot ->
                        page.getTidWord(slot) != segmentIds[slot]
                            || page.getAddress(slot) != (long) segmentIds[slot] * slot))
        .isEmpty();
    IntArrayList visitedSlots = new IntArrayList();
    page.visitSlots(segmentId -> segmentId != 2, visitedSlots::add);
    assertThat(visitedSlots.intStream().sorted().toArray())
        .isEqualTo(
            IntStream.range(0, IndexPage.SLOT_COUNT)
                .filter(slot -> segmentIds[slot] % 2 == 1)
                .toArray());
  }
}
