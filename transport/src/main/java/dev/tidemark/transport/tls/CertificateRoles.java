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

  /** Returns the most specific common name of the remote subject, or the subject if it has none. */
  public static String getRemoteName(SSLSession session)
      throws SSLPeerUnverifiedException, CertificateException {
    return parseName((X509Certificate) session.getPeerCertificates()[0]);
  }

  /** Like {@link #getRemoteName}. The result is never empty. */
  public static String parseName(X509Certificate certificate) throws CertificateException {
    LdapName subject = parseSubject(certificate);
    return subject.getRdns().reversed().stream()
        .filter(name -> name.getType().equalsIgnoreCase("CN") && name.getValue() instanceof String)
        .map(name -> (String) name.getValue())
        .filter(name -> !name.isEmpty())
        .findFirst()
        .orElseGet(subject::toString);
  }

  public static Role parseRole(X509Certificate certificate) throws CertificateException {
    List<Rdn> names = parseSubject(certificate).getRdns();
    for (Role role : Role.values()) {
      if (names.stream()
          .anyMatch(name -> name.toString().equalsIgnoreCase("OU=" + formatUnit(role)))) {
        return role;
      }
    }
    throw new CertificateException(
        "the certificate has no role; expected OU=tidemark-read, -write, -admin or -server");
  }

  private static LdapName parseSubject(X509Certificate certificate) throws CertificateException {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName());
    } catch (InvalidNameException invalid) {
      throw new CertificateException("invalid certificate subject", invalid);
    }
  }
}
