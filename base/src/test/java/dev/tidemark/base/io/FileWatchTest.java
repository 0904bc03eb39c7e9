package dev.tidemark.base.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.FileWatch.LostFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link Files} stands for another process, and {@link Disk#SYSTEM} for this one. */
class FileWatchTest {
  private static final Disk DISK = Disk.SYSTEM;

  @TempDir Path directory;
  private Path state;
  private Path existing;
  private FileWatch watch;

  @BeforeEach
  void startWatch() throws IOException {
    state = Files.createDirectory(directory.resolve("state"));
    existing = Files.createFile(state.resolve("existing"));
    watch =
        FileWatch.watchPaths(
            List.of(state, state.resolve("objects")), List.of(state.resolve("checkpoint")));
  }

  @AfterEach
  void closeWatch() {
    watch.close();
  }

  @Test
  void reportsDeletedAndReplacedFiles() throws IOException {
    Path created = state.resolve("objects/created");
    DISK.createDirectories(created.getParent());
    DISK.replaceFile(created, new byte[1]);
    assertThat(watch.findLostFiles()).isEmpty();

    Path copy = Files.copy(existing, directory.resolve("copy"));
    Files.move(copy, existing, StandardCopyOption.ATOMIC_MOVE);
    Files.delete(created);

    assertThat(watch.findLostFiles())
        .containsExactly(
            new LostFile(existing, "was replaced"),
            new LostFile(created, "was deleted or renamed"));
    assertThat(FileWatch.findLostFiles(created.getParent())).hasSize(1);
  }

  @Test
  void writesRestorableFileAgain() throws IOException {
    Path checkpoint = state.resolve("checkpoint");
    DISK.replaceFile(checkpoint, new byte[] {1});
    DISK.replaceFile(checkpoint, new byte[] {2});

    Files.delete(checkpoint);
    assertThat(watch.findLostFiles()).isEmpty();
    assertThat(checkpoint).hasBinaryContent(new byte[] {2});

    Path foreign = Files.write(directory.resolve("foreign"), new byte[] {3});
    Files.move(foreign, checkpoint, StandardCopyOption.ATOMIC_MOVE);
    assertThat(watch.findLostFiles()).isEmpty();
    assertThat(checkpoint).hasBinaryContent(new byte[] {2});
  }

  @Test
  void writesNothingIntoReplacedDirectory() throws IOException {
    DISK.replaceFile(state.resolve("checkpoint"), new byte[] {1});
    Files.move(state, directory.resolve("moved"));
    Files.createDirectory(state);

    assertThat(watch.findLostFiles()).hasSize(3);
    assertThat(state).isEmptyDirectory();
  }

  @Test
  void reportsRenamedDirectory() throws IOException {
    Files.move(state, directory.resolve("moved"));

    assertThat(watch.findLostFiles()).extracting(LostFile::path).containsExactly(state, existing);
  }

  @Test
  void followsOwnReplacementOfDirectory() throws IOException {
    Path incoming = Files.createDirectories(directory.resolve("incoming/objects")).getParent();
    Files.createFile(incoming.resolve("objects/copied"));
    DISK.renameFile(state, directory.resolve("replaced"));
    DISK.deleteTree(directory.resolve("replaced"));
    DISK.renameFile(incoming, state);
    assertThat(watch.findLostFiles()).isEmpty();

    Files.delete(state.resolve("objects/copied"));

    assertThat(watch.findLostFiles()).hasSize(1);
  }

  @Test
  void neverReportsOwnConcurrentChanges() throws Exception {
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> changes =
          executor.submit(
              () -> {
                for (int count = 0; count < 2_000; count++) {
                  DISK.openFile(state.resolve("new"), Disk.OpenFlag.WRITE, Disk.OpenFlag.CREATE)
                      .close();
                  DISK.renameFile(state.resolve("new"), existing);
                  if (count % 2 == 0) {
                    DISK.deleteFile(existing);
                  }
                }
                return null;
              });
      while (!changes.isDone()) {
        assertThat(watch.findLostFiles()).isEmpty();
      }
      changes.get();
    }
  }
}
