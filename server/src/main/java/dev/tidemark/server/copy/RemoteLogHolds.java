package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.copy.LogHolds.HoldRequest;
import dev.tidemark.transport.control.ControlException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's {@link LogHolds} on every voter, from the start of a store copy until it has caught
 * up. Thread-safe.
 */
public final class RemoteLogHolds {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteLogHolds.class);

  private final int memberId;
  private final PeerConnections connections;
  private final Supplier<List<Member>> peers;
  private long heldIndex = LogHolds.NO_INDEX;

  public RemoteLogHolds(int memberId, PeerConnections connections, Supplier<List<Member>> peers) {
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
    sendRequests();
  }

  /** Advances the holds to {@code appliedIndex}, or releases them if this server is current. */
  public synchronized void renewHolds(long appliedIndex, boolean current) {
    if (heldIndex != LogHolds.NO_INDEX) {
      boolean caughtUp = current && appliedIndex >= heldIndex;
      acquireHolds(caughtUp ? LogHolds.NO_INDEX : Math.max(heldIndex, appliedIndex));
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
