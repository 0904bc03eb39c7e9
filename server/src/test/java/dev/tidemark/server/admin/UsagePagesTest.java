package dev.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.TestStores;
import dev.tidemark.server.admin.UsagePages.Page;
import dev.tidemark.server.admin.UsagePages.Total;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreReader;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class UsagePagesTest {
  private static final int LARGE_BYTES = 8 << 20;
  private static final byte[] SMALL_ENVELOPE = Envelope.encode(new byte[1], new long[0]);

  private final ObjectStore store = TestStores.openStore();

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void largeReferenceListIsExpandedUnderTheLockWithoutAnArray() {
    putObjects(LongStream.of(1, 2), encodeLargeReferenceList());
    AllocationCountingLock lock = new AllocationCountingLock();
    // Loads the classes before the measurement.
    var _ = readAllPages(new ReentrantLock());
    long startBytes = getAllocatedBytes();

    List<Page> pages = readAllPages(lock);

    long allocatedBytes = getAllocatedBytes() - startBytes;
    assertThat(allocatedBytes).as("allocated bytes").isLessThan(3L * LARGE_BYTES);
    assertThat(allocatedBytes - lock.allocatedBytes)
        .as("bytes allocated without the lock")
        .isLessThan(LARGE_BYTES);
    assertThat(countObjects(pages)).isEqualTo(2);
  }

  @Test
  void pageEndsByExpandedBytesAndEachObjectCountsOnce() {
    byte[] envelope = Compression.compress(Envelope.encode(new byte[LARGE_BYTES], new long[0]));
    // The order of the addresses differs from that of the OIDs.
    putObjects(LongStream.range(10, 20).map(index -> 2 * index), envelope);
    putObjects(LongStream.range(0, 20).map(index -> 2 * index + 1), SMALL_ENVELOPE);
    putObjects(LongStream.range(0, 10).map(index -> 2 * index), envelope);

    assertThat(readAllPages(new ReentrantLock()))
        .extracting(page -> countObjects(List.of(page)))
        .containsExactly(16L, 16L, 8L);
  }

  @Test
  void pageCoversABoundedNumberOfSparseIndexPages() {
    putObjects(LongStream.range(0, 1000).map(index -> index << 17), SMALL_ENVELOPE);

    List<Page> pages = readAllPages(new ReentrantLock());

    assertThat(pages.size()).as("request count").isBetween(2, 10);
    assertThat(countObjects(pages)).isEqualTo(1000);
  }

  private static byte[] encodeLargeReferenceList() {
    return Compression.compress(
        Envelope.encode(
            ObjectKind.PLAIN, new byte[0], LARGE_BYTES, ByteBuffer.allocate(LARGE_BYTES), true));
  }

  private void putObjects(LongStream oids, byte[] envelope) {
    List<WholeVersion> versions =
        oids.mapToObj(oid -> WholeVersion.fromEnvelope(oid, envelope)).toList();
    store.apply(ChangeSet.fromVersions(store.getLastTid() + 1, versions, List.of()));
  }

  private List<Page> readAllPages(Lock lock) {
    List<Page> pages = new ArrayList<>();
    for (long oid = 0; oid != StoreReader.END_OF_INDEX; oid = pages.getLast().nextOid()) {
      pages.add(UsagePages.answerRequest(store, new UsagePages.Request(oid, new long[0]), lock));
    }
    return pages;
  }

  private static long countObjects(List<Page> pages) {
    return pages.stream()
        .flatMap(page -> page.totals().stream())
        .mapToLong(Total::objectCount)
        .sum();
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  /** Sums the bytes that its one thread allocates while it holds the lock. */
  @SuppressWarnings("serial") // It is never serialized.
  private static final class AllocationCountingLock extends ReentrantLock {
    long allocatedBytes;

    @Override
    public void lock() {
      super.lock();
      allocatedBytes -= getAllocatedBytes();
    }

    @Override
    public void unlock() {
      allocatedBytes += getAllocatedBytes();
      super.unlock();
    }
  }
}
