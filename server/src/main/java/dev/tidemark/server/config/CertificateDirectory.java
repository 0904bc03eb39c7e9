package dev.tidemark.server.config;

import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The certificates that one directory holds and has held. A replaced certificate stays valid, and
 * in use on open connections, so a revocation of the directory must find it.
 */
public record CertificateDirectory(Path path) {
  /** The unexpired certificates that renewals have replaced, without their keys. */
  public static final String PREVIOUS_FILE = "previous.crt";

  public boolean hasCertificate() {
    return Files.exists(path.resolve(TlsCredentials.CERTIFICATE_FILE));
  }

  public X509Certificate readCertificate() throws IOException, CertificateException {
    return readCertificates(path.resolve(TlsCredentials.CERTIFICATE_FILE)).getFirst();
  }

  /** Returns the unexpired certificates of {@value #PREVIOUS_FILE}. */
  public List<X509Certificate> listPreviousCertificates() throws IOException, CertificateException {
    Path file = path.resolve(PREVIOUS_FILE);
    return Files.exists(file)
        ? readCertificates(file).stream().filter(CertificateDirectory::isUnexpired).toList()
        : List.of();
  }

  /** Adds the current certificate to {@value #PREVIOUS_FILE}. Call it before its replacement. */
  void recordCertificate() throws IOException, CertificateException {
    List<X509Certificate> certificates = new ArrayList<>(listPreviousCertificates());
    try {
      if (hasCertificate()) {
        certificates.add(readCertificate());
      }
    } catch (CertificateException _) {
      // A damaged tls.crt has no key to record, and must not prevent its own replacement.
    }
    StringBuilder text = new StringBuilder();
    for (X509Certificate certificate : certificates.stream().distinct().toList()) {
      text.append(Pem.format("CERTIFICATE", certificate.getEncoded()));
    }
    if (!text.isEmpty()) {
      PrivateFiles.writeText(path.resolve(PREVIOUS_FILE), text.toString());
    }
  }

  public static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    try {
      return List.of(Pem.parseCertificates(Files.readString(file, StandardCharsets.ISO_8859_1)));
    } catch (CertificateException invalid) {
      throw new CertificateException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  private static boolean isUnexpired(X509Certificate certificate) {
    // A server whose clock is late accepts it for longer.
    return certificate
        .getNotAfter()
        .toInstant()
        .plus(CertificateAuthority.CLOCK_SKEW)
        .isAfter(Instant.now());
  }
}
