package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.transport.control.ControlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks every peer for a version in turn, and again those that were late or silent. Thread-safe. */
final class PeerRetries {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final PeerOutages outages = new PeerOutages();

  /**
   * Returns the first result of {@code request}, or null if it throws a {@link ControlException}
   * for every peer. Appends a sentence for each such peer to {@code reasons}.
   */
  @Nullable Version askPeers(
      List<Member> peers, Function<Member, Version> request, StringBuilder reasons) {
    long startNanos = System.nanoTime();
    // A silent peer costs a timeout, so it is asked last.
    List<Member> failedPeers = peers.stream().filter(peer -> outages.hasOutage(peer.id())).toList();
    List<Member> remainingPeers = new ArrayList<>(peers);
    remainingPeers.removeAll(failedPeers);
    remainingPeers.addAll(failedPeers);
    while (true) {
      for (Member peer : List.copyOf(remainingPeers)) {
        try {
          Version version = request.apply(peer);
          outages.recordAnswer(peer.id());
          return version;
        } catch (ControlException failure) {
          if (!shouldRetry(peer, failure, startNanos)) {
            remainingPeers.remove(peer);
            reasons.append(
                ". Server %s cannot supply it: %s".formatted(peer.id(), failure.getMessage()));
          }
        }
      }
      if (remainingPeers.isEmpty()) {
        return null;
      }
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
  }

  /** Returns whether one of {@code peers} did not answer its last request. */
  boolean hasSilentPeer(List<Member> peers) {
    return peers.stream().anyMatch(peer -> outages.hasOutage(peer.id()));
  }

  private boolean shouldRetry(Member peer, ControlException failure, long startNanos) {
    if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.OVERLOADED) {
      outages.recordAnswer(peer.id());
      return false;
    }
    long nowNanos = System.nanoTime();
    return outages.recordFailure(peer.id(), nowNanos)
        && nowNanos - startNanos < PeerOutages.TIMEOUT_NANOS
        && !Thread.currentThread().isInterrupted();
  }
}
