package dev.tidemark.operations.backup;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.backup.BaseCopier.CopiedBase;
import dev.tidemark.protocol.HistoryPosition;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates or extends a backup. Every step whose time grows with the backup runs on another thread
 * while the increments continue, so no pin has to outlast it. One thread uses it.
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

  /** Whether the first check has passed. No success is reported before. */
  private boolean isPrepared;

  /** The bases that were read whole since the end of the previous update. */
  private final Set<Base> verifiedBases = new HashSet<>();

  /** A base that waits for the increments to reach it. */
  private @Nullable CopiedBase copiedBase;

  BackupWriter(Cluster cluster, ManifestWriter writer, Schedule schedule) {
    this.cluster = cluster;
    this.writer = writer;
    this.schedule = schedule;
    increments = new IncrementWriter(cluster, writer, IncrementWriter.MAX_INCREMENT_BYTES);
    checker = new BackupChecker(writer);
    reporter = new SuccessReporter(cluster);
  }

  /**
   * Takes over what an earlier run has left, and verifies it.
   *
   * @param readsAllFiles false to read a sample, and leave the other files to {@link
   *     #followCluster}
   */
  void prepareBackup(boolean readsAllFiles) throws IOException {
    BackupManifest manifest = writer.findManifest();
    if (manifest != null && !manifest.bases().isEmpty()) {
      // Refuses another history before it changes anything.
      try (ReadTransaction latest = cluster.pinLatest()) {
        cluster.locate(manifest.position(), latest.getSnapshotTid());
      }
      manifest = writer.updateManifest(BackupManifest::removeUnreachedBase);
    }
    if (manifest == null || manifest.bases().isEmpty()) {
      increments.restartChain();
    }
    runBesideIncrements(
        () -> {
          writer.deleteUnlistedFiles();
          if (readsAllFiles) {
            var _ = checker.checkDueFiles(Long.MAX_VALUE, Instant.now());
            verifiedBases.addAll(writer.getManifest().bases());
          } else {
            checker.checkFiles(BackupChecker.SAMPLE_BYTES);
          }
        });
    isPrepared = true;
  }

  /** Brings the backup up to every commit saved before this call. */
  BackupManifest updateBackup() throws IOException {
    if (copiedBase == null && isBaseDue()) {
      copyBase();
    }
    addIncrements();
    Duration period = schedule.retention();
    if (period != null) {
      deleteExpiredFiles(period);
    }
    verifiedBases.clear();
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

  private void deleteExpiredFiles(Duration period) throws IOException {
    BackupManifest manifest = writer.getManifest();
    Instant now = Instant.now();
    if (!Retention.hasExpiredBase(manifest, period, now, /* startTid= */ Long.MAX_VALUE)) {
      return;
    }
    long startTid =
        period.isZero()
            ? Long.MAX_VALUE
            : cluster.findTidBefore(period).orElse(Retention.computeStartTid(manifest, period));
    if (Retention.hasExpiredBase(manifest, period, now, startTid)) {
      Set<Base> bases = Set.copyOf(verifiedBases);
      runBesideIncrements(() -> Retention.deleteExpiredFiles(writer, period, now, startTid, bases));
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
    nextBaseNanos = System.nanoTime() + baseRetryInterval.toNanos();
    baseRetryInterval =
        Collections.min(List.of(baseRetryInterval.multipliedBy(2), MAX_BASE_RETRY_INTERVAL));
    AtomicReference<@Nullable CopiedBase> copy = new AtomicReference<>();
    runBesideIncrements(
        () -> {
          if (hasCompletedUpdate) {
            writer.deleteUnlistedFiles();
          }
          copy.set(new BaseCopier(cluster, writer).copyBase());
        });
    copiedBase = copy.get();
    nextBaseNanos = System.nanoTime();
    baseRetryInterval = FOLLOW_INTERVAL;
  }

  /**
   * Adds the increments first, since a chain that cannot continue must not cost all of {@code
   * step}.
   */
  private void runBesideIncrements(Step step) throws IOException {
    runIfAvailable(this::addIncrements);
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tidemark-backup-files").daemon().factory());
    try {
      Future<?> task =
          executor.submit(
              () -> {
                step.run();
                return step;
              });
      executor.shutdown();
      while (!executor.awaitTermination(FOLLOW_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        runIfAvailable(this::addIncrements);
      }
      var _ = Workers.awaitResult(task);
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
    if (copiedBase != null) {
      listBase(copiedBase);
      copiedBase = null;
    }
    if (isPrepared && writer.getManifest().canRestore()) {
      reporter.reportSuccess(startNanos);
    }
  }

  /**
   * Lists a base only once the chain holds all its commits. Later runs compare only the chain's end
   * with the cluster's history, so they could not tell that a base ahead of it was rolled back.
   */
  private void listBase(CopiedBase copy) throws IOException {
    HistoryPosition chainEnd = writer.getManifest().position();
    if (chainEnd.tid() < copy.end().tid()
        || !cluster.locate(copy.end(), chainEnd.tid()).position().equals(chainEnd)) {
      throw new CommandException(
          ExitCode.FAILURE,
          "The cluster's history has changed since the base was copied at TID %s; repeat the command"
              .formatted(copy.end().tid()));
    }
    // An earlier attempt may have failed after its write.
    if (!writer.getManifest().bases().contains(copy.base())) {
      writer.replacePendingFiles(manifest -> manifest.addBase(copy.base()));
    }
    verifiedBases.add(copy.base());
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void runIfAvailable(Step step) throws IOException {
    try {
      step.run();
    } catch (RuntimeException failure) {
      reportOutage(failure);
    }
  }

  /** Prints {@code failure} if it is transient, and otherwise throws it. */
  static void reportOutage(RuntimeException failure) {
    if (!isTransient(failure)) {
      throw failure;
    }
    System.err.println(
        "Waiting for the %s: %s"
            .formatted(
                failure instanceof CommandException ? "object store" : "cluster",
                Text.escape(String.valueOf(failure.getMessage()))));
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
