package dev.tidemark.transport.tls;

import dev.tidemark.transport.tls.TlsMaterial.PemFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One identity for mutual TLS, read from a directory with {@value #AUTHORITIES_FILE}, {@value
 * #CERTIFICATE_FILE} and {@value #KEY_FILE}. Each handshake uses the files as they were at most a
 * second earlier. While the certificate and its key are unusable, the last usable ones stay in use;
 * the authorities change regardless. Thread-safe.
 */
public final class TlsCredentials {
  public static final String AUTHORITIES_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";
  public static final String PROTOCOL = "TLSv1.3";

  private static final Logger LOGGER = LoggerFactory.getLogger(TlsCredentials.class);
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private interface MaterialCheck {
    void checkMaterial(TlsMaterial material) throws GeneralSecurityException;
  }

  private final Path directory;
  private final PeerMonitor peerMonitor = new PeerMonitor(this::getMaterial);
  private TlsMaterial material;
  private long lastReloadNanos = System.nanoTime();
  private String lastReloadError = "";
  private @Nullable SSLContext engineContext;
  private MaterialCheck requirement = TlsMaterial::checkClient;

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
      throw createUnusableError(directory, failure);
    }
  }

  /**
   * Requires an unexpired certificate with the server role, now and at each reload.
   *
   * @throws IllegalArgumentException if the current one is not
   */
  public void requireServerCertificate() {
    setRequirement(ServerCertificateChecks::checkServer);
  }

  /**
   * Requires, now and at each reload, a certificate that other members accept from the member at
   * {@code clientAddress}, both as their server and as their client.
   *
   * @throws IllegalArgumentException if they would refuse the current one
   */
  public void requireMemberCertificate(InetSocketAddress clientAddress) {
    setRequirement(candidate -> ServerCertificateChecks.checkMember(candidate, clientAddress));
  }

  /**
   * Watches a connection after its handshake, for as long as {@code isOpen} is true. Within two
   * seconds of the expiry of its remote certificate, of its revocation, or of the removal of its
   * authority, {@code closeAction} gets the reason. Both run on another thread.
   */
  public void watchPeer(SSLEngine engine, BooleanSupplier isOpen, Consumer<String> closeAction)
      throws SSLPeerUnverifiedException {
    PeerCertificate peer =
        PeerCertificate.getFromSession(engine.getSession(), engine.getUseClientMode());
    peerMonitor.addConnection(peer, isOpen, closeAction);
  }

  /** Refuses these clients from now on, also those that {@link #watchPeer} watches. */
  public synchronized void setRevocations(Revocations revocations) {
    if (!revocations.equals(material.revocations())) {
      material = material.withRevocations(revocations);
      // A new context forgets the sessions that could be resumed.
      engineContext = null;
    }
  }

  /** Checks the client of an accepted session against the present time and authorities. */
  public void checkClient(SSLSession session, Role minimumRole)
      throws SSLPeerUnverifiedException, CertificateException {
    PeerCertificate.getFromSession(session, /* server= */ false)
        .checkTrusted(getTrustManager(minimumRole));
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
    return TlsEngines.createClientEngine(getEngineContext(), host, port, getRole());
  }

  /** Returns the engine for an accepted connection, which requires a certificate. */
  public SSLEngine createServerEngine() {
    return TlsEngines.createServerEngine(getEngineContext());
  }

  /** Returns a context for the JDK's own servers and clients. */
  public SSLContext createJdkContext() {
    return TlsEngines.createContext(this::getMaterial, Role.READ);
  }

  private synchronized void setRequirement(MaterialCheck check) {
    try {
      check.checkMaterial(material);
    } catch (GeneralSecurityException failure) {
      throw createUnusableError(directory, failure);
    }
    requirement = check;
  }

  private synchronized SSLContext getEngineContext() {
    reloadIfDue();
    if (engineContext == null) {
      engineContext = createJdkContext();
    }
    return engineContext;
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
      // First the authorities alone, so that an unusable certificate cannot delay a withdrawal.
      PemFiles previous = material.files();
      String authorities = TlsMaterial.readFile(directory, AUTHORITIES_FILE);
      replaceMaterial(new PemFiles(authorities, previous.certificate(), previous.key()), _ -> {});
      replaceMaterial(TlsMaterial.readFiles(directory), requirement);
      lastReloadError = "";
    } catch (IOException | GeneralSecurityException failure) {
      if (!lastReloadError.equals(failure.toString())) {
        lastReloadError = failure.toString();
        LOGGER.warn("Keeping the previous certificates of {}: {}", directory, failure.getMessage());
      }
    }
  }

  private void replaceMaterial(PemFiles files, MaterialCheck check)
      throws IOException, GeneralSecurityException {
    if (!files.equals(material.files())) {
      TlsMaterial reloaded = TlsMaterial.parse(files).withRevocations(material.revocations());
      check.checkMaterial(reloaded);
      material = reloaded;
      // A new context forgets the sessions that the old authorities admitted.
      engineContext = null;
      LOGGER.info("Reloaded the certificates in {}", directory);
    }
  }

  private static IllegalArgumentException createUnusableError(Path directory, Exception cause) {
    return new IllegalArgumentException(
        "Cannot use the certificates in " + directory + ": " + cause.getMessage(), cause);
  }
}
