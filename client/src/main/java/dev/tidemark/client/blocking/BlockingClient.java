package dev.tidemark.client.blocking;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.Change;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.DatabaseSize;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.Priority;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.Reservation;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionFunction;
import dev.tidemark.client.WaitListener;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.OidClaim;
import dev.tidemark.client.core.ReservationPlan;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.internal.CallerProgress;
import dev.tidemark.client.internal.InternalClient;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.client.session.OverloadLimiter;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.FoundCommit;
import dev.tidemark.protocol.Message.OidList;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds waiting to a {@link ClientCore}, and owns the resources under it. */
public final class BlockingClient implements InternalClient {
  /** The settings that only the blocking layer needs. */
  public record Options(
      Isolation isolation,
      Priority priority,
      Duration retryTimeout,
      boolean reservations,
      long cacheSizeBytes,
      Duration slowTransactionThreshold) {}

  private final ClientCore core;
  private final Options options;
  private final Listeners listeners;
  private final TransactionMonitor monitor;
  private final RetryDetector retryDetector;
  private final NestedRunGuard nestedRunGuard = new NestedRunGuard();
  private final Runnable releaseResources;
  private final ScopedValue<BlockingTransaction> runningAttempt = ScopedValue.newInstance();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Supplier<@Nullable OverloadLimiter> cpuLimiterLookup;

  public BlockingClient(
      ClientCore core, Options options, Listeners listeners, Runnable releaseResources) {
    this(core, options, listeners, releaseResources, VirtualThreadQueue::findLimiter);
  }

  BlockingClient(
      ClientCore core,
      Options options,
      Listeners listeners,
      Runnable releaseResources,
      Supplier<@Nullable OverloadLimiter> cpuLimiterLookup) {
    this.cpuLimiterLookup = cpuLimiterLookup;
    this.core = core;
    this.options = options;
    this.listeners = listeners;
    this.monitor = new TransactionMonitor(options.slowTransactionThreshold());
    this.retryDetector = new RetryDetector(core);
    this.releaseResources = releaseResources;
    core.getLoadQueue().limiter.setCpuQueueLength(VirtualThreadQueue::getLength);
    core.getReservationQueue().limiter.setCpuQueueLength(VirtualThreadQueue::getLength);
  }

  @Override
  public BlockingTransaction begin() {
    return beginPlainAttempt(this::beginAtWatermark);
  }

  @Override
  public Transaction beginLatest() {
    return beginPlainAttempt(
        () -> openTransaction(core::chooseLatestSnapshot, BlockingClient::measureWait));
  }

  @Override
  public Transaction beginAtLeast(long tid) {
    return beginPlainAttempt(
        () -> openTransaction(() -> core.chooseSnapshotAtLeast(tid), BlockingClient::measureWait));
  }

  @Override
  public BlockingReadTransaction beginRead() {
    OverloadLimiter cpuLimiter = cpuLimiterLookup.get();
    long waitNanos = TransactionAdmission.admitBegin(core, cpuLimiter, true);
    CompletableFuture<SnapshotPoint> point = core.chooseSnapshot();
    waitNanos += measureLeaseWait(point);
    Snapshot snapshot = core.openSnapshot(Futures.await(point));
    BlockingReadTransaction transaction = new BlockingReadTransaction(core, snapshot, monitor);
    transaction.requireAdmission(cpuLimiter);
    return addSnapshotWait(transaction, snapshot, waitNanos);
  }

  @Override
  public ReadTransaction beginAt(long tid) {
    CompletableFuture<SnapshotPoint> point = core.chooseSnapshotAt(tid);
    long waitNanos = measureWait(point);
    Snapshot snapshot = core.openSnapshot(Futures.await(point));
    try {
      CompletableFuture<SnapshotPoint> confirmation = core.confirmPin(snapshot);
      waitNanos += measureWait(confirmation);
      Futures.await(confirmation);
    } catch (RuntimeException | Error failure) {
      snapshot.close();
      throw failure;
    }
    return addSnapshotWait(
        new BlockingReadTransaction(core, snapshot, monitor), snapshot, waitNanos);
  }

  @Override
  public <R extends @Nullable Object> R run(TransactionFunction<Transaction, R> body) {
    if (runningAttempt.isBound() && !runningAttempt.get().permitsNestedRun()) {
      throw new IllegalStateException(
          "run was called inside another run on this thread. It would commit by itself, and again if"
              + " the outer body is repeated. Pass the outer transaction instead, move the call to"
              + " afterCommit, or call runIndependently");
    }
    return nestedRunGuard.callRun(() -> runIndependently(body));
  }

  @Override
  public <R extends @Nullable Object> R runIndependently(TransactionFunction<Transaction, R> body) {
    return new TransactionRunner(core, options.retryTimeout(), monitor)
        .run(this::beginAtWatermark, body, options.reservations(), runningAttempt);
  }

  @Override
  public <R extends @Nullable Object> R read(TransactionFunction<ReadTransaction, R> body) {
    if (runningAttempt.isBound() && runningAttempt.get().isUndecided()) {
      return body.apply(runningAttempt.get());
    }
    return new TransactionRunner(core, options.retryTimeout(), monitor)
        .read(this::beginRead, snapshot -> nestedRunGuard.callReadBody(() -> body.apply(snapshot)));
  }

  @Override
  public <R extends @Nullable Object> R callInTransaction(
      Transaction transaction, Supplier<R> operation) {
    return ScopedValue.where(runningAttempt, (BlockingTransaction) transaction)
        .call(operation::get);
  }

  @Override
  public Optional<Reservation> reserve(Transaction conflicted) {
    ReservationPlan plan = new ReservationPlan();
    try (var _ = InternalTransaction.fromTransaction(conflicted).enterCall()) {
      BlockingTransaction transaction = (BlockingTransaction) conflicted;
      plan.addAttempt(transaction.snapshot, new long[0]);
      if (transaction.plainAttempt != null) {
        transaction.plainAttempt.cancelSequence();
      }
    }
    return options.reservations() && plan.getLockCount() > 0
        ? Optional.of(new ReservedAttempt(plan, this::beginAfterReservation))
        : Optional.empty();
  }

  @Override
  public BlobUpload startBlobUpload() {
    return startBlobUpload(Long.MAX_VALUE);
  }

  /** Starts an upload that adds at most {@code maxInlineBytes} of its data to the final commit. */
  public BlobUpload startBlobUpload(long maxInlineBytes) {
    return new BlockingBlobUpload(
        core,
        options.retryTimeout(),
        Math.clamp(maxInlineBytes, 0, BlockingBlobUpload.MAX_INLINE_BYTES));
  }

  @Override
  public GarbageReport collectGarbage(
      GarbageOptions garbageOptions, Consumer<GarbageReport> progress) {
    return GarbageCollection.collectGarbage(core, garbageOptions, progress);
  }

  @Override
  public long getLastTid() {
    return core.getWatermark();
  }

  @Override
  public UUID getDatabaseId() {
    return Objects.requireNonNull(core.getDatabaseId());
  }

  @Override
  public ClusterIdentity getClusterIdentity() {
    return core.getClusterIdentity();
  }

  @Override
  public long findEquivalentTid(long tid) {
    return Futures.await(core.findEquivalentTid(tid));
  }

  @Override
  public boolean containsTid(long tid) {
    return Futures.await(core.containsTid(tid));
  }

  @Override
  public long allocateOids(int count) {
    return Futures.await(core.allocateOids(count));
  }

  @Override
  public long claimOids(long highestOid) {
    OidClaim claim = Futures.await(core.claimOids(highestOid));
    try {
      Thread.sleep(claim.remainingDelay());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException("Interrupted before the claim took effect; repeat it", e);
    }
    return claim.previousNextOid();
  }

  @Override
  public DatabaseSize measureSize() {
    Message.MeasuredSize size = Futures.await(core.measureSize());
    return new DatabaseSize(size.objectCount(), size.sizeBytes());
  }

  @Override
  public LongStream listOids(long snapshotTid, long firstOid, long endOid) {
    if (firstOid < 0 || firstOid > endOid) {
      throw new IllegalArgumentException(
          "firstOid must be in [0, " + endOid + "], but is " + firstOid);
    }
    SnapshotPoint point = Futures.await(core.chooseSnapshotAt(snapshotTid));
    LongFunction<OidList> fetchPage = oid -> Futures.await(core.listOids(point, oid, endOid));
    // An empty page starts the sequence, so that no request precedes the first read.
    return Stream.iterate(
            Optional.of(new OidList(new long[0], firstOid)),
            Optional::isPresent,
            page -> page.map(OidList::endOid).filter(oid -> oid < endOid).map(fetchPage::apply))
        .flatMapToLong(page -> LongStream.of(page.orElseThrow().oids()));
  }

  @Override
  public OptionalLong resolveCommit(CommitId commitId) {
    return Futures.awaitUninterruptibly(core.resolveCommit(commitId));
  }

  @Override
  public Stream<Change> changesSince(long tid) {
    return ChangeReader.streamChanges(core, tid, Futures.await(core.chooseSnapshotAtLeast(tid)));
  }

  @Override
  public Optional<CommitDetails> findCommit(long tid) {
    SnapshotPoint point =
        Futures.await(
            tid > core.getWatermark() ? core.chooseLatestSnapshot() : core.chooseSnapshot());
    FoundCommit found = Futures.await(core.findCommit(point.generation(), tid));
    return found.retained()
        ? Optional.of(CommitDetails.fromRecord(tid, found.record()))
        : Optional.empty();
  }

  @Override
  public CommitHistory getHistory() {
    return new BlockingHistory(this, core);
  }

  @Override
  public long addListener(InvalidationListener listener) {
    if (closed.get()) {
      throw new IllegalStateException("The client is closed");
    }
    return Futures.awaitUninterruptibly(
        core.callOnScheduler(
            () -> {
              listeners.add(listener);
              return core.getWatermark();
            }));
  }

  @Override
  public void removeListener(InvalidationListener listener) {
    listeners.remove(listener);
  }

  @Override
  public long getCacheGeneration() {
    return core.getCacheGeneration();
  }

  @Override
  public long getCacheSizeBytes() {
    return options.cacheSizeBytes;
  }

  @Override
  public ClientStatistics getStatistics() {
    return core.getStatistics(Instant.now());
  }

  /** Runs {@code listener}, which must neither block nor allocate, at each disconnection. */
  public void setRevocationListener(Runnable listener) {
    core.setRevocationListener(listener);
  }

  @Override
  public void addWaitListener(WaitListener listener) {
    monitor.addListener(Objects.requireNonNull(listener));
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      try {
        Futures.awaitUninterruptibly(core.close());
      } finally {
        core.detachScheduler();
        listeners.removeAll();
        releaseResources.run();
      }
    }
  }

  private BlockingTransaction beginPlainAttempt(Supplier<BlockingTransaction> transactionFactory) {
    return options.reservations()
        ? new PlainAttempt(retryDetector).beginTransaction(transactionFactory)
        : transactionFactory.get();
  }

  /** Its vote still ends a retry sequence, or consumes the reservation of one. */
  private BlockingTransaction beginAfterReservation() {
    // Other writers wait for it, also if this is not the thread that reserved.
    CallerProgress.HAS_RESERVED.markReached();
    BlockingTransaction transaction = beginAtWatermark();
    transaction.plainAttempt = new PlainAttempt(retryDetector);
    return transaction;
  }

  private BlockingTransaction beginAtWatermark() {
    return openTransaction(core::chooseSnapshot, this::measureLeaseWait);
  }

  private BlockingTransaction openTransaction(
      Supplier<CompletableFuture<SnapshotPoint>> snapshotChoice,
      ToLongFunction<CompletableFuture<SnapshotPoint>> waitTimer) {
    // A snapshot from before the wait would conflict.
    OverloadLimiter cpuLimiter = cpuLimiterLookup.get();
    long waitNanos = TransactionAdmission.admitBegin(core, cpuLimiter, false);
    CompletableFuture<SnapshotPoint> point = snapshotChoice.get();
    waitNanos += waitTimer.applyAsLong(point);
    WritableSnapshot snapshot = core.openTransaction(Futures.await(point));
    snapshot.setSerializable(options.isolation() == Isolation.SERIALIZABLE);
    snapshot.setBatch(options.priority() == Priority.BATCH);
    BlockingTransaction transaction = new BlockingTransaction(core, snapshot, monitor);
    transaction.requireAdmission(cpuLimiter);
    return addSnapshotWait(transaction, snapshot, waitNanos);
  }

  /** Waits for {@code point}, and returns the nanoseconds that this took, or 0 if it was known. */
  private static long measureWait(CompletableFuture<SnapshotPoint> point) {
    if (point.isDone()) {
      return 0;
    }
    long startNanos = System.nanoTime();
    var _ = Futures.await(point);
    return System.nanoTime() - startNanos;
  }

  /**
   * Also counts the caller in the load queue. Only for a {@code point} that needs just a lease: a
   * stalled log delays the others while loads are still served, which would look like overload.
   */
  private long measureLeaseWait(CompletableFuture<SnapshotPoint> point) {
    if (point.isDone()) {
      return 0;
    }
    core.getLoadQueue().startWait(core.getNanos());
    try {
      return measureWait(point);
    } finally {
      core.getLoadQueue().endWait(false, 0);
    }
  }

  private static <T extends BlockingReadTransaction> T addSnapshotWait(
      T transaction, Snapshot snapshot, long waitNanos) {
    if (waitNanos > 0) {
      snapshot.counters.startEarlier(waitNanos);
      transaction.recordWait(WaitListener.Cause.SNAPSHOT, waitNanos);
    }
    return transaction;
  }
}
