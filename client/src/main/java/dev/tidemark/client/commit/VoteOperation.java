package dev.tidemark.client.commit;

import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.Session;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Voted;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a two-phase commit. It saves nothing, so any failure allows a new vote. All
 * attempts use one ID, so that none waits for the locks of an earlier one whose reply was lost.
 */
public final class VoteOperation extends Operation<VoteOperation.Grant>
    implements Link.ReplyHandler {
  /** A vote that holds its locks for {@code timeoutMillis} unless it is renewed. */
  public record Grant(Link link, CommitId commitId, long timeoutMillis) {}

  private final CommitRequest request;
  private @Nullable CommitId commitId;
  private @Nullable Link link;

  /** Repeats the lost vote {@code commitId}, or votes under a new ID if that is null. */
  public VoteOperation(Session session, CommitRequest request, @Nullable CommitId commitId) {
    super(session, session.options.unavailableTimeout());
    this.request = request;
    this.commitId = commitId;
  }

  @Override
  public void start(Link servingLink) {
    if (failIfEnded(request.point().generation())) {
      return;
    }
    link = servingLink;
    commitId = commitId == null ? request.createCommitId(this) : commitId;
    if (commitId != null) {
      long requestId =
          servingLink.sendRequest(request.toVote(commitId, false, session.getWallMicros()), this);
      RenewVote renewal = new RenewVote(commitId);
      servingLink.lockWaits.addRequest(requestId, () -> renewal, this);
    }
  }

  @Override
  public LockRequests.@Nullable Kind getLockRequestKind() {
    return request.getLockRequestKind();
  }

  @Override
  public boolean onReply(Message reply) {
    Link usedLink = Objects.requireNonNull(link);
    if (reply instanceof Fetched current) {
      request.installVersions(session, usedLink, current);
      return false;
    }
    CommitId usedId = Objects.requireNonNull(commitId);
    switch (reply) {
      case Voted _ when result.isDone() -> usedLink.sendAndForget(new Abort(usedId));
      case Voted voted -> complete(new Grant(usedLink, usedId, voted.timeoutMillis()));
      case Conflict conflict -> fail(request.reportConflict(session, conflict));
      case Refused refused -> handleRefusal(refused);
      default -> throw new ProtocolViolation(reply);
    }
    return true;
  }

  @Override
  public void onLinkLost() {
    restart();
  }
}
