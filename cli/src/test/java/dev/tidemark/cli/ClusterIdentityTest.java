package dev.tidemark.cli;

import static dev.tidemark.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.Change;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients and commands meet a restored copy of their database, or another database. */
@StartsProcesses
class ClusterIdentityTest {
  private static final long ROOT = TidemarkClient.ROOT_OID;

  @TempDir Path directory;

  @Test
  void runningClientFollowsARestoreThatRanBeforeItsLastCommit() {
    String address = FreePorts.findAddress();
    EmbeddedServer original = startServer("original", address);
    try (TidemarkClient client = createBuilder(address).connect()) {
      long abandonedOid;
      Transaction open;
      try (original) {
        storeRoot(client, 1);
        createBackup(address);
        restoreBackup("restored");
        storeRoot(client, 2);
        abandonedOid = client.run(transaction -> transaction.create(new byte[1]));
        open = client.begin().store(ROOT, new byte[] {3});
      }
      UUID originalId = open.getClusterId();

      try (EmbeddedServer restored = startServer("restored", address)) {
        await().until(() -> client.getClusterIdentity().descendsFrom(originalId));
        assertThatThrownBy(open::commit).isInstanceOf(HistoryDivergedException.class);
        assertThat(loadRoot(client)).isEqualTo(1);
        assertThat(client.getOidGaps().containsOid(abandonedOid)).isTrue();
        assertThat(client.allocateOids(1)).isEqualTo(client.getOidGaps().skipGaps(abandonedOid));
        assertThatThrownBy(() -> client.begin().store(abandonedOid, new byte[1]).commit())
            .isInstanceOf(RefusedException.class);
      }
    }
  }

  @Test
  void restartedClientRefusesTheAncestorOfItsCachesCluster() {
    String address = FreePorts.findAddress();
    // Without checkpoints, the cache directory is as a crash would leave it.
    TidemarkClientBuilder builder =
        createBuilder(address)
            .cacheDirectory(directory.resolve("cache"))
            .cacheCheckpointInterval(Duration.ZERO);
    try (EmbeddedServer original = startServer("original", address);
        TidemarkClient client = builder.connect()) {
      storeRoot(client, 1);
      createBackup(address);
    }
    restoreBackup("restored");
    try (EmbeddedServer restored = startServer("restored", address);
        TidemarkClient client = builder.connect()) {
      storeRoot(client, 2);
    }

    try (EmbeddedServer original = startServer("original", address)) {
      assertThatThrownBy(() -> builder.unavailableTimeout(Duration.ofSeconds(3)).connect().close())
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("empty cache directory");
      try (TidemarkClient client =
          createBuilder(address).cacheDirectory(directory.resolve("empty")).connect()) {
        assertThat(loadRoot(client)).isEqualTo(1);
      }
    }
  }

  @Test
  void tidsOfAnAncestorThatKeepsCommittingAreRefused() {
    String originalAddress = FreePorts.findAddress();
    String restoredAddress = FreePorts.findAddress();
    try (EmbeddedServer original = startServer("original", originalAddress);
        TidemarkClient oldClient = createBuilder(originalAddress).connect()) {
      long sharedTid = storeRoot(oldClient, 1);
      createBackup(originalAddress);
      long beforeRestoreTid = storeRoot(oldClient, 2);
      restoreBackup("restored");
      try (EmbeddedServer restored = startServer("restored", restoredAddress);
          TidemarkClient client = createBuilder(restoredAddress).connect()) {
        long ownTid = storeRoot(client, 3);
        await().until(() -> storeRoot(oldClient, 4) > ownTid + 1);
        long concurrentTid = oldClient.getLastTid();
        await().until(() -> storeRoot(client, 5) > concurrentTid + 1);

        for (long tid : new long[] {beforeRestoreTid, concurrentTid}) {
          assertThatThrownBy(() -> client.beginAt(tid))
              .isInstanceOf(HistoryDivergedException.class);
          assertThatThrownBy(() -> client.beginAtLeast(tid))
              .isInstanceOf(HistoryDivergedException.class);
          assertThatThrownBy(() -> client.changesSince(tid))
              .isInstanceOf(HistoryDivergedException.class);
        }
        assertThatThrownBy(() -> client.resolveCommit(new CommitId(beforeRestoreTid, 1, 1)))
            .isInstanceOf(CommitOutcomeUnknownException.class);
        client.beginAtLeast(sharedTid).close();
        try (TidemarkClient later = createBuilder(restoredAddress).connect();
            ReadTransaction atCommit = later.beginAt(ownTid);
            ReadTransaction beforeCommit = later.beginAt(ownTid - 1)) {
          assertThat(atCommit.load(ROOT)).containsExactly(3);
          assertThat(beforeCommit.load(ROOT)).containsExactly(1);
          assertThat(later.changesSince(later.findEquivalentTid(concurrentTid)).map(Change::tid))
              .containsExactly(client.getLastTid());
        }
      }
    }
  }

  @Test
  void refusalAfterAnUnansweredSurveyNamesNoCluster() {
    try (EmbeddedServer server = EmbeddedServer.start();
        ControlClient control =
            ControlClient.connect(
                server.getAddress(),
                null,
                ClusterIdentity.NO_CLUSTER_ID,
                null,
                Duration.ofMinutes(1))) {
      assertThatThrownBy(() -> ServerStatus.fetch(control))
          .hasMessageContaining("No server reported its cluster in time");
    }
  }

  @Test
  void drillAtAListedAddressAttractsNeitherClientsNorCommands() {
    String drillAddress = FreePorts.findAddress();
    try (LocalCluster cluster = LocalCluster.builder(directory.resolve("own")).create().start();
        TidemarkClient running =
            createBuilder(drillAddress + "," + cluster.getServers()).connect()) {
      String servers = drillAddress + "," + cluster.getServers();
      storeRoot(running, 1);
      createBackup(servers);
      storeRoot(running, 2);
      restoreBackup("drill");
      try (EmbeddedServer drill = startServer("drill", drillAddress)) {
        cluster.stop();
        await().until(() -> !running.getStatistics().serving());
        assertThatThrownBy(
                () -> createBuilder(servers).unavailableTimeout(Duration.ofSeconds(3)).connect())
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining(drillAddress + ": standalone cluster");
        assertThat(runCommand("status", "--servers", servers).exitCode())
            .isEqualTo(ExitCode.UNAVAILABLE.getCode());
        cluster.start();

        assertThat(loadRoot(running)).isEqualTo(2);
        assertThat(running.getStatistics().cacheResetCount()).isZero();
        try (TidemarkClient starting = createBuilder(servers).connect()) {
          assertThat(loadRoot(starting)).isEqualTo(2);
        }
        createBackup(servers);
        UUID clusterId = running.getClusterIdentity().clusterId();
        assertThat(runCommand("status", "--servers", servers).output())
            .contains("not to cluster " + clusterId);
        try (ControlClient control =
            ControlClient.connect(drillAddress, null, clusterId, null, Duration.ofMinutes(1))) {
          assertThatThrownBy(() -> ServerStatus.fetch(control))
              .hasMessageContaining("not to cluster " + clusterId);
        }
      }
    }
  }

  @Test
  void foreignClusterAtEveryAddressIsRefusedByAClientOrCommandThatNamesItsDatabase() {
    try (LocalCluster foreign = LocalCluster.builder(directory.resolve("other")).create().start()) {
      UUID foreignId = foreign.getConfig(0).get(Settings.DATABASE_ID);
      UUID ownId = UUID.randomUUID();
      String reason = "belongs to database %s, not to database %s".formatted(foreignId, ownId);
      for (String addresses : List.of(foreign.getServers(), foreign.getClientAddress(0))) {
        String servers = ownId + "@" + addresses;
        assertThatThrownBy(
                () ->
                    createBuilder(servers)
                        .unavailableTimeout(Duration.ofSeconds(2))
                        .connect()
                        .close())
            .isInstanceOf(UnavailableException.class);
        CommandResult status = runCommand("status", "--servers", servers);
        assertThat(status.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.getCode());
        assertThat(status.output() + status.errors()).contains(reason);
      }

      String servers = foreignId + "@" + foreign.getServers();
      try (TidemarkClient client = createBuilder(servers).connect()) {
        storeRoot(client, 1);
      }
      createBackup(servers);
    }
  }

  @Test
  void serverWithTwoNamesCountsOnce() {
    try (LocalCluster cluster = LocalCluster.builder(directory.resolve("other")).create().start()) {
      String address = cluster.getClientAddress(0);
      String aliases = address + ",localhost" + address.substring(address.lastIndexOf(':'));
      String servers = aliases + "," + FreePorts.findAddress();

      assertThatThrownBy(
              () ->
                  createBuilder(servers)
                      .unavailableTimeout(Duration.ofSeconds(3))
                      .connect()
                      .close())
          .isInstanceOf(UnavailableException.class);
      try (TidemarkClient client = createBuilder(aliases).connect()) {
        storeRoot(client, 1);
        assertThat(loadRoot(client)).isEqualTo(1);
      }
    }
  }

  private void createBackup(String servers) {
    CommandResult result =
        runCommand("backup", "--servers", servers, "--output", directory.resolve("backup"));
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  private void restoreBackup(String name) {
    CommandResult result =
        runCommand(
            "restore",
            "--input",
            directory.resolve("backup"),
            "--directory",
            directory.resolve(name));
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  private EmbeddedServer startServer(String name, String address) {
    return EmbeddedServer.start(directory.resolve(name), Map.of("network.listen", address));
  }

  private static TidemarkClientBuilder createBuilder(String servers) {
    return TidemarkClient.builder()
        .servers(servers)
        .inMemoryCache()
        .cacheSizeBytes(4 << 20)
        .unavailableTimeout(Duration.ofMinutes(1));
  }

  private static long storeRoot(TidemarkClient client, int value) {
    return client.begin().store(ROOT, new byte[] {(byte) value}).commit();
  }

  private static int loadRoot(TidemarkClient client) {
    return client.read(transaction -> transaction.load(ROOT))[0];
  }
}
