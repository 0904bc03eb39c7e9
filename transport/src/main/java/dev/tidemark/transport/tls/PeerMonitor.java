package dev.tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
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
import org.jspecify.annotations.Nullable;

/**
 * Closes the open connections whose remote certificate has expired or is revoked, or whose
 * authority is no longer trusted. Its virtual thread runs while there is a connection. Thread-safe.
 */
final class PeerMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final Supplier<TlsMaterial> materialSource;

  // Guarded by this object's monitor.
  private final List<Watch> watches = new ArrayList<>();
  private boolean running;

  /**
   * {@code materialSource} returns another instance when the authorities or revocations have
   * changed.
   */
  PeerMonitor(Supplier<TlsMaterial> materialSource) {
    this.materialSource = materialSource;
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
    TlsMaterial material = materialSource.get();
    Instant now = Instant.now();
    // Most clients share a certificate.
    Map<PeerCertificate, Optional<String>> refusals = new HashMap<>();
    for (Watch watch : openWatches) {
      if (!material.equals(watch.acceptingMaterial) || now.isAfter(watch.expiry)) {
        refusals
            .computeIfAbsent(watch.certificate, peer -> findRefusal(peer, material))
            .ifPresentOrElse(watch::closeConnection, () -> watch.acceptingMaterial = material);
      }
    }
  }

  private static Optional<String> findRefusal(PeerCertificate peer, TlsMaterial material) {
    X509Certificate certificate = peer.chain().getFirst();
    String reason;
    try {
      peer.checkTrusted(material.trustManager());
      if (!material.revocations().containsCertificate(certificate)) {
        return Optional.empty();
      }
      reason = "is revoked";
    } catch (CertificateException _) {
      reason =
          Instant.now().isAfter(peer.getExpiry())
              ? "expired at " + peer.getExpiry()
              : "has no authority that " + TlsCredentials.AUTHORITIES_FILE + " lists";
    }
    return Optional.of(
        "the certificate of %s %s"
            .formatted(certificate.getSubjectX500Principal().getName(), reason));
  }

  private static final class Watch {
    final PeerCertificate certificate;
    final Instant expiry;
    final BooleanSupplier isOpen;
    final Consumer<String> closeAction;

    /** Null at first, because a resumed session skips the trust manager. */
    @Nullable TlsMaterial acceptingMaterial;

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
