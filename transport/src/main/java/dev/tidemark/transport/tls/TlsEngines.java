package dev.tidemark.transport.tls;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;

/** Creates the JDK's TLS contexts and engines with this product's parameters. */
final class TlsEngines {
  private static final List<String> CIPHER_SUITES =
      List.of("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384");

  private static final int CLIENT_SESSION_COUNT = 8;

  /** Servers and administrators offer this application protocol, which no server selects. */
  private static final String PRIVILEGED_PROTOCOL = "tidemark-privileged";

  private TlsEngines() {}

  /**
   * Returns whether the remaining bytes of a ClientHello offer {@link #PRIVILEGED_PROTOCOL}. The
   * engine reports protocols only from the task whose priority this decides.
   */
  static boolean claimsPrivilege(ByteBuffer clientHello) {
    return StandardCharsets.ISO_8859_1
        .decode(clientHello.duplicate())
        .toString()
        .contains(PRIVILEGED_PROTOCOL);
  }

  static SSLContext createContext(Supplier<TlsMaterial> source, Role minimumClientRole) {
    try {
      SSLContext context = SSLContext.getInstance(TlsCredentials.PROTOCOL);
      context.init(
          new KeyManager[] {new ReloadingKeyManager(source)},
          new TrustManager[] {new RoleTrustManager(source, minimumClientRole)},
          null);
      // A resumed session skips the trust manager, and so would outlast its authority.
      context.getServerSessionContext().setSessionTimeout(1);
      // By default a client keeps the sessions of 20,480 closed connections, for a day.
      context.getClientSessionContext().setSessionCacheSize(CLIENT_SESSION_COUNT);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(TlsCredentials.PROTOCOL + " is not available", failure);
    }
  }

  static SSLEngine createClientEngine(SSLContext context, String host, int port, Role role) {
    SSLEngine engine = context.createSSLEngine(host, port);
    engine.setUseClientMode(true);
    SSLParameters parameters = createParameters(engine);
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    if (role.includes(Role.ADMIN)) {
      parameters.setApplicationProtocols(new String[] {PRIVILEGED_PROTOCOL});
    }
    engine.setSSLParameters(parameters);
    return engine;
  }

  static SSLEngine createServerEngine(SSLContext context) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    SSLParameters parameters = createParameters(engine);
    parameters.setNeedClientAuth(true);
    engine.setSSLParameters(parameters);
    return engine;
  }

  private static SSLParameters createParameters(SSLEngine engine) {
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {TlsCredentials.PROTOCOL});
    parameters.setCipherSuites(CIPHER_SUITES.toArray(String[]::new));
    return parameters;
  }
}
