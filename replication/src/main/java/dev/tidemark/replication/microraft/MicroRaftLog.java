package dev.tidemark.replication.microraft;

import dev.tidemark.base.Invariant;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.store.DurableLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated log: MicroRaft's consensus on Tidemark's own files and connections. Three threads
 * do the work: the Raft thread (network and protocol), the log writer and the {@link Applier}.
 * docs/replication.md describes the design. Thread-safe.
 */
public final class MicroRaftLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(MicroRaftLog.class);

  /** The system property that moves the disk markers, which must stay on a tmpfs. */
  public static final String MARKER_DIRECTORY_PROPERTY = "tidemark.markerDirectory";

  private record Proposal(long term, byte[] entry) {}

  private interface LeaderTask {
    void run(Leadership leadership, CompletableFuture<Void> result);
  }

  private interface EnvironmentFactory {
    ReplicationEnvironment createEnvironment() throws IOException;
  }

  private final LogSettings settings;
  private final EnvironmentFactory environmentFactory;
  private final Queue<Proposal> proposals = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean proposalsScheduled = new AtomicBoolean();
  private final AtomicBoolean maintenanceRunning = new AtomicBoolean();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile @Nullable Parts parts;

  /** Holds end with the process, so a start leaves their owners time to acquire them again. */
  private static final int PURGE_DELAY_TIMEOUTS = 8;

  private record Parts(
      RaftThread thread,
      DurableLog log,
      Applier applier,
      Retention retention,
      RaftDriver driver,
      Executor callbackExecutor) {}

  // Owned by the Raft thread.
  private long maintenanceCount;

  public MicroRaftLog(LogSettings settings) {
    this.settings = settings;
    environmentFactory =
        () -> ReplicationEnvironment.createSystem(settings, getDefaultMarkerDirectory());
  }

  /**
   * Creates a log that has no thread, socket, file, clock or randomness but {@code environment}'s.
   */
  public MicroRaftLog(LogSettings settings, ReplicationEnvironment environment) {
    this.settings = settings;
    environmentFactory = () -> environment;
  }

  public static Path getDefaultMarkerDirectory() {
    return Path.of(
        System.getProperty(
            MARKER_DIRECTORY_PROPERTY, "/dev/shm/tidemark-" + System.getProperty("user.name")));
  }

  /**
   * Lets a stopped server's next start count as verified. If its disk is in fact old, saved commits
   * may be lost.
   */
  public static void trustDisk(LogSettings settings) throws IOException {
    try (DurableLog log =
        new DurableLog(settings, getDefaultMarkerDirectory(), new DurableLog.Listener() {})) {
      log.trustDisk();
    }
  }

  /** Refuses a log on which a standalone server cannot {@link #start} again, and writes nothing. */
  public static void checkStandaloneLog(LogSettings settings, LogPosition checkpoint)
      throws IOException {
    try (DurableLog log =
        new DurableLog(settings, getDefaultMarkerDirectory(), new DurableLog.Listener() {})) {
      log.checkIsComplete(checkpoint);
    }
  }

  /**
   * {@inheritDoc}
   *
   * @throws UncheckedIOException if the port or the directory is taken, or if the log is damaged
   *     and there is no other voter to repair it
   */
  @Override
  public synchronized void start(LogListener listener, LogPosition checkpoint) {
    Invariant.check(parts == null && !closed.isDone(), "the log is started once");
    try {
      ReplicationEnvironment environment = environmentFactory.createEnvironment();
      RaftThread thread = new RaftThread(environment, listener::onFailure);
      try {
        startParts(environment, thread, listener, checkpoint);
      } finally {
        if (parts == null) {
          thread.stop();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private void startParts(
      ReplicationEnvironment environment,
      RaftThread thread,
      LogListener listener,
      LogPosition checkpoint)
      throws IOException {
    DurableLog log = new DurableLog(settings, environment.log(), createDiskListener(thread));
    try {
      log.recover(checkpoint);
      Applier applier = new Applier(log, listener, checkpoint, thread, environment.applyExecutor());
      RaftDriver driver = new RaftDriver(settings, thread, log, applier, listener, environment);
      driver.getNetwork().listen();
      Retention retention =
          new Retention(log, settings.retainedBytes(), listener.getProtectedFreeBytes());
      Parts started =
          new Parts(thread, log, applier, retention, driver, environment.callbackExecutor());
      parts = started;
      thread.execute(
          () -> {
            driver.start();
            maintainLog(started);
          });
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  private DurableLog.Listener createDiskListener(RaftThread thread) {
    return new DurableLog.Listener() {
      @Override
      public void onDurable() {
        thread.execute(() -> {}); // Every event ends by reading the durable index.
      }

      @Override
      public void onSpareFileTaken() {
        maintainSpareFiles();
      }

      @Override
      public void onWriteFailure(Throwable cause) {
        thread.fail(cause);
      }
    };
  }

  /** Runs once per election timeout, on the Raft thread. */
  private void maintainLog(Parts started) throws IOException {
    if (++maintenanceCount > PURGE_DELAY_TIMEOUTS) {
      purgeEntries(started);
    }
    maintainSpareFiles();
    if (started.applier().needsCopy()) {
      replaceOutdatedState(started);
    }
    started.driver().checkHealth();
    started.thread().schedule(() -> maintainLog(started), settings.electionTimeout().toNanos());
  }

  private void replaceOutdatedState(Parts started) throws IOException {
    RaftDriver driver = started.driver();
    if (settings.kind() == ClusterKind.STANDALONE) {
      throw new IOException(
          "The store ends at index %s but the log is missing or damaged through index %s; restore a backup"
              .formatted(started.applier().getAppliedIndex(), started.applier().getMinCopyIndex()));
    }
    long minIndex = started.applier().getMinCopyIndex();
    // A leader cannot always hand over: the members that have the state may be unverified.
    Leadership leadership = driver.findLeadership();
    Member source = leadership == null ? driver.findLeader() : leadership.findCopySource(minIndex);
    if (source != null && source.id() != settings.memberId()) {
      started.applier().requestCopy(source, minIndex);
    }
  }

  private static void purgeEntries(Parts started) throws IOException {
    Leadership leadership = started.driver().findLeadership();
    started
        .retention()
        .purgeEntries(
            started.applier().getStateIndex(),
            leadership == null ? Long.MAX_VALUE : leadership.getReplicatedIndex());
  }

  private void maintainSpareFiles() {
    Parts started = parts;
    if (started != null && !maintenanceRunning.getAndSet(true)) {
      started
          .thread()
          .executeInBackground(
              () -> {
                try {
                  started.log().deleteDamagedFiles(started.applier().getStateIndex());
                  started.log().maintainSpareFiles();
                } catch (IOException e) {
                  // A full disk is no reason to stop: the writer reports its own failures.
                  LOG.debug("Cannot prepare a segment file", e);
                } finally {
                  maintenanceRunning.set(false);
                }
              });
    }
  }

  @Override
  public void append(long term, byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "The entry has " + entry.length + " bytes; the limit is " + MAX_ENTRY_BYTES);
    }
    Parts started = getParts();
    proposals.add(new Proposal(term, entry));
    if (!proposalsScheduled.getAndSet(true)) {
      started.thread().execute(() -> proposeEntries(started.driver()));
    }
  }

  private void proposeEntries(RaftDriver driver) throws IOException {
    proposalsScheduled.set(false);
    Leadership leadership = driver.findLeadership();
    for (Proposal proposal = proposals.poll(); proposal != null; proposal = proposals.poll()) {
      if (leadership != null && leadership.getTerm() == proposal.term()) {
        leadership.proposeCommand(proposal.entry());
      }
    }
  }

  @Override
  public void onCheckpoint(LogPosition checkpoint) {
    Parts started = getParts();
    started.applier().onCheckpoint(checkpoint.index());
    started
        .thread()
        .execute(
            () -> {
              purgeEntries(started);
              maintainSpareFiles();
            });
  }

  @Override
  public Runnable retainFrom(long index) {
    return getParts().retention().holdFrom(index);
  }

  @Override
  public long getReleasableBytes() {
    Parts started = parts;
    return started == null ? 0 : started.retention().getReleasableBytes();
  }

  @Override
  public boolean isVerified() {
    Parts started = parts;
    return started != null && started.driver().isVerified();
  }

  @Override
  public boolean needsStoreCopy() {
    Parts started = parts;
    return started != null && started.applier().isAwaitingCopy();
  }

  @Override
  public void attachSyncHistogram(LongConsumer nanosConsumer) {
    Parts started = parts;
    if (started != null) {
      started.log().getWriteLatency().attachHistogram(nanosConsumer);
    }
  }

  @Override
  public boolean isDegraded() {
    Parts started = parts;
    return started != null && started.driver().isDegraded();
  }

  @Override
  public List<Member> getMembers() {
    Parts started = parts;
    return started == null ? settings.initialMembers() : started.driver().getMembers();
  }

  @Override
  public UUID findClusterId() {
    return settings.databaseId();
  }

  @Override
  public ClusterKind getClusterKind() {
    return settings.kind();
  }

  /**
   * {@inheritDoc} The leader cannot remove itself. A new voter is a read replica until it has
   * caught up, and the result waits for its promotion.
   */
  @Override
  public CompletableFuture<Void> changeMembers(List<Member> members) {
    if (settings.kind() == ClusterKind.STANDALONE) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("A standalone server has no other members"));
    }
    List<Member> target = List.copyOf(members);
    return runAsLeader((leadership, result) -> leadership.changeMembers(target, result));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int memberId) {
    return runAsLeader((leadership, result) -> leadership.transferLeadership(memberId, result));
  }

  @Override
  public CompletableFuture<Void> prepareShutdown() {
    Parts started = getParts();
    CompletableFuture<Void> result = new CompletableFuture<>();
    started.thread().execute(() -> started.driver().prepareShutdown(() -> result.complete(null)));
    return result.acceptEitherAsync(closed, _ -> {}, started.callbackExecutor());
  }

  private CompletableFuture<Void> runAsLeader(LeaderTask task) {
    Parts started = getParts();
    CompletableFuture<Void> result = new CompletableFuture<>();

    started
        .thread()
        .execute(
            () -> {
              Leadership leadership = started.driver().findLeadership();
              try {
                if (leadership == null) {
                  throw new IllegalStateException(
                      "Member " + settings.memberId() + " is not the primary");
                }
                task.run(leadership, result);
              } catch (IllegalArgumentException | IllegalStateException e) {
                result.completeExceptionally(e);
              }
            });
    // The caller's continuations must not run within a task of the library.
    return result.acceptEitherAsync(closed, _ -> {}, started.callbackExecutor());
  }

  /** Lets tests stall the disk. */
  DurableLog getDurableLog() {
    return getParts().log();
  }

  private Parts getParts() {
    return Objects.requireNonNull(parts, "The log is not started");
  }

  @Override
  public synchronized void close() {
    Parts started = parts;
    if (!closed.completeExceptionally(new IllegalStateException("The log is closed"))
        || started == null) {
      return;
    }
    started.thread().stop();

    try (DurableLog _ = started.log()) {
      started.driver().close();
      started.applier().stop();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
