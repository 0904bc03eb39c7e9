package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.copy.LogHolds.HoldRequest;
import dev.tidemark.transport.control.ControlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's {@link LogHolds} on every voter, from the start of a store copy until it has caught
 * up. Thread-safe.
 */
public final class RemoteLogHolds {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteLogHolds.class);

  /** Without progress, the holds would keep the log of every voter growing. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(5);

  private final int memberId;
  private final PeerConnections connections;
  private final Supplier<List<Member>> peers;
  private final LongSupplier nanoClock;
  private long heldIndex = LogHolds.NO_INDEX;
  private long progressNanos;

  public RemoteLogHolds(
      int memberId,
      PeerConnections connections,
      Supplier<List<Member>> peers,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.memberId = memberId;
    this.connections = connections;
    this.peers = peers;
  }

  /** Keeps the voters from purging while the index of an export is not known yet. */
  synchronized void acquireInitialHolds() {
    acquireHolds(heldIndex == LogHolds.NO_INDEX ? 0 : heldIndex);
  }

  void releaseHolds() {
    acquireHolds(LogHolds.NO_INDEX);
  }

  synchronized void acquireHolds(long index) {
    heldIndex = index;
    progressNanos = nanoClock.getAsLong();
    sendRequests();
  }

  /**
   * Advances the holds to {@code appliedIndex}. Releases them if this server is current, or has
   * neither copied nor applied anything for {@link #PROGRESS_TIMEOUT}.
   */
  public synchronized void renewHolds(long appliedIndex, boolean current, boolean copying) {
    if (heldIndex == LogHolds.NO_INDEX) {
      return;
    }
    if (current && appliedIndex >= heldIndex) {
      releaseHolds();
    } else if (copying || appliedIndex > heldIndex) {
      acquireHolds(Math.max(heldIndex, appliedIndex));
    } else if (nanoClock.getAsLong() - progressNanos >= PROGRESS_TIMEOUT.toNanos()) {
      releaseHolds();
    } else {
      sendRequests();
    }
  }

  private void sendRequests() {
    byte[] request = Json.encode(new HoldRequest(memberId, heldIndex));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      peers.get().stream()
          .filter(Member::voter)
          .forEach(peer -> executor.execute(() -> sendRequest(peer, request)));
    }
  }

  private void sendRequest(Member peer, byte[] request) {
    try {
      connections.runCommand(peer, LogHolds.COMMAND, request);
    } catch (ControlException failure) {
      LOGGER.debug("Server {} has not renewed its log hold: {}", peer.id(), failure.getMessage());
    }
  }
}
