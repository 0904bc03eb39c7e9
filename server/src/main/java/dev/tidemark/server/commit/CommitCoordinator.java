package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.BarrierProposed;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.TrimHistory;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.replication.Member;
import dev.tidemark.server.commit.admission.AdmissionQueue;
import dev.tidemark.server.commit.budget.DiskBudget;
import dev.tidemark.server.commit.budget.IndexPageBudget;
import dev.tidemark.server.commit.budget.OidBudget;
import dev.tidemark.server.commit.collection.CollectionContext;
import dev.tidemark.server.commit.collection.GarbageCollector;
import dev.tidemark.server.commit.collection.UploadReclaimer;
import dev.tidemark.server.commit.validation.ConflictIndex;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.Entry;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.Timeline;
import dev.tidemark.storage.DamagedRecordException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The primary for one term: it decides every {@link PrimaryRequest}. It is ready once its own epoch
 * is applied, because only then does its store hold every commit of earlier terms. The commit
 * scheduler owns it.
 */
final class CommitCoordinator implements PrimaryEndpoint {
  static final Refused DEPOSED = new Refused(ErrorCode.UNAVAILABLE, "The primary has changed");
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long term;
  private final CommitContext context;
  private final Scheduler scheduler;
  private final Proposer proposer;
  private final Fences fences;
  private final DiskBudget diskBudget;
  private final AdmissionQueue admissionQueue;
  private final ConflictIndex conflictIndex;
  private final Reservations reservations;
  private final OidBudget oidBudget = new OidBudget();
  private final Map<Integer, Long> loggedHeapBytesByMemberId = new HashMap<>();
  private final OidIssuer oidIssuer;
  private final FormatLevelReports formatLevels = new FormatLevelReports();
  private final Votes votes;
  private final HorizonPolicy horizonPolicy;
  private final OwnCommits ownCommits;
  private final GarbageCollector collector;
  private final UploadReclaimer uploadReclaimer;
  private volatile boolean ready;
  private long lastTickNanos;

  CommitCoordinator(long term, CommitContext context, Runnable onReady) {

    this.term = term;
    this.context = context;
    this.scheduler = context.scheduler();
    this.proposer = new Proposer(term, context);
    this.fences = new Fences(proposer, context.state());
    this.diskBudget =
        new DiskBudget(() -> context.environment().log().listVoterIds(), scheduler.getNanos());
    IndexPageBudget indexPageBudget =
        new IndexPageBudget(
            context.environment().store(),
            context.limits(),
            () -> context.state().get().getNextOid());
    this.oidIssuer = new OidIssuer(context, proposer, oidBudget, indexPageBudget);

    this.admissionQueue =
        new AdmissionQueue(
            scheduler,
            proposer.getProposalQueue(),
            context.limits()::getPoolBytes,
            context.counters().admission);
    this.conflictIndex =
        new ConflictIndex(
            context.validation(),
            context.settings().heapBytes(),
            context.settings().changeTailBytes());
    this.reservations = new Reservations(context, admissionQueue, conflictIndex);
    this.votes =
        new Votes(
            context,
            proposer,
            admissionQueue,
            conflictIndex,
            reservations,
            new VoteResources(context, diskBudget, oidBudget, indexPageBudget));
    this.ownCommits = new OwnCommits(context, votes);
    CollectionContext collectionContext =
        new CollectionContext(
            context.validation(),
            ownCommits,
            conflictIndex.getGarbageGuard(),
            votes::createBarrier,
            this::isReady,
            context.settings().heapBytes());
    this.collector = new GarbageCollector(collectionContext);
    this.uploadReclaimer =
        new UploadReclaimer(collectionContext, context.settings().maxSnapshotAge());
    this.lastTickNanos = scheduler.getNanos();
    this.horizonPolicy = new HorizonPolicy(context.settings(), lastTickNanos);
    new TermStarter(context, proposer, () -> start(onReady)).startTerm();
  }

  long getTerm() {
    return term;
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public void submit(ReceivedRequest request, Consumer<PrimaryReply> reply) {
    switch (request.header()) {
      case Vote vote -> votes.vote(vote, request, reply);
      case RenewVote renewal -> {
        if (renewal.overdue()) {
          votes.refuseIfQueued(renewal.commitId());
        }
        votes.renew(renewal.commitId(), reply);
      }
      case Finish finish -> votes.finish(finish.commitId(), finish.clientMicros(), reply);
      case Abort abort -> {
        votes.abort(abort.commitId());
        reply.accept(new Done(0));
      }
      case Reserve reserve -> reservations.reserve(reserve, request, reply);
      case RenewReservation renewal -> reservations.renew(renewal.reservationId(), reply);
      case QueryOutcome query -> queryOutcome(query.commitId(), reply);
      case AllocateOids allocation -> oidIssuer.allocateOids(allocation, reply);
      case Message.StoreAccessPolicy update ->
          AccessUpdates.storePolicy(
              update,
              context.state().get(),
              context.validation().accessPolicies(),
              ownCommits,
              reply);
      case TrimHistory trim -> trimHistory(trim.horizonTid(), reply);
      case CollectGarbage collection -> reply.accept(collector.answerRequest(collection));
      case Barrier barrier -> {
        logBarrier(barrier);
        reply.accept(
            new BarrierProposed(
                context.clock().getClusterMicros(), context.state().get().getHorizonTid()));
      }
    }
  }

  List<Mutation> takeProposedWrites() {
    return proposer.takeProposedWrites();
  }

  void onEntryApplied(Entry entry, long[] results, ApplyProgress progress) {
    proposer.onEntryApplied(entry, results, progress);
    votes.resumeEarlyVotes();
  }

  /** Takes the report of any member. */
  @Override
  public void reportProgress(ApplyProgress progress) {
    proposer.recordProgress(progress);
  }

  @Override
  public void close() {
    ready = false;
    admissionQueue.close();
    reservations.close(DEPOSED);
    votes.close(DEPOSED);
    proposer.close();
  }

  private void start(Runnable onReady) {
    ReplicatedState state = context.state().get();
    proposer.continueAfter(state);

    oidIssuer.startAt(state.getNextOid());
    conflictIndex.startAfter(state.getLastTid());
    votes.start();
    List<Member> members = context.environment().log().getMembers();
    state
        .getHeapBytesByMemberId()
        .forEach((id, bytes) -> context.limits().recordHeap(id, bytes, members));
    context
        .limits()
        .recordHeap(context.environment().memberId(), context.settings().heapBytes(), members);

    diskBudget.recordReport(
        context.environment().memberId(), context.getAvailableBytes(), scheduler.getNanos());
    ready = true;
    collector.start();
    uploadReclaimer.start();
    scheduler.schedule(TICK_NANOS, this::tick);
    onReady.run();
  }

  /** After the fence is applied, the change log's answer can never change (P7). */
  private void queryOutcome(CommitId commitId, Consumer<PrimaryReply> reply) {
    votes.cancelForOutcomeQuery(commitId);
    Runnable search = () -> reply.accept(findOutcome(commitId));
    fences.fenceCommit(commitId, () -> context.catchUpExecutor().execute(search), reply);
  }

  private PrimaryReply findOutcome(CommitId commitId) {
    if (context.state().get().skipAbandonedTids(commitId.baseTid()) != commitId.baseTid()) {
      return new OutcomeUnknown();
    }
    long tid;
    try {
      tid = context.environment().changeLog().findCommit(commitId);
    } catch (DamagedRecordException e) {
      context.counters().damagedRecords.increment();
      return new Refused(ErrorCode.DAMAGED_RECORD, e.toString());
    }
    if (tid == 0) {
      return new Refused(ErrorCode.NOT_SAVED, "The commit was not saved");
    }
    return tid > 0 ? new Saved(tid) : new OutcomeUnknown();
  }

  private void trimHistory(long requestedTid, Consumer<PrimaryReply> reply) {
    collector.dropPausedRunBefore(requestedTid);
    long horizonTid =
        collector.limitHorizon(
            Math.min(requestedTid, horizonPolicy.getPinnedTid(scheduler.getNanos())));
    long currentTid = context.state().get().getHorizonTid();
    if (horizonTid <= currentTid) {
      reply.accept(new Done(currentTid));
      return;
    }
    proposer.propose(
        new Command.Tick(/* elapsedMillis= */ 0, horizonTid, /* commitFloorTid= */ 0),
        whenApplied(() -> reply.accept(new Done(context.state().get().getHorizonTid())), reply));
  }

  private void logBarrier(Barrier barrier) {
    long nowNanos = scheduler.getNanos();
    recordHeap(barrier.memberId(), barrier.heapBytes());
    formatLevels.recordReport(barrier.memberId(), barrier.maxFormatLevel(), nowNanos);
    horizonPolicy.pin(barrier.oldestSnapshotTid(), nowNanos);
    horizonPolicy.recordSpaceReport(barrier.memberId(), barrier.needsShorterHistory(), nowNanos);
    diskBudget.recordReport(barrier.memberId(), barrier.availableBytes(), nowNanos);
    context
        .clock()
        .recordReading(barrier.memberId(), barrier.wallMicros(), barrier.clusterMicros());
    proposer.propose(new Command.Confirm(barrier.memberId(), barrier.nonce()), null);
  }

  /** Logs each member's heap size at its first report in this term, and whenever it changes. */
  private void recordHeap(int memberId, long heapBytes) {
    List<Member> members = context.environment().log().getMembers();
    context.limits().recordHeap(memberId, heapBytes, members);
    if (members.size() > 1
        && !Objects.equals(loggedHeapBytesByMemberId.put(memberId, heapBytes), heapBytes)) {
      proposer.propose(new Command.RecordHeap(memberId, heapBytes), null);
    }
  }

  private void tick() {
    if (!ready) {
      return;
    }
    long nowNanos = scheduler.getNanos();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastTickNanos);
    lastTickNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    diskBudget.advanceTick();
    oidBudget.advanceTime(elapsedMillis);
    ServerEnvironment environment = context.environment();
    Timeline timeline = context.state().get().getTimeline();
    long horizonTid =
        horizonPolicy.computeHorizon(
            timeline,
            context.state().get().getHorizonTid(),
            context.needsShorterHistory()
                || horizonPolicy.isMajorityUnderPressure(
                    environment.log().listVoterIds(), nowNanos),
            nowNanos);
    long commitFloorTid =
        Math.max(
            timeline.getTidBefore(context.settings().commitIdLifetime()),
            fences.computeEarlyFloorTid(votes::getOldestBaseTid));
    proposer.propose(
        new Command.Tick(elapsedMillis, collector.limitHorizon(horizonTid), commitFloorTid), null);
    ownCommits.renewVotes();
    int commonLevel = formatLevels.findCommonLevel(environment.log().getMembers(), nowNanos);
    if (commonLevel > context.state().get().getFormatLevel()) {
      proposer.propose(new Command.RaiseFormatLevel(commonLevel), null);
    }
    scheduler.schedule(TICK_NANOS, this::tick);
  }

  /** For commands that are safe to repeat, so that the end of the term is a plain refusal. */
  static Proposer.Completion whenApplied(Runnable action, Consumer<PrimaryReply> reply) {
    return whenApplied(_ -> action.run(), reply);
  }

  static Proposer.Completion whenApplied(LongConsumer action, Consumer<PrimaryReply> reply) {
    return new Proposer.Completion() {
      @Override
      public void onApplied(long result) {
        action.accept(result);
      }

      @Override
      public void onAbandoned(boolean appended) {
        reply.accept(DEPOSED);
      }
    };
  }
}
