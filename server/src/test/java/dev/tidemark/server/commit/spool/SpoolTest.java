package dev.tidemark.server.commit.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolTest {
  private static final int MIB = 1 << 20;
  private static final long MIN_FREE_BYTES = 100 * MIB;

  private final MemoryDisk disk = new MemoryDisk(0);
  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final List<SpoolBuffer> completed = new ArrayList<>();
  private final List<ErrorCode> failures = new ArrayList<>();
  private long freeBytes = MIN_FREE_BYTES + 300 * MIB;
  private Spool spool = createSpool(new Spool.Directory(disk, Path.of("/")));

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3 * MIB + 1})
  void uploadReadsBackAndLeavesNothing(int sizeBytes, @TempDir Path directory) throws Exception {
    spool = createSpool(new Spool.Directory(Disk.SYSTEM, directory));
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(content);
    SpoolWriter writer = createWriter(sizeBytes);
    AtomicInteger uncreditedCount = new AtomicInteger();
    for (int start = 0; start < sizeBytes; start += 700_000) {
      uncreditedCount.incrementAndGet();
      byte[] chunk = Arrays.copyOfRange(content, start, Math.min(sizeBytes, start + 700_000));
      writer.writeChunk(chunk, uncreditedCount::decrementAndGet);
    }
    writer.complete();
    runDiskTasks();

    SpoolBuffer buffer = completed.getFirst();
    assertThat(uncreditedCount).hasValue(0);
    assertThat(buffer.isOnDisk()).isEqualTo(sizeBytes > MIB);
    assertThat(buffer.viewBytes().equals(ByteBuffer.wrap(content))).isTrue();
    assertThat(directory).isEmptyDirectory();
    buffer.release();
    assertSpoolIsEmpty();
    assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(directory.toString());
  }

  @Test
  void interruptedUploadIsRefusedAndFreed() throws SpoolException {
    SpoolWriter writer = createWriter(2 * MIB);
    writer.writeChunk(new byte[MIB], () -> {});
    assertThat(spool.getUnwrittenBytes()).isEqualTo(2 * MIB);
    writer.abort();

    assertSpoolIsEmpty();
    assertThat(failures).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void failedWriteRefusesOnceAndReturnsAllCredit() throws SpoolException {
    disk.haltAfter(3);
    SpoolWriter writer = createWriter(4 * MIB);
    AtomicInteger creditedCount = new AtomicInteger();
    for (int count = 0; count < 4; count++) {
      writer.writeChunk(new byte[MIB], creditedCount::incrementAndGet);
    }
    writer.complete();

    assertSpoolIsEmpty();
    assertThat(creditedCount).hasValue(4);
    assertThat(completed).isEmpty();
    assertThat(failures).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void oneOwnerGetsHalfOfTheHeapAndOfTheFiles() throws SpoolException {
    int heapCount = 0;
    while (spool.tryChargeHeap(1, 1024)) {
      heapCount++;
    }
    assertThat(heapCount).isEqualTo(8 * 1024 / 2 / 2);
    assertThat(spool.tryChargeHeap(2, 1024)).isTrue();

    for (int count = 0; count < 5; count++) {
      var _ = spool.allocateBuffer(1, 10 * MIB);
    }
    assertRefused(ErrorCode.OVERLOADED, () -> spool.allocateBuffer(1, 10 * MIB));
    assertThat(spool.allocateBuffer(2, 10 * MIB).isOnDisk()).isTrue();
  }

  /** The primary gives each upload that a standby forwards an owner of its own. */
  @Test
  void backlogOfUploadsLeavesHeapToSmallRequests() throws SpoolException {
    List<SpoolBuffer> uploads = allocateBuffers(200, 200 << 10);

    assertThat(chargeSmallRequests()).isGreaterThanOrEqualTo(2 * MIB);

    uploads.forEach(SpoolBuffer::release);
    assertThat(spool.allocateBuffer(1, 200 << 10).isOnDisk()).isFalse();
  }

  @Test
  void onlyFilesOfSmallRequestsCountAsCongestion() throws SpoolException {
    var _ = allocateBuffers(200, 200 << 10);
    var _ = chargeSmallRequests();
    assertThat(spool.countCongestedOwners()).isZero();

    List<SpoolBuffer> overflow = allocateBuffers(64, 2_000);
    assertThat(spool.countCongestedOwners()).isGreaterThan(8);

    overflow.getFirst().release();
    assertThat(spool.countCongestedOwners()).isZero();
  }

  @Test
  void forwardedUploadsOfOneClientDoNotCountAsManyClients() throws SpoolException {
    var _ = allocateBuffers(200, 200 << 10);
    while (spool.tryChargeLocks(1_000, 1024)) {}
    while (spool.tryChargeLocks(1_001, 1024)) {}
    var _ = allocateBuffers(64, 2_000);

    assertThat(spool.countCongestedOwners()).isEqualTo(2);
  }

  @Test
  void waitersLeaveHalfOfTheFilesToTheVotesThatTheyWaitFor() throws SpoolException {
    for (int ownerId = 1; ownerId <= 5; ownerId++) {
      spool.allocateBuffer(ownerId, 10 * MIB).markWaiting();
    }
    SpoolBuffer newest = spool.allocateBuffer(6, 10 * MIB);
    assertRefused(ErrorCode.OVERLOADED, newest::markWaiting);
    newest.release();

    assertThat(spool.allocateBuffer(7, 50 * MIB).isOnDisk()).isTrue();
  }

  @Test
  void nearlyFullDiskTakesOneRequestAtATime() throws SpoolException {
    freeBytes = MIN_FREE_BYTES;

    assertRefused(ErrorCode.DISK_FULL, () -> spool.allocateBuffer(1, 60 * MIB));
    var _ = spool.allocateBuffer(1, 40 * MIB);
    assertRefused(ErrorCode.OVERLOADED, () -> spool.allocateBuffer(2, 40 * MIB));
  }

  @Test
  void diskFarBelowItsMinimumStillTakesARequest() throws SpoolException {
    spool =
        new Spool(
            new Spool.Directory(disk, Path.of("/")),
            MIB,
            () -> freeBytes,
            1L << 40,
            diskTasks::add);

    assertThat(spool.allocateBuffer(1, 256 * MIB).isOnDisk()).isTrue();
  }

  private List<SpoolBuffer> allocateBuffers(int count, int sizeBytes) throws SpoolException {
    List<SpoolBuffer> buffers = new ArrayList<>();
    for (int ownerId = 1; ownerId <= count; ownerId++) {
      buffers.add(spool.allocateBuffer(ownerId, sizeBytes));
    }
    return buffers;
  }

  /** Charges 1 KiB for one new owner after another, and returns the bytes that were accepted. */
  private long chargeSmallRequests() {
    long requestCount = 0;
    while (spool.tryChargeHeap(1_000 + requestCount, 1024)) {
      requestCount++;
    }
    return 1024 * requestCount;
  }

  private interface SpoolCall {
    void run() throws SpoolException, IOException;
  }

  private static void assertRefused(ErrorCode expectedCode, SpoolCall call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            SpoolException.class, e -> assertThat(e.toRefusal().code()).isEqualTo(expectedCode));
  }

  private void assertSpoolIsEmpty() {
    runDiskTasks();
    assertThat(List.of(spool.getHeapBytes(), spool.getFileBytes(), spool.getUnwrittenBytes()))
        .containsOnly(0L);
  }

  private SpoolWriter createWriter(int sizeBytes) throws SpoolException {
    return new SpoolWriter(
        spool.allocateBuffer(1, sizeBytes),
        completed::add,
        e -> failures.add(e.toRefusal().code()));
  }

  private void runDiskTasks() {
    while (!diskTasks.isEmpty()) {
      diskTasks.remove().run();
    }
  }

  private Spool createSpool(Spool.Directory directory) {
    return new Spool(directory, 8 * MIB, () -> freeBytes, MIN_FREE_BYTES, diskTasks::add);
  }
}
