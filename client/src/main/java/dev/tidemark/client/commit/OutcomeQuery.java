package dev.tidemark.client.commit;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.Session;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import java.util.OptionalLong;

/** Asks, until a server knows, for a commit's TID or the proof that it will never be saved (P7). */
public final class OutcomeQuery extends Operation<OptionalLong> implements Link.ReplyHandler {
  private final CommitId commitId;

  public OutcomeQuery(Session session, CommitId commitId) {
    super(session, session.options.commitTimeout());
    this.commitId = commitId;
  }

  @Override
  public void start(Link link) {
    link.sendRequest(new QueryOutcome(commitId), this);
  }

  @Override
  public boolean onReply(Message reply) {
    switch (reply) {
      case Saved saved -> complete(OptionalLong.of(saved.tid()));
      case Refused refused when refused.code() == ErrorCode.NOT_SAVED ->
          complete(OptionalLong.empty());
      case Refused refused when refused.code() == ErrorCode.PERMISSION_DENIED ->
          failUnknown(refused.reason());
      case Refused refused -> restartAfterDelay(refused);
      case OutcomeUnknown _ -> failUnknown("it is older than the outcomes that the servers retain");
      default -> throw new ProtocolViolation(reply);
    }
    return true;
  }

  @Override
  public void onLinkLost() {
    restart();
  }

  @Override
  public void onDeadline() {
    failUnknown("no server answered within commitTimeout (" + describeObstacle() + ")");
  }

  @Override
  public void onSessionStopped(RuntimeException cause) {
    failUnknown(String.valueOf(cause.getMessage()));
  }

  @Override
  public void onSessionRestarted(RuntimeException cause) {
    restartWithoutTimer();
  }

  private void failUnknown(String reason) {
    fail(new CommitOutcomeUnknownException(commitId, reason));
  }
}
