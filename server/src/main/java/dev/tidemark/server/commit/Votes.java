package dev.tidemark.server.commit;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.server.commit.admission.FlowKey;
import dev.tidemark.server.state.Command;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes each commit of one term through vote and finish. The commit scheduler owns it.
 *
 * <pre>
 * waiting for locks -&gt; validated -&gt; granted -&gt; finishing -&gt; applied
 * |                      |             |
 * withdrawn              rejected      aborted or expired
 * </pre>
 *
 * <p>A finishing commit keeps its locks until it is applied. A validation therefore always finds
 * the real current TIDs of its objects in the store, however many commits are in flight.
 */
final class Votes {
  /** A vote waits this long for locks before it yields its reserved upload permit. */
  private static final long PERMIT_YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<CommitId, PendingCommit> commits = new LinkedHashMap<>();
  private final ConflictIndex conflictIndex;
  private final LockTable lockTable;
  private final MapHandovers handovers;
  private final Reservations reservations;
  private final CommitContext context;
  private final Proposer proposer;
  private final VoteResources resources;
  private final long waitTimeoutNanos;
  private long voteCount;

  Votes(
      CommitContext context,
      Proposer proposer,
      DiskBudget diskBudget,
      OidBudget oidBudget,
      IndexPageBudget indexPageBudget,
      CommitMemory memory) {
    this.resources = new VoteResources(context, diskBudget, oidBudget, indexPageBudget, memory);
    this.context = context;
    this.proposer = proposer;
    this.waitTimeoutNanos =
        Math.max(
            context.settings().voteTimeout().toNanos(), Limits.MIN_LOCK_WAIT_TIMEOUT.toNanos());
    this.conflictIndex = new ConflictIndex(context);
    this.lockTable = conflictIndex.getLockTable();
    this.handovers = new MapHandovers(context, conflictIndex, this::vote);
    this.reservations =
        new Reservations(
            lockTable,
            conflictIndex.getRecentKeys(),
            memory,
            context.scheduler(),
            context.settings().reservationTimeout(),
            () -> context.state().get().getLastTid(),
            context.environment().store()::getCurrentTid);
  }

  /** Prepares for the first vote, once the term's epoch is applied at {@code epochTid}. */
  void startAfter(long epochTid) {
    conflictIndex.startAfter(epochTid);
  }

  void reserve(Reserve request, ReservedLocks locks, Consumer<PrimaryReply> reply) {
    reservations.reserve(request, locks, reply);
    if (request.uploadBytes() > 0 && reservations.isReservedUploadWaiting()) {
      refuseBlockedVotes(PendingCommit::findPermitRefusal);
    }
  }

  void renewReservation(long reservationId, Consumer<PrimaryReply> reply) {
    reservations.renew(reservationId, reply);
  }

  void vote(Footprint footprint, Consumer<PrimaryReply> reply) {
    Vote vote = footprint.vote();
    PendingCommit earlier = commits.get(vote.commitId());
    if (earlier != null) {
      // The client repeats a vote whose reply it lost, or that still waits.
      if (vote.finish()) {
        finish(vote.commitId(), vote.clientMicros(), reply);
      } else {
        renew(vote.commitId(), reply);
      }
      return;
    }
    Reservations.Consumed reserved = reservations.consume(vote.reservationId());
    PendingCommit commit = new PendingCommit(footprint, reserved, reply);
    // Before its locks take memory. A vote with a reservation is never refused here.
    Refused refusal = commit.charge.admitHeap(commit.charge.getCostWithoutNodes().heapBytes());
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    if (reserved != null && resources.isHeapOvercommitted()) {
      refuseBlockedVotes(other -> other.charge.findExcessRefusal());
    }
    commits.put(vote.commitId(), commit);
    if (commit.awaitHandover()) {
      if (reserved != null) {
        lockTable.release(reserved.locks());
      }
    } else if (reserved == null) {
      lockTable.acquire(commit.locks);
    } else {
      lockTable.replace(reserved.locks(), commit.locks);
    }
  }

  /** Frees memory for a vote with a reservation. The clients retry. */
  private void refuseBlockedVotes(Function<PendingCommit, @Nullable Refused> refusals) {
    for (PendingCommit commit : List.copyOf(commits.values())) {
      Refused refusal = commit.blocked ? refusals.apply(commit) : null;
      if (refusal != null) {
        commit.end(refusal);
      }
    }
  }

  void renew(CommitId commitId, Consumer<PrimaryReply> reply) {
    PendingCommit commit = commits.get(commitId);
    if (commit != null) {
      commit.lastRenewalNanos = context.scheduler().getNanos();
    }
    reply.accept(
        commit != null && commit.stage == Stage.GRANTED
            ? commit.restartTimeout()
            : createExpiryRefusal());
  }

  void finish(CommitId commitId, long clientMicros, Consumer<PrimaryReply> reply) {
    PendingCommit commit = commits.get(commitId);
    if (commit == null) {
      reply.accept(createExpiryRefusal());
    } else if (commit.leaveGranted()) {
      commit.reply = reply;
      commit.finish(clientMicros, context.scheduler().getNanos());
    } else {
      reply.accept(new OutcomeUnknown());
    }
  }

  /** Ends a granted or waiting vote. One that is being validated or finished ends by itself. */
  void abort(CommitId commitId) {
    PendingCommit commit = commits.get(commitId);
    if (commit != null && commit.leaveGranted()) {
      commit.release();
    } else if (commit != null && commit.blocked) {
      commit.withdraw();
    }
  }

  /** Refuses the waiting requests. The proposer answers the finishing commits. */
  void close(Refused refusal) {
    reservations.close(refusal);
    handovers.close();
    for (PendingCommit commit : commits.values()) {
      if (commit.stage == Stage.WAITING) {
        commit.reply.accept(refusal);
      }
    }
    commits.clear();
  }

  private enum Stage {
    WAITING,
    GRANTED,
    FINISHING
  }

  private final class PendingCommit implements Proposer.CommitCompletion {
    final long sequence = ++voteCount;
    final Vote vote;
    final Footprint footprint;
    final VoteResources.Charge charge;
    final LockTable.Request locks;
    final RecentKeys.@Nullable Pin keyPin;
    final long receivedNanos = context.scheduler().getNanos();
    long lastRenewalNanos = receivedNanos;
    Consumer<PrimaryReply> reply;
    Stage stage = Stage.WAITING;
    boolean blocked;
    long work;
    long expiryNanos;
    long maxExpiryNanos;

    PendingCommit(
        Footprint footprint,
        Reservations.@Nullable Consumed reserved,
        Consumer<PrimaryReply> reply) {
      this.vote = footprint.vote();
      this.footprint = footprint;
      this.charge = resources.createCharge(footprint, reserved != null);
      this.reply = reply;
      this.keyPin = reserved == null ? null : reserved.keyPin();
      this.locks =
          new LockTable.Request(footprint.locks(), false, this::onGranted, this::onBlocked);
    }

    /** Returns whether the vote waits, without locks, until the servers own one of its maps. */
    boolean awaitHandover() {
      return handovers.deferVote(
          footprint,
          refusal -> {
            if (refusal.isPresent()) {
              removeCommit();
              reply.accept(refusal.get());
            } else if (!awaitHandover()) {
              lockTable.acquire(locks);
            }
          });
    }

    private void onGranted() {
      long waitedNanos = getNanosSinceRenewal();
      blocked = false;
      charge.endWait();
      CommitCost bound = charge.findAdmissibleBound();
      conflictIndex.validate(
          footprint,
          bound == null ? charge.getCostWithoutNodes() : bound,
          bound == null,
          verdict -> onValidated(verdict, bound == null, waitedNanos));
    }

    private void onValidated(
        ConflictIndex.Verdict verdict, boolean nodesCounted, long waitedNanos) {
      if (!equals(commits.get(vote.commitId()))) {
        // The term ended during a disk read, and the vote has been refused.
        return;
      }
      if (verdict.rejection() != null) {
        reject(verdict.rejection());
        return;
      }
      work = verdict.cost().computeWork(footprint);
      Refused refusal = charge.admitCost(verdict.cost(), nodesCounted);
      if (refusal != null) {
        end(refusal);
      } else if (vote.finish()) {
        finish(vote.clientMicros(), receivedNanos);
      } else {
        grant(waitedNanos);
      }
    }

    /** A rejection is final with or without the locks, so a vote that has lost stops waiting. */
    private void onBlocked() {
      PrimaryReply rejection = conflictIndex.findEarlyRejection(footprint);
      if (rejection != null) {
        reject(rejection);
        return;
      }
      Refused refusal = findPermitRefusal();
      refusal = refusal != null ? refusal : charge.startWait();
      if (refusal != null) {
        end(refusal);
      } else if (!blocked) {
        scheduleWaitExpiry(vote.commitId(), sequence, waitTimeoutNanos);
        if (charge.hasReservedPermit()) {
          long uploadBytes = ReceivedRequest.computeLimitedBytes(vote);
          schedulePermitYield(vote.commitId(), sequence, uploadBytes);
        }
      }
      blocked = refusal == null;
    }

    /** Returns a refusal if the holder of its locks may be waiting for its upload permit. */
    @Nullable Refused findPermitRefusal() {
      return charge.isOversizedWithoutReservation() && reservations.isReservedUploadWaiting()
          ? createPermitRefusal()
          : null;
    }

    /** Ends a vote that waits for locks. It was never proposed, so its client may repeat it. */
    void withdraw() {
      end(new Refused(ErrorCode.VOTE_EXPIRED, "The vote was withdrawn while it waited for locks"));
    }

    long getNanosSinceRenewal() {
      return context.scheduler().getNanos() - lastRenewalNanos;
    }

    private void reject(PrimaryReply rejection) {
      if (rejection instanceof Conflict conflict) {
        context.counters().conflicts.increment();
        context.counters().cacheFaults.add(conflict.cacheFault() ? 1 : 0);
        context.conflicts().recordConflict(conflict, vote.label());
      }
      if (rejection instanceof Refused refused
          && (refused.code() == ErrorCode.INVALID_REQUEST
              || refused.code() == ErrorCode.DANGLING_REFERENCE)) {
        // A deposed primary does not know the OIDs and objects that its successor has created.
        proposer.propose(
            Command.Confirm.TERM_ONLY,
            CommitCoordinator.whenApplied(() -> reply.accept(refused), reply));
        release();
      } else {
        end(rejection);
      }
    }

    private void grant(long waitedNanos) {
      Refused overloaded = charge.findGrantRefusal();
      if (overloaded != null) {
        end(overloaded);
        return;
      }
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
      stage = Stage.GRANTED;
      charge.startGrant();
      long nowNanos = context.scheduler().getNanos();
      maxExpiryNanos = nowNanos + Limits.MAX_VOTE_DURATION.toNanos();
      Voted voted = restartTimeout();
      scheduleExpiry(vote.commitId(), expiryNanos - nowNanos);
      reply.accept(voted);
    }

    Voted restartTimeout() {
      long nowNanos = context.scheduler().getNanos();
      long timeoutNanos =
          Math.clamp(maxExpiryNanos - nowNanos, 0, context.settings().voteTimeout().toNanos());
      expiryNanos = nowNanos + timeoutNanos;
      return new Voted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    }

    boolean leaveGranted() {
      if (stage != Stage.GRANTED) {
        return false;
      }
      stage = Stage.FINISHING;
      charge.endGrant();
      return true;
    }

    void finish(long clientMicros, long requestNanos) {
      stage = Stage.FINISHING;
      if (footprint.loggedWrites().isEmpty()) {
        charge.recordProposed();
        // Read checks alone change nothing, but they hold only if this is still the primary.
        proposer.propose(Command.Confirm.TERM_ONLY, this);
      } else {
        FlowKey flow = new FlowKey(vote.commitId().clientId(), vote.batch(), work > 1000, false);
        charge.recordProposed();
        proposer.proposeCommit(
            keyPin != null || !vote.finish() ? flow.toLockHolder() : flow,
            work,
            vote.commitId(),
            footprint.loggedWrites(),
            CommitRecord.EMPTY
                .withClientName(vote.clientName())
                .withClientMicros(context.clock().computeClientMicros(clientMicros, requestNanos))
                .withLabel(vote.label())
                .withMetadata(vote.metadata())
                .withAddedReferences(vote.addedReferences()),
            this);
      }
    }

    @Override
    public void onLogged() {}

    @Override
    public void onShed(Refused refusal) {
      charge.recordShed();
      end(refusal);
    }

    @Override
    public void onApplied(long tid) {
      charge.recordApplied();
      if (footprint.loggedWrites().isEmpty()) {
        end(new Saved(context.state().get().getLastTid()));
      } else if (tid == 0) {
        end(new Refused(ErrorCode.NOT_SAVED, "The commit ID was fenced or had expired"));
      } else {
        conflictIndex.recordCommit(footprint, tid);
        context.conflicts().recordCommit(tid, vote.label());
        end(new Saved(tid));
      }
    }

    @Override
    public void onAbandoned(boolean appended) {
      reply.accept(appended ? new OutcomeUnknown() : CommitCoordinator.DEPOSED);
    }

    private void end(PrimaryReply outcome) {
      reply.accept(outcome);
      release();
    }

    void release() {
      removeCommit();
      lockTable.release(locks);
    }

    private void removeCommit() {
      commits.remove(vote.commitId());
      blocked = false;
      charge.releaseMemory();
      conflictIndex.getRecentKeys().unpin(keyPin);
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

  /** A waiting vote delays later ones, so it lasts only while its client renews it. */
  private void expireWaitIfDue(CommitId commitId, long sequence) {
    PendingCommit commit = findBlockedCommit(commitId, sequence);
    if (commit == null) {
      return;
    }
    long remainingNanos = waitTimeoutNanos - commit.getNanosSinceRenewal();
    if (remainingNanos > 0) {
      scheduleWaitExpiry(commitId, sequence, remainingNanos);
    } else {
      commit.withdraw();
    }
  }

  /**
   * A vote may need locks beyond its reservation, whose holder may be waiting for its upload
   * permit. The refusal is delayed because it also ends the priority of the vote's reserved locks.
   */
  private void schedulePermitYield(CommitId commitId, long sequence, long uploadBytes) {
    context
        .scheduler()
        .schedule(PERMIT_YIELD_NANOS, () -> yieldPermitIfNeeded(commitId, sequence, uploadBytes));
  }

  private void yieldPermitIfNeeded(CommitId commitId, long sequence, long uploadBytes) {
    PendingCommit commit = findBlockedCommit(commitId, sequence);
    if (commit == null) {
      return;
    }
    // A granted vote needs no upload permit, so waiting for one is not a deadlock.
    if (reservations.hasReservedUploadBehind(uploadBytes)
        && !lockTable.isReservingBehindGrantedVote(commit.locks)) {
      commit.end(createPermitRefusal());
    } else {
      schedulePermitYield(commitId, sequence, uploadBytes);
    }
  }

  private @Nullable PendingCommit findBlockedCommit(CommitId commitId, long sequence) {
    PendingCommit commit = commits.get(commitId);
    return commit != null && commit.sequence == sequence && commit.blocked ? commit : null;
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
      abort(commitId);
    }
  }

  private Refused createPermitRefusal() {
    context.counters().overloadRefusals.increment();
    return new Refused(
        ErrorCode.OVERLOADED, "A large commit with a reservation needs this vote's memory");
  }

  private Refused createExpiryRefusal() {
    return new Refused(
        ErrorCode.VOTE_EXPIRED,
        "The vote was not renewed for %s ms, was older than %s s, or its primary was replaced"
            .formatted(
                context.settings().voteTimeout().toMillis(), Limits.MAX_VOTE_DURATION.toSeconds()));
  }
}
