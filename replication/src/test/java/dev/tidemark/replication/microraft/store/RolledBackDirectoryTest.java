package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standalone server starts on its own directory under any path, and on no copy or rollback. */
class RolledBackDirectoryTest {
  private MemoryDisk markerDisk = new MemoryDisk(0);
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path parent;
  private Path original;
  private Path olderCopy;
  private long copiedIndex;
  private int voterCount = 1;

  @BeforeEach
  void copyLogBeforeLastWrite() throws IOException {
    original = parent.resolve("original");
    copiedIndex = appendCommand(original);
    olderCopy = copyLog(original, "older");
    appendCommand(original);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCopyAtThePathOfItsDeletedOriginal(boolean rebooted) throws IOException {
    FileTrees.deleteTree(original);
    if (rebooted) {
      rebootMachine();
    }
    // This copy may get the original's inode numbers.
    assertRefusedAsCopy(copyLog(olderCopy, "original"));
  }

  @Test
  void refusesOlderAndCurrentCopiesAndStillStartsTheOriginal() throws IOException {
    assertRefusedAsCopy(olderCopy);
    assertRefusedAsCopy(copyLog(original, "current"));

    assertThat(appendCommand(original)).isEqualTo(copiedIndex + 2);
  }

  /** As rsync does, which keeps the files that are equal. */
  @Test
  void refusesDirectoryWhoseChangedFilesAreReplaced() throws IOException {
    for (Path file : FileTrees.listFiles(olderCopy)) {
      Path target = original.resolve(file.getFileName());
      if (!Files.exists(target) || Files.mismatch(file, target) >= 0) {
        Files.move(file, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    rebootMachine();

    assertRefusedAsCopy(original);
  }

  @Test
  void refusesDirectoryWithTheOriginalsStateInodeAndAnotherBirthTime() throws IOException {
    Files.delete(original.resolve("origin"));
    assertRefusedAsCopy(original);

    Files.copy(olderCopy.resolve("origin"), original.resolve("origin"));
    assertRefusedAsCopy(original);
  }

  @Test
  void startsOriginalThatIsRenamedLinkedOrMovedToThePathOfADeletedCopy() throws IOException {
    Path renamed = Files.move(original, parent.resolve("renamed"));
    appendCommand(renamed);
    appendCommand(Files.createSymbolicLink(parent.resolve("link"), renamed));
    FileTrees.deleteTree(olderCopy);
    appendCommand(Files.move(renamed, olderCopy));
    rebootMachine();

    assertThat(appendCommand(olderCopy)).isEqualTo(copiedIndex + 5);
  }

  @Test
  void markerRefusesRollbackInPlaceUnderAnyPath() throws IOException {
    rollBackInPlace();

    Path link = Files.createSymbolicLink(parent.resolve("link"), original);
    assertThatThrownBy(() -> appendCommand(link)).hasMessageContaining("is rolled back");
    Path renamed = Files.move(original, parent.resolve("renamed"));
    assertThatThrownBy(() -> appendCommand(renamed)).hasMessageContaining("is rolled back");
  }

  /**
   * The limit "Rollback of every server" of docs/consistency.md. The machine equals one that was
   * switched off before the last write, which must start.
   */
  @Test
  void rollbackInPlaceWithARebootCountsAsIntact() throws IOException {
    rollBackInPlace();
    rebootMachine();

    assertThat(appendCommand(original)).isEqualTo(copiedIndex + 1);
  }

  @Test
  void refusesSecondFirstStartOfTheClusterInAnotherDirectory() {
    assertThatThrownBy(() -> appendCommand(parent.resolve("redeployed")))
        .hasMessageContaining("is rolled back");
  }

  @Test
  void startsCopyOfAReplicatedMembersLog() throws IOException {
    rebootMachine();
    voterCount = 3;
    long index = appendCommand(parent.resolve("member"));

    assertThat(appendCommand(copyLog(parent.resolve("member"), "moved"))).isEqualTo(index + 1);
  }

  /** Keeps the inodes, as a block-level snapshot does. */
  private void rollBackInPlace() throws IOException {
    for (Path file : FileTrees.listFiles(original)) {
      Path source = olderCopy.resolve(file.getFileName());
      if (!Files.exists(source)) {
        Files.delete(file);
      } else if (Files.mismatch(source, file) >= 0) {
        Files.write(file, Files.readAllBytes(source));
      }
    }
  }

  private void rebootMachine() {
    markerDisk = new MemoryDisk(0);
  }

  private void assertRefusedAsCopy(Path directory) {
    assertThatThrownBy(() -> appendCommand(directory))
        .hasMessageContainingAll("is a copy", "member recover");
  }

  private Path copyLog(Path source, String name) throws IOException {
    Path target = Files.createDirectory(parent.resolve(name));
    try (var files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    return target;
  }

  /** Starts a log in {@code directory}, writes one command, and returns its index. */
  private long appendCommand(Path directory) throws IOException {
    LogSettings settings =
        new LogSettings(
            directory,
            new UUID(1, 1),
            0,
            IntStream.range(0, voterCount)
                .mapToObj(id -> new Member(id, "client:1", "peer:1", true))
                .toList(),
            InetSocketAddress.createUnresolved("unused", 1),
            Duration.ofSeconds(1),
            1 << 20,
            true,
            null);
    LogEnvironment environment =
        new LogEnvironment(
            Disk.SYSTEM,
            markerDisk,
            () -> SimulatedLog.MARKER_DIRECTORY,
            _ -> {},
            random,
            () -> 0,
            HostTime::readSystemClocks);
    try (DurableLog log = new DurableLog(settings, environment, new DurableLog.Listener() {})) {
      log.recover(LogPosition.START);
      log.markVerified();
      long index = log.getTail().getLastIndex() + 1;
      log.appendEntry(new Entry(index, 1, Entry.Kind.COMMAND, new byte[100]));
      log.awaitDurable();
      return index;
    }
  }
}
