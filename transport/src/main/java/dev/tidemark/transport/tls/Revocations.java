package dev.tidemark.transport.tls;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The client certificates that a server refuses although an authority has signed them. A server's
 * certificate is never among them: clients could not learn that, and the members that refused each
 * other could not commit a correction.
 *
 * @param names common names
 * @param keyIds see {@link #computeKeyId}
 */
public record Revocations(Set<String> names, Set<String> keyIds) {
  public static final Revocations NONE = new Revocations(Set.of(), Set.of());

  /**
   * Returns the SHA-256 digest of the public key. One of the whole certificate would not do, since
   * anyone can turn an ECDSA signature into another valid one.
   */
  public static String computeKeyId(X509Certificate certificate) {
    try {
      byte[] key = certificate.getPublicKey().getEncoded();
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(key));
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** Returns the key ID of the remote certificate after a handshake. */
  public static String getRemoteKeyId(SSLSession session) throws SSLPeerUnverifiedException {
    return computeKeyId((X509Certificate) session.getPeerCertificates()[0]);
  }

  public boolean containsCertificate(X509Certificate certificate) throws CertificateException {
    return !equals(NONE)
        && CertificateRoles.parseRole(certificate) != Role.SERVER
        && (names.contains(CertificateRoles.parseName(certificate))
            || keyIds.contains(computeKeyId(certificate)));
  }
}
