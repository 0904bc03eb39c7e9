package dev.tidemark.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One identity for mutual TLS, read from a directory with {@value #AUTHORITIES_FILE}, {@value
 * #CERTIFICATE_FILE} and {@value #KEY_FILE}. Each handshake uses the files as they were at most a
 * second earlier; while they are unreadable or inconsistent, the last valid ones stay in use.
 * Thread-safe.
 */
public final class TlsCredentials {
  public static final String AUTHORITIES_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";
  public static final String PROTOCOL = "TLSv1.3";

  private static final Logger LOGGER = LoggerFactory.getLogger(TlsCredentials.class);
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final List<String> CIPHER_SUITES =
      List.of("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384");

  private final Path directory;
  private TlsMaterial material;
  private long lastReloadNanos = System.nanoTime();
  private String lastReloadError = "";
  private @Nullable SSLContext engineContext;
  private boolean replicationKeyRequired;

  private TlsCredentials(Path directory, TlsMaterial material) {
    this.directory = directory;
    this.material = material;
  }

  /**
   * Reads a certificate directory.
   *
   * @throws IllegalArgumentException if a file is missing or invalid, or every user can read the
   *     key
   */
  public static TlsCredentials load(Path directory) {
    try {
      return new TlsCredentials(directory, TlsMaterial.parse(TlsMaterial.readFiles(directory)));
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalArgumentException(
          "Cannot use the certificates in " + directory + ": " + failure.getMessage(), failure);
    }
  }

  /**
   * Makes reloads keep the previous files if the replication port cannot use the new key.
   *
   * @throws KeyException if it cannot use the current key
   */
  public synchronized void requireReplicationKey() throws KeyException {
    material.checkReplicationKey();
    replicationKeyRequired = true;
  }

  /** Returns the role in this identity's own certificate. */
  public Role getRole() {
    return getMaterial().role();
  }

  /** Returns when this identity's own certificate expires. */
  public Instant getExpiry() {
    return getMaterial().chain()[0].getNotAfter().toInstant();
  }

  public X509ExtendedKeyManager getKeyManager() {
    return new ReloadingKeyManager(this::getMaterial);
  }

  /**
   * Returns a trust manager that accepts clients with {@code minimumClientRole} or above, and
   * servers with the role {@code SERVER}.
   */
  public X509ExtendedTrustManager getTrustManager(Role minimumClientRole) {
    return new RoleTrustManager(this::getMaterial, minimumClientRole);
  }

  /** Returns the engine for a connection to {@code host}, whose name it verifies. */
  public SSLEngine createClientEngine(String host, int port) {
    SSLEngine engine = getEngineContext().createSSLEngine(host, port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setCipherSuites(CIPHER_SUITES.toArray(String[]::new));
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** Returns the engine for an accepted connection, which requires a certificate. */
  public SSLEngine createServerEngine() {
    SSLEngine engine = getEngineContext().createSSLEngine();
    engine.setUseClientMode(false);
    engine.setEnabledProtocols(new String[] {PROTOCOL});
    engine.setEnabledCipherSuites(CIPHER_SUITES.toArray(String[]::new));
    engine.setNeedClientAuth(true);
    return engine;
  }

  private synchronized SSLContext getEngineContext() {
    reloadIfDue();
    if (engineContext == null) {
      engineContext = createJdkContext();
    }
    return engineContext;
  }

  /** Returns a context for the JDK's own servers and clients. */
  public SSLContext createJdkContext() {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {getKeyManager()},
          new TrustManager[] {getTrustManager(Role.READ)},
          null);
      // A resumed session skips the trust manager, and so would outlast its authority.
      context.getServerSessionContext().setSessionTimeout(1);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(PROTOCOL + " is not available", failure);
    }
  }

  private synchronized TlsMaterial getMaterial() {
    reloadIfDue();
    return material;
  }

  private void reloadIfDue() {
    if (System.nanoTime() - lastReloadNanos < RELOAD_INTERVAL_NANOS) {
      return;
    }
    lastReloadNanos = System.nanoTime();
    try {
      TlsMaterial.PemFiles files = TlsMaterial.readFiles(directory);
      if (!files.equals(material.files())) {
        TlsMaterial reloaded = TlsMaterial.parse(files);
        if (replicationKeyRequired) {
          reloaded.checkReplicationKey();
        }
        material = reloaded;
        // A new context forgets the sessions that the old authorities admitted.
        engineContext = null;
        LOGGER.info("Reloaded the certificates in {}", directory);
      }
      lastReloadError = "";
    } catch (IOException | GeneralSecurityException failure) {
      if (!lastReloadError.equals(failure.toString())) {
        lastReloadError = failure.toString();
        LOGGER.warn("Keeping the previous certificates of {}: {}", directory, failure.getMessage());
      }
    }
  }
}
