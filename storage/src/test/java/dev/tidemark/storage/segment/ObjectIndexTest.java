package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ObjectIndexTest {
  private static final int ISOLATED_OID_COUNT = 4096;

  private final Arena arena = Arena.ofShared();
  private ObjectIndex index;

  @BeforeEach
  void createIndex(@TempDir Path directory) {
    index =
        new ObjectIndex(
            List.of(), new IndexFiles(StoreEnvironment.SYSTEM, directory, Map.of()), arena);
    // Links the native calls before any measurement.
    index.putEntry(1, 1, 1);
    var _ = index.takeDeltas();
  }

  @AfterEach
  void closeArena() {
    arena.close();
  }

  @Test
  void deltaListsEachChangedSlotOnceInAscendingOrder() {
    RandomGenerator random = new SplittableRandom(1);
    for (int slotCount : new int[] {1, 511, 512, 513, 50_000, 0, 3}) {
      Map<Long, Long> addressesByOid = new TreeMap<>();
      while (addressesByOid.size() < slotCount) {
        long oid = random.nextInt(IndexPage.SLOT_COUNT);
        long address = random.nextLong();
        index.putEntry(oid, 2, 1);
        index.putEntry(oid, 3, address);
        addressesByOid.put(oid, address);
      }

      assertThat(index.getUnsavedUpdateCount()).isEqualTo(slotCount);
      assertThat(index.takeDeltas().getFirst().updates().toLongArray())
          .isEqualTo(
              addressesByOid.entrySet().stream()
                  .flatMapToLong(entry -> LongStream.of(entry.getKey(), 3, entry.getValue()))
                  .toArray());
    }
  }

  @Test
  void isolatedOidInLastSlotAllocatesNoBitmap() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    putIsolatedOids();

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / ISOLATED_OID_COUNT)
        .as("allocated bytes per isolated OID")
        .isBetween(1L, 4096L);
  }

  private void putIsolatedOids() {
    for (long pageNumber = 1; pageNumber <= ISOLATED_OID_COUNT; pageNumber++) {
      index.putEntry((pageNumber + 1) * IndexPage.SLOT_COUNT - 1, 2, 1);
    }
  }
}
