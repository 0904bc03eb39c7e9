package dev.tidemark.client.session;

import dev.tidemark.client.session.SessionState.CatchingUp;
import dev.tidemark.client.session.SessionState.Serving;
import dev.tidemark.client.session.SessionState.Verifying;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.transport.ConnectionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the messages of one link to the watermark, the lease and the open requests, in wire order
 * and with no queue between (I4). Confined to the session's scheduler.
 */
final class MessageDispatcher implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(MessageDispatcher.class);

  private final Session session;
  private final LinkManager links;
  private final Link link;

  MessageDispatcher(Session session, Link link) {
    this.session = session;
    this.links = session.links;
    this.link = link;
  }

  @Override
  public void onMessage(long requestId, Message message) {
    if (!session.isCurrent(link)) {
      return;
    }
    try {
      session.heartbeat.recordMessage(message, links.countsStreamAsProgress());
      if (requestId == 0) {
        handleStreamMessage(message);
      } else if (message instanceof PrimaryReply reply
          && reply.requiredTid() > session.watermark.getTid()) {
        throw new ProtocolViolation(
            String.format("a reply overtook the invalidation of %s", reply.requiredTid()));
      } else {
        link.deliverReply(requestId, message);
      }
    } catch (ProtocolViolation e) {
      LOG.warn("Protocol violation by {}: {}", link.address, e.getMessage());
      session.runGuarded(() -> links.disconnect(link, "protocol violation: " + e.getMessage()));
    } catch (RuntimeException | Error e) {
      session.recovery.handleError(e);
    }
  }

  @Override
  public void onChunk(long requestId) {
    if (requestId != 0) {
      link.recordChunk(requestId);
    } else if (session.isCurrent(link)) {
      session.heartbeat.recordOrderedTransferProgress();
      session.firstCatchUp.recordProgress(link);
    }
  }

  @Override
  public void onReadComplete() {
    session.flush();
  }

  @Override
  public void onClosed(String reason) {
    try {
      links.disconnect(link, reason);
    } catch (RuntimeException | Error e) {
      session.recovery.handleError(e);
      session.flush();
    }
  }

  private void handleStreamMessage(Message message) {
    SessionState state = links.getState();
    switch (message) {
      case Invalidations batch when !(state instanceof Verifying) -> {
        session.watermark.applyInvalidations(batch, link.fills);
        session.firstCatchUp.recordProgress(link);
      }
      case Message.Fetched pushed when state instanceof Serving -> {
        session.counters.pushedVersions.add(pushed.versions().size());
        UnnamedVersions.install(session, link, pushed.publishedTid(), pushed.versions());
      }
      case Message.PopularOids announcement when state instanceof Serving ->
          session.preloader.acceptOids(announcement);
      case Pong pong when !(state instanceof Verifying) && session.heartbeat.wasSent(pong) ->
          links.acceptPong(link, pong);
      case ChangeSummary part when state instanceof CatchingUp -> {
        session.watermark.applySummaryPart(part);
        session.firstCatchUp.recordSummaryPart(link, part);
      }
      case Welcome welcome when state instanceof Verifying -> links.acceptWelcome(link, welcome);
      case KeepAlive _ -> {}
      case Message.Degraded _ -> links.recordDegraded(link);
      case Goodbye goodbye -> {
        if (goodbye.code() == ErrorCode.DISCONNECTED) {
          session.pins.endAll();
        }
        links.disconnect(link, goodbye.code() + ", " + goodbye.reason());
      }
      default -> throw new ProtocolViolation(message);
    }
  }
}
