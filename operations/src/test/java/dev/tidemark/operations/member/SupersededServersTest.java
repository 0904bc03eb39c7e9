package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test recovers server 0 of three. Only that server has a short {@code marker_expiry}, unless
 * a test says otherwise, so the others stay verified, like servers that were only unreachable.
 */
@StartsProcesses
class SupersededServersTest {
  private static final String SECOND_CLUSTER = "a superseded server serves";
  private static final String RETIREMENT = "'tidemark member recover' replaced its cluster";

  @TempDir Path directory;
  @TempDir Path successorDirectory;
  private LocalCluster cluster;
  private Path configFile;
  private String unusedAddress;

  @BeforeEach
  void startAndKillCluster() throws IOException {
    // A successor also binds each client port + 100, so those ports must be reserved too.
    int firstPort = FreePorts.findRangeWithPeerPorts(4);
    unusedAddress = FreePorts.formatAddress(firstPort + 3);
    cluster = TestCluster.configure(directory).firstPort(firstPort).create().start();
    cluster.getServerIndexes().forEach(cluster::killServer);
    configFile = cluster.getDirectory().getConfigFile(0);
    TestCluster.setMarkerExpiry(cluster, 0, "1s");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void formerMajorityDoesNotServeAfterRecovery() throws IOException {
    recoverServer();
    TestCluster.restartServer(cluster, 0);
    List<Integer> supersededIds = List.of(1, 2);

    supersededIds.forEach(cluster::startServer);

    await()
        .atMost(Duration.ofMinutes(2))
        .failFast(SECOND_CLUSTER, () -> supersededIds.stream().anyMatch(this::isServing))
        .until(() -> supersededIds.stream().allMatch(id -> cluster.getProcess(id).isEmpty()));
    assertRetirementIsDurable(1);
    assertRetirementIsDurable(2);
    cluster.awaitServing(0);
  }

  @Test
  void runningAndNewClientsFollowARecoveryAtOneOfThreeAddresses() throws IOException {
    cluster.start();
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(cluster.getServers())
            .inMemoryCache()
            .cacheSizeBytes(4 << 20)
            .unavailableTimeout(Duration.ofMinutes(1));
    try (TidemarkClient running = builder.connect()) {
      UUID retiredId = running.getClusterIdentity().clusterId();
      cluster.getServerIndexes().forEach(cluster::killServer);
      recoverServer();
      TestCluster.restartServer(cluster, 0);

      running.beginLatest().close();
      assertThat(running.getClusterIdentity().descendsFrom(retiredId)).isTrue();
      try (TidemarkClient starting = builder.connect()) {
        assertThat(starting.getClusterIdentity()).isEqualTo(running.getClusterIdentity());
      }
    }
  }

  @Test
  void startingServerRetiresIfItsSuccessorHasAMembersAddress() throws IOException {
    recoverServer();
    // The successor's requests go to its own address, which leaves only the query of a start.
    Map<String, String> settings = new TreeMap<>(ConfigFile.read(configFile).settings());
    settings.compute(
        Settings.SUPERSEDED_SERVERS.name(),
        (_, value) -> value.replace(cluster.getClientAddress(1), cluster.getClientAddress(0)));
    writeConfig(settings, List.of(cluster.getConfig(0).getSelf()));
    TestCluster.restartServer(cluster, 0);

    TestCluster.waitUntil(
        "server 1 retires",
        () -> {
          // A stall of the host can make a query time out.
          if (cluster.findStatus(1).isPresent()) {
            cluster.killServer(1);
          }
          boolean retired = TestCluster.readLog(cluster, 1).contains(RETIREMENT);
          if (!retired) {
            cluster.startServer(1);
          }
          return retired;
        });

    assertRetirementIsDurable(1);
    assertThat(cluster.getProcess(0)).isPresent();
  }

  @Test
  void servingMajorityRetiresWhenItsSuccessorStartsAtOtherAddresses() throws IOException {
    recoverServer("--directory", successorDirectory, "--servers", unusedAddress);
    List.of(1, 2).forEach(cluster::startServer);
    List.of(1, 2).forEach(cluster::awaitServing);

    try (LocalCluster successor = TestCluster.configure(successorDirectory).create().start()) {
      assertRetirementIsDurable(1);
      assertRetirementIsDurable(2);
      assertThat(successor.getProcess(0)).isPresent();
    }
  }

  @Test
  void servingMajorityRetiresAtTheAddressesOfItsSuccessorsMembers() throws IOException {
    String addresses =
        String.join(
            ",", cluster.getServerIndexes().stream().map(cluster::getClientAddress).toList());
    recoverServer("--directory", successorDirectory, "--servers", addresses);
    List.of(1, 2).forEach(cluster::startServer);
    List.of(1, 2).forEach(cluster::awaitServing);

    try (LocalCluster successor = TestCluster.configure(successorDirectory).create()) {
      successor.startServer(0);

      assertRetirementIsDurable(1);
      assertRetirementIsDurable(2);
      ProcessHandle firstProcess = successor.getProcess(0).orElseThrow();
      // Unlike awaitServing(0), start() reports the log of any server that exits.
      assertThat(successor.start().getProcess(0)).contains(firstProcess);
    }
  }

  /** The manual's procedure for diverged commits makes both changes; either one suffices. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveredCopySupersedesNoServer(boolean changesAddresses) throws IOException {
    Member self = cluster.getConfig(0).getSelf();
    int port = FreePorts.findRange(2);
    Member moved =
        new Member(0, FreePorts.formatAddress(port), FreePorts.formatAddress(port + 1), true);
    writeConfig(
        ConfigFile.read(configFile).settings(),
        changesAddresses ? List.of(moved, cluster.getConfig(1).getSelf()) : List.of(self));

    recoverServer();

    assertThat(ServerConfig.read(configFile, Map.of()).get(Settings.SUPERSEDED_SERVERS).servers())
        .isEmpty();
  }

  @Test
  void recoveryChecksAndSupersedesAMemberThatOnlyTheLogLists() throws IOException {
    writeConfig(
        ConfigFile.read(configFile).settings(), cluster.getConfig(0).getMembers().subList(0, 2));
    cluster.startServer(2);
    TestCluster.waitUntil("server 2 answers", () -> cluster.findStatus(2).isPresent());
    assertThat(
            TestCluster.runMember(
                ExitCode.IN_USE, "recover", "--config", configFile, "--accept-data-loss"))
        .contains("Server 2 is running");
    cluster.killServer(2);

    recoverServer();

    assertThat(ConfigFile.read(configFile).settings().get(Settings.SUPERSEDED_SERVERS.name()))
        .contains(cluster.getClientAddress(1), cluster.getClientAddress(2));
  }

  @Test
  void formerMajorityDoesNotServeWhileItsSuccessorIsDown() throws IOException {
    for (int serverId : cluster.getServerIndexes()) {
      TestCluster.setMarkerExpiry(cluster, serverId, "5s");
    }
    long startNanos = System.nanoTime();
    recoverServer();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(5));
    List<Integer> supersededIds = List.of(1, 2);
    supersededIds.forEach(cluster::startServer);

    TestCluster.waitUntil(
        "both servers answer",
        () -> supersededIds.stream().allMatch(id -> cluster.findStatus(id).isPresent()));
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofMinutes(1))
        .failFast(SECOND_CLUSTER, () -> supersededIds.stream().anyMatch(this::isServing))
        .until(() -> cluster.findStatus(1).filter(status -> !status.verified()).isPresent());
    assertThat(TestCluster.readLog(cluster, 2)).contains("has expired");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryChangesNothingIfAMemberReturnsDuringIt(boolean usesNewDirectory) throws IOException {
    TestCluster.setMarkerExpiry(cluster, 0, "60s");
    List<Object> arguments =
        new ArrayList<>(List.of("recover", "--config", configFile, "--accept-data-loss"));
    Path stagingDirectory = cluster.getDataDirectory(0).resolve("recovered");
    if (usesNewDirectory) {
      arguments.addAll(List.of("--directory", successorDirectory, "--servers", unusedAddress));
      stagingDirectory = successorDirectory.resolve(".converting");
    }
    CompletableFuture<String> output =
        CompletableFuture.supplyAsync(
            () -> TestCluster.runMember(ExitCode.IN_USE, arguments.toArray()),
            Thread::startVirtualThread);
    TestCluster.waitUntil("the recovery has begun", stagingDirectory.toFile()::exists);

    cluster.startServer(1);

    assertThat(output.join()).contains("Server 1 is running");
    assertThat(successorDirectory.resolve("server-0")).doesNotExist();
    cluster.start();
  }

  @Test
  void recoveryOutlastsTheSurvivorsOwnMarkerExpiry() {
    CompletableFuture<String> output =
        CompletableFuture.supplyAsync(
            () ->
                TestCluster.runCommand(
                    new RecoverCommand(/* usesShortWait= */ false),
                    ExitCode.IN_USE,
                    "--config",
                    configFile,
                    "--accept-data-loss"),
            Thread::startVirtualThread);
    TestCluster.waitUntil(
        "the recovery has begun",
        cluster.getDataDirectory(0).resolve("recovered").toFile()::exists);
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofMinutes(1))
        .failFast(output::isDone)
        .until(() -> true);

    cluster.startServer(1);

    assertThat(output.join()).contains("Server 1 is running");
  }

  private boolean isServing(int serverId) {
    return cluster.findStatus(serverId).filter(ServerStatus::serving).isPresent();
  }

  private void recoverServer(Object... options) {
    List<Object> arguments =
        new ArrayList<>(List.of("recover", "--config", configFile, "--accept-data-loss"));
    arguments.addAll(List.of(options));
    TestCluster.runMember(ExitCode.SUCCESS, arguments.toArray());
  }

  private void writeConfig(Map<String, String> settings, List<Member> members) throws IOException {
    Files.writeString(configFile, ConfigFile.create(settings, members).formatToml());
  }

  private void assertRetirementIsDurable(int serverId) throws IOException {
    TestCluster.waitUntil("the server exits", () -> cluster.getProcess(serverId).isEmpty());
    assertThat(TestCluster.readLog(cluster, serverId)).contains(RETIREMENT);
    assertThatThrownBy(() -> TestCluster.restartServer(cluster, serverId))
        .hasMessageContaining("must not be served again, because " + RETIREMENT);
  }
}
