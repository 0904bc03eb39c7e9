package dev.tidemark.server.commit;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.commit.admission.AdmissionQueue;
import dev.tidemark.server.commit.admission.LoadShedding;
import dev.tidemark.server.commit.admission.ServiceClock;
import dev.tidemark.server.commit.lock.LockTable;
import dev.tidemark.server.commit.validation.CommitCost;
import dev.tidemark.server.commit.validation.ConflictIndex;
import dev.tidemark.server.commit.validation.DecodedRequest;
import dev.tidemark.server.commit.validation.Footprint;
import dev.tidemark.server.commit.validation.GrantValidation;
import dev.tidemark.server.commit.validation.RecentKeys;
import dev.tidemark.server.commit.validation.RunWrites;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.LoggedLocks;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each commit of one term through vote and finish. The commit scheduler owns it.
 *
 * <pre>
 * queued -&gt; locking -&gt; locked -&gt; validating -&gt; granted -&gt; finishing -&gt; proposed -&gt; applied
 * |___________________________|    |             |                      |
 *   shed, withdrawn or refused     rejected      aborted or expired     shed
 * </pre>
 *
 * <p>A commit keeps its locks until it is applied. A validation therefore always finds the real
 * current TIDs of its objects in the store, however many commits are in flight. Its {@link
 * Admission} is suspended while it waits for locks or for its finish.
 *
 * <p>One of the {@link LoggedVotes} is logging between its validation and its grant.
 *
 * <p>A standby can apply an entry before the primary does. A vote with such a snapshot is admitted
 * only once the primary has applied it too, because its locks depend on the stored objects' kinds.
 */
final class Votes {
  private final Map<CommitId, PendingCommit> commits = new LinkedHashMap<>();
  private final CommitContext context;
  private final Proposer proposer;
  private final AdmissionQueue admissionQueue;
  private final ConflictIndex conflictIndex;
  private final LockTable lockTable;
  private final LoggedVotes loggedVotes;
  private final MapHandovers handovers;
  private final Reservations reservations;
  private final VoteResources resources;
  private final long waitTimeoutNanos;
  private final Refused expiryRefusal;

  /** For each client, how many of its votes have long waited for locks that change hands. */
  private final Long2IntOpenHashMap delayedVoteCounts = new Long2IntOpenHashMap();

  /** The votes whose snapshots the primary has not applied yet. */
  private final NavigableSet<PendingCommit> earlyVotes =
      new TreeSet<>(
          Comparator.<PendingCommit>comparingLong(commit -> commit.header.snapshotTid())
              .thenComparingLong(commit -> commit.sequence));

  private long voteCount;

  Votes(
      CommitContext context,
      Proposer proposer,
      AdmissionQueue admissionQueue,
      ConflictIndex conflictIndex,
      Reservations reservations,
      VoteResources resources) {
    this.context = context;
    this.proposer = proposer;
    this.admissionQueue = admissionQueue;
    this.conflictIndex = conflictIndex;
    this.reservations = reservations;
    this.resources = resources;
    this.lockTable = conflictIndex.getLockTable();
    this.loggedVotes = new LoggedVotes(context, proposer, lockTable);
    this.expiryRefusal =
        new Refused(
            ErrorCode.VOTE_EXPIRED,
            "The vote was not renewed for %s ms, was older than %s s, or its primary was replaced"
                .formatted(
                    context.settings().voteTimeout().toMillis(),
                    Limits.MAX_VOTE_DURATION.toSeconds()));
    this.handovers = new MapHandovers(context, conflictIndex, this::voteAsPrimary);
    this.waitTimeoutNanos =
        Math.max(
            context.settings().voteTimeout().toNanos(), Limits.MIN_LOCK_WAIT_TIMEOUT.toNanos());
  }

  /** Call it once the term's epoch is applied, before any vote. */
  void start() {
    loggedVotes.restoreLocks();
  }

  /** Takes over {@code request}, whose header is {@code vote}. */
  void vote(Vote vote, ReceivedRequest request, Consumer<PrimaryReply> reply) {
    if (commits.containsKey(vote.commitId())) {
      // The client repeats a vote whose reply it lost, or that still waits.
      request.release();
      if (vote.finish()) {
        finish(vote.commitId(), vote.clientMicros(), reply);
      } else {
        renew(vote.commitId(), reply);
      }
      return;
    }
    PendingCommit commit = new PendingCommit(vote, request, reply);
    commits.put(vote.commitId(), commit);
    if (reservations.isGranted(vote.reservationId()) || loggedVotes.hasLocks(vote)) {
      commit.admission.markLockHolder();
    }
    if (context.hasApplied(vote.snapshotTid())) {
      commit.admission.resume();
    } else if (vote.snapshotTid() <= proposer.getLastAssignedTid()) {
      earlyVotes.add(commit);
    } else {
      // A successor of this primary has assigned that TID.
      commit.end(CommitCoordinator.DEPOSED);
    }
    if (commit.isUndecided()) {
      scheduleWaitExpiry(vote.commitId(), commit.sequence, waitTimeoutNanos);
    }
    if (commit.isWaiting() && request.size().mapCount() > 0) {
      commit.snapshotPin = conflictIndex.getRecentKeys().pinAfter(vote.snapshotTid());
    }
  }

  /** Admits the votes that have waited for their snapshots. Call it after each applied entry. */
  void resumeEarlyVotes() {
    while (!earlyVotes.isEmpty() && context.hasApplied(earlyVotes.first().header.snapshotTid())) {
      earlyVotes.removeFirst().admission.resume();
    }
  }

  void renew(CommitId commitId, Consumer<PrimaryReply> reply) {
    PendingCommit commit = commits.get(commitId);
    if (commit != null) {
      commit.lastRenewalNanos = context.scheduler().getNanos();
    }
    reply.accept(
        commit != null && commit.stage == Stage.GRANTED ? commit.restartTimeout() : expiryRefusal);
  }

  void finish(CommitId commitId, long clientMicros, Consumer<PrimaryReply> reply) {
    PendingCommit commit = commits.get(commitId);
    if (commit == null) {
      reply.accept(expiryRefusal);
    } else if (commit.stage == Stage.GRANTED) {
      commit.acceptFinish(clientMicros, reply);
    } else {
      reply.accept(new OutcomeUnknown());
    }
  }

  /** Like {@link #cancel}, and releases the vote's logged locks, also if the vote was lost. */
  void abort(CommitId commitId) {
    PendingCommit commit = commits.get(commitId);
    if (commit != null) {
      commit.mayBeRepeated = false;
    }
    cancel(commitId);
    loggedVotes.abortLostVote(commitId);
  }

  /** Like {@link #cancel}, and renews the vote's logged locks: its owner prepares a repetition. */
  void cancelForOutcomeQuery(CommitId commitId) {
    cancel(commitId);
    loggedVotes.renewLostVote(commitId);
  }

  /** Ends a granted or waiting vote. One that is being validated or finished ends by itself. */
  private void cancel(CommitId commitId) {
    PendingCommit commit = commits.get(commitId);
    if (commit != null && commit.stage == Stage.GRANTED) {
      commit.release();
    } else if (commit != null && (commit.isWaiting() || commit.stage == Stage.LOGGING)) {
      commit.withdraw();
    }
  }

  /**
   * Refuses an overdue commit that queues behind large ones, whose number only the spool limits.
   * One that waits for locks or for its own client's backlog keeps its position.
   */
  void refuseIfQueued(CommitId commitId) {
    PendingCommit commit = commits.get(commitId);
    if (commit == null) {
      return;
    }
    boolean isQueued =
        commit.stage == Stage.PROPOSED
            ? proposer.withdrawQueuedCommit(commit.admission.getFlow(), commitId)
            : commit.isWaiting() && commit.admission.isWaitingForHeap();
    if (isQueued) {
      context.counters().overloadRefusals.increment();
      commit.end(
          new Refused(
              ErrorCode.OVERLOADED,
              "The commit was queued behind large commits for unavailableTimeout, and not saved"));
    }
  }

  /** Refuses the open requests. The proposer answers the proposed commits. */
  void close(Refused refusal) {
    handovers.close();
    loggedVotes.close();
    for (PendingCommit commit : commits.values()) {
      if (commit.isUndecided() || commit.stage == Stage.FINISHING) {
        commit.reply.accept(refusal);
      }
      commit.stage = Stage.ENDED;
      commit.admission.release();
    }
    commits.clear();
    earlyVotes.clear();
  }

  /** Returns the lowest {@code baseTid} of an open vote, or {@link Long#MAX_VALUE} without one. */
  long getOldestBaseTid() {
    return commits.keySet().stream().mapToLong(CommitId::baseTid).min().orElse(Long.MAX_VALUE);
  }

  /** Returns a test of whether all votes that are open now have ended. */
  BooleanSupplier createBarrier() {
    long lastSequence = voteCount;
    return () -> commits.isEmpty() || commits.values().iterator().next().sequence > lastSequence;
  }

  /** Takes a vote that the primary has made itself. */
  void voteAsPrimary(Footprint footprint, Consumer<PrimaryReply> reply) {
    Vote vote = footprint.vote();
    DecodedRequest decoded = DecodedRequest.createFromOwnVote(footprint, context.validation());
    vote(vote, ReceivedRequest.createUncharged(vote, decoded), reply);
  }

  private enum Stage {
    /** Waits for its snapshot, its admission or a map's handover, outside the lock table. */
    QUEUED,
    LOCKING,
    /** Has its locks, and waits for heap. */
    LOCKED,
    VALIDATING,
    LOGGING,
    GRANTED,
    /** Has its finish, and waits for heap. */
    FINISHING,
    PROPOSED,
    ENDED
  }

  private final class PendingCommit implements Admission.Owner, Proposer.CommitCompletion {
    final long sequence = ++voteCount;

    /** Has no writes and no OIDs if the vote is encoded. */
    final Vote header;

    final Admission admission;
    final VoteResources.Charge charge = resources.createCharge();
    Consumer<PrimaryReply> reply;
    Stage stage = Stage.QUEUED;
    LockTable.@Nullable Request lockRequest;
    RecentKeys.@Nullable Pin keyPin;
    boolean hasReservation;

    /** Whether its logged locks, if any, outlast it. */
    boolean mayBeRepeated = true;

    /** Empty before the validation. */
    List<RunWrites.CountedWrite> runWrites = List.of();

    /** Keeps its wait from causing needless conflicts. Null if it did not wait. */
    RecentKeys.@Nullable Pin snapshotPin;

    /** Runs while others get the locks for which it waits. Null until it is blocked. */
    @Nullable ServiceClock lockClock;

    long blockerTicket;
    boolean delayed;

    /** Set by the validation. */
    @Nullable CommitCost cost;

    /** The part of {@link #cost} without nodes, if that depends on the maps; otherwise null. */
    @Nullable CommitCost costWithoutNodes;

    /** The grant of its writer when its validation began. */
    Grant validatedGrant = Grant.NOTHING;

    long lastRenewalNanos = context.scheduler().getNanos();

    // The client's time in the request that finishes it, and when that request arrived.
    long clientMicros;
    long requestNanos = lastRenewalNanos;

    long expiryNanos;
    long maxExpiryNanos;

    PendingCommit(Vote header, ReceivedRequest request, Consumer<PrimaryReply> reply) {
      this.header = header;
      this.reply = reply;
      this.clientMicros = header.clientMicros();
      this.admission =
          new Admission(
              context, admissionQueue, request, header.commitId().clientId(), header.batch(), this);
    }

    boolean isWaiting() {
      return stage == Stage.QUEUED || stage == Stage.LOCKING || stage == Stage.LOCKED;
    }

    boolean isUndecided() {
      return isWaiting() || stage == Stage.VALIDATING || stage == Stage.LOGGING;
    }

    @Override
    public void onActive() {
      switch (stage) {
        case QUEUED -> acquireLocks();
        case LOCKED -> validate();
        case FINISHING -> proposeGranted();
        default -> throw new IllegalStateException("A vote was admitted in stage " + stage);
      }
    }

    @Override
    public void onRefused(Refused refusal) {
      end(refusal);
    }

    private void acquireLocks() {
      Reservations.Consumed reserved = reservations.consume(header.reservationId());
      if (reserved != null) {
        hasReservation = true;
        keyPin = reserved.keyPin();
      }
      if (handovers.deferVote(admission.getFootprint(), this::onHandoverEnded)) {
        if (reserved != null) {
          lockTable.release(reserved.locks());
        }
        suspendUnlessRefused();
      } else {
        stage = Stage.LOCKING;
        LockTable.Request request =
            new LockTable.Request(admission.getLocks(), false, this::onGranted, this::onBlocked);
        LockTable.Request lostLocks = loggedVotes.takeOverLocks(header, Votes.this::cancel);
        lockRequest = request;
        if (lostLocks != null) {
          hasReservation = true;
          lockTable.replace(lostLocks, request);
          if (reserved != null) {
            lockTable.release(reserved.locks());
          }
        } else if (reserved == null) {
          lockTable.acquire(request);
        } else {
          lockTable.replace(reserved.locks(), request);
        }
      }
      if (reserved != null) {
        reserved.spoolReleaser().run();
      }
    }

    private void onHandoverEnded(Optional<Refused> refusal) {
      if (stage == Stage.QUEUED) {
        refusal.ifPresentOrElse(this::end, admission::resume);
      }
    }

    /** A rejection is final with or without the locks, so a vote that has lost stops waiting. */
    private void onBlocked() {
      Footprint footprint = admission.findFootprint();
      PrimaryReply rejection =
          footprint == null ? null : conflictIndex.findEarlyRejection(footprint);
      if (rejection != null) {
        reject(rejection);
      } else if (isOverdueForLocks()) {
        context.counters().admission.shedCount.incrementAndGet();
        end(LoadShedding.createRefusal("contended objects", delayedVoteCounts.size()));
      } else if (suspendUnlessRefused() && !hasReservation) {
        Refused refusal = admission.findLockWaitRefusal(blockerTicket);
        if (refusal != null) {
          end(refusal);
        }
      }
    }

    /** Waiting for one long transaction is no overload, but being passed again and again is. */
    private boolean isOverdueForLocks() {
      long nowNanos = context.scheduler().getNanos();
      long ticket = Objects.requireNonNull(lockRequest).getBlockerTicket();
      if (lockClock == null) {
        lockClock = new ServiceClock(nowNanos);
      } else if (ticket != blockerTicket) {
        lockClock.recordService(nowNanos);
      }
      blockerTicket = ticket;
      long waitNanos = lockClock.getElapsedNanos();
      setDelayed(
          !hasReservation
              && admission.getFlow().isSheddable()
              && LoadShedding.isDelayed(waitNanos));
      return delayed
          && LoadShedding.isOverloaded(delayedVoteCounts.size())
          && LoadShedding.isOverdue(waitNanos, admission.getWork());
    }

    private void setDelayed(boolean isDelayed) {
      long clientId = header.commitId().clientId();
      int addedCount = isDelayed ? 1 : -1;
      if (isDelayed != delayed && delayedVoteCounts.addTo(clientId, addedCount) + addedCount == 0) {
        delayedVoteCounts.remove(clientId);
      }
      delayed = isDelayed;
    }

    /** A vote with a reservation is not refused, since it would lose its locks. */
    private boolean suspendUnlessRefused() {
      Refused refusal = hasReservation ? null : admission.findWaitRefusal();
      if (refusal != null) {
        end(refusal);
      } else {
        admission.suspend();
      }
      return refusal == null;
    }

    private void onGranted() {
      setDelayed(false);
      admission.endLockWait();
      stage = Stage.LOCKED;
      if (admission.isActive()) {
        validate();
      } else {
        admission.markLockHolder();
        admission.resume();
      }
    }

    private void validate() {
      stage = Stage.VALIDATING;
      validatedGrant = resolveGrant();
      long waitedNanos = getNanosSinceRenewal();
      Footprint footprint = admission.getFootprint();
      if (runWrites.isEmpty()) {
        runWrites = conflictIndex.getRunWrites().addWrites(footprint);
      }
      CommitCost requestCost =
          CommitCost.createFromVote(footprint, admission.getRequestHeapBytes());
      CommitCost bound =
          requestCost.addNodeBound(footprint.maps(), context.state().get().getFormatLevel());
      boolean countsNodes =
          !footprint.maps().isEmpty()
              && (bound == null
                  || context.limits().exceedsLeafLimit(bound)
                  || !resources.hasRoomForBound(bound)
                  || !admission.tryReserveNodeBound(bound.heapBytes() - requestCost.heapBytes()));
      conflictIndex.validate(
          footprint,
          countsNodes ? requestCost : Objects.requireNonNull(bound),
          countsNodes,
          verdict -> onValidated(verdict, requestCost, countsNodes, waitedNanos));
    }

    private void onValidated(
        ConflictIndex.Verdict verdict,
        CommitCost requestCost,
        boolean nodesCounted,
        long waitedNanos) {
      if (stage != Stage.VALIDATING) {
        // The term ended during a disk read, and the vote has been refused.
        return;
      }
      if (verdict.rejection() != null) {
        reject(verdict.rejection());
        return;
      }
      Refused tooLarge = context.limits().findRefusal(verdict.cost());
      if (tooLarge != null) {
        end(tooLarge);
        return;
      }
      stage = Stage.LOCKED;
      if (nodesCounted && !admission.tryResize(verdict.cost().heapBytes())) {
        admission.markLockHolder();
        admission.requeue();
        return;
      }
      cost = verdict.cost();
      costWithoutNodes = nodesCounted ? requestCost : null;
      Refused refusal = charge.admitCost(admission.getFootprint(), cost, requestCost);
      if (refusal != null) {
        end(refusal);
      } else if (header.finish()) {
        propose();
      } else {
        grant(waitedNanos);
      }
    }

    /** Ends a waiting vote. It was never proposed, so its client may repeat it. */
    void withdraw() {
      end(new Refused(ErrorCode.VOTE_EXPIRED, "The vote was withdrawn while it waited"));
    }

    long getNanosSinceRenewal() {
      return context.scheduler().getNanos() - lastRenewalNanos;
    }

    private void reject(PrimaryReply rejection) {
      mayBeRepeated = false;
      if (rejection instanceof Conflict conflict) {
        context.counters().conflicts.increment();
        context.counters().cacheFaults.add(conflict.cacheFault() ? 1 : 0);
        context.conflicts().recordConflict(conflict, header.label());
      }
      if (rejection instanceof Refused refused
          && (refused.code() == ErrorCode.INVALID_REQUEST
              || refused.code() == ErrorCode.DANGLING_REFERENCE)) {
        // A deposed primary does not know the OIDs and objects that its successor has created.
        Consumer<PrimaryReply> voteReply = reply;
        proposer.propose(
            Command.Confirm.TERM_ONLY,
            CommitCoordinator.whenApplied(() -> voteReply.accept(refused), voteReply));
        release();
      } else if (rejection instanceof Conflict conflict
          && reservations.reservesAny(conflict.oids())) {
        end(conflict.toContended());
      } else {
        end(rejection);
      }
    }

    private void grant(long waitedNanos) {
      // Otherwise each queued vote of a client that has gone would hold the locks for a full
      // timeout in turn. A client that still waits votes again.
      if (waitedNanos > waitTimeoutNanos / 2) {
        end(
            new Refused(
                ErrorCode.VOTE_EXPIRED,
                "The vote waited %s ms for its locks without a renewal"
                    .formatted(TimeUnit.NANOSECONDS.toMillis(waitedNanos))));
        return;
      }
      LoggedLocks locks = loggedVotes.selectLocks(header, admission);
      if (!suspendUnlessRefused()) {
        return;
      }
      stage = Stage.LOGGING;
      if (locks == null) {
        completeGrant();
      } else {
        loggedVotes.logLocks(locks, this::completeGrant);
      }
    }

    private void completeGrant() {
      if (stage != Stage.LOGGING) {
        return;
      }
      stage = Stage.GRANTED;
      long nowNanos = context.scheduler().getNanos();
      maxExpiryNanos = nowNanos + Limits.MAX_VOTE_DURATION.toNanos();
      Voted voted = restartTimeout();
      scheduleExpiry(header.commitId(), expiryNanos - nowNanos);
      reply.accept(voted);
    }

    Voted restartTimeout() {
      long nowNanos = context.scheduler().getNanos();
      long timeoutNanos =
          Math.clamp(maxExpiryNanos - nowNanos, 0, context.settings().voteTimeout().toNanos());
      expiryNanos = nowNanos + timeoutNanos;
      return new Voted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    }

    void acceptFinish(long finishClientMicros, Consumer<PrimaryReply> finishReply) {
      stage = Stage.FINISHING;
      reply = finishReply;
      clientMicros = finishClientMicros;
      requestNanos = context.scheduler().getNanos();
      admission.markLockHolder();
      admission.resumeGranted(Objects.requireNonNull(cost).heapBytes());
    }

    /** Writers of other keys may have divided the vote's keys among many more leaves. */
    private void proposeGranted() {
      if (costWithoutNodes == null) {
        propose();
      } else {
        conflictIndex.recountNodes(admission.getFootprint(), costWithoutNodes, this::onRecounted);
      }
    }

    /** A finish fails only if apply cannot do with less, so the spillable bytes do not count. */
    private void onRecounted(ConflictIndex.Verdict verdict) {
      if (stage != Stage.FINISHING) {
        return;
      }
      CommitCost minimum = verdict.cost().withoutSpillableBytes();
      PrimaryReply refusal =
          verdict.rejection() != null ? verdict.rejection() : context.limits().findRefusal(minimum);
      if (refusal != null) {
        end(refusal);
      } else if (admission.tryResize(minimum.heapBytes())) {
        cost = verdict.cost();
        propose();
      } else {
        admission.requeue();
      }
    }

    private Grant resolveGrant() {
      return GrantValidation.resolveGrant(header, context.validation().accessPolicies());
    }

    private void propose() {
      // A client that votes again gets the refusal that applies, if any.
      if (!resolveGrant().includesGrant(validatedGrant)) {
        end(new Refused(ErrorCode.VOTE_EXPIRED, "The writer has lost a right since the vote"));
        return;
      }
      stage = Stage.PROPOSED;
      Footprint footprint = admission.getFootprint();
      Vote vote = footprint.vote();
      if (footprint.loggedWrites().isEmpty()) {
        // Read checks alone change nothing, but they hold only if this is still the primary.
        onLogged();
        proposer.propose(Command.Confirm.TERM_ONLY, this);
        return;
      }
      proposer.proposeCommit(
          admission.getFlow(),
          Objects.requireNonNull(cost).computeWork(footprint),
          vote.commitId(),
          admission.selectLoggedWrites(),
          footprint
              .createRecord()
              .withClientMicros(context.clock().computeClientMicros(clientMicros, requestNanos)),
          this);
    }

    @Override
    public void onLogged() {
      admission.recordLogged();
      charge.recordLogged(admission.getFootprint());
    }

    @Override
    public void onAppended(long tid) {
      lockTable.markLogged(Objects.requireNonNull(lockRequest), tid);
    }

    @Override
    public void onShed(Refused refusal) {
      end(refusal);
    }

    @Override
    public void onApplied(long tid) {
      charge.recordApplied();
      Footprint footprint = admission.getFootprint();
      if (footprint.loggedWrites().isEmpty()) {
        end(new Saved(context.state().get().getLastTid()));
      } else if (tid == 0) {
        end(new Refused(ErrorCode.NOT_SAVED, "The commit ID was fenced or had expired"));
      } else {
        conflictIndex.recordCommit(footprint, tid);
        context.conflicts().recordCommit(tid, header.label());
        end(new Saved(tid));
      }
    }

    @Override
    public void onAbandoned(boolean appended) {
      reply.accept(appended ? new OutcomeUnknown() : CommitCoordinator.DEPOSED);
    }

    private void end(PrimaryReply outcome) {
      mayBeRepeated &= !(outcome instanceof Saved);
      reply.accept(outcome);
      release();
    }

    /** The locks leave the table before their bytes are freed. */
    void release() {
      stage = Stage.ENDED;
      setDelayed(false);
      commits.remove(header.commitId());
      earlyVotes.remove(this);
      charge.release();
      conflictIndex.getRunWrites().removeWrites(runWrites);
      runWrites = List.of();
      conflictIndex.getRecentKeys().unpin(keyPin);
      conflictIndex.getRecentKeys().unpin(snapshotPin);
      if (lockRequest != null) {
        loggedVotes.endVote(header, lockRequest, mayBeRepeated);
      }
      admission.release();
    }
  }

  /** The timer holds only the ID, so that a finished commit's bytes are freed at once. */
  private void scheduleExpiry(CommitId commitId, long delayNanos) {
    context.scheduler().schedule(delayNanos, () -> expireIfDue(commitId));
  }

  /** {@code sequence} tells the vote from a later one with the same ID. */
  private void scheduleWaitExpiry(CommitId commitId, long sequence, long delayNanos) {
    context.scheduler().schedule(delayNanos, () -> expireWaitIfDue(commitId, sequence));
  }

  /** A waiting vote delays later ones, so it lasts only while its client renews it (F4). */
  private void expireWaitIfDue(CommitId commitId, long sequence) {
    PendingCommit commit = commits.get(commitId);
    if (commit == null || commit.sequence != sequence || !commit.isUndecided()) {
      return;
    }
    long remainingNanos = waitTimeoutNanos - commit.getNanosSinceRenewal();
    if (remainingNanos <= 0 && commit.isWaiting()) {
      commit.withdraw();
    } else {
      scheduleWaitExpiry(
          commitId, sequence, remainingNanos > 0 ? remainingNanos : waitTimeoutNanos);
    }
  }

  private void expireIfDue(CommitId commitId) {
    PendingCommit commit = commits.get(commitId);
    if (commit == null || commit.stage != Stage.GRANTED) {
      return;
    }
    long remainingNanos = commit.expiryNanos - context.scheduler().getNanos();
    if (remainingNanos > 0) {
      scheduleExpiry(commitId, remainingNanos);
    } else {
      commit.mayBeRepeated &= commit.expiryNanos != commit.maxExpiryNanos;
      commit.release();
    }
  }
}
