package dev.tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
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
    for (Rdn rdn : subject.getRdns().reversed()) {
      List<?> values = listValues(rdn, "CN");
      if (values.size() > 1 || !values.stream().allMatch(String.class::isInstance)) {
        throw new CertificateException(
            "the certificate's name " + rdn + " is ambiguous; expected one CN that is text");
      }
      if (!values.isEmpty() && !values.getFirst().equals("")) {
        return (String) values.getFirst();
      }
    }
    return subject.toString();
  }

  public static Role parseRole(X509Certificate certificate) throws CertificateException {
    List<Object> units = new ArrayList<>();
    for (Rdn rdn : parseSubject(certificate).getRdns()) {
      units.addAll(listValues(rdn, "OU"));
    }
    for (Role role : Role.values()) {
      if (units.stream().anyMatch(unit -> formatUnit(role).equalsIgnoreCase(unit.toString()))) {
        return role;
      }
    }
    throw new CertificateException(
        "the certificate has no role; expected OU=tidemark-read, -write, -admin or -server");
  }

  /** {@link Rdn#getType} and {@link Rdn#getValue} give only one attribute of several. */
  private static List<?> listValues(Rdn rdn, String type) throws CertificateException {
    Attribute attribute = rdn.toAttributes().get(type);
    try {
      return attribute == null ? List.of() : Collections.list(attribute.getAll());
    } catch (NamingException invalid) {
      throw new CertificateException("invalid certificate subject", invalid);
    }
  }

  private static LdapName parseSubject(X509Certificate certificate) throws CertificateException {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName());
    } catch (InvalidNameException invalid) {
      throw new CertificateException("invalid certificate subject", invalid);
    }
  }
}
