package dev.tidemark.transport.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Validates a chain against the current authorities, then requires a role of it. */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private static final int DNS_NAME_TYPE = 2;

  private final Supplier<TlsMaterial> source;
  private final Role minimumClientRole;

  RoleTrustManager(Supplier<TlsMaterial> source, Role minimumClientRole) {
    this.source = source;
    this.minimumClientRole = minimumClientRole;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    source.get().trustManager().checkClientTrusted(chain, authType, engine);
    checkClient(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    source.get().trustManager().checkClientTrusted(chain, authType, socket);
    checkClient(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    source.get().trustManager().checkClientTrusted(chain, authType);
    checkClient(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    String host = engine.getPeerHost();
    if (host != null && host.contains("_")) {
      // The JDK refuses every host name with an underscore, which is usual for containers.
      source.get().trustManager().checkServerTrusted(chain, authType);
      checkExactHostName(chain[0], host);
    } else {
      source.get().trustManager().checkServerTrusted(chain, authType, engine);
    }
    checkRole(chain, Role.SERVER);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    source.get().trustManager().checkServerTrusted(chain, authType, socket);
    checkRole(chain, Role.SERVER);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    source.get().trustManager().checkServerTrusted(chain, authType);
    checkRole(chain, Role.SERVER);
  }

  /** Returns no names: a TLS context would keep them across a reload. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private void checkClient(X509Certificate[] chain) throws CertificateException {
    checkRole(chain, minimumClientRole);
    if (source.get().revocations().containsCertificate(chain[0])) {
      throw new CertificateException("the certificate is revoked");
    }
  }

  private static void checkExactHostName(X509Certificate certificate, String host)
      throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names == null
        || names.stream()
            .filter(name -> name.getFirst().equals(DNS_NAME_TYPE))
            .noneMatch(name -> host.equalsIgnoreCase((String) name.get(1)))) {
      throw new CertificateException("No subject alternative DNS name matching " + host + " found");
    }
  }

  private static void checkRole(X509Certificate[] chain, Role requiredRole)
      throws CertificateException {
    Role role = CertificateRoles.parseRole(chain[0]);
    if (!role.includes(requiredRole)) {
      throw new CertificateException(
          "the certificate has the role " + role + "; expected " + requiredRole);
    }
  }
}
