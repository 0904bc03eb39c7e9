package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.base.io.MemoryDisk;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marker detects a standalone server's rollback under any path, and allows separate copies. */
class RolledBackDirectoryTest {
  private final MemoryDisk markerDisk = new MemoryDisk(0);
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path parent;
  private Path original;
  private Path olderCopy;
  private long copiedIndex;

  @BeforeEach
  void copyLogBeforeLastWrite() throws IOException {
    original = parent.resolve("original");
    copiedIndex = appendCommand(original);
    olderCopy = copyLog(original, "older");
    appendCommand(original);
  }

  @Test
  void refusesRollbackThroughSymbolicLink() throws IOException {
    FileTrees.deleteTree(original);
    Files.move(olderCopy, original);
    assertRefused(Files.createSymbolicLink(parent.resolve("link"), original));
  }

  @Test
  void refusesRollbackUnderAnotherName() throws IOException {
    FileTrees.deleteTree(original);
    assertRefused(olderCopy);
  }

  @Test
  void startsRenamedCurrentDirectory() throws IOException {
    assertThat(appendCommand(Files.move(original, parent.resolve("renamed"))))
        .isEqualTo(copiedIndex + 2);
  }

  @Test
  void startsOlderCopyBesideOriginal() throws IOException {
    assertThat(appendCommand(olderCopy)).isEqualTo(copiedIndex + 1);
  }

  @Test
  void writesOfDeletedCopyBlockNeitherOriginalNorNextCopy() throws IOException {
    for (String name : List.of("first", "second")) {
      Path copy = copyLog(original, name);
      assertThat(appendCommand(copy)).isEqualTo(copiedIndex + 2);
      appendCommand(copy);
      FileTrees.deleteTree(copy);
    }
    assertThat(appendCommand(original)).isEqualTo(copiedIndex + 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRollbackAfterCopyHasStarted(boolean copyIsCurrent) throws IOException {
    appendCommand(copyLog(copyIsCurrent ? original : olderCopy, "started"));

    FileTrees.deleteTree(original);
    assertRefused(Files.move(olderCopy, original));
  }

  @Test
  void refusesStartedCopyThatIsMovedOverOriginal() throws IOException {
    for (int commandCount = 0; commandCount < 3; commandCount++) {
      appendCommand(original);
    }
    appendCommand(olderCopy);

    FileTrees.deleteTree(original);
    assertRefused(Files.move(olderCopy, original));
  }

  @Test
  void refusesRollbackOfRenamedDirectoryAfterCopyHasStarted() throws IOException {
    Path snapshot = copyLog(original, "snapshot");
    Path renamed = Files.move(original, parent.resolve("renamed"));
    appendCommand(renamed);
    appendCommand(copyLog(renamed, "started"));

    FileTrees.deleteTree(renamed);
    assertRefused(Files.move(snapshot, renamed));
  }

  @Test
  @ExpectedFailure(bug = 200, message = "Expecting code to raise a throwable")
  void refusesCopyWithMoreWritesThatIsMovedOverOriginal() throws IOException {
    for (int commandCount = 0; commandCount < 3; commandCount++) {
      appendCommand(olderCopy);
    }

    FileTrees.deleteTree(original);
    assertRefused(Files.move(olderCopy, original));
  }

  @Test
  @ExpectedFailure(bug = 200, message = "is rolled back")
  void startsOriginalThatIsMovedOverCopyWithMoreWrites() throws IOException {
    appendCommand(moveOriginalOverCopyWithMoreWrites());
  }

  @Test
  void startsRefusedOriginalAtAnotherPath() throws IOException {
    Path moved = moveOriginalOverCopyWithMoreWrites();
    assertRefused(moved);

    assertThat(appendCommand(Files.move(moved, parent.resolve("unused"))))
        .isGreaterThan(copiedIndex);
  }

  private Path moveOriginalOverCopyWithMoreWrites() throws IOException {
    Path copy = copyLog(original, "copy");
    for (int commandCount = 0; commandCount < 3; commandCount++) {
      appendCommand(copy);
    }
    appendCommand(original);
    FileTrees.deleteTree(copy);
    return Files.move(original, copy);
  }

  @Test
  void startsNewCopyAtPathOfDeletedCopy() throws IOException {
    Path copy = copyLog(original, "copy");
    for (int commandCount = 0; commandCount < 3; commandCount++) {
      appendCommand(copy);
    }
    appendCommand(original);
    FileTrees.deleteTree(copy);

    assertThat(appendCommand(copyLog(original, "copy"))).isEqualTo(copiedIndex + 3);
  }

  private void assertRefused(Path directory) {
    assertThatThrownBy(() -> appendCommand(directory)).hasMessageContaining("is rolled back");
  }

  private Path copyLog(Path source, String name) throws IOException {
    Path target = Files.createDirectory(parent.resolve(name));
    try (var files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        Files.copy(file, target.resolve(file.getFileName()));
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
            List.of(new Member(0, "client:1", "peer:1", true)),
            InetSocketAddress.createUnresolved("unused", 1),
            Duration.ofSeconds(1),
            1 << 20,
            true,
            null);
    LogEnvironment environment =
        new LogEnvironment(
            Disk.SYSTEM, markerDisk, () -> SimulatedLog.MARKER_DIRECTORY, _ -> {}, random, () -> 0);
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
