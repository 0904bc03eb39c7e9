package dev.tidemark.transport.tls;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/** What a server requires of its own certificate, at its start and at each renewal. */
final class ServerCertificateChecks {
  private static final int HANDSHAKE_BUFFER_BYTES = 128 << 10;

  /** A handshake takes about ten steps, each of which passes at most one record. */
  private static final int MAX_HANDSHAKE_STEPS = 100;

  private ServerCertificateChecks() {}

  static void checkServer(TlsMaterial material) throws CertificateException {
    if (material.role() != Role.SERVER) {
      throw new CertificateException(
          "the certificate has the role " + material.role() + "; expected SERVER");
    }
    material.checkValidity();
  }

  /**
   * A member is both a TLS server and a TLS client of its peers, which trust the same authorities.
   * A handshake with itself therefore makes every check that a peer makes.
   *
   * @param clientAddress the address at which the peers connect to this member
   */
  static void checkMember(TlsMaterial material, InetSocketAddress clientAddress)
      throws GeneralSecurityException {
    checkServer(material);
    checkReplicationAlgorithms(material);
    SSLContext context = TlsEngines.createContext(() -> material, Role.SERVER);
    String host = clientAddress.getHostString();
    try {
      runHandshake(
          TlsEngines.createClientEngine(context, host, clientAddress.getPort(), Role.SERVER),
          TlsEngines.createServerEngine(context));
    } catch (SSLException refusal) {
      throw new CertificateException(
          ("other members would refuse %s (%s); expected an authority that %s lists, the host name"
                  + " %s, and the extended key usages serverAuth and clientAuth")
              .formatted(
                  TlsCredentials.CERTIFICATE_FILE,
                  refusal.getMessage(),
                  TlsCredentials.AUTHORITIES_FILE,
                  host),
          refusal);
    }
  }

  /**
   * BoringSSL, which serves the replication port, neither offers nor accepts P-521 or EdDSA
   * signatures.
   */
  private static void checkReplicationAlgorithms(TlsMaterial material) throws KeyException {
    if (material.key() instanceof ECKey key && key.getParams().getOrder().bitLength() > 384) {
      throw new KeyException(
          "replication does not support the curve of "
              + TlsCredentials.KEY_FILE
              + "; expected P-256, P-384 or an RSA key");
    }
    for (X509Certificate certificate : material.chain()) {
      if (certificate.getSigAlgName().startsWith("Ed")) {
        throw new KeyException(
            "replication does not support the %s signature in %s; expected an authority with an EC or RSA key"
                .formatted(certificate.getSigAlgName(), TlsCredentials.CERTIFICATE_FILE));
      }
    }
  }

  /** In TLS 1.3 the server finishes last, after it has checked the client's certificate. */
  private static void runHandshake(SSLEngine client, SSLEngine server) throws SSLException {
    ByteBuffer toServer = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    ByteBuffer toClient = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    client.beginHandshake();
    server.beginHandshake();
    for (int step = 0; server.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING; step++) {
      if (step == MAX_HANDSHAKE_STEPS) {
        throw new SSLException("the handshake did not end in " + step + " steps");
      }
      advanceHandshake(client, toClient, toServer);
      advanceHandshake(server, toServer, toClient);
    }
  }

  private static void advanceHandshake(SSLEngine engine, ByteBuffer input, ByteBuffer output)
      throws SSLException {
    ByteBuffer plaintext = ByteBuffer.allocate(engine.getSession().getApplicationBufferSize());
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> engine.getDelegatedTask().run();
      case NEED_WRAP -> engine.wrap(plaintext.flip(), output);
      default -> {
        engine.unwrap(input.flip(), plaintext);
        input.compact();
      }
    }
  }
}
