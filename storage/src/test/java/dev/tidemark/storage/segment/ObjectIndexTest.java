package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The first read of each 4 KiB of empty slots is a page fault: 511 for a whole index page. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanOfIsolatedOidsSkipsEmptySlots(boolean visitsPages) throws IOException {
    putIsolatedOids();
    LongArrayList oids = new LongArrayList();
    long startFaultCount = readMinorFaultCount();

    if (visitsPages) {
      for (long oid = 0; oid != StoreReader.END_OF_INDEX; ) {
        oid = index.visitPage(oid, (visitedOid, _, _, _) -> oids.add(visitedOid));
      }
    } else {
      index.visitOids(oids::add);
    }

    assertThat((readMinorFaultCount() - startFaultCount) / ISOLATED_OID_COUNT)
        .as("page faults per isolated OID")
        .isLessThan(32);
    assertThat(oids.size()).isEqualTo(1 + ISOLATED_OID_COUNT);
  }

  /** Returns the field {@code minflt} of the current thread, the eighth after its name. */
  static long readMinorFaultCount() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Long.parseLong(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[7]);
  }

  private void putIsolatedOids() {
    for (long pageNumber = 1; pageNumber <= ISOLATED_OID_COUNT; pageNumber++) {
      index.putEntry((pageNumber + 1) * IndexPage.SLOT_COUNT - 1, 2, 1);
    }
  }
}
