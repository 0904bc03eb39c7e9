package dev.tidemark.client.session;

import dev.tidemark.base.Escapes;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.ProductVersion;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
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

  /** The cluster of the cache's directory when the client started, and its last stored position. */
  private final @Nullable UUID initialClusterId;

  private final @Nullable HistoryPosition seenPosition;

  Handshake(Session session, ClusterBinding binding) {
    this.session = session;
    this.watermark = session.watermark;
    this.binding = binding;
    ClusterLineage lineage = session.cache.findLineage(session.options.databaseId());
    initialClusterId = lineage == null ? null : lineage.clusterId();
    seenPosition = lineage == null ? null : session.cache.findSeenPosition(lineage.clusterId());
  }

  /**
   * Until it is verified, a client also presents what earlier processes have seen with its cache
   * directory, so that it detects lost commits as they would have. A slot of another cluster then
   * presents no position, since the verdict could not tell the two apart.
   */
  Hello createHello(boolean preferredServer) {
    HistoryPosition position = watermark.prepareHandshake();
    HistoryPosition required = session.getVerification() == null ? seenPosition : null;
    boolean isForeign =
        required != null
            && watermark.getGeneration().findCluster() == null
            && !Objects.equals(initialClusterId, session.cache.getRecoveredClusterId());
    return new Hello(
        session.options.name(),
        isForeign ? null : position,
        session.options.site(),
        ProductVersion.CURRENT,
        required,
        preferredServer);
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
          Escapes.escapeText(session.options.name()),
          resumed ? "keeps" : "discards",
          message);
      if (resumed) {
        watermark.followCluster(cluster, () -> new HistoryDivergedException(message));
      } else {
        watermark.reset(cluster, welcome.position(), () -> new HistoryDivergedException(message));
      }
    } else if (resumed) {
      watermark.getGeneration().bindCluster(cluster);
    } else if (welcome.verdict() == Verdict.DIVERGED
        && (session.getVerification() != null
            || (seenPosition != null && cluster.clusterId().equals(initialClusterId)))) {
      String message =
          "The history at %s, now at %s, lacks this client's %s: saved commits were lost. To accept that, restart the client with an empty cache directory"
              .formatted(
                  link.address,
                  welcome.position(),
                  session.getVerification() == null ? seenPosition : own);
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
