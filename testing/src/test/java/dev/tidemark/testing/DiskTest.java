package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What both disks must do alike, and the faults of {@link MemoryDisk}. */
class DiskTest {
  private static final Path FILE = Path.of("/file");

  @TempDir Path directory;

  static Stream<Disk> listDisks() {
    return Stream.of(Disk.SYSTEM, new MemoryDisk(1));
  }

  /** Bug 994. A directory stands for any file that opens only without {@code O_DIRECT}. */
  @Test
  void failedDirectOpenDoesNotFallBackWhereDirectIoWorks() throws IOException {
    Disk.SYSTEM.checkDirectIo(Files.createFile(directory.resolve("file")));
    Path subdirectory = Files.createDirectory(directory.resolve("subdirectory"));
    assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"), "a tmpfs has no device");

    assertThatThrownBy(() -> Disk.SYSTEM.openFile(subdirectory, Disk.OpenFlag.DIRECT).close())
        .isInstanceOf(IOException.class);
  }

  @Test
  void refusesFileSystemWithoutDirectIoExceptTmpfs() throws IOException {
    assertThatThrownBy(() -> Disk.SYSTEM.checkDirectIo(Path.of("/proc/self/status")))
        .hasMessageContainingAll("(proc)", "without O_DIRECT");

    Disk.SYSTEM.checkDirectIo(Files.createFile(directory.resolve("file")));
    Path memoryFile = Files.createTempFile(Path.of("/dev/shm"), "tidemark-", ".test");
    try {
      Disk.SYSTEM.checkDirectIo(memoryFile);
    } finally {
      Files.delete(memoryFile);
    }
  }

  @ParameterizedTest
  @MethodSource("listDisks")
  void readsAnyRangeDirectly(Disk disk) throws IOException {
    byte[] content = createBytes((2 << 20) + 77);
    disk.createDirectories(directory);
    disk.replaceFile(directory.resolve("file"), content);
    try (DiskFile file = disk.openFile(directory.resolve("file"), OpenFlag.DIRECT)) {
      for (int offset : new int[] {0, 1, 4096, 4097, content.length - 5, content.length}) {
        for (int length : new int[] {1, 5, 4096, 2 << 20, 3 << 20}) {
          ByteBuffer buffer = ByteBuffer.allocate(length);
          assertThat(file.readFully(buffer, offset)).isEqualTo(offset + length <= content.length);
          int expectedBytes = Math.min(length, content.length - offset);
          assertThat(buffer.flip().mismatch(ByteBuffer.wrap(content, offset, expectedBytes)))
              .isEqualTo(-1);
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listDisks")
  void linksRenamesListsAndDeletes(Disk disk) throws IOException {
    Path root = directory.resolve("root");
    disk.createDirectories(root.resolve("a/b"));
    disk.replaceFile(root.resolve("a/b/file"), new byte[3]);
    disk.createLink(root.resolve("link"), root.resolve("a/b/file"));
    disk.renameDurably(root.resolve("a"), root.resolve("c"));

    assertThat(disk.listFiles(root))
        .containsExactly(root.resolve("c/b/file"), root.resolve("link"));
    assertThat(disk.findStatus(root.resolve("link")))
        .isEqualTo(new Disk.FileStatus(false, false, 3, 2));
    disk.deleteTree(root);
    assertThat(disk.fileExists(root)).isFalse();
    assertThatThrownBy(() -> disk.readFile(root.resolve("link")))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void neverFollowsSymbolicLinkIntoAnotherTree() throws IOException {
    Path outside = Files.createFile(Files.createDirectory(directory.resolve("other")).resolve("f"));
    Path root = Files.createDirectory(directory.resolve("root"));
    Files.createSymbolicLink(root.resolve("link"), outside.getParent());

    assertThat(Disk.SYSTEM.listFiles(root)).isEmpty();
    Disk.SYSTEM.deleteTree(root);
    assertThat(outside).exists();
  }

  @Test
  void replacedFileIsOldOrNewAfterPowerLoss() throws IOException {
    Set<Integer> lengths = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      MemoryDisk disk = new MemoryDisk(seed);
      disk.replaceFile(FILE, createBytes(3000));
      disk.haltAfter(seed % 8);
      boolean replaced = catchThrowable(() -> disk.replaceFile(FILE, createBytes(5000))) == null;
      disk.losePower();

      byte[] content = disk.readFile(FILE);
      assertThat(content).isEqualTo(createBytes(replaced ? 5000 : content.length));
      lengths.add(content.length);
    }
    assertThat(lengths).containsExactlyInAnyOrder(3000, 5000);
  }

  @Test
  void powerLossKeepsEverySubsetOfUnsyncedSectorsForSomeSeed() throws IOException {
    Set<Integer> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      assertThat(tearWrite(seed)).isEqualTo(tearWrite(seed));
      outcomes.add(Arrays.hashCode(tearWrite(seed)));
    }
    assertThat(outcomes).hasSize(8);
  }

  @Test
  void failedSyncLeavesBytesThatOnlyThePageCacheHas() throws IOException {
    MemoryDisk disk = new MemoryDisk(1);
    disk.replaceFile(FILE, new byte[1]);
    DiskFile file = disk.openFile(FILE, OpenFlag.WRITE);
    file.writeFully(ByteBuffer.wrap(new byte[] {7}), 0);
    disk.failSyncAfter(0);
    assertThatThrownBy(file::syncFile).isInstanceOf(IOException.class);
    file.syncFile();

    assertThat(disk.readFile(FILE)).containsExactly(7);
    disk.losePower();
    assertThat(disk.readFile(FILE)).containsExactly(0);
  }

  @Test
  void fullDiskRefusesGrowthButAllowsOverwrites() throws IOException {
    MemoryDisk disk = new MemoryDisk(1);
    disk.setCapacityBytes(100);
    DiskFile file = disk.openFile(FILE, OpenFlag.WRITE, OpenFlag.CREATE);
    file.writeFully(ByteBuffer.allocate(100), 0);
    file.writeFully(ByteBuffer.allocate(100), 0);

    assertThatThrownBy(() -> file.writeFully(ByteBuffer.allocate(1), 100))
        .hasMessage("No space left on device");
  }

  private static byte[] tearWrite(long seed) throws IOException {
    MemoryDisk disk = new MemoryDisk(seed);
    disk.replaceFile(FILE, new byte[3 * Disk.SECTOR_BYTES]);
    disk.openFile(FILE, OpenFlag.WRITE)
        .writeFully(ByteBuffer.wrap(createBytes(3 * Disk.SECTOR_BYTES)), 0);
    disk.losePower();
    return disk.readFile(FILE);
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }
}
