package dev.tidemark.server.node;

import dev.tidemark.server.ServerCore;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.transport.tls.Revocations;
import dev.tidemark.transport.tls.TlsCredentials;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the revocations of the stored access policy to this server's TLS credentials. */
final class RevocationMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationMonitor.class);
  private static final long INTERVAL_MILLIS = 250;

  private final TlsCredentials credentials;
  private final Supplier<ServerCore> core;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-revocations").daemon().factory());
  private boolean failing;

  /** Applies the stored revocations before it returns. */
  RevocationMonitor(TlsCredentials credentials, Supplier<ServerCore> core) {
    this.credentials = credentials;
    this.core = core;
    applyRevocations();
    var _ =
        timer.scheduleWithFixedDelay(
            this::applyRevocations, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }

  private void applyRevocations() {
    try {
      AccessPolicy policy = core.get().getAccessPolicies().loadPolicy();
      credentials.setRevocations(
          new Revocations(policy.revokedNames(), policy.revokedKeys().keySet()));
      failing = false;
    } catch (RuntimeException failure) {
      // A store copy replaces the replica, and damage may be repaired, so the next round repeats
      // it.
      if (!failing) {
        LOGGER.warn("Cannot read the access policy: {}", failure.toString());
      }
      failing = true;
    }
  }
}
