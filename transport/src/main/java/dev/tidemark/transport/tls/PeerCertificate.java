package dev.tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;

/** The chain that the remote end presented in a handshake, as a TLS server or as a client. */
record PeerCertificate(List<X509Certificate> chain, boolean server) {
  /** What the JDK passes in TLS 1.3, whose cipher suites name no key exchange. */
  private static final String AUTHENTICATION_TYPE = "UNKNOWN";

  static PeerCertificate getFromSession(SSLSession session, boolean server)
      throws SSLPeerUnverifiedException {
    return new PeerCertificate(
        Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast).toList(), server);
  }

  /** Returns when the first certificate of the chain expires. */
  Instant getExpiry() {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Repeats those checks of the handshake that depend on the time or on the authorities. */
  void checkTrusted(X509TrustManager trustManager) throws CertificateException {
    X509Certificate[] certificates = chain.toArray(X509Certificate[]::new);
    if (server) {
      trustManager.checkServerTrusted(certificates, AUTHENTICATION_TYPE);
    } else {
      trustManager.checkClientTrusted(certificates, AUTHENTICATION_TYPE);
    }
  }
}
