package dev.tidemark.server.access;

import dev.tidemark.server.access.AccessPolicyCache.StoredPolicy;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.tls.Role;
import org.jspecify.annotations.Nullable;

/**
 * What a message needs a server to know of the access policy. Servers are always admitted, and so
 * are administrators that are not known to be revoked, because they repair the policy and the
 * cluster.
 */
public enum AccessLevel {
  /** Reveals only the cluster's identity. It needs no policy. */
  HANDSHAKE,
  /** The status and the metrics. A provisional policy suffices. */
  STATUS,
  /** Everything else. It needs a confirmed and readable policy. */
  DATA;

  /** Returns why the remote end of {@code connection} is refused, or null. */
  public @Nullable String findRefusal(AccessPolicyCache policies, Connection connection) {
    return findRefusal(
        policies,
        connection.getRemoteRole(),
        connection.getRemoteName(),
        connection.getRemoteKeyId());
  }

  /** Returns why a certificate is refused, or null. {@code name} is empty without TLS. */
  public @Nullable String findRefusal(
      AccessPolicyCache policies, Role role, String name, String keyId) {
    if (role == Role.SERVER || name.isEmpty()) {
      return null;
    }
    // Read first: the stored policy is then at least as new as the confirmation.
    boolean confirmed = policies.isConfirmed();
    StoredPolicy stored = policies.getStoredPolicy();
    AccessPolicy provisional = confirmed ? null : policies.findProvisionalPolicy();
    AccessPolicy policy = provisional == null ? stored.policy() : provisional;
    if (policy != null && policy.isRevoked(name, keyId)) {
      return StoredPolicy.describeRevocation(name);
    }
    if (this == HANDSHAKE || role == Role.ADMIN) {
      return null;
    }
    if (confirmed) {
      return policy == null ? stored.describeFailure() : null;
    }
    return this == STATUS && provisional != null
        ? null
        : "The server has no current access policy yet, so it admits only the roles admin and server";
  }
}
