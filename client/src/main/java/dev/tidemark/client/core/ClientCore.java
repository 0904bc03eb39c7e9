package dev.tidemark.client.core;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.commit.OutcomeQuery;
import dev.tidemark.client.read.LoadOperation;
import dev.tidemark.client.read.SnapshotChoice;
import dev.tidemark.client.read.TidCheck;
import dev.tidemark.client.session.Call;
import dev.tidemark.client.session.Counters;
import dev.tidemark.client.session.Generation;
import dev.tidemark.client.session.LinkManager;
import dev.tidemark.client.session.OidAllocation;
import dev.tidemark.client.session.OidPool;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.client.session.SessionOptions;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.client.session.WaitQueue;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.FindCommit;
import dev.tidemark.protocol.Message.FoundCommit;
import dev.tidemark.protocol.Message.GarbageStatus;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Message.ListOids;
import dev.tidemark.protocol.Message.ObjectDescriptions;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.OidList;
import dev.tidemark.protocol.Message.ReadChanges;
import dev.tidemark.protocol.Message.TrimHistory;
import dev.tidemark.transport.Connector;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The client's calls in non-blocking form. Thread-safe. Futures that are not complete on return
 * complete on the scheduler, so what is chained to them must not block.
 */
public final class ClientCore {
  private final Session session;
  private final RetryBudget retryBudget;
  private final WaitQueue loadQueue;
  private final WaitQueue reservationQueue;

  /**
   * Starts to connect. From now on only {@code scheduler} uses {@code random} and writes to {@code
   * cache}.
   */
  public ClientCore(
      SessionOptions options,
      Scheduler scheduler,
      Connector connector,
      RandomGenerator random,
      ObjectCache cache,
      SessionObserver observer) {
    session =
        new Session(
            options, scheduler, connector, random, cache, observer, LoadOperation::createPreload);
    retryBudget = new RetryBudget(session.counters.commits::sum, session::getNanos);
    loadQueue = new WaitQueue(Duration.ofMillis(5), session::getNanos);
    // A healthy reservation may wait for several holders.
    reservationQueue = new WaitQueue(Duration.ofMillis(200), session::getNanos);
    session.execute(session::start);
  }

  /** Returns the callers that wait for a load, or for the lease that a saturated link delays. */
  public WaitQueue getLoadQueue() {
    return loadQueue;
  }

  public WaitQueue getReservationQueue() {
    return reservationQueue;
  }

  /** Chooses the watermark as a snapshot, as soon as the client holds a lease. */
  public CompletableFuture<SnapshotPoint> chooseSnapshot() {
    return awaitWatermark(0);
  }

  /** Chooses a snapshot that includes every commit saved before this call. */
  public CompletableFuture<SnapshotPoint> chooseLatestSnapshot() {
    return session.submit(new SnapshotChoice(session, SnapshotChoice.LATEST));
  }

  /** Chooses the watermark as a snapshot once it has reached {@code tid} of this history. */
  public CompletableFuture<SnapshotPoint> chooseSnapshotAtLeast(long tid) {
    return awaitWatermark(tid).thenCompose(point -> TidCheck.checkTid(session, point, tid));
  }

  /** See {@code TidemarkClient.findEquivalentTid}. */
  public CompletableFuture<Long> findEquivalentTid(long tid) {
    return awaitWatermark(tid)
        .thenCompose(point -> TidCheck.findEquivalentTid(session, point, tid));
  }

  /** See {@code TidemarkClient.containsTid}. */
  public CompletableFuture<Boolean> containsTid(long tid) {
    return (tid > getWatermark() ? chooseLatestSnapshot() : chooseSnapshot())
        .thenCompose(point -> TidCheck.containsTid(session, point, tid));
  }

  private CompletableFuture<SnapshotPoint> awaitWatermark(long tid) {
    if (tid < 0 || tid == SnapshotChoice.LATEST) {
      throw new IllegalArgumentException(tid + " is not a TID");
    }
    SnapshotPoint point = session.tryChooseSnapshot();
    return point != null && point.tid() >= tid
        ? CompletableFuture.completedFuture(point)
        : session.submit(new SnapshotChoice(session, tid));
  }

  /** Chooses exactly {@code tid} as a snapshot. */
  public CompletableFuture<SnapshotPoint> chooseSnapshotAt(long tid) {
    return chooseSnapshotAtLeast(tid)
        .thenApply(point -> new SnapshotPoint(point.generation(), tid));
  }

  public Snapshot openSnapshot(SnapshotPoint point) {
    return new Snapshot(session, point);
  }

  /**
   * Completes once the primary knows the pin of the open {@code snapshot}. The regular pings hold
   * only the history from the watermark on, and would report an older snapshot too late.
   */
  public CompletableFuture<SnapshotPoint> confirmPin(Snapshot snapshot) {
    return session.pins.isConfirmed(snapshot.getTid()) || snapshot.getTid() == getWatermark()
        ? CompletableFuture.completedFuture(snapshot.getPoint())
        : chooseLatestSnapshot();
  }

  public WritableSnapshot openTransaction(SnapshotPoint point) {
    return new WritableSnapshot(session, point);
  }

  /** Returns the first of {@code count} consecutive new OIDs. */
  public CompletableFuture<Long> allocateOids(int count) {
    if (count < 1 || count > Limits.MAX_COMMIT_OBJECTS) {
      throw new IllegalArgumentException(
          "OID count is " + count + "; it must be from 1 to " + Limits.MAX_COMMIT_OBJECTS);
    }
    // Without a lease, the client may have missed a claim.
    long firstOid = session.lease.coversOidPool() ? session.oidPool.take(count) : OidPool.NONE;
    return firstOid != OidPool.NONE
        ? CompletableFuture.completedFuture(firstOid)
        : session.submit(new OidAllocation(session, count));
  }

  /** Issues every OID up to {@code highestOid}. */
  public CompletableFuture<OidClaim> claimOids(long highestOid) {
    Limits.checkOid(highestOid);
    return call(AllocateOids.QUERY, OidBlock.class)
        .thenCompose(
            unissued -> {
              if (highestOid == 0) {
                return CompletableFuture.completedFuture(
                    new OidClaim(unissued.firstOid(), Duration.ZERO));
              }
              // A claim of issued OIDs is logged too, since other clients' pools may hold them.
              int count = unissued.firstOid() > highestOid ? 0 : 1;
              return call(new AllocateOids(count, highestOid, session.clientId), OidBlock.class)
                  .thenApply(
                      claimed -> {
                        session.oidPool.discardOidsBelow(highestOid + 1);
                        return new OidClaim(
                            unissued.firstOid(), Duration.ofMillis(claimed.waitMillis()));
                      });
            });
  }

  public CompletableFuture<OptionalLong> resolveCommit(CommitId commitId) {
    return session.submit(new OutcomeQuery(session, commitId));
  }

  /** Reads one batch of the change log of {@code generation}'s history. */
  public CompletableFuture<Changes> readChanges(Generation generation, long afterTid) {
    return session.submit(
        new Call<>(session, new ReadChanges(afterTid), Changes.class, generation));
  }

  public CompletableFuture<FoundCommit> findCommit(Generation generation, long tid) {
    return session.submit(new Call<>(session, new FindCommit(tid), FoundCommit.class, generation));
  }

  /** Lists commits of {@code generation}'s history, at most up to the watermark. */
  public CompletableFuture<CommitList> listCommits(Generation generation, ListCommits request) {
    return session.submit(new Call<>(session, request, CommitList.class, generation));
  }

  /** Raises the horizon toward {@code horizonTid}, and returns the resulting horizon. */
  public CompletableFuture<Long> trimHistory(long horizonTid) {
    return call(new TrimHistory(horizonTid), Done.class).thenApply(Done::requiredTid);
  }

  public CompletableFuture<Message.MeasuredSize> measureSize() {
    return call(new Message.MeasureSize(), Message.MeasuredSize.class);
  }

  /** Lists the first OIDs in {@code [firstOid, endOid)} that may exist at {@code point}. */
  public CompletableFuture<OidList> listOids(SnapshotPoint point, long firstOid, long endOid) {
    ListOids request = new ListOids(point.tid(), firstOid, endOid);
    return session.submit(new Call<>(session, request, OidList.class, point.generation()));
  }

  /** Describes up to {@link DescribeObjects#MAX_OIDS} objects at {@code point}. */
  public CompletableFuture<ObjectDescriptions> describeObjects(SnapshotPoint point, long[] oids) {
    DescribeObjects request = new DescribeObjects(point.tid(), oids);
    return session.submit(
        new Call<>(session, request, ObjectDescriptions.class, point.generation()));
  }

  /** Starts the garbage collection {@code runId}, or returns its progress. */
  public CompletableFuture<GarbageReport> collectGarbage(
      Generation generation, long runId, GarbageOptions options) {
    CollectGarbage request = new CollectGarbage(runId, options);
    return session
        .submit(new Call<>(session, request, GarbageStatus.class, generation))
        .thenApply(GarbageStatus::report);
  }

  /** Runs {@code task} on the scheduler, between two batches of invalidations. */
  public <T> CompletableFuture<T> callOnScheduler(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, session::execute);
  }

  public long getWatermark() {
    return session.watermark.getTid();
  }

  /** Runs {@code task} on the scheduler after a delay, unless the session stops or restarts. */
  public void scheduleTask(long delayNanos, Runnable task) {
    session.execute(() -> session.schedule(delayNanos, task));
  }

  public long getNanos() {
    return session.getNanos();
  }

  public long getCacheGeneration() {
    return session.watermark.getGeneration().getNumber();
  }

  /** Returns the database's identity, or null before the first handshake. */
  public @Nullable UUID getDatabaseId() {
    return session.watermark.getDatabaseId();
  }

  /** Returns the cluster to which the client is bound. Valid once a snapshot has been chosen. */
  public ClusterIdentity getClusterIdentity() {
    return session.watermark.getGeneration().getCluster();
  }

  /** Returns whether a commit that an overloaded cluster has shed may be repeated. */
  public boolean tryAcquireOverloadRetry() {
    return retryBudget.tryAcquireRetry();
  }

  public void countRetry() {
    session.counters.retries.increment();
  }

  /** Returns the statistics; {@code now} only converts monotonic time for display. */
  public void setRevocationListener(Runnable listener) {
    session.lease.setRevocationListener(listener);
  }

  public ClientStatistics getStatistics(Instant now) {
    Counters counters = session.counters;
    LinkManager.Verification last = session.getVerification();
    boolean serving = session.findLeasedGeneration() != null;
    return new ClientStatistics(
        serving,
        serving && last != null ? last.address() : "",
        getWatermark(),
        counters.hits.sum(),
        counters.misses.sum(),
        counters.readRequests.sum(),
        counters.commits.sum(),
        counters.conflicts.sum(),
        counters.retries.sum(),
        counters.reconnections.sum(),
        counters.crossedReplies.sum(),
        counters.invalidatedOids.sum(),
        counters.pushedVersions.sum(),
        counters.preloadedVersions.sum(),
        counters.cacheResets.sum(),
        counters.cacheFaults.sum(),
        session.cache.getUsage().entryCount(),
        Duration.ofNanos(last == null ? 0 : last.endNanos() - last.startNanos()),
        last == null ? Instant.EPOCH : now.minusNanos(session.getNanos() - last.endNanos()));
  }

  /** Disconnects and starts a last checkpoint. The caller closes the cache afterwards. */
  public CompletableFuture<?> close() {
    return CompletableFuture.runAsync(session::close, session::execute);
  }

  /**
   * Call this after {@link #close} has completed and before the scheduler ends, so that later calls
   * fail instead of waiting for it.
   */
  public void detachScheduler() {
    session.detachScheduler();
  }

  private <R extends Message> CompletableFuture<R> call(Message request, Class<R> replyType) {
    return session.submit(new Call<>(session, request, replyType, null));
  }
}
