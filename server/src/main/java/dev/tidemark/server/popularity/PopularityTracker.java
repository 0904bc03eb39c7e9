package dev.tidemark.server.popularity;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.Connection;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Queues the reports of a server's clients, and ranks their objects in rounds. Rounds run one at a
 * time, off the event loops, and only while clients report or take pushes. Thread-safe.
 */
public final class PopularityTracker {
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A round takes about 0.1 microseconds for each counted object, and so 1% of a core at most. */
  private static final long ROUND_NANOS_PER_ENTRY = TimeUnit.MICROSECONDS.toNanos(10);

  /** Counts hardly decay while no client reads, so a fleet that returns finds its ranking. */
  private static final long MAX_DECAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int REPORT_OVERHEAD_BYTES = 96;
  private static final int MAX_CHANGE_BYTES_PER_ROUND = 1 << 20;
  private static final int CHANGE_BATCH_BYTES = 64 << 10;

  private record QueuedReport(Subscription subscription, ReadReport report) {}

  final PushFeed feed;
  final ServerCounters counters;
  final PreloadBudget preloadBudget;
  private final DoubleSupplier cpuLoad;
  private final SuccessorTable successors;
  private final StoreReader store;
  private final ChangeTail tail;
  private final Scheduler scheduler;
  private final Executor executor;
  private final long maxQueuedBytes;

  // Guarded by this.
  private List<QueuedReport> queuedReports = new ArrayList<>();
  private long queuedBytes;
  private boolean roundScheduled;

  // Confined to the rounds.
  private final Rankings rankings;
  private long lastRoundNanos;
  private long countedTid;

  /** {@code executor} runs the rounds, which may wait for the disk. */
  public PopularityTracker(
      long heapBytes,
      StoreReader store,
      ChangeTail tail,
      Supplier<ReplicatedState> state,
      Scheduler scheduler,
      Executor executor,
      DoubleSupplier cpuLoad,
      ServerCounters counters) {
    this.store = store;
    this.tail = tail;
    this.scheduler = scheduler;
    this.executor = executor;
    this.cpuLoad = cpuLoad;
    this.counters = counters;
    successors = new SuccessorTable(heapBytes);
    long shareBytes = HeapShare.POPULARITY.getBytes(heapBytes);
    // The reports of the running round are not in the queue, so they count twice.
    maxQueuedBytes = shareBytes / 16;
    feed = new PushFeed(store, state, Math.min(shareBytes / 16, 2 << 20));
    rankings = new Rankings(shareBytes / 16 * 13);
    lastRoundNanos = scheduler.getNanos();
    countedTid = tail.getLastTid();
    preloadBudget = new PreloadBudget(lastRoundNanos);
  }

  public SuccessorTable getSuccessors() {
    return successors;
  }

  /** Call it on the scheduler of {@code connection}. */
  public Subscription openSubscription(Connection connection) {
    return new Subscription(this, connection);
  }

  /** Queues {@code report} if it fits. */
  synchronized void addReport(Subscription subscription, ReadReport report) {
    long reportBytes = REPORT_OVERHEAD_BYTES + (long) report.oids().length * Long.BYTES;
    if (report.oids().length > 0 && queuedBytes + reportBytes <= maxQueuedBytes) {
      queuedReports.add(new QueuedReport(subscription, report));
      queuedBytes += reportBytes;
      if (!roundScheduled) {
        roundScheduled = true;
        scheduler.execute(() -> scheduleRound(MIN_ROUND_NANOS));
      }
    }
  }

  private void scheduleRound(long delayNanos) {
    scheduler.schedule(delayNanos, () -> executor.execute(this::runRound));
  }

  private void runRound() {
    for (QueuedReport queued : takeReports()) {
      rankings.addReport(queued.subscription(), queued.report());
      successors.recordReads(queued.report().oids());
    }
    countWrites();
    preloadBudget.adaptRate(cpuLoad.getAsDouble());
    long nowNanos = scheduler.getNanos();
    List<Selection> selections =
        rankings.completeRound(
            TimeUnit.NANOSECONDS.toMillis(nowNanos),
            Math.min(nowNanos - lastRoundNanos, MAX_DECAY_NANOS) * 1e-9,
            this::findObjectBytes);
    lastRoundNanos = nowNanos;
    feed.setGroupSelections(selections);
    counters.popularObjectCount =
        selections.stream().mapToLong(selection -> selection.ranking().getObjectCount()).sum();
    counters.popularityBytes = rankings.getSizeBytes() + feed.getSizeBytes();
    long delayNanos = MIN_ROUND_NANOS + ROUND_NANOS_PER_ENTRY * rankings.getEntryCount();
    synchronized (this) {
      roundScheduled = !selections.isEmpty() || !queuedReports.isEmpty();
      if (roundScheduled) {
        scheduler.execute(() -> scheduleRound(delayNanos));
      }
    }
  }

  private synchronized List<QueuedReport> takeReports() {
    List<QueuedReport> reports = queuedReports;
    queuedReports = new ArrayList<>();
    queuedBytes = 0;
    return reports;
  }

  /** Counts the commits since the previous round, or the first part of a flood. */
  private void countWrites() {
    long lastTid = tail.getLastTid();
    int remainingBytes = rankings.getEntryCount() == 0 ? 0 : MAX_CHANGE_BYTES_PER_ROUND;
    while (countedTid < lastTid && remainingBytes > 0) {
      Invalidations batch = tail.read(countedTid, CHANGE_BATCH_BYTES);
      if (batch == null) {
        break;
      }
      InvalidationRecords.decode(batch.records(), (_, oid) -> rankings.recordWrite(oid));
      remainingBytes -= batch.records().length;
      countedTid = batch.lastTid();
    }
    countedTid = Math.max(countedTid, lastTid);
  }

  private int findObjectBytes(long oid) {
    try {
      if (store.getCurrentTid(oid) <= 0 || store.getCurrentKind(oid).isUncached()) {
        return ReaderGroup.UNRANKABLE;
      }
      long sizeBytes = store.estimateLoadBytes(oid, Long.MAX_VALUE);
      if (sizeBytes > PushFeed.MAX_OBJECT_BYTES) {
        // The estimate of a patched version is only an upper bound. It loads expanded, but pushes
        // and full caches hold it compressed.
        Version version = store.loadIfResident(oid, tail.getLastTid());
        byte[] envelope = version == null ? null : version.envelope();
        sizeBytes = envelope == null ? sizeBytes : Compression.compressIfPlain(envelope).length;
      }
      return sizeBytes > PushFeed.MAX_OBJECT_BYTES
          ? ReaderGroup.UNRANKABLE
          : Math.max(1, (int) sizeBytes);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return ReaderGroup.UNRANKABLE; // A client's own load repairs or reports it.
    }
  }
}
