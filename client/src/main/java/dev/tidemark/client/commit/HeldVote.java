package dev.tidemark.client.commit;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.Session;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Voted;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a granted vote's locks until its finish or abort: it renews the vote on whichever
 * connection serves, and repeats it if the primary has lost it. At most one renewal or repetition
 * is in flight. Confined to the session's scheduler.
 *
 * <p>The commit ID never changes, so a caller that recorded it after the vote can always resolve
 * the outcome. Reusing it is safe because no finish has been sent.
 */
public final class HeldVote implements Link.ReplyHandler {
  private static final int RENEWALS_PER_TIMEOUT = 4;

  public final CommitId commitId;
  private final Session session;
  private final long endNanos;

  /** Null once the vote is released, so that a pending timer does not retain its bytes. */
  private @Nullable CommitRequest request;

  private Link link;
  private long renewalIntervalNanos;
  private @Nullable VoteOperation pendingRepetition;
  private Runnable afterRepetition = () -> {};

  private HeldVote(Session session, CommitRequest request, VoteOperation.Grant grant) {
    this.session = session;
    this.request = request;
    this.commitId = grant.commitId();
    this.link = grant.link();
    this.endNanos = session.getNanos() + Limits.MAX_VOTE_DURATION.toNanos();
  }

  public static HeldVote startRenewing(
      Session session, CommitRequest request, VoteOperation.Grant grant) {
    HeldVote vote = new HeldVote(session, request, grant);
    vote.acceptGrant(grant);
    vote.scheduleRenewal();
    return vote;
  }

  /** Stops renewing, and runs {@code action} once no repetition is in flight for it to overtake. */
  public void stopRenewing(Runnable action) {
    request = null;
    afterRepetition =
        () -> {
          link.removeGrantedVote(commitId);
          action.run();
        };
    if (!isRepeating()) {
      afterRepetition.run();
    }
  }

  public boolean isRepeating() {
    return pendingRepetition != null;
  }

  /** Releases the locks, or withdraws a repetition. Without a connection they expire. */
  public void abort() {
    stopRenewing(
        () -> {
          Link servingLink = session.isCurrent(link) ? link : session.getServingLink();
          if (servingLink != null) {
            servingLink.sendAndForget(new Abort(commitId));
          }
        });
    if (pendingRepetition != null) {
      pendingRepetition.fail(new CancellationException());
    }
  }

  @Override
  public boolean onReply(Message reply) {
    switch (reply) {
      case Refused refused when refused.code() == ErrorCode.VOTE_EXPIRED -> repeatVote();
      case Voted _, Refused _ -> scheduleRenewal();
      default -> throw new ProtocolViolation(reply);
    }
    return true;
  }

  @Override
  public void onLinkLost() {
    scheduleRenewal();
  }

  private void acceptGrant(VoteOperation.Grant grant) {
    link.removeGrantedVote(commitId);
    link = grant.link();
    link.addGrantedVote(commitId);
    renewalIntervalNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.max(1, grant.timeoutMillis() / RENEWALS_PER_TIMEOUT));
  }

  /** Returns the request while its vote is to be kept, and otherwise null. */
  private @Nullable CommitRequest findActiveRequest() {
    return request != null
            && session.getNanos() - endNanos < 0
            && request.point().generation().getEndCause() == null
        ? request
        : null;
  }

  private void scheduleRenewal() {
    if (findActiveRequest() != null) {
      session.schedule(renewalIntervalNanos, this::sendRenewal);
    }
  }

  private void sendRenewal() {
    Link servingLink = session.getServingLink();
    if (servingLink != null && findActiveRequest() != null) {
      servingLink.sendRequest(new RenewVote(commitId), this);
    } else {
      scheduleRenewal();
    }
  }

  /** After a conflict the renewals end, and the finish meets the same conflict. */
  private void repeatVote() {
    CommitRequest active = findActiveRequest();
    if (active == null) {
      return;
    }
    VoteOperation repetition = new VoteOperation(session, active, commitId);
    pendingRepetition = repetition;
    session.runWhenComplete(
        repetition.result,
        (grant, failure) -> {
          pendingRepetition = null;
          if (grant != null) {
            acceptGrant(grant);
          }
          if (grant != null || failure instanceof UnavailableException) {
            scheduleRenewal();
          }
          afterRepetition.run();
        });
    session.startOperation(repetition);
  }
}
