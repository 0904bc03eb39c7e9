package dev.tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Closes the open connections whose remote certificate has expired, or whose authority is no longer
 * trusted. Its virtual thread runs while there is a connection. Thread-safe.
 */
final class PeerMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final Supplier<X509TrustManager> trustManagerSource;

  // Guarded by this object's monitor.
  private final List<Watch> watches = new ArrayList<>();
  private boolean running;

  /** {@code trustManagerSource} returns another instance when the authorities have changed. */
  PeerMonitor(Supplier<X509TrustManager> trustManagerSource) {
    this.trustManagerSource = trustManagerSource;
  }

  synchronized void addConnection(
      PeerCertificate certificate, BooleanSupplier isOpen, Consumer<String> closeAction) {
    watches.add(new Watch(certificate, isOpen, closeAction));
    if (!running) {
      Thread.ofVirtual().name("tidemark-certificates").start(this::runChecks);
      running = true;
    }
  }

  private void runChecks() {
    while (true) {
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
      try {
        List<Watch> openWatches = listOpenWatches();
        if (openWatches.isEmpty()) {
          return;
        }
        checkWatches(openWatches);
      } catch (OutOfMemoryError _) {
        // A client outlives a shortage of heap, and the next round repeats the checks.
      }
    }
  }

  /** After an empty result, the next connection starts another thread. */
  private synchronized List<Watch> listOpenWatches() {
    watches.removeIf(watch -> !watch.isOpen.getAsBoolean());
    running = !watches.isEmpty();
    return List.copyOf(watches);
  }

  private void checkWatches(List<Watch> openWatches) {
    X509TrustManager trustManager = trustManagerSource.get();
    Instant now = Instant.now();
    // Most clients share a certificate.
    Map<PeerCertificate, Optional<String>> refusals = new HashMap<>();
    for (Watch watch : openWatches) {
      if (!trustManager.equals(watch.acceptingTrustManager) || now.isAfter(watch.expiry)) {
        refusals
            .computeIfAbsent(watch.certificate, peer -> findRefusal(peer, trustManager))
            .ifPresentOrElse(
                watch::closeConnection, () -> watch.acceptingTrustManager = trustManager);
      }
    }
  }

  private static Optional<String> findRefusal(PeerCertificate peer, X509TrustManager trustManager) {
    try {
      peer.checkTrusted(trustManager);
      return Optional.empty();
    } catch (CertificateException _) {
      return Optional.of(
          "the certificate of %s %s"
              .formatted(
                  peer.chain().getFirst().getSubjectX500Principal().getName(),
                  Instant.now().isAfter(peer.getExpiry())
                      ? "expired at " + peer.getExpiry()
                      : "has no authority that " + TlsCredentials.AUTHORITIES_FILE + " lists"));
    }
  }

  private static final class Watch {
    final PeerCertificate certificate;
    final Instant expiry;
    final BooleanSupplier isOpen;
    final Consumer<String> closeAction;

    /** Null at first, because a resumed session skips the trust manager. */
    @Nullable X509TrustManager acceptingTrustManager;

    Watch(PeerCertificate certificate, BooleanSupplier isOpen, Consumer<String> closeAction) {
      this.certificate = certificate;
      this.expiry = certificate.getExpiry();
      this.isOpen = isOpen;
      this.closeAction = closeAction;
    }

    void closeConnection(String reason) {
      try {
        closeAction.accept(reason);
      } catch (RejectedExecutionException _) {
        // The connection's event loop has stopped, and has closed it.
      }
    }
  }
}
