package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Certificates and roles on every port of a real three-server cluster. */
@StartsProcesses
class AccessControlTest {
  enum Port {
    CLIENT,
    PEER,
    METRICS
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> METRICS_ADDRESSES =
      Stream.generate(FreePorts::findAddress).limit(3).toList();

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static CertificateAuthority authority;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.builder(root.resolve("cluster"))
            .tls(true)
            .setting("network.metrics_listen", METRICS_ADDRESSES::get)
            .setting("storage.min_free_space", "0")
            .create();
    cluster.start();
    authority = new CertificateAuthority(cluster.getDirectory().getAuthorityDirectory());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void onlyAValidCertificateCompletesTheHandshake(Port port) throws Exception {
    CertificateAuthority foreign =
        CertificateAuthority.create(Files.createTempDirectory(root, "foreign"));
    assertThat(isAdmitted(port, issueCertificate(authority, Role.SERVER, Duration.ofDays(1))))
        .as("valid")
        .isTrue();
    assertThat(isAdmitted(port, null)).as("missing").isFalse();
    assertThat(isAdmitted(port, issueCertificate(authority, Role.SERVER, Duration.ofHours(-1))))
        .as("expired")
        .isFalse();
    assertThat(isAdmitted(port, issueCertificate(foreign, Role.SERVER, Duration.ofDays(1))))
        .as("foreign")
        .isFalse();
    assertThat(isAdmitted(port, cluster.getCertificates(Role.ADMIN)))
        .as("admin")
        .isEqualTo(port != Port.PEER);
  }

  /** A large vote passes a standby as bytes, and a small one as a message. */
  @Test
  void everyServerRecordsTheCertificatesNameAsTheWriter() throws IOException {
    Path certificates = Files.createTempDirectory(root, "writer");
    authority.issueCertificate(
        certificates, Role.WRITE, "Zoë, editor", List.of(), Instant.now().plus(Duration.ofDays(1)));
    for (int index : cluster.getServerIndexes()) {
      try (TidemarkClient client =
          TidemarkClient.builder()
              .servers(cluster.getClientAddress(index))
              .certificates(certificates)
              .name("chosen")
              .inMemoryCache()
              .cacheSizeBytes(8 << 20)
              .unavailableTimeout(TIMEOUT)
              .connect()) {
        for (int sizeBytes : new int[] {1, 300_000}) {
          byte[] data = new byte[sizeBytes];
          new Random(index).nextBytes(data);
          long tid =
              client.run(
                  transaction -> {
                    transaction.create(data);
                    return transaction.commit();
                  });

          assertThat(client.findCommit(tid).orElseThrow())
              .extracting(CommitDetails::writer, CommitDetails::clientName)
              .containsExactly("Zoë, editor", "chosen");
          assertThatThrownBy(() -> client.getHistory().trimHistory(tid))
              .hasMessageContaining("ADMIN");
        }
      }
    }
  }

  @Test
  void aReaderReadsWhatAWriterCommitsOnEveryServerButCannotCommit() {
    for (int index : cluster.getServerIndexes()) {
      try (TidemarkClient writer = connectClient(index, Role.WRITE);
          TidemarkClient reader = connectClient(index, Role.READ)) {
        byte[] data = new byte[300_000];
        new Random(index).nextBytes(data);
        long oid =
            writer.run(
                tx -> {
                  return tx.create(data);
                });
        try (var tx = reader.beginLatest()) {
          assertThat(tx.load(oid)).isEqualTo(data);
          tx.store(oid, new byte[1]);
          assertThatThrownBy(tx::commit)
              .isInstanceOf(TidemarkException.class)
              .hasMessageContaining("role WRITE");
        }
      }
    }
  }

  @Test
  void administrationAndForwardingNeedTheirRoles() {
    try (ControlClient writer = connectControl(cluster.getCertificates(Role.WRITE));
        ControlClient admin = connectControl(cluster.getCertificates(Role.ADMIN))) {
      assertThat(ServerStatus.fetch(writer).memberId()).isZero();
      assertThat(admin.runCommand(ServerStatus.CONFLICTS_COMMAND, new byte[0]))
          .asString()
          .startsWith("[");
      assertDenied(() -> writer.runCommand(ServerStatus.CONFLICTS_COMMAND, new byte[0]));
      assertDenied(() -> admin.call(new AllocateOids(1, 0), OidBlock.class));
    }
  }

  @Test
  void aRefusedOperatorLearnsThatTheCertificateIsTheCause() throws IOException {
    try (ControlClient expired =
        connectControl(issueCertificate(authority, Role.ADMIN, Duration.ofHours(-1)))) {
      assertDenied(() -> ServerStatus.fetch(expired));
    }
    try (ControlClient plain = connectControl(null)) {
      assertThatThrownBy(() -> ServerStatus.fetch(plain)).hasMessageContaining("TLS");
    }
  }

  @Test
  void aClientRefusesAServerOfAnotherAuthority() throws IOException {
    CertificateAuthority foreign =
        CertificateAuthority.create(Files.createTempDirectory(root, "foreign"));
    Path certificates = issueCertificate(authority, Role.ADMIN, Duration.ofDays(1));
    Files.copy(
        issueCertificate(foreign, Role.READ, Duration.ofDays(1)).resolve("ca.crt"),
        certificates.resolve("ca.crt"),
        StandardCopyOption.REPLACE_EXISTING);
    try (ControlClient client = connectControl(certificates)) {
      assertDenied(() -> ServerStatus.fetch(client));
    }
  }

  @Test
  void authoritiesAreAddedAndRemovedWithoutARestart() throws Exception {
    Path secondDirectory = Files.createTempDirectory(root, "second");
    Path newCertificates =
        issueCertificate(
            CertificateAuthority.create(secondDirectory), Role.SERVER, Duration.ofDays(1));
    Path trustedFile =
        cluster.getConfig(0).findCertificateDirectory().orElseThrow().resolve("ca.crt");
    String original = Files.readString(trustedFile);

    Files.writeString(trustedFile, original + Files.readString(secondDirectory.resolve("ca.crt")));
    for (Port port : Port.values()) {
      await().atMost(TIMEOUT).until(() -> isAdmitted(port, newCertificates));
    }
    assertThat(isAdmitted(Port.CLIENT, cluster.getCertificates(Role.READ))).isTrue();
    SSLContext resumingContext = createContext(newCertificates);
    assertThat(isContextAdmitted(Port.PEER, resumingContext)).isTrue();

    Files.writeString(trustedFile, original);
    for (Port port : Port.values()) {
      await().atMost(TIMEOUT).until(() -> !isAdmitted(port, newCertificates));
    }
    await().atMost(TIMEOUT).until(() -> isSilentPeerRefused(resumingContext));
  }

  /** The peer port keeps an admitted connection open for several seconds without input. */
  private static boolean isSilentPeerRefused(SSLContext context) {
    try (SSLSocket socket = openSocket(Port.PEER, context)) {
      socket.setSoTimeout(1_000);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (IOException failure) {
      return !(failure instanceof SocketTimeoutException);
    }
  }

  @Test
  void aRenewedServerCertificateIsPresentedWithoutARestart() throws Exception {
    authority.issueCertificate(
        cluster.getConfig(0).findCertificateDirectory().orElseThrow(),
        Role.SERVER,
        "renewed",
        List.of("127.0.0.1"),
        Instant.now().plus(Duration.ofDays(1)));
    for (Port port : Port.values()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                try (SSLSocket socket =
                    openSocket(port, createContext(cluster.getCertificates(Role.ADMIN)))) {
                  assertThat(socket.getSession().getPeerPrincipal().getName())
                      .contains("CN=renewed");
                }
              });
    }
  }

  private static void assertDenied(Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            ControlException.class,
            failure ->
                assertThat(failure.getCode())
                    .as(failure.getMessage())
                    .isEqualTo(ErrorCode.PERMISSION_DENIED));
  }

  private static Path issueCertificate(CertificateAuthority issuer, Role role, Duration validity)
      throws IOException {
    Path directory = Files.createTempDirectory(root, "certificates");
    issuer.issueCertificate(
        directory, role, "test", List.of("127.0.0.1"), Instant.now().plus(validity));
    return directory;
  }

  private static TidemarkClient connectClient(int index, Role role) {
    return TidemarkClient.builder()
        .servers(cluster.getClientAddress(index))
        .certificates(cluster.getCertificates(role))
        .inMemoryCache()
        .cacheSizeBytes(8 << 20)
        .unavailableTimeout(TIMEOUT)
        .connect();
  }

  private static ControlClient connectControl(Path certificates) {
    return ControlClient.connect(
        cluster.getClientAddress(0),
        certificates == null ? null : TlsCredentials.load(certificates),
        TIMEOUT);
  }

  /**
   * In TLS 1.3 the server judges the certificate after the client's handshake has returned. Only
   * after accepting it does the server answer a key update, send data or close with close_notify.
   */
  private static boolean isAdmitted(Port port, Path certificates)
      throws IOException, GeneralSecurityException {
    return isContextAdmitted(port, createContext(certificates));
  }

  private static boolean isContextAdmitted(Port port, SSLContext context) throws IOException {
    try (SSLSocket socket = openSocket(port, context)) {
      socket
          .getOutputStream()
          .write("GET /health/live HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().read();
      return true;
    } catch (SSLException | SocketException _) {
      return false;
    }
  }

  private static SSLContext createContext(Path certificates) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance(TlsCredentials.PROTOCOL);
    context.init(
        certificates == null
            ? new KeyManager[0]
            : new KeyManager[] {TlsCredentials.load(certificates).getKeyManager()},
        new TrustManager[] {
          TlsCredentials.load(cluster.getCertificates(Role.READ)).getTrustManager(Role.READ)
        },
        null);
    return context;
  }

  private static SSLSocket openSocket(Port port, SSLContext context) throws IOException {
    InetSocketAddress address =
        Addresses.resolve(
            switch (port) {
              case CLIENT -> cluster.getListenAddress(0, LocalCluster.PortKind.CLIENT);
              case PEER -> cluster.getListenAddress(0, LocalCluster.PortKind.PEER);
              case METRICS -> METRICS_ADDRESSES.getFirst();
            });
    SSLSocket socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }
}
