package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.TestVersions.countHits;
import static dev.tidemark.client.cache.TestVersions.createPosition;
import static dev.tidemark.client.cache.TestVersions.installRange;
import static dev.tidemark.client.cache.TestVersions.openSynchronousCache;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import dev.tidemark.testing.StartsProcesses;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real files and processes. */
@StartsProcesses
class CacheDirectoryTest {
  private static final CacheLimits LIMITS = new CacheLimits(8 << 20, 10_000, 1 << 20);
  private static final int DATA_BYTES = 1000;
  private static final int OBJECT_COUNT = 3000;

  @TempDir Path directory;

  private ObjectCache openCache() throws IOException {
    return openSynchronousCache(CacheSlot.lockWarmestSlot(directory), LIMITS);
  }

  private static void fillAndClose(ObjectCache cache, int objectCount) {
    try (cache) {
      installRange(cache, 0, objectCount, DATA_BYTES);
      assertThat(cache.checkpoint(createPosition(objectCount)).join()).isTrue();
    }
  }

  private int countHitsAfterReopening() throws IOException {
    try (ObjectCache cache = openCache()) {
      return countHits(cache, 0, OBJECT_COUNT, DATA_BYTES);
    }
  }

  private RandomAccessFile openSlotFile(String name) throws IOException {
    return new RandomAccessFile(directory.resolve("slot-0").resolve(name).toFile(), "rw");
  }

  @Test
  void reopenedCacheHasEveryEntryAndItsPosition() throws IOException {
    fillAndClose(openCache(), OBJECT_COUNT);
    try (ObjectCache cache = openCache()) {
      assertThat(cache.getRecoveredPosition()).isEqualTo(createPosition(OBJECT_COUNT));
      installRange(cache, OBJECT_COUNT, 2 * OBJECT_COUNT, DATA_BYTES);
      assertThat(cache.checkpoint(createPosition(1)).join()).isTrue();
    }

    try (ObjectCache cache = openCache()) {
      assertThat(countHits(cache, 0, 2 * OBJECT_COUNT, DATA_BYTES)).isEqualTo(2 * OBJECT_COUNT);
    }
  }

  @Test
  void flippedRecordBytesCostOnlyThoseRecords() throws IOException {
    fillAndClose(openCache(), OBJECT_COUNT);
    try (RandomAccessFile file = openSlotFile("records")) {
      // Records are 1,040 bytes long, so this damages each header byte and some data bytes once.
      for (int index = 0; index < 100; index++) {
        flipByte(file, index * 1041L);
      }
    }

    try (ObjectCache cache = openCache()) {
      assertThat(countHits(cache, 0, OBJECT_COUNT, DATA_BYTES)).isEqualTo(OBJECT_COUNT - 100);
      assertThat(cache.getUsage().damagedRecordCount()).isEqualTo(100);
      installRange(cache, 0, 100, DATA_BYTES);
      assertThat(countHits(cache, 0, OBJECT_COUNT, DATA_BYTES)).isEqualTo(OBJECT_COUNT);
    }
  }

  @Test
  void checkpointWithAnyFlippedByteOrTruncationIsIgnored() throws IOException {
    CacheLimits limits = CacheLimits.ofCapacity(16 << 10);
    fillAndClose(ObjectCaches.openInDirectory(directory, limits), 3);
    Path path = directory.resolve("slot-0/checkpoint");
    byte[] intact = Files.readAllBytes(path);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] flipped = intact.clone();
      flipped[offset] ^= 0x10;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, offset))) {
        Files.write(path, damaged);
        try (ObjectCache cache = ObjectCaches.openInDirectory(directory, limits)) {
          assertThat(cache.getRecoveredPosition()).isNull();
          assertThat(cache.getUsage().entryCount()).isZero();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "checkpoint"})
  void deletedFileLeavesAnEmptyWorkingCache(String name) throws IOException {
    fillAndClose(openCache(), OBJECT_COUNT);
    Files.delete(directory.resolve("slot-0").resolve(name));
    assertThat(countHitsAfterReopening()).isZero();

    fillAndClose(openCache(), OBJECT_COUNT);
    assertThat(countHitsAfterReopening()).isEqualTo(OBJECT_COUNT);
  }

  @Test
  void recordFileTruncatedWhileMappedCausesMisses() throws IOException {
    fillAndClose(openCache(), OBJECT_COUNT);
    try (ObjectCache cache = openCache();
        RandomAccessFile file = openSlotFile("records")) {
      // Compiled code reports a bus error differently from the interpreter.
      for (int pass = 0; pass < 30; pass++) {
        assertThat(countHits(cache, 0, OBJECT_COUNT, DATA_BYTES)).isEqualTo(OBJECT_COUNT);
      }
      for (int keptCount = OBJECT_COUNT - 100; keptCount > 0; keptCount -= 100) {
        file.setLength(keptCount * 1040L + 500);
        // Padding at the ends of segments takes the space of a few records.
        assertThat(countHits(cache, 0, OBJECT_COUNT, DATA_BYTES))
            .isBetween(keptCount - 4, keptCount);
      }
    }
  }

  /** A page fault on a slow disk would stop the JVM, and one in a truncated file would throw. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void recordsAreReadWithoutAMapping() throws IOException {
    fillAndClose(openCache(), OBJECT_COUNT);
    try (ObjectCache cache = openCache()) {
      assertThat(countHits(cache, 0, OBJECT_COUNT, DATA_BYTES)).isEqualTo(OBJECT_COUNT);
      assertThat(Files.readString(Path.of("/proc/self/maps")))
          .doesNotContain(directory.toRealPath().toString());
    }
  }

  @Test
  void interruptsCauseNoMiss() throws Exception {
    fillAndClose(openCache(), OBJECT_COUNT);
    try (ObjectCache cache = openCache()) {
      FutureTask<Integer> hitCount =
          new FutureTask<>(() -> countHits(cache, 0, OBJECT_COUNT, DATA_BYTES));
      Thread reader = Thread.ofPlatform().start(hitCount);
      for (int count = 0; count < 100_000 && reader.isAlive(); count++) {
        reader.interrupt();
      }
      assertThat(hitCount.get()).isEqualTo(OBJECT_COUNT);

      Thread.currentThread().interrupt();
      int interruptedHitCount = countHits(cache, 0, 1, DATA_BYTES);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(interruptedHitCount).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void readerKeepsItsFileAfterADeletionAndAnInterrupt(boolean replacesFile) throws IOException {
    Path path = Files.write(directory.resolve("records"), new byte[] {1, 2, 3});
    RecordFileReader reader = new RecordFileReader(path);
    FileChannel channel = reader.openChannel();
    Files.delete(path);
    if (replacesFile) {
      Files.write(path, new byte[] {7, 8, 9});
    }
    channel.close(); // As an interrupt during a read does.
    ByteBuffer target = ByteBuffer.allocateDirect(4);
    reader.read(1, target);
    reader.close();

    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(new byte[] {2, 3}));
  }

  @Test
  void fullDiskCausesMissesAndKeepsTheLastCheckpoint() {
    MemoryCacheFiles files = new MemoryCacheFiles();
    try (ObjectCache cache = openSynchronousCache(files, LIMITS)) {
      installRange(cache, 0, 1000, DATA_BYTES);
      assertThat(cache.checkpoint(createPosition(1)).join()).isTrue();
      files.setFull(true);
      installRange(cache, 1000, 5000, DATA_BYTES);

      assertThat(cache.checkpoint(createPosition(2)).join()).isFalse();
      assertThat(countHits(cache, 0, 5000, DATA_BYTES)).isBetween(1500, 2000);
      assertThat(cache.getUsage().diskErrorCount()).isPositive();
    }
    try (ObjectCache cache = openSynchronousCache(files.copy(), LIMITS)) {
      assertThat(cache.getRecoveredPosition()).isEqualTo(createPosition(1));
      assertThat(countHits(cache, 0, 5000, DATA_BYTES)).isEqualTo(1000);
    }
  }

  @Test
  void changedCapacityStartsEmptyAndResizesTheFile() throws IOException {
    fillAndClose(openCache(), OBJECT_COUNT);
    try (ObjectCache cache =
        ObjectCaches.openInDirectory(directory, CacheLimits.ofCapacity(1 << 20))) {
      assertThat(cache.getRecoveredPosition()).isNull();
      assertThat(directory.resolve("slot-0/records")).hasSize(1 << 20);
    }
  }

  @Test
  void warmestFreeSlotIsChosen() throws IOException {
    List<ObjectCache> caches = List.of(openCache(), openCache(), openCache());
    fillAndClose(caches.get(0), 10);
    fillAndClose(caches.get(1), 300);
    fillAndClose(caches.get(2), 20);

    try (ObjectCache first = openCache();
        ObjectCache second = openCache()) {
      assertThat(first.getUsage().entryCount()).isEqualTo(300);
      assertThat(second.getUsage().entryCount()).isEqualTo(20);
    }
  }

  @Test
  void anotherClassLoaderTakesAnotherSlotAndLeavesTheLockHeld() throws Exception {
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      classPath.add(Path.of(entry).toUri().toURL());
    }
    try (ObjectCache _ = openCache();
        URLClassLoader loader =
            new URLClassLoader(
                classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Method lockSlot =
          loader
              .loadClass(CacheSlot.class.getName())
              .getDeclaredMethod("lockWarmestSlot", Path.class);
      lockSlot.setAccessible(true);
      try (AutoCloseable _ = (AutoCloseable) lockSlot.invoke(null, directory)) {
        Process process = startCommitLoop();
        try {
          assertThat(process.inputReader().readLine()).isEqualTo("checkpoint stored");
        } finally {
          process.destroyForcibly().waitFor();
        }
      }
    }
    assertThat(directory.resolve("slot-2/checkpoint")).exists();
  }

  @Test
  void unusableSlotIsSkipped() throws IOException {
    Files.createFile(directory.resolve("slot-0"));
    Files.createDirectories(directory.resolve("slot-1/records"));
    fillAndClose(openCache(), OBJECT_COUNT);

    assertThat(countHitsAfterReopening()).isEqualTo(OBJECT_COUNT);
  }

  @Test
  void onlyTheOwnerMayAccessASlot() throws IOException {
    fillAndClose(openCache(), 1);
    try (Stream<Path> paths = Files.walk(directory.resolve("slot-0"))) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
  }

  @Test
  void unusableDirectoryIsNamedInTheError() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> ObjectCaches.openInDirectory(file, LIMITS))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("Cannot open a cache in " + file);
  }

  @Test
  void killedProcessReleasesItsSlotWithAConsistentCheckpoint() throws Exception {
    long previousTid = 0;
    for (int round = 0; round < 3; round++) {
      Process process = startCommitLoop();
      try (BufferedReader output = process.inputReader()) {
        for (int checkpoint = 0; checkpoint < 3 + round; checkpoint++) {
          assertThat(output.readLine()).isEqualTo("checkpoint stored");
        }
        try (ObjectCache otherSlot = openCache()) {
          assertThat(otherSlot.getRecoveredPosition()).isNull();
        }
      } finally {
        process.destroyForcibly().waitFor();
      }

      try (ObjectCache cache = openCache()) {
        long tid = cache.getRecoveredPosition().tid();
        assertThat(tid).isGreaterThan(previousTid);
        previousTid = tid;
        assertThat(cache.getUsage().entryCount()).isPositive();
        for (long startTid = Math.max(1, tid - OBJECT_COUNT + 1); startTid <= tid; startTid++) {
          long oid = startTid % OBJECT_COUNT;
          assertThat(cache.getStartTid(oid, tid)).isIn(ObjectCache.MISS, startTid);
          Version version = cache.get(oid, tid);
          if (version != null) {
            assertThat(version.envelope())
                .isEqualTo(TestVersions.createEnvelope(oid, startTid, DATA_BYTES));
          }
        }
      }
    }
  }

  private static void flipByte(RandomAccessFile file, long offset) throws IOException {
    file.seek(offset);
    int value = file.read();
    file.seek(offset);
    file.write(~value);
  }

  private Process startCommitLoop() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            CommitLoop.class.getName(),
            directory.toString())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Rewrites the objects in turn and checkpoints continuously, for at most a minute. */
  static final class CommitLoop {
    private CommitLoop() {}

    static void main(String[] arguments) {
      ObjectCache cache = ObjectCaches.openInDirectory(Path.of(arguments[0]), LIMITS);
      HistoryPosition position = cache.getRecoveredPosition();
      CompletableFuture<Boolean> stored = CompletableFuture.completedFuture(false);
      long startNanos = System.nanoTime();
      for (long tid = position == null ? 1 : position.tid() + 1;
          System.nanoTime() - startNanos < TimeUnit.MINUTES.toNanos(1);
          tid++) {
        cache.invalidate(tid % OBJECT_COUNT, tid);
        cache.install(TestVersions.createOpenVersion(tid % OBJECT_COUNT, tid, DATA_BYTES));
        if (tid % 1000 == 0 && stored.isDone()) {
          if (stored.join()) {
            System.out.println("checkpoint stored");
          }
          stored = cache.checkpoint(createPosition(tid));
        }
      }
    }
  }
}
