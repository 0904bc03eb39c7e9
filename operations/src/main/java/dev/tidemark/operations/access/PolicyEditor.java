package dev.tidemark.operations.access;

import static dev.tidemark.protocol.Limits.ACCESS_POLICY_OID;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.StoreAccessPolicy;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.transport.control.ControlException;
import java.util.function.UnaryOperator;

/** Reads and changes the access policy of a running cluster. */
public final class PolicyEditor implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 20;

  private final Cluster cluster;

  public PolicyEditor(ConnectionOptions connection) {
    this(connectWithCertificates(connection));
  }

  /** {@link #close} closes {@code cluster}. */
  public PolicyEditor(Cluster cluster) {
    this.cluster = cluster;
  }

  private static Cluster connectWithCertificates(ConnectionOptions connection) {
    if (connection.getCertificates() == null) {
      throw new CommandException(
          ExitCode.USAGE,
          "--certificates is required: a cluster without certificates cannot tell its clients apart");
    }
    return new Cluster(connection, "access");
  }

  public Cluster getCluster() {
    return cluster;
  }

  public AccessPolicy readPolicy() {
    return AccessPolicy.decode(loadVersion().data());
  }

  /** Stores the result of {@code change}, which must be idempotent, and returns it. */
  public AccessPolicy updatePolicy(UnaryOperator<AccessPolicy> change) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      ObjectVersion version = loadVersion();
      AccessPolicy current = AccessPolicy.decode(version.data());
      AccessPolicy changed = change.apply(current);
      if (changed.equals(current) || tryStorePolicy(version.startTid(), changed)) {
        return changed;
      }
    }
    throw createUnsavedError();
  }

  /** Replaces the policy without reading it. */
  public void resetPolicy() {
    if (!tryStorePolicy(StoreAccessPolicy.ANY_TID, AccessPolicy.EMPTY)) {
      throw createUnsavedError();
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  private ObjectVersion loadVersion() {
    try (ReadTransaction snapshot = cluster.pinLatest()) {
      return snapshot.loadVersion(ACCESS_POLICY_OID);
    }
  }

  /** Returns false after a conflict or an unknown outcome. */
  private boolean tryStorePolicy(long readTid, AccessPolicy policy) {
    byte[] data = policy.encode();
    if (data.length > StoreAccessPolicy.MAX_POLICY_BYTES) {
      throw new CommandException(
          ExitCode.USAGE,
          "The access policy would have %s bytes; the limit is %s. Remove unused grants or revocations"
              .formatted(data.length, StoreAccessPolicy.MAX_POLICY_BYTES));
    }
    return cluster.callAnyServer(
        server -> {
          PrimaryReply reply =
              server.call(new StoreAccessPolicy(readTid, data, ""), PrimaryReply.class);
          if (reply instanceof Refused refused) {
            throw new ControlException(refused.code(), refused.reason());
          }
          return reply instanceof Saved;
        });
  }

  private static CommandException createUnsavedError() {
    return new CommandException(
        ExitCode.UNAVAILABLE, "The change of the access policy was not confirmed. Repeat it");
  }
}
