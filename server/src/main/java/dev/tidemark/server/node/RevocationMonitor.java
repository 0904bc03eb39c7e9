package dev.tidemark.server.node;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.copy.PeerConnections;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the revocations of the access policy to this server's TLS credentials, which close the
 * open connections. While the replica is unconfirmed, as during a store copy, it supplies a
 * provisional policy: that of a current peer, or the stored one if no peer is current.
 */
final class RevocationMonitor implements AutoCloseable {
  /** Answered with the encoded policy, by a server that is current. */
  private static final String POLICY_COMMAND = "read-access-policy";

  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationMonitor.class);
  private static final long INTERVAL_MILLIS = 250;
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private final TlsCredentials credentials;
  private final NodeResources node;
  private final Supplier<ServerCore> core;
  private final PeerConnections connections;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-revocations").daemon().factory());

  /** The last policy that was known to be current. It outlasts the replacement of the replica. */
  private @Nullable AccessPolicy lastCurrentPolicy;

  private boolean failing;

  /** Applies the stored revocations before it returns. */
  RevocationMonitor(TlsCredentials credentials, NodeResources node, Supplier<ServerCore> core) {
    this.credentials = credentials;
    this.node = node;
    this.core = core;
    connections = node.createPeerConnections(PEER_TIMEOUT);
    node.adminCommands().register(POLICY_COMMAND, Role.SERVER, _ -> encodeCurrentPolicy());
    AccessPolicy stored = loadStoredPolicy(core.get().getAccessPolicies());
    if (stored != null) {
      credentials.setRevocations(stored.listRevocations());
    }
    var _ = timer.scheduleWithFixedDelay(this::runRound, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.close();
    connections.close();
  }

  private void runRound() {
    try {
      applyRevocations();
    } catch (RuntimeException failure) {
      // A store copy closes the replica, and the next round uses its successor.
      LOGGER.debug("Cannot apply the revocations", failure);
    }
  }

  private void applyRevocations() {
    ServerCore replica = core.get();
    AccessPolicyCache policies = replica.getAccessPolicies();
    boolean confirmed = policies.isConfirmed();
    AccessPolicy stored = loadStoredPolicy(policies);
    AccessPolicy current = confirmed ? stored : fetchPeerPolicy();
    if (current != null) {
      lastCurrentPolicy = current;
    }
    // An empty store does not show that nothing is revoked.
    boolean usesStore = lastCurrentPolicy == null && replica.getState().findClusterId() != null;
    AccessPolicy policy = usesStore ? stored : lastCurrentPolicy;
    if (policy != null) {
      policies.setProvisionalPolicy(policy);
      credentials.setRevocations(policy.listRevocations());
    }
  }

  private @Nullable AccessPolicy loadStoredPolicy(AccessPolicyCache policies) {
    policies.loadIfUnreadable();
    AccessPolicyCache.StoredPolicy stored = policies.getStoredPolicy();
    if (stored.policy() == null && !failing) {
      LOGGER.warn(
          "Cannot read the access policy, so applications are refused: {}", stored.failure());
    }
    failing = stored.policy() == null;
    return stored.policy();
  }

  private @Nullable AccessPolicy fetchPeerPolicy() {
    for (Member peer : node.listPeers()) {
      if (timer.isShutdown() || core.get().getAccessPolicies().isConfirmed()) {
        break;
      }
      try {
        return AccessPolicy.decode(connections.runCommand(peer, POLICY_COMMAND, new byte[0]));
      } catch (ControlException _) {
        // The peer is unreachable or not current, or runs release 0.4.
      }
    }
    return null;
  }

  private byte[] encodeCurrentPolicy() {
    ServerCore replica = core.get();
    AccessPolicy policy =
        replica.isCurrent() ? replica.getAccessPolicies().getStoredPolicy().policy() : null;
    if (policy == null) {
      // After UNAVAILABLE, the caller would repeat the request on a new connection.
      throw new ControlException(ErrorCode.OVERLOADED, "This server has no current access policy");
    }
    return policy.encode();
  }
}
