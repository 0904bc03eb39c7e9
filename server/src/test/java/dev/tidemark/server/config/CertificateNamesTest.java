package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateNamesTest {
  @Test
  void absoluteHostNameIsCertifiedWithoutItsFinalDot(@TempDir Path directory) throws Exception {
    Path outputDirectory = directory.resolve("server");
    CertificateAuthority.create(directory.resolve("authority"))
        .issueCertificate(
            outputDirectory,
            Role.SERVER,
            "server",
            List.of("db.example.test."),
            Instant.now().plusSeconds(3600));
    String text = Files.readString(outputDirectory.resolve(TlsCredentials.CERTIFICATE_FILE));

    assertThat(Pem.parseCertificates(text)[0].getSubjectAlternativeNames())
        .<Object>extracting(name -> name.get(1))
        .containsExactly("db.example.test");
  }
}
