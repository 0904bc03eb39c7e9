package dev.tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * A certificate states its role as its subject's organizational unit: {@code OU=tidemark-write}.
 */
public final class CertificateRoles {
  private CertificateRoles() {}

  public static String formatUnit(Role role) {
    return "tidemark-" + role.name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the remote role after a handshake. A resumed session skips the trust manager, so this
   * checks the certificate's expiry again.
   */
  public static Role getRemoteRole(SSLSession session)
      throws SSLPeerUnverifiedException, CertificateException {
    X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
    certificate.checkValidity();
    return parseRole(certificate);
  }

  static Role parseRole(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      List<Rdn> names = new LdapName(subject).getRdns();
      for (Role role : Role.values()) {
        if (names.contains(new Rdn("OU", formatUnit(role)))) {
          return role;
        }
      }
    } catch (InvalidNameException invalid) {
      throw new CertificateException("invalid certificate subject", invalid);
    }
    throw new CertificateException(
        "the certificate has no role; expected OU=tidemark-read, -write, -admin or -server");
  }
}
