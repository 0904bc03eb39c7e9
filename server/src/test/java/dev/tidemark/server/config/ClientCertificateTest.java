package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientCertificateTest {
  private static final Instant EXPIRY = Instant.parse("2099-01-01T00:00:00Z");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CN=jane+SERIALNUMBER=17,OU=tidemark-write",
        "CN=jane+C=DE,OU=tidemark-write",
        "CN=jane+UID=17,CN=Users,OU=tidemark-write",
        "CN=jane+OU=tidemark-write"
      })
  void everyAttributeOfAMultiValuedRdnCounts(String subject) throws Exception {
    assertThat(CertificateRoles.parseName(createCertificate(subject))).isEqualTo("jane");
    assertThat(CertificateRoles.parseRole(createCertificate(subject))).isEqualTo(Role.WRITE);
  }

  @Test
  void twoNamesInOneRdnAreRefused() throws Exception {
    X509Certificate certificate = createCertificate("CN=jane+CN=john,OU=tidemark-write");

    assertThatThrownBy(() -> CertificateRoles.parseName(certificate))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void reloadKeepsAValidCertificateInPlaceOfAnExpiredOne(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("client");
    CertificateAuthority.create(directory.resolve("first"))
        .issueCertificate(output, Role.WRITE, "web", List.of(), EXPIRY);
    TlsCredentials credentials = TlsCredentials.load(output);

    // One reload reads all files, and the second authority shows that it has happened.
    CertificateAuthority second = CertificateAuthority.create(directory.resolve("second"));
    second.issueCertificate(output, Role.WRITE, "web", List.of(), Instant.now().minusSeconds(60));
    second.issueCertificate(directory.resolve("probe"), Role.WRITE, "probe", List.of(), EXPIRY);
    X509Certificate[] probe = {
      new CertificateDirectory(directory.resolve("probe")).readCertificate()
    };
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .untilAsserted(
            () -> credentials.getTrustManager(Role.READ).checkClientTrusted(probe, "EC"));

    assertThat(credentials.getExpiry()).isEqualTo(EXPIRY);
  }

  private static X509Certificate createCertificate(String subject) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Principal name = new X500Principal(subject);
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    name,
                    BigInteger.ONE,
                    Date.from(Instant.EPOCH),
                    Date.from(EXPIRY),
                    name,
                    keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }
}
