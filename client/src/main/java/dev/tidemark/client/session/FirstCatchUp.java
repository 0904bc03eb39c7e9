package dev.tidemark.client.session;

import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.OidSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@code connect()} waiting while the changes that its cache has missed arrive. Its timeout
 * would close the client, and the next call would start a summary from its first byte. Later
 * catch-ups need no such rule, since they outlast the calls that time out. Confined to the
 * session's scheduler.
 */
final class FirstCatchUp {
  /** Like a long read, it survives one failover, but does not repeat its transfer indefinitely. */
  private static final int MAX_TRANSFER_COUNT = 2;

  private final Session session;
  private @Nullable Link lastLink;
  private int transferCount;

  FirstCatchUp(Session session) {
    this.session = session;
  }

  /** An empty part only says that the server waits for its disk. */
  void recordSummaryPart(Link link, ChangeSummary part) {
    if (!Arrays.equals(part.oids(), OidSet.createEmptyPart())) {
      recordProgress(link);
    }
  }

  /** Notes that changes have arrived on {@code link}, or that only the cache's disk is awaited. */
  void recordProgress(Link link) {
    if (session.getVerification() != null) {
      lastLink = null;
      return;
    }
    if (!link.equals(lastLink)) {
      lastLink = link;
      transferCount++;
    }
    if (transferCount <= MAX_TRANSFER_COUNT) {
      session.operations.postponeDeadlines(
          session.getNanos() + session.options.unavailableTimeout().toNanos());
    }
  }
}
