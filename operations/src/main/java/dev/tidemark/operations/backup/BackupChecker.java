package dev.tidemark.operations.backup;

import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds damage in a backup. Each check compares the presence and size of every file, and the
 * checksums of all files or of a sample that continues at the {@link CheckPosition}.
 */
final class BackupChecker implements AutoCloseable {
  static final long SAMPLE_BYTES = 256 << 20;

  private static final int READ_CONCURRENCY = 8;
  private static final long BYTES_PER_SECOND = 32L << 20;
  private static final Duration MIN_LOCAL_INTERVAL = Duration.ofSeconds(5);

  private static final Duration MAX_INTERVAL = Duration.ofHours(1);

  /** Every file is due once in this time. */
  private static final Duration LOCAL_PERIOD = Duration.ofDays(7);

  /** An object store scrubs its own disks, and charges for each read. */
  private static final Duration REMOTE_PERIOD = Duration.ofDays(30);

  /** Listing millions of files takes at most a tenth of the time. */
  private static final int IDLE_FACTOR = 10;

  private final ManifestWriter writer;
  private final Repository repository;
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-backup-checker").daemon().unstarted(this::repeatChecks);
  private volatile @Nullable RuntimeException failure;
  private volatile boolean hasReadAllFiles;

  BackupChecker(ManifestWriter writer) {
    this.writer = writer;
    repository = writer.getRepository();
  }

  static boolean isDamage(RuntimeException failure) {
    CommandException expected = Failures.classify(failure);
    return expected != null && expected.getExitCode() == ExitCode.CORRUPTION;
  }

  static CommandException addAdvice(CommandException failure) {
    return failure.getExitCode() != ExitCode.CORRUPTION
        ? failure
        : new CommandException(
            ExitCode.CORRUPTION,
            failure.getMessage()
                + ". The backup may not restore every point; start one in a new directory or prefix",
            failure);
  }

  /** Reads the files of {@code base}, and the increments without which it restores no TID. */
  static void verifyBase(Repository repository, BackupManifest manifest, Base base)
      throws IOException {
    try {
      List<ArchiveFile> files = BackupManifest.listBaseFiles(repository, base.files());
      Progress progress =
          new Progress("Verifying", files.stream().mapToLong(ArchiveFile::sizeBytes).sum());
      var _ =
          Workers.mapItems(
              files,
              file -> {
                repository.verifyFile(file, progress::advance);
                return file;
              });
      for (Increment increment : manifest.readIncrements(repository, base.lastTid())) {
        if (increment.afterTid() < base.computeReplayTid()) {
          increment.forEachCommit(repository, _ -> {});
        }
      }
    } catch (CommandException damage) {
      throw addAdvice(damage);
    }
  }

  /** Reads whole files until they reach {@code minBytes}. Files that are due remain so. */
  void checkFiles(long minBytes) throws IOException {
    var _ = checkSample(minBytes, writer.getCheckPosition().timeMicros());
  }

  /** Reads the files that are due at {@code now}, at least {@code minBytes}. Returns their size. */
  long checkDueFiles(long minBytes, Instant now) throws IOException {
    return checkSample(minBytes, Tids.fromInstant(now));
  }

  private long checkSample(long minBytes, long nowMicros) throws IOException {
    try {
      List<ArchiveFile> files = listFiles();
      Map<String, Long> sizesByName = repository.getStorage().listFiles();
      Map<ArchiveFile, CommandException> damageByFile = new ConcurrentHashMap<>();
      for (ArchiveFile file : files) {
        try {
          repository.checkSize(file, sizesByName.get(file.name()));
        } catch (CommandException damage) {
          damageByFile.put(file, damage);
        }
      }
      Duration period = repository.getStorage().isRemote() ? REMOTE_PERIOD : LOCAL_PERIOD;
      CheckPosition.Sample sample =
          writer.getCheckPosition().selectSample(files, minBytes, period, nowMicros);
      long sizeBytes = sample.files().stream().mapToLong(ArchiveFile::sizeBytes).sum();
      Progress progress = new Progress("Verifying", sizeBytes);
      Parallel.map(
              sample.files().stream(),
              READ_CONCURRENCY,
              file -> verifyFile(file, progress, damageByFile))
          .forEach(_ -> {});
      // Meanwhile the writer may have dropped and deleted a file.
      for (ArchiveFile file : damageByFile.isEmpty() ? List.<ArchiveFile>of() : listFiles()) {
        CommandException damage = damageByFile.get(file);
        if (damage != null) {
          throw damage;
        }
      }
      if (sample.files().size() == files.size()) {
        hasReadAllFiles = true;
      }
      if (!sample.files().isEmpty()) {
        writer.setCheckPosition(sample.end());
      }
      return sizeBytes;
    } catch (CommandException damage) {
      throw addAdvice(damage);
    }
  }

  private ArchiveFile verifyFile(
      ArchiveFile file, Progress progress, Map<ArchiveFile, CommandException> damageByFile) {
    try {
      repository.verifyFile(file, progress::advance);
    } catch (IOException unreadable) {
      damageByFile.put(file, repository.createDamageError(file, unreadable.toString()));
    } catch (CommandException damage) {
      if (damage.getExitCode() != ExitCode.CORRUPTION) {
        throw damage;
      }
      damageByFile.put(file, damage);
    }
    return file;
  }

  /**
   * The writer deletes the pages of the lists that it has dropped, so a failure is repeated once.
   */
  private List<ArchiveFile> listFiles() {
    try {
      return listNeededFiles();
    } catch (CommandException _) {
      return listNeededFiles();
    }
  }

  private List<ArchiveFile> listNeededFiles() {
    return writer.getManifest().listFiles(repository);
  }

  /**
   * Repeats the check on a thread of its own, for a following backup. That thread first reads all
   * files, unless an earlier check has.
   */
  void startChecks() {
    thread.start();
  }

  /** Throws if that thread has found damage. */
  void checkNoDamage() {
    RuntimeException found = failure;
    if (found != null) {
      throw found;
    }
  }

  private void repeatChecks() {
    Duration minInterval = repository.getStorage().isRemote() ? MAX_INTERVAL : MIN_LOCAL_INTERVAL;
    try {
      Duration interval = hasReadAllFiles ? MIN_LOCAL_INTERVAL : Duration.ZERO;
      while (failure == null) {
        Thread.sleep(interval);
        long startNanos = System.nanoTime();
        Duration readTime = Duration.ofSeconds(runBackgroundCheck()).dividedBy(BYTES_PER_SECOND);
        Duration idleTime = Duration.ofNanos(IDLE_FACTOR * (System.nanoTime() - startNanos));
        interval = Collections.max(List.of(minInterval, readTime, idleTime));
        interval = Collections.min(List.of(interval, MAX_INTERVAL));
      }
    } catch (InterruptedException _) {
      // The backup has ended.
    }
  }

  private long runBackgroundCheck() {
    try {
      return checkDueFiles(hasReadAllFiles ? SAMPLE_BYTES : Long.MAX_VALUE, Instant.now());
    } catch (IOException unreadable) {
      failure = new UncheckedIOException(unreadable);
    } catch (RuntimeException found) {
      failure = BackupWriter.isTransient(found) ? null : found;
    }
    return 0;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
