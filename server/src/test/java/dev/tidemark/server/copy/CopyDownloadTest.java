package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.server.copy.CopySource.ChunkRequest;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.SegmentSettings;
import dev.tidemark.storage.segment.StoreEnvironment;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyDownloadTest {
  private static final int CHUNK_BYTES = CopySource.CHUNK_BYTES;
  private static final ReplicatedState STATE = ReplicatedState.createEmpty(new UUID(1, 2));

  @TempDir Path directory;
  private final Map<String, byte[]> files = new TreeMap<>();
  private final List<Long> heldIndexes = new ArrayList<>();
  private UnaryOperator<byte[]> network = UnaryOperator.identity();
  private long transferredBytes;
  private Disk disk = Disk.SYSTEM;
  private CopyExports exports;
  private Path target;

  @AutoClose
  private final SegmentObjectStore store =
      SegmentObjectStore.open(
          StoreEnvironment.createDeterministic(new MemoryDisk(0), () -> 0),
          Path.of("/store"),
          new SegmentSettings(0.4, 4096, 4096, 2048, Duration.ZERO, Duration.ZERO));

  @BeforeEach
  void createSource() {
    files.put("objects/large", createBytes(4 * CHUNK_BYTES + 7));
    files.put("objects/empty", new byte[0]);
    files.put("checkpoint", createBytes(100));
    target = directory.resolve("target");
    exports = createExports(Long.MAX_VALUE);
  }

  @Test
  void resumesWithNewExportAndTransfersOnlyDifferingChunks() throws IOException {
    assertThatThrownBy(() -> download(3L * CHUNK_BYTES)).isInstanceOf(CancellationException.class);
    try (FileChannel file =
        FileChannel.open(target.resolve("objects/large"), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(4096), CHUNK_BYTES);
    }
    Files.write(target.resolve("objects/obsolete"), new byte[1]);
    files.put("checkpoint", createBytes(60));
    transferredBytes = 0;
    exports.releaseIdleExports(Duration.ZERO);

    download(Long.MAX_VALUE);

    assertThat(transferredBytes).isEqualTo(60 + 2L * CHUNK_BYTES + 7);
    assertThat(FileTrees.listFiles(target)).hasSize(files.size());
    files.forEach((path, bytes) -> assertThat(target.resolve(path)).hasBinaryContent(bytes));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void resumesAfterFailedSyncWithoutTrustingThePageCache(int syncCount) throws IOException {
    MemoryDisk memory = useMemoryDisk(1);
    memory.failSyncAfter(syncCount);
    assertThatThrownBy(() -> download(Long.MAX_VALUE)).hasMessage("Input/output error");

    download(Long.MAX_VALUE);

    memory.losePower();
    checkCopy();
  }

  @Test
  void resumesAfterCrashAtEverySystemCall() throws IOException {
    files.put("objects/large", createBytes(10_000));
    for (int operationCount = 0; ; operationCount++) {
      MemoryDisk memory = useMemoryDisk(operationCount);
      memory.createDirectories(target);
      memory.haltAfter(operationCount / 2);
      if (catchThrowable(() -> download(Long.MAX_VALUE)) == null) {
        assertThat(operationCount).isGreaterThan(20);
        return;
      }
      if (operationCount % 2 == 0) {
        memory.losePower();
      }
      memory.killProcess();

      download(Long.MAX_VALUE);

      memory.losePower();
      checkCopy();
    }
  }

  @Test
  void rewritesUnreadableChunk() throws IOException {
    MemoryDisk memory = useMemoryDisk(1);
    download(Long.MAX_VALUE);
    memory.markUnreadable(target.resolve("objects/large"), CHUNK_BYTES, 1);
    transferredBytes = 0;

    download(Long.MAX_VALUE);

    assertThat(transferredBytes).isEqualTo(CHUNK_BYTES);
    checkCopy();
  }

  @Test
  void receivesZerosForUnreadableBlockOfTheSource() throws IOException {
    MemoryDisk sourceDisk = new MemoryDisk(1);
    byte[] content = createBytes(CHUNK_BYTES + 10_000);
    int blockOffset = CHUNK_BYTES + Disk.BLOCK_BYTES;
    CopyExports.Exporter exporter =
        new CopyExports.Exporter() {
          @Override
          public void acquireBytes(long byteCount) {}

          @Override
          public CopyExports.ExportedState exportState(Path root, long maxHistoryBytes)
              throws IOException {
            sourceDisk.replaceFile(root.resolve("segment"), content);
            sourceDisk.markUnreadable(root.resolve("segment"), blockOffset + 600, 1);
            return new CopyExports.ExportedState(STATE, store.openSnapshot(0, 0, 0));
          }

          @Override
          public Runnable retainLogFrom(long index) {
            return () -> {};
          }
        };
    exports = new CopyExports(sourceDisk, directory.resolve("exports"), exporter, Long.MAX_VALUE);

    download(Long.MAX_VALUE);

    Arrays.fill(content, blockOffset, blockOffset + Disk.BLOCK_BYTES, (byte) 0);
    assertThat(target.resolve("segment")).hasBinaryContent(content);
  }

  @Test
  void failsIfCopiedFileIsDeletedBeforeTheEnd() {
    network =
        reply -> {
          FileTrees.deleteTree(target.resolve("checkpoint"));
          return reply;
        };
    assertThatThrownBy(() -> download(Long.MAX_VALUE)).hasMessageContaining("during the copy");
  }

  private MemoryDisk useMemoryDisk(long seed) {
    MemoryDisk memory = new MemoryDisk(seed);
    disk = memory;
    return memory;
  }

  private void checkCopy() throws IOException {
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      byte[] content = disk.readFile(target.resolve(file.getKey()));
      assertThat(Arrays.mismatch(content, file.getValue())).as(file.getKey()).isEqualTo(-1);
    }
  }

  @Test
  void refusesChunkDamagedInTransfer() {
    network =
        reply -> {
          reply[reply.length - 1] ^= 1;
          return reply;
        };
    assertThatThrownBy(() -> download(Long.MAX_VALUE)).hasMessageContaining("fails its digest");
  }

  @Test
  void refusesPathOutsideTarget() {
    Export export =
        new Export(
            UUID.randomUUID(),
            STATE.getPosition(),
            new byte[0],
            List.of(new ExportedFile("../x", 1)),
            0,
            0,
            0);
    assertThatThrownBy(
            () -> new CopyDownload(disk, exports, export, target, _ -> {}).prepareDirectory())
        .hasMessageContaining("outside the export");
  }

  @Test
  void staysBelowRate() throws IOException {
    exports = createExports(20L * CHUNK_BYTES);
    long startNanos = System.nanoTime();
    download(Long.MAX_VALUE);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(199));
  }

  @Test
  void keepsExportAndLogUntilRelease() throws IOException {
    Export export = exports.createExport(new ExportRequest(1, -1, 0));
    exports.releaseIdleExports(Duration.ofHours(1));
    assertThat(exports.createExport(new ExportRequest(1, -1, 0))).isEqualTo(export);
    assertThat(heldIndexes).containsExactly(STATE.getPosition().index());

    exports.releaseExport(export.id());
    assertThat(heldIndexes).isEmpty();
    assertThat(FileTrees.listFiles(directory)).isEmpty();
    assertThatThrownBy(() -> exports.readChunk(new ChunkRequest(export.id(), 0, 0, null)))
        .hasMessageContaining("has expired");
  }

  @Test
  void refusesExportBelowMinimumIndex() throws IOException {
    assertThatThrownBy(() -> exports.createExport(new ExportRequest(1, 41, 0)))
        .hasMessageContaining("below minimumIndex 41");
    assertThat(heldIndexes).isEmpty();
    assertThat(FileTrees.listFiles(directory)).isEmpty();
  }

  private void download(long cancelAfterBytes) throws IOException {
    CopySource source =
        new CopySource() {
          @Override
          public Export createExport(ExportRequest request) {
            return exports.createExport(request);
          }

          @Override
          public byte[] readChunk(ChunkRequest request) {
            byte[] reply = network.apply(exports.readChunk(request));
            transferredBytes += reply.length - Chunks.DIGEST_BYTES;
            return reply;
          }

          @Override
          public void releaseExport(UUID exportId) {
            exports.releaseExport(exportId);
          }
        };
    CopyDownload download =
        new CopyDownload(
            disk,
            source,
            source.createExport(new ExportRequest(1, -1, 0)),
            target,
            copiedBytes -> {
              if (copiedBytes >= cancelAfterBytes) {
                throw new CancellationException();
              }
            });
    download.prepareDirectory();
    download.copyFiles();
  }

  private CopyExports createExports(long bytesPerSecond) {
    return new CopyExports(
        Disk.SYSTEM,
        directory.resolve("exports"),
        new CopyExports.Exporter() {
          @Override
          public void acquireBytes(long byteCount) {}

          @Override
          public CopyExports.ExportedState exportState(Path root, long maxHistoryBytes)
              throws IOException {
            Files.createDirectory(root.resolve("objects"));
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
              Files.write(root.resolve(file.getKey()), file.getValue());
            }
            return new CopyExports.ExportedState(STATE, store.openSnapshot(0, 0, 0));
          }

          @Override
          public Runnable retainLogFrom(long index) {
            heldIndexes.add(index);
            return () -> heldIndexes.remove(Long.valueOf(index));
          }
        },
        bytesPerSecond);
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }
}
