package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.TlsCredentials;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member never uses a key with which its replication connections would fail. */
class ReplicationKeyTest {
  private static final Instant NEW_EXPIRY = Instant.parse("2099-01-01T00:00:00Z");

  private LocalCluster cluster;
  private Path certificates;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.builder(directory).tls(true).setting("storage.min_free_space", "0").create();
    certificates = cluster.getConfig(0).findCertificateDirectory().orElseThrow();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void memberRefusesToStartWithP521() throws Exception {
    writeP521Certificate();

    assertThatThrownBy(() -> TidemarkServer.start(cluster.getConfig(0)).close())
        .hasMessageContaining("expected P-256, P-384 or an RSA key");
  }

  @Test
  void memberRefusesToStartWithCertificateOfEd25519Authority() throws Exception {
    KeyPair authority = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    writeCertificate(
        generateKeyPair("secp256r1"),
        new JcaContentSignerBuilder("Ed25519").build(authority.getPrivate()));

    assertThatThrownBy(() -> TidemarkServer.start(cluster.getConfig(0)).close())
        .hasMessageContaining("expected an authority with an EC or RSA key");
  }

  @Test
  void reloadKeepsThePreviousCertificateInsteadOfP521() throws Exception {
    TlsCredentials member = TlsCredentials.load(certificates);
    member.requireReplicationKey();
    TlsCredentials standalone = TlsCredentials.load(certificates);
    writeP521Certificate();

    // The member's reload is due first.
    await().atMost(Duration.ofSeconds(60)).until(() -> standalone.getExpiry().equals(NEW_EXPIRY));
    assertThat(member.getExpiry()).isBefore(NEW_EXPIRY);
  }

  private void writeP521Certificate() throws Exception {
    KeyPair keys = generateKeyPair("secp521r1");
    writeCertificate(keys, new JcaContentSignerBuilder("SHA512withECDSA").build(keys.getPrivate()));
  }

  private static KeyPair generateKeyPair(String curve) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curve));
    return generator.generateKeyPair();
  }

  private void writeCertificate(KeyPair keys, ContentSigner signer) throws Exception {
    X500Name name = new X500Name("OU=tidemark-server,CN=server-0");
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(NEW_EXPIRY),
                name,
                keys.getPublic())
            .build(signer)
            .getEncoded();
    Files.writeString(
        certificates.resolve(TlsCredentials.KEY_FILE),
        Pem.format("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(
        certificates.resolve(TlsCredentials.CERTIFICATE_FILE),
        Pem.format("CERTIFICATE", certificate));
  }
}
