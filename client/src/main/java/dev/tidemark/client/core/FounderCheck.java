package dev.tidemark.client.core;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client of a grown cluster off a founder that was rolled back to its time as a single
 * server. Such a server cannot detect that, and a new client's only evidence is its configured
 * addresses. So it accepts an unproven founder once each of them has led to that server, which lets
 * aliases and proxies pass (journal/rejoin.md). Confined to the session's scheduler.
 */
final class FounderCheck {
  private static final Logger LOG = LoggerFactory.getLogger(FounderCheck.class);

  private final List<String> configuredAddresses;
  private List<String> unmatchedAddresses = List.of();
  private @Nullable UUID epochId;
  private @Nullable String lastRefusal;

  FounderCheck(List<String> configuredAddresses) {
    this.configuredAddresses = configuredAddresses;
  }

  /** Records the answer from {@code address}, and returns whether the client may use it. */
  boolean acceptWelcome(String address, Welcome welcome) {
    String refusal = findRefusal(address, welcome);
    if (refusal != null && lastRefusal == null) {
      LOG.warn(refusal);
    }
    lastRefusal = refusal;
    return refusal == null;
  }

  /** Returns why the last welcome was refused, or null if it was accepted. */
  @Nullable String getLastRefusal() {
    return lastRefusal;
  }

  private @Nullable String findRefusal(String address, Welcome welcome) {
    // A cache of this very history lets a single server's clients return after its reboot.
    if (welcome.verdict() == Verdict.RESUME
        || !HistoryPosition.isFromUnprovenFounder(welcome.position().epochId())) {
      return null;
    }
    if (!welcome.position().epochId().equals(epochId)) {
      epochId = welcome.position().epochId();
      unmatchedAddresses = new ArrayList<>(configuredAddresses);
    }
    unmatchedAddresses.removeIf(address::equals);
    return unmatchedAddresses.isEmpty()
        ? null
        : ("%s runs as a single server, and may have been rolled back to before %s joined. Start"
                + " those servers or, if they are not members, remove them from 'servers'")
            .formatted(address, unmatchedAddresses);
  }
}
