package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member never uses a key with which its replication connections would fail. */
@StartsProcesses
class ReplicationKeyTest {
  enum Defect {
    NONE(""),
    ONLY_SERVER_AUTH("does not permit use for TLS client authentication"),
    ONLY_CLIENT_AUTH("does not permit use for TLS server authentication"),
    OTHER_HOST("matching IP address 127.0.0.1"),
    UNKNOWN_AUTHORITY("expected an authority that ca.crt lists"),
    ADMIN_ROLE("has the role ADMIN");

    final String expectedMessage;

    Defect(String expectedMessage) {
      this.expectedMessage = expectedMessage;
    }
  }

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
    TlsCredentials member = loadMemberCredentials();
    TlsCredentials standalone = TlsCredentials.load(certificates);
    writeP521Certificate();

    // The member's reload is due first.
    await().atMost(Duration.ofSeconds(60)).until(() -> standalone.getExpiry().equals(NEW_EXPIRY));
    assertThat(member.getExpiry()).isBefore(NEW_EXPIRY);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void memberUsesNoCertificateThatItsPeersWouldRefuse(Defect defect, @TempDir Path validDirectory)
      throws Exception {
    TlsCredentials member = loadMemberCredentials();
    // A valid renewal, whose reload is due after the member's. A client refuses some defects too.
    copyCertificates(validDirectory);
    TlsCredentials client = TlsCredentials.load(validDirectory);
    renewCertificate(Defect.NONE);
    copyCertificates(validDirectory);
    renewCertificate(defect);

    assertThatThrownBy(() -> TidemarkServer.start(cluster.getConfig(0)).close())
        .hasMessageContaining(defect.expectedMessage);
    await().atMost(Duration.ofSeconds(60)).until(() -> client.getExpiry().equals(NEW_EXPIRY));
    assertThat(member.getExpiry()).isBefore(NEW_EXPIRY);
  }

  @Test
  void memberReloadsACertificateWithBothKeyUsages() throws Exception {
    TlsCredentials member = loadMemberCredentials();
    renewCertificate(Defect.NONE);

    await().atMost(Duration.ofSeconds(60)).until(() -> member.getExpiry().equals(NEW_EXPIRY));
  }

  private void copyCertificates(Path target) throws IOException {
    for (String name : List.of("ca.crt", "tls.crt", "tls.key")) {
      Files.copy(
          certificates.resolve(name), target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private TlsCredentials loadMemberCredentials() {
    TlsCredentials member = TlsCredentials.load(certificates);
    member.requireMemberCertificate(Addresses.parse(cluster.getClientAddress(0)));
    return member;
  }

  private void renewCertificate(Defect defect) throws Exception {
    Path authorityDirectory = cluster.getDirectory().getAuthorityDirectory();
    X509Certificate authority =
        Pem.parseCertificates(Files.readString(authorityDirectory.resolve("ca.crt")))[0];
    KeyPair keys = generateKeyPair("secp256r1");
    PrivateKey signingKey =
        defect == Defect.UNKNOWN_AUTHORITY
            ? keys.getPrivate()
            : Pem.parsePrivateKey(
                Files.readString(authorityDirectory.resolve("ca.key")), authority);
    KeyPurposeId[] usages =
        switch (defect) {
          case ONLY_SERVER_AUTH -> new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth};
          case ONLY_CLIENT_AUTH -> new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
          default ->
              new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        };
    String host = defect == Defect.OTHER_HOST ? "127.0.0.2" : "127.0.0.1";
    writeFiles(
        keys,
        new JcaX509v3CertificateBuilder(
                authority,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(NEW_EXPIRY),
                new X500Name(
                    defect == Defect.ADMIN_ROLE ? "OU=tidemark-admin" : "OU=tidemark-server"),
                keys.getPublic())
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(usages))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.iPAddress, host)))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
            .getEncoded());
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
    writeFiles(keys, certificate);
  }

  private void writeFiles(KeyPair keys, byte[] certificate) throws Exception {
    Files.writeString(
        certificates.resolve(TlsCredentials.KEY_FILE),
        Pem.format("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(
        certificates.resolve(TlsCredentials.CERTIFICATE_FILE),
        Pem.format("CERTIFICATE", certificate));
  }
}
