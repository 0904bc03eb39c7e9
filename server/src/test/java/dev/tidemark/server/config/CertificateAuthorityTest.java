package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  private static final Instant EXPIRY = Instant.parse("2099-01-01T00:00:00Z");

  @Test
  void refusedIssueChangesNoFile(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("server");
    CertificateAuthority.create(directory.resolve("authority"))
        .issueCertificate(output, Role.SERVER, "server", List.of("localhost"), EXPIRY);
    String key = Files.readString(output.resolve(TlsCredentials.KEY_FILE));
    String authorities = Files.readString(output.resolve(TlsCredentials.AUTHORITIES_FILE));
    CertificateAuthority unsupported = writeRsaAuthority(directory);

    assertThatThrownBy(
            () ->
                unsupported.issueCertificate(
                    output, Role.SERVER, "server", List.of("localhost"), EXPIRY))
        .hasMessageContaining("Cannot use the authority");

    assertThat(output.resolve(TlsCredentials.KEY_FILE)).hasContent(key);
    assertThat(output.resolve(TlsCredentials.AUTHORITIES_FILE)).hasContent(authorities);
  }

  @Test
  void refusesKeyOfAnotherAuthority(@TempDir Path directory) throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("old"));
    CertificateAuthority.create(directory.resolve("new"));
    Files.writeString(
        directory.resolve("old/ca.crt"), Files.readString(directory.resolve("new/ca.crt")));
    Path outputDirectory = directory.resolve("server");

    assertThatThrownBy(
            () ->
                authority.issueCertificate(
                    outputDirectory, Role.SERVER, "server", List.of("localhost"), EXPIRY))
        .hasMessageContaining("ca.key does not match the first certificate in ca.crt");

    assertThat(outputDirectory).doesNotExist();
  }

  private static CertificateAuthority writeRsaAuthority(Path directory) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    X500Name name = new X500Name("CN=authority");
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(EXPIRY),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate()))
            .getEncoded();
    Files.writeString(
        directory.resolve(TlsCredentials.AUTHORITIES_FILE), Pem.format("CERTIFICATE", certificate));
    Files.writeString(
        directory.resolve("ca.key"), Pem.format("PRIVATE KEY", keys.getPrivate().getEncoded()));
    return new CertificateAuthority(directory);
  }
}
