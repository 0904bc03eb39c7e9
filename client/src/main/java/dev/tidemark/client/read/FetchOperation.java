package dev.tidemark.client.read;

import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.ReadOperation;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.client.session.UnnamedVersions;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import java.util.List;

/** Sends a {@link Fetch}, and installs the versions of its reply (I7). It is safe to repeat. */
public final class FetchOperation extends ReadOperation<Fetched> {
  /** What a fetch counts toward the server's limit on queued OIDs. */
  private static final int EQUIVALENT_OID_COUNT = 64;

  private final SnapshotPoint point;
  private final Fetch request;
  private final boolean cacheAdmission;

  public FetchOperation(
      Session session, SnapshotPoint point, Fetch request, boolean cacheAdmission) {
    super(session, session.options.unavailableTimeout());
    this.point = point;
    this.request = request;
    this.cacheAdmission = cacheAdmission;
  }

  @Override
  public void start(Link link) {
    if (failIfEnded(point.generation())) {
      return;
    }
    link.reads.runWhenFree(this, false, EQUIVALENT_OID_COUNT, () -> sendRequest(link));
  }

  private void sendRequest(Link link) {
    session.counters.readRequests.increment();
    link.reads.sendRequest(
        request,
        false,
        EQUIVALENT_OID_COUNT,
        new Link.ReplyHandler() {
          @Override
          public boolean onReply(Message reply) {
            switch (reply) {
              case Fetched fetched -> acceptReply(link, fetched);
              case Refused refused -> handleRefusal(refused);
              default -> throw new ProtocolViolation(reply);
            }
            return true;
          }

          @Override
          public void onLinkLost() {
            restart();
          }
        });
  }

  private void acceptReply(Link link, Fetched reply) {
    for (Fetched.Page page : reply.pages()) {
      if (!Envelope.isIntact(page.envelope())) {
        throw new ProtocolViolation(
            "the entries of map " + page.rootOid() + " failed their checksum");
      }
    }
    for (Version version : reply.versions()) {
      LoadRequest.checkCoversSnapshot(version, point.tid());
    }
    List<Version> versions =
        cacheAdmission
            ? UnnamedVersions.install(session, link, reply.publishedTid(), reply.versions())
            : UnnamedVersions.accept(session, reply.publishedTid(), reply.versions());
    if (!failIfEnded(point.generation())) {
      complete(new Fetched(reply.publishedTid(), versions, reply.pages()));
    }
  }
}
