package dev.tidemark.client.session;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.ProductVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Presents the cache's position to a server, and keeps or discards the cache by its answer.
 * Confined to the session's scheduler.
 */
final class Handshake {
  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);

  private final Session session;
  private final Watermark watermark;
  private final ClusterBinding binding;

  Handshake(Session session, ClusterBinding binding) {
    this.session = session;
    this.watermark = session.watermark;
    this.binding = binding;
  }

  Hello createHello() {
    return new Hello(
        session.options.name(),
        watermark.prepareHandshake(),
        session.options.site(),
        ProductVersion.CURRENT);
  }

  /** Returns whether the stream on {@code link} may follow. If not, it has closed the link. */
  boolean acceptWelcome(Link link, Welcome welcome) {
    ClusterIdentity cluster = welcome.identity().cluster();
    if (!binding.acceptServer(link.address, welcome.identity())) {
      session.links.disconnect(link, "it belongs to another cluster");
      return false;
    }
    session.pins.setMaxAge(welcome.maxSnapshotAgeMillis());
    ClusterIdentity previousCluster = watermark.getGeneration().findCluster();
    HistoryPosition own = watermark.getPosition();
    boolean resumed = welcome.verdict() == Verdict.RESUME;
    if (resumed && !welcome.position().equals(own)) {
      throw new ProtocolViolation(
          String.format("the stream resumes at %s, not %s", welcome.position(), own));
    }
    if (previousCluster != null && !previousCluster.equals(cluster)) {
      String message =
          "The database was restored or recovered: %s has replaced %s"
              .formatted(cluster.formatName(), previousCluster.formatName());
      LOG.warn(
          "Client {} {} its cache. {}",
          session.options.name(),
          resumed ? "keeps" : "discards",
          message);
      if (resumed) {
        watermark.followCluster(cluster, () -> new HistoryDivergedException(message));
      } else {
        watermark.reset(cluster, welcome.position(), () -> new HistoryDivergedException(message));
      }
    } else if (resumed) {
      watermark.getGeneration().bindCluster(cluster);
    } else if (welcome.verdict() == Verdict.DIVERGED && session.getVerification() != null) {
      String message =
          "The history at %s, now at %s, lacks this client's %s: saved commits were lost"
              .formatted(link.address, welcome.position(), own);
      LOG.error(message);
      session.stop(() -> new HistoryDivergedException(message));
      return false;
    } else {
      if (own != null) {
        LOG.warn(
            "Discarding the cache at {}: {} answered {}", own, link.address, welcome.verdict());
      }
      watermark.reset(
          cluster,
          welcome.position(),
          () -> new SnapshotTooOldException("The changes since the snapshot have expired"));
    }
    return true;
  }
}
