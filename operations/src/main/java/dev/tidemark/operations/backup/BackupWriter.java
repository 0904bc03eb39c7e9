package dev.tidemark.operations.backup;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Failures;
import dev.tidemark.server.command.Text;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates or extends a backup. While another thread copies a base, the increments continue, so no
 * pin has to outlast the copy. One thread uses it.
 */
final class BackupWriter implements AutoCloseable {
  static final Duration FOLLOW_INTERVAL = Duration.ofSeconds(1);

  /** Each attempt makes a server take a checkpoint and end its segments. */
  private static final Duration MAX_BASE_RETRY_INTERVAL = Duration.ofSeconds(30);

  /**
   * When bases are added and deleted.
   *
   * @param baseInterval the age of the newest base at which another is copied; null for never
   * @param retention how far back a restore must reach; null for ever
   */
  record Schedule(@Nullable Duration baseInterval, @Nullable Duration retention) {}

  private final Cluster cluster;
  private final ManifestWriter writer;
  private final Schedule schedule;
  private final IncrementWriter increments;
  private final BackupChecker checker;
  private final SuccessReporter reporter;
  private long nextBaseNanos = System.nanoTime();
  private Duration baseRetryInterval = FOLLOW_INTERVAL;
  private boolean hasCompletedUpdate;

  BackupWriter(Cluster cluster, List<String> addresses, ManifestWriter writer, Schedule schedule) {
    this.cluster = cluster;
    this.writer = writer;
    this.schedule = schedule;
    increments = new IncrementWriter(cluster, writer, IncrementWriter.MAX_INCREMENT_BYTES);
    checker = new BackupChecker(writer);
    reporter = new SuccessReporter(cluster, addresses);
  }

  /**
   * Takes over what an earlier run has left, and verifies it.
   *
   * @param readsAllFiles false to read a sample, and leave the other files to {@link
   *     #followCluster}
   */
  void prepareBackup(boolean readsAllFiles) throws IOException {
    BackupManifest manifest = writer.findManifest();
    if (manifest == null || manifest.bases().isEmpty()) {
      increments.restartChain();
    } else {
      // Refuses another history before it changes anything.
      try (ReadTransaction latest = cluster.pinLatest()) {
        cluster.locate(manifest.position(), latest.getSnapshotTid());
      }
    }
    writer.deleteUnlistedFiles();
    if (readsAllFiles) {
      var _ = checker.checkDueFiles(Long.MAX_VALUE, Instant.now());
    } else {
      checker.checkFiles(BackupChecker.SAMPLE_BYTES);
    }
  }

  /** Brings the backup up to every commit saved before this call. */
  BackupManifest updateBackup() throws IOException {
    if (isBaseDue()) {
      copyBase();
    }
    addIncrements();
    if (schedule.retention() != null) {
      Retention.deleteExpiredFiles(writer, schedule.retention(), Instant.now());
    }
    return writer.getManifest();
  }

  /**
   * Updates the backup until a failure that will not pass by itself.
   *
   * @param firstUpdateListener gets the manifest of the first update that can be restored
   */
  void followCluster(Consumer<BackupManifest> firstUpdateListener)
      throws IOException, InterruptedException {
    checker.startChecks();
    while (true) {
      runIfAvailable(
          () -> {
            BackupManifest manifest = updateBackup();
            if (!hasCompletedUpdate && manifest.canRestore()) {
              firstUpdateListener.accept(manifest);
              hasCompletedUpdate = true;
            }
          });
      Thread.sleep(FOLLOW_INTERVAL);
    }
  }

  private boolean isBaseDue() {
    List<Base> bases = writer.getManifest().bases();
    if (System.nanoTime() - nextBaseNanos < 0) {
      return false;
    }
    return bases.isEmpty()
        || (schedule.baseInterval() != null
            && Duration.between(Tids.toInstant(bases.getLast().timeMicros()), Instant.now())
                    .compareTo(schedule.baseInterval())
                >= 0);
  }

  private void copyBase() throws IOException {
    if (!writer.getManifest().bases().isEmpty()) {
      // A chain that cannot continue must not cost a whole copy first.
      addIncrements();
      writer.deleteUnlistedFiles();
    }
    nextBaseNanos = System.nanoTime() + baseRetryInterval.toNanos();
    baseRetryInterval =
        Collections.min(List.of(baseRetryInterval.multipliedBy(2), MAX_BASE_RETRY_INTERVAL));
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tidemark-backup-base").daemon().factory());
    try {
      Future<Base> copy = executor.submit(new BaseCopier(cluster, writer)::copyBase);
      executor.shutdown();
      while (!executor.awaitTermination(FOLLOW_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        runIfAvailable(this::addIncrements);
      }
      var _ = Workers.awaitResult(copy);
      nextBaseNanos = System.nanoTime();
      baseRetryInterval = FOLLOW_INTERVAL;
      checker.checkFiles(0);
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    } finally {
      Workers.stopExecutor(executor);
    }
  }

  private void addIncrements() throws IOException {
    checker.checkNoDamage();
    long startNanos = System.nanoTime();
    increments.addIncrements();
    if (writer.getManifest().canRestore()) {
      reporter.reportSuccess(startNanos);
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void runIfAvailable(Step step) throws IOException {
    try {
      step.run();
    } catch (RuntimeException failure) {
      if (!isTransient(failure)) {
        throw failure;
      }
      System.err.println(
          "Waiting for the %s: %s"
              .formatted(
                  failure instanceof CommandException ? "object store" : "cluster",
                  Text.escape(String.valueOf(failure.getMessage()))));
    }
  }

  static boolean isTransient(RuntimeException failure) {
    CommandException expected = Failures.classify(failure);
    return failure instanceof UnavailableException
        || (expected != null && expected.getExitCode() == ExitCode.UNAVAILABLE);
  }

  @Override
  public void close() {
    checker.close();
    reporter.close();
    increments.close();
  }
}
