package dev.tidemark.client.commit;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.PendingFills;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.Refusals;
import dev.tidemark.client.session.Session;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends a finish, alone or with its vote, and finds its outcome (I6, P7).
 *
 * <p>A finish is sent again only after a refusal. After any break only an {@link OutcomeQuery}
 * decides. A commit that is then definitely not saved votes again under a new ID, unless its caller
 * relies on the ID of an earlier vote.
 */
public final class CommitOperation extends Operation<Long> implements Link.ReplyHandler {
  /** A larger commit would displace too much of the cache, so its versions are not installed. */
  private static final int MAX_INSTALLED_WRITES = 16_384;

  private static final int INSTALLS_PER_SLICE = 16;

  /** Whether a commit votes again after the primary has lost or refused its vote. */
  public enum Repetition {
    NEVER,
    SAME_ID,
    ANY_ID
  }

  /** A finish that is on the wire and unanswered. */
  private record Attempt(Link link, long requestId, PendingFills.Fill[] fills) {}

  private final CommitRequest request;
  private final boolean twoPhase;
  private final Repetition repetition;
  private long lastVoteNanos;
  private @Nullable Attempt attempt;

  /** The ID of the earlier vote, until it is fenced. */
  private @Nullable CommitId votedId;

  /** Whether the next attempt must include the vote, because the primary holds none. */
  private boolean voteNeeded;

  /** From just before a finish is sent, until it is known not to be saved. */
  private @Nullable CommitId unresolvedId;

  /** The start of the last attempt, or the last progress of its upload. */
  private long sendNanos;

  /** Set once the commit is acknowledged; from then on nothing can fail the operation. */
  private long savedTid;

  /** Finishes the vote {@code votedId}, or votes and finishes in one message if it is null. */
  public CommitOperation(
      Session session, CommitRequest request, @Nullable CommitId votedId, Repetition repetition) {
    super(session, session.options.unavailableTimeout());
    this.request = request;
    this.votedId = votedId;
    this.twoPhase = votedId != null;
    this.voteNeeded = votedId == null;
    this.repetition = repetition;
    this.lastVoteNanos = deadlineNanos;
  }

  @Override
  public void start(Link link) {
    if (failIfEnded(request.point().generation())) {
      return;
    }
    ConflictException conflict = voteNeeded ? request.findKnownConflict(session) : null;
    if (conflict != null) {
      failWithConflict(conflict);
      return;
    }
    CommitId commitId = votedId == null ? request.createCommitId(this) : votedId;
    if (commitId == null) {
      return;
    }
    PendingFills.Fill[] fills = registerFills(link);
    unresolvedId = commitId;
    sendNanos = session.getNanos();
    long wallMicros = session.getWallMicros();
    long requestId =
        link.sendRequest(
            voteNeeded
                ? request.toVote(commitId, true, wallMicros)
                : new Finish(commitId, wallMicros),
            this);
    if (voteNeeded) {
      link.lockWaits.addRequest(requestId, () -> new RenewVote(commitId, isOverdue()), this);
    }
    attempt = new Attempt(link, requestId, fills);
    deadlineNanos = computeReplyDeadlineNanos();
  }

  @Override
  protected void restartTimeout() {
    lastVoteNanos = session.getNanos() + session.options.unavailableTimeout().toNanos();
    if (attempt == null) {
      super.restartTimeout();
    } else {
      sendNanos = session.getNanos();
      deadlineNanos = computeReplyDeadlineNanos();
    }
  }

  /** An answer that is this late is not coming; the other half is left for the outcome query. */
  private long computeReplyDeadlineNanos() {
    return sendNanos + session.options.commitTimeout().toNanos() / 2;
  }

  @Override
  public LockRequests.@Nullable Kind getLockRequestKind() {
    return twoPhase ? null : request.getLockRequestKind();
  }

  @Override
  public boolean onReply(Message reply) {
    switch (reply) {
      case Saved saved -> {
        savedTid = saved.tid();
        installWrites(0);
      }
      case Fetched current -> {
        request.installVersions(session, Objects.requireNonNull(attempt).link(), current);
        return false;
      }
      case Conflict conflict -> {
        unresolvedId = null;
        endAttempt();
        failWithConflict(request.reportConflict(session, conflict));
      }
      case Refused refused -> {
        endAttempt();
        handleNotSaved(refused);
      }
      case OutcomeUnknown _ -> queryOutcome();
      default -> throw new ProtocolViolation(reply);
    }
    return true;
  }

  @Override
  public void onLinkLost() {
    if (attempt != null) {
      queryOutcome();
    }
  }

  @Override
  public void onSessionStopped(RuntimeException cause) {
    if (savedTid != 0) {
      completeSaved(savedTid);
    } else if (unresolvedId != null) {
      fail(new CommitOutcomeUnknownException(unresolvedId, String.valueOf(cause.getMessage())));
    } else {
      super.onSessionStopped(cause);
    }
  }

  @Override
  public void onSessionRestarted(RuntimeException cause) {
    if (savedTid == 0 && unresolvedId != null) {
      startOutcomeQuery();
    } else {
      onSessionStopped(cause);
    }
  }

  @Override
  public void onDeadline() {
    if (savedTid != 0) {
      return;
    }
    if (attempt != null) {
      attempt.link().forgetRequest(attempt.requestId());
      queryOutcome();
    } else if (unresolvedId == null) {
      super.onDeadline();
    }
  }

  private void queryOutcome() {
    endAttempt();
    startOutcomeQuery();
  }

  private void startOutcomeQuery() {
    attempt = null;
    OutcomeQuery query = new OutcomeQuery(session, Objects.requireNonNull(unresolvedId));
    query.deadlineNanos = sendNanos + session.options.commitTimeout().toNanos();
    session.runWhenComplete(query.result, this::acceptOutcome);
    session.startOperation(query);
    // The query now owns the deadline and the answer to a stopped session.
    session.operations.remove(this);
  }

  private void acceptOutcome(@Nullable OptionalLong tid, @Nullable Throwable failure) {
    if (tid == null) {
      result.completeExceptionally(failure);
    } else if (tid.isPresent()) {
      completeSaved(tid.getAsLong());
    } else {
      session.operations.track(this);
      handleNotSaved(new Refused(ErrorCode.NOT_SAVED, "the commit was interrupted and not saved"));
    }
  }

  private void handleNotSaved(Refused refused) {
    unresolvedId = null;
    deadlineNanos = lastVoteNanos;
    if (refused.code() == ErrorCode.NOT_SAVED) {
      votedId = null;
    }
    voteNeeded |= votedId == null || refused.code() == ErrorCode.VOTE_EXPIRED;
    boolean retryAllowed =
        switch (repetition) {
          case NEVER -> !voteNeeded;
          case SAME_ID -> votedId != null;
          case ANY_ID -> true;
        };
    if (retryAllowed && !isOverdue()) {
      handleRefusal(refused);
    } else {
      fail(Refusals.toException(refused));
    }
  }

  private boolean isOverdue() {
    return session.getNanos() - lastVoteNanos >= 0;
  }

  /** A successful vote has promised that there is no conflict, so a finish reports the loss. */
  private void failWithConflict(ConflictException conflict) {
    fail(
        twoPhase
            ? new UnavailableException(
                "The vote expired or was lost, and could not be repeated. " + conflict.getMessage())
            : conflict);
  }

  private void completeSaved(long tid) {
    session.counters.commits.increment();
    complete(tid);
  }

  private PendingFills.Fill[] registerFills(Link link) {
    int writeCount = request.writes().size();
    boolean installed = request.cacheAdmission() && writeCount <= MAX_INSTALLED_WRITES;
    PendingFills.Fill[] fills = new PendingFills.Fill[installed ? writeCount : 0];
    for (int index = 0; index < fills.length; index++) {
      fills[index] = new PendingFills.Fill(request.writes().get(index).oid());
      link.fills.register(fills[index]);
    }
    return fills;
  }

  /**
   * Installs in slices, between which other clients of the event loop are served. The fills go on
   * collecting invalidations meanwhile, but only while their connection lasts (I3, I5).
   */
  private void installWrites(int startIndex) {
    Attempt saved = Objects.requireNonNull(attempt);
    PendingFills.Fill[] fills = saved.fills();
    int endIndex =
        session.isCurrent(saved.link())
            ? Math.min(fills.length, startIndex + INSTALLS_PER_SLICE)
            : startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      Write write = request.writes().get(index);
      session.cache.install(
          new Version(write.oid(), savedTid, fills[index].findEndTid(savedTid), write.envelope()));
    }
    if (endIndex > startIndex && endIndex < fills.length) {
      session.schedule(0, () -> installWrites(endIndex));
    } else {
      endAttempt();
      completeSaved(savedTid);
    }
  }

  private void endAttempt() {
    Attempt ended = Objects.requireNonNull(attempt);
    attempt = null;
    for (PendingFills.Fill fill : ended.fills()) {
      ended.link().fills.unregister(fill);
    }
  }
}
