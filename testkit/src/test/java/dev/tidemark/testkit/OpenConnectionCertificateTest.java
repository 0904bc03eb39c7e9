package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connection does not outlast its remote certificate, or that certificate's authority. */
@StartsProcesses
class OpenConnectionCertificateTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Instant DISTANT_EXPIRY = Instant.parse("2099-01-01T00:00:00Z");

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static CertificateAuthority authority;
  private static CertificateAuthority secondAuthority;
  private static String firstAuthorityText;
  private static String secondAuthorityText;

  /** Member 2 has a certificate of a second authority. */
  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(root.resolve("cluster"))
            .tls(true)
            .setting("storage.min_free_space", "0")
            .create();
    authority = new CertificateAuthority(cluster.getDirectory().getAuthorityDirectory());
    secondAuthority = CertificateAuthority.create(root.resolve("second"));
    firstAuthorityText = Files.readString(getCertificates(0).resolve("ca.crt"));
    secondAuthorityText = Files.readString(root.resolve("second/ca.crt"));
    issueCertificate(secondAuthority, getCertificates(2), DISTANT_EXPIRY);
    trustAuthorities(firstAuthorityText + secondAuthorityText);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void serverClosesAConnectionAtItsCertificatesExpiry() throws IOException {
    Path certificates = root.resolve("expiring");
    issueCertificate(authority, certificates, Instant.now().plusSeconds(5));
    try (ControlClient client = connectControl(certificates)) {
      assertThat(ServerStatus.fetch(client).memberId()).isZero();

      awaitRefusal(client, "CN=test,OU=tidemark-server expired at");
    }
  }

  @Test
  void clientClosesAConnectionWhenItWithdrawsTheServersAuthority() throws IOException {
    Path certificates = root.resolve("withdrawing");
    issueCertificate(authority, certificates, DISTANT_EXPIRY);
    try (ControlClient client = connectControl(certificates)) {
      assertThat(ServerStatus.fetch(client).memberId()).isZero();

      // An unusable key must not keep the previous authorities in use.
      Files.writeString(certificates.resolve("tls.key"), "");
      Files.writeString(certificates.resolve("ca.crt"), secondAuthorityText);

      awaitRefusal(client, "CN=server-0,OU=tidemark-server has no authority that ca.crt lists");
    }
  }

  @Test
  void withdrawnAuthorityDisconnectsItsClientsAndMembersButNoOthers() throws IOException {
    try (ControlClient withdrawn = connectControl(getCertificates(2));
        ControlClient trusted = connectControl(cluster.getCertificates(Role.ADMIN))) {
      assertThat(ServerStatus.fetch(withdrawn).memberId()).isZero();
      assertThat(ServerStatus.fetch(trusted).memberId()).isZero();

      trustAuthorities(firstAuthorityText);

      awaitRefusal(withdrawn, "has no authority that ca.crt lists");
      // Over an open replication connection, member 2 would keep up with the log.
      await().atMost(TIMEOUT).until(() -> getAppliedIndex(0) > getAppliedIndex(2) + 10);
      assertThat(ServerStatus.fetch(trusted).memberId()).isZero();
    }
  }

  private static long getAppliedIndex(int index) {
    try (ControlClient client = cluster.connect(index, TIMEOUT)) {
      return ServerStatus.fetch(client).appliedIndex();
    }
  }

  private static void awaitRefusal(ControlClient client, String expectedReason) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> ServerStatus.fetch(client))
                    .hasMessageContaining(expectedReason));
  }

  /** Sets the authorities of members 0 and 1. */
  private static void trustAuthorities(String authorities) throws IOException {
    for (int index = 0; index < 2; index++) {
      Files.writeString(getCertificates(index).resolve("ca.crt"), authorities);
    }
  }

  private static void issueCertificate(CertificateAuthority issuer, Path directory, Instant expiry)
      throws IOException {
    issuer.issueCertificate(directory, Role.SERVER, "test", List.of("127.0.0.1"), expiry);
  }

  private static Path getCertificates(int index) {
    return cluster.getConfig(index).findCertificateDirectory().orElseThrow();
  }

  private static ControlClient connectControl(Path certificates) {
    return ControlClient.connect(
        cluster.getClientAddress(0), TlsCredentials.load(certificates), TIMEOUT);
  }
}
