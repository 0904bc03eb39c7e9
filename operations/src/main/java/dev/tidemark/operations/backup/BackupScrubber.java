package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Compares the checksums of a following backup's files again and again, on a thread of its own. */
final class BackupScrubber implements AutoCloseable {
  private static final long BYTES_PER_SECOND = 32L << 20;
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(5);

  private final Archive archive;
  private final Thread thread;
  private volatile @Nullable RuntimeException failure;

  BackupScrubber(Archive archive) {
    this.archive = archive;
    thread = Thread.ofPlatform().name("tidemark-backup-scrubber").daemon().start(this::scrubFiles);
  }

  /** Throws if a file was found damaged or unreadable. */
  void checkNoDamage() {
    RuntimeException found = failure;
    if (found != null) {
      throw found instanceof CommandException damage ? BackupWriter.addAdvice(damage) : found;
    }
  }

  private void scrubFiles() {
    try {
      while (true) {
        Thread.sleep(PASS_INTERVAL);
        for (ArchiveFile file : BackupManifest.readFrom(archive).listFiles()) {
          verifyIfListed(file);
          Thread.sleep(Duration.ofSeconds(file.sizeBytes()).dividedBy(BYTES_PER_SECOND));
        }
      }
    } catch (InterruptedException _) {
      // The backup has ended.
    } catch (IOException unreadable) {
      failure =
          new CommandException(
              ExitCode.CORRUPTION, "A file of the backup is unreadable: " + unreadable, unreadable);
    } catch (RuntimeException damage) {
      failure = damage;
    }
  }

  /** The writer replaces a small last increment, and deletes its file. */
  private void verifyIfListed(ArchiveFile file) throws IOException {
    try {
      archive.verify(file);
    } catch (IOException | CommandException damage) {
      if (BackupManifest.readFrom(archive).listFiles().contains(file)) {
        throw damage;
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
