package dev.tidemark.client.core;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Voted;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The first phase of a two-phase commit. It saves nothing, so any failure allows a new vote. */
final class VoteOperation extends Operation<VoteOperation.Grant> implements Link.ReplyHandler {
  /** A vote, which can be finished or aborted only on the connection that carried it. */
  record Grant(Link link, CommitId commitId, CommitRequest request) {
    void abort() {
      link.removeGrantedVote(commitId);
      link.sendAndForget(new Abort(commitId));
    }
  }

  private final CommitRequest request;
  private @Nullable Grant pending;

  VoteOperation(Session session, CommitRequest request) {
    super(session, session.options.unavailableTimeout());
    this.request = request;
  }

  @Override
  void start(Link link) {
    if (!failIfEnded(request.point().generation())) {
      pending = new Grant(link, session.createCommitId(), request);
      link.sendRequest(request.toVote(pending.commitId(), false), this);
    }
  }

  @Override
  boolean queuesForLocks() {
    return request.reservationId() == 0;
  }

  @Override
  public boolean onReply(Message reply) {
    Grant grant = Objects.requireNonNull(pending);
    switch (reply) {
      case Voted _ when result.isDone() -> grant.abort();
      case Voted _ -> {
        grant.link().addGrantedVote(grant.commitId());
        complete(grant);
      }
      case Conflict conflict -> fail(request.reportConflict(session, conflict));
      case Refused refused -> handleRefusal(refused);
      case OutcomeUnknown _ -> restart();
      default -> throw new ProtocolViolation(reply);
    }
    return true;
  }

  @Override
  public void onLinkLost() {
    restart();
  }
}
