package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateCommandTest {
  @TempDir Path directory;

  @BeforeEach
  void createAuthority() throws IOException {
    CertificateAuthority.create(directory.resolve("authority"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"comments", "\\back", "#1 desk", "a+b=c, d"})
  void renewalKeepsEveryAttributeThatIsNotGiven(String name) throws Exception {
    X509Certificate first =
        issueCertificate(
            "--role", "server", "--name", name, "--hosts", "db1,10.0.0.1", "--validity", "30d");
    X509Certificate renewed = issueCertificate("--role", "server", "--hosts", "db1,10.0.0.1");
    assertThat(CertificateRoles.parseName(renewed)).isEqualTo(name);

    renewed = issueCertificate();
    assertThat(renewed.getPublicKey()).isNotEqualTo(first.getPublicKey());
    assertThat(CertificateRoles.parseName(renewed)).isEqualTo(name);
    assertThat(CertificateRoles.parseRole(renewed)).isEqualTo(Role.SERVER);
    assertThat(renewed.getSubjectAlternativeNames())
        .containsExactlyElementsOf(first.getSubjectAlternativeNames());
    assertThat(renewed.getNotAfter())
        .isCloseTo(first.getNotAfter(), Duration.ofHours(1).toMillis());

    assertThat(CertificateRoles.parseName(issueCertificate("--name", "other"))).isEqualTo("other");
  }

  @Test
  void damagedCertificateIsReplacedOnlyUnderAGivenName() throws Exception {
    issueCertificate("--role", "write", "--name", "comments");
    Files.writeString(getCertificateFile(), "damaged");

    assertThat(runIssue("--role", "write").exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    X509Certificate renewed = issueCertificate("--role", "write", "--name", "comments");
    assertThat(CertificateRoles.parseName(renewed)).isEqualTo("comments");
  }

  @Test
  void jsonOutputEscapesWhatTextOutputEscapes() {
    String name = new String(new int[] {'a', 0x7f, 0x9b, 0x202e, 0x2028, 0xe0001}, 0, 6);

    assertThat(runIssue("--role", "write", "--name", name, "--format", "json").output())
        .contains("\"a\\u007f\\u009b\\u202e\\u2028\\udb40\\udc01\"");
  }

  private X509Certificate issueCertificate(Object... options) throws Exception {
    CommandResult result = runIssue(options);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return Pem.parseCertificates(Files.readString(getCertificateFile()))[0];
  }

  private Path getCertificateFile() {
    return directory.resolve("output").resolve(TlsCredentials.CERTIFICATE_FILE);
  }

  private CommandResult runIssue(Object... options) {
    Stream<Object> command =
        Stream.of(
            "certificate",
            "issue",
            "--authority",
            directory.resolve("authority"),
            "--output",
            directory.resolve("output"));
    return CommandResult.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }
}
