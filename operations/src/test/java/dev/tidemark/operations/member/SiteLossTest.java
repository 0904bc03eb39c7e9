package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.backup.RestoreCommand;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Unless a test says otherwise, servers 0 to 2 vote in one site, and read replicas are in another.
 */
@StartsProcesses
class SiteLossTest {
  private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);

  @TempDir Path directory;
  private LocalCluster cluster;
  private final List<TidemarkClient> clients = new ArrayList<>();

  @AfterEach
  void closeCluster() {
    clients.forEach(TidemarkClient::close);
    cluster.close();
  }

  @Test
  void votersInThreeSitesSurviveTheLossOfTheClientsSite() {
    cluster = TestCluster.configure(directory).setting("site", id -> "site-" + id).create().start();
    int homeId = (TestCluster.waitForPrimary(cluster) + 1) % 3;
    TidemarkClient client = connectClient(cluster.getServers(), "Site-" + homeId);
    waitUntilHome(client, homeId);

    try (CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      load.waitForCommits(10);
      cluster.killServer(homeId);
      load.waitForCommits(10);
      load.checkServer(cluster.getClientAddress((homeId + 1) % 3));
    }
    long oid = createObject(client, "saved without the site");

    TestCluster.restartServer(cluster, homeId);
    TestCluster.waitUntil("the client returns", () -> isConnectedTo(client, homeId));
    assertThat(loadText(client, oid)).isEqualTo("saved without the site");
  }

  @Test
  void survivorsAtDifferentPositionsKeepTheLongestHistoryAndItsCaches() throws IOException {
    startTwoSites(3);
    TidemarkClient writer = connectClient(cluster.getServers(), "north");
    TidemarkClient reader = connectClient(formatAddresses(4), "south");
    long sharedOid = createObject(writer, "on every replica");
    waitForReplicas(writer, 3, 4, 5);
    cluster.killServer(3);
    long[] laterOids = {createObject(writer, "on 4 and 5"), 0};
    waitForReplicas(writer, 4, 5);
    cluster.killServer(5);
    laterOids[1] = createObject(writer, "only on 4");
    waitForReplicas(writer, 4);
    assertThat(loadText(reader, sharedOid)).isEqualTo("on every replica");
    cluster.killServer(4);
    writer.run((Transaction transaction) -> transaction.store(sharedOid, encodeText("lost")));
    long lostOid = createObject(writer, "lost");
    long lostTid = writer.getStatistics().lastTid();
    waitUntilLagIs(4, 2);
    VOTER_IDS.forEach(cluster::killServer);
    Path objects = cluster.getDataDirectory(3).resolve("state/objects");
    List<Path> storeFiles = FileTrees.listFiles(objects);
    long missCount = reader.getStatistics().missCount();

    // A mistyped address and a list that is too short are corrected by a repetition.
    recoverServer(3, formatAddresses(3, 5) + ",127.0.0.1:1");
    recoverServer(5, formatAddresses(5));
    recoverServer(3, formatAddresses(3, 4, 5));
    recoverServer(4, formatAddresses(5, 4, 3));
    recoverServer(5, formatAddresses(4, 3, 5));
    assertThat(FileTrees.listFiles(objects)).isEqualTo(storeFiles);
    startServers(3, 4, 5);

    assertThat(loadText(reader, sharedOid)).isEqualTo("on every replica");
    assertThat(reader.getStatistics().missCount()).isEqualTo(missCount);
    assertThat(reader.getStatistics().cacheResetCount()).isZero();
    assertThat(loadText(writer, sharedOid)).isEqualTo("on every replica");
    assertThat(writer.getStatistics().cacheResetCount()).isOne();
    assertThat(createObject(writer, "new")).isGreaterThan(lostOid);
    assertThatThrownBy(() -> writer.beginAt(lostTid)).isInstanceOf(HistoryDivergedException.class);
    for (int id : List.of(3, 5)) {
      TidemarkClient client = connectClient(formatAddresses(id), "");
      assertThat(loadText(client, laterOids[0])).isEqualTo("on 4 and 5");
      assertThat(loadText(client, laterOids[1])).isEqualTo("only on 4");
      assertThat(TestCluster.readLog(cluster, id)).doesNotContain("Installed the copy");
    }

    VOTER_IDS.forEach(cluster::startServer);
    TestCluster.waitUntil(
        "the lost site retires",
        () -> VOTER_IDS.stream().allMatch(id -> cluster.getProcess(id).isEmpty()));
    assertThat(loadText(connectClient(cluster.getServers(), "north"), sharedOid))
        .isEqualTo("on every replica");
  }

  @Test
  void twoSurvivorsAndAnEmptyServerCompleteAnInterruptedRecovery() throws IOException {
    startTwoSites(2);
    TidemarkClient client = connectClient(cluster.getServers(), "south");
    long oid = createObject(client, "saved");
    waitForReplicas(client, 3, 4);
    cluster.stop();
    String servers = formatAddresses(3, 4) + "," + FreePorts.findServerAddresses(1);
    Path data = cluster.getDataDirectory(3);
    Path configFile = cluster.getDirectory().getConfigFile(3);
    // This fails the run after it has replaced the log, and before it writes the configuration.
    Path obstacle =
        Files.createDirectories(Path.of(configFile + DurableFiles.TEMPORARY_SUFFIX, "entry"));

    runRecover(ExitCode.FAILURE, 3, servers);
    assertThatThrownBy(() -> TestCluster.restartServer(cluster, 3))
        .hasMessageContaining("was interrupted");
    FileTrees.deleteTree(obstacle.getParent());
    assertThat(runRecover(ExitCode.SUCCESS, 3, servers)).doesNotContain("damaged");
    assertThat(runRecover(ExitCode.USAGE, 3, servers)).contains("already belongs");
    FileTrees.listFiles(cluster.getDataDirectory(4).resolve("log")).stream()
        .filter(file -> file.getFileName().toString().startsWith("segment-"))
        .forEach(FileTrees::deleteTree);
    assertThat(runRecover(ExitCode.SUCCESS, 4, servers)).contains("The log of server 4 is damaged");
    Path former = FileTrees.listEntries(data.resolve("recovered")).getFirst();
    Files.move(former.resolve("server-5"), cluster.getDirectory().getServerDirectory(5));
    startServers(3, 4, 5);

    assertThat(loadText(client, oid)).isEqualTo("saved");
    assertThat(loadText(connectClient(formatAddresses(5), ""), oid)).isEqualTo("saved");
    TestCluster.runMember(
        ExitCode.SUCCESS,
        "add",
        FreePorts.findAddress(),
        "--peer-address",
        FreePorts.findAddress(),
        "--server-site",
        "north",
        "--directory",
        directory,
        "--servers",
        servers);
    ServerConfig added = ServerConfig.read(cluster.getDirectory().getConfigFile(6), Map.of());
    assertThat(added.getClusterId()).isEqualTo(cluster.getConfig(3).getClusterId());
    assertThat(added.get(Settings.SITE)).isEqualTo("north");
  }

  @Test
  void partialRecoveryRetiresNobodyAndOneSurvivorBecomesStandalone() throws IOException {
    startTwoSites(2);
    TidemarkClient client = connectClient(cluster.getServers(), "south");
    long oid = createObject(client, "saved");
    Path backup = directory.resolve("backup");
    TestCluster.runCommand(
        new BackupCommand(), ExitCode.SUCCESS, "--output", backup, "--servers", formatAddresses(4));
    waitForReplicas(client, 3, 4);
    cluster.stop();
    assertThat(runRecover(ExitCode.USAGE, 3, formatAddresses(4))).contains("must include");
    assertThat(runRecover(ExitCode.USAGE, 3, formatAddresses(3) + ",127.0.0.1:1,127.0.0.1:2"))
        .contains("a majority must be survivors");
    recoverServer(3, formatAddresses(0, 3, 4));

    cluster.startServer(3);
    TestCluster.waitUntil("server 3 answers", () -> cluster.findStatus(3).isPresent());
    startServers(0, 1, 2);
    assertThat(loadText(client, oid)).isEqualTo("saved");
    assertThat(client.getClusterIdentity().ancestors()).isEmpty();
    cluster.getServerIndexes().forEach(cluster::killServer);

    recoverServer(4, formatAddresses(4));
    // The successor cannot reach server 0, which knows the replicas only from its log.
    editConfig(4, text -> text.replace("@" + formatAddresses(0), "@" + formatAddresses(4)));
    editConfig(0, text -> text.substring(0, text.indexOf("[[members]]\nid = 3")));
    startServers(4);
    assertThat(loadText(client, createObject(client, "new"))).isEqualTo("new");
    assertThat(loadText(client, oid)).isEqualTo("saved");
    assertThat(client.getClusterIdentity().ancestors()).hasSize(1);
    assertThatThrownBy(() -> startServers(0)).hasMessageContaining("replaced its cluster");
    TestCluster.runCommand(
        new BackupCommand(), ExitCode.USAGE, "--output", backup, "--servers", formatAddresses(4));
    checkRestoreRefusesLostTid(client.getClusterIdentity().ancestors().getLast(), 4);
  }

  @Test
  void survivorThatMissedTheAdditionOfAnotherJoinsItsCluster() throws IOException {
    startTwoSites(2);
    TidemarkClient client = connectClient(formatAddresses(0, 1, 2), "north");
    waitForReplicas(client, 3, 4);
    cluster.killServer(4);
    // Server 4 would derive ID 5 and the default peer address for server 6.
    TestCluster.addMember(cluster, directory, 5);
    TestCluster.addMember(cluster, directory, 6);
    TestCluster.setMarkerExpiry(cluster, 6, "1s");
    startServers(6);
    long oid = createObject(client, "saved");
    waitForReplicas(client, 3, 6);
    List.of(0, 1, 2, 3, 6).forEach(cluster::killServer);

    IntStream.of(3, 4, 6).forEach(id -> recoverServer(id, formatAddresses(3, 4, 6)));
    startServers(3, 4, 6);

    assertThat(cluster.findStatus(4).orElseThrow().members())
        .extracting(Member::id)
        .containsExactly(3, 4, 6);
    cluster.killServer(3);
    TidemarkClient successorClient = connectClient(formatAddresses(4, 6), "");
    assertThat(loadText(successorClient, oid)).isEqualTo("saved");
    assertThat(createObject(successorClient, "saved by 4 and 6")).isGreaterThan(oid);
  }

  /** The survivor's log loses every entry after its checkpoint. */
  @Test
  void survivorWhoseStateIsAheadOfItsLogStartsOrIsRefused(@TempDir Path saved) throws IOException {
    cluster =
        TestCluster.configure(directory)
            .setting("storage.checkpoint_interval", "1h")
            .create()
            .start();
    TidemarkClient client = connectClient(formatAddresses(0), "");
    long oid = createObject(client, "before the checkpoint");
    cluster.stopServer(0);
    Path state = cluster.getDataDirectory(0).resolve("state");
    Path savedState = saved.resolve("state");
    for (Path file : FileTrees.listFiles(state)) {
      DurableFiles.copyFile(file, savedState.resolve(state.relativize(file)));
    }
    startServers(0);
    createObject(client, "after the checkpoint");
    cluster.stop();
    TestCluster.setMarkerExpiry(cluster, 0, "1s");
    FileTrees.listFiles(cluster.getDataDirectory(0).resolve("log")).stream()
        .filter(file -> file.getFileName().toString().startsWith("segment-"))
        .forEach(FileTrees::deleteTree);

    // The state after a crash between the sync of the store and the write of the checkpoint.
    for (Path entry : FileTrees.listEntries(savedState)) {
      if (Files.isRegularFile(entry)) {
        Files.move(entry, state.resolve(entry.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    assertThat(runRecover(ExitCode.USAGE, 0, formatAddresses(0))).contains("intact only up to");

    // The state after a crash before both, when only the change log has written its records.
    FileTrees.deleteTree(state.resolve("objects"));
    Files.move(savedState.resolve("objects"), state.resolve("objects"));
    Files.move(
        FileChangeLog.getStateFile(savedState.resolve("changes")),
        FileChangeLog.getStateFile(state.resolve("changes")),
        StandardCopyOption.REPLACE_EXISTING);
    recoverServer(0, formatAddresses(0));
    startServers(0);
    assertThat(loadText(client, oid)).isEqualTo("before the checkpoint");
    assertThat(createObject(client, "new")).isGreaterThan(oid);
  }

  private void checkRestoreRefusesLostTid(Ancestor parent, int serverId) {
    Path backup = directory.resolve("backup-of-fork");
    TestCluster.runCommand(
        new BackupCommand(),
        ExitCode.SUCCESS,
        "--output",
        backup,
        "--servers",
        formatAddresses(serverId));
    assertThat(runRestore(ExitCode.USAGE, backup, parent.lastSharedTid() + 8))
        .contains("a recovery has lost");
    runRestore(ExitCode.SUCCESS, backup, parent.lastSharedTid());
  }

  private String runRestore(ExitCode expected, Path backup, long tid) {
    return TestCluster.runCommand(
        new RestoreCommand(),
        expected,
        "--input",
        backup,
        "--directory",
        directory.resolve("restored-" + tid),
        "--to",
        tid);
  }

  private void startTwoSites(int replicaCount) {
    cluster =
        TestCluster.configure(directory)
            .readReplicaCount(replicaCount)
            .setting("site", id -> VOTER_IDS.contains(id) ? "north" : "south")
            .setting("replication.retained_size", "16MiB")
            .setting("replication.marker_expiry", id -> VOTER_IDS.contains(id) ? "60s" : "1s")
            .create()
            .start();
  }

  private void startServers(int... ids) {
    IntStream.of(ids).forEach(cluster::startServer);
    IntStream.of(ids).forEach(cluster::awaitServing);
  }

  private void recoverServer(int id, String servers) {
    runRecover(ExitCode.SUCCESS, id, servers);
  }

  private String runRecover(ExitCode expected, int id, String servers) {
    return TestCluster.runMember(
        expected,
        "recover",
        "--config",
        cluster.getDirectory().getConfigFile(id),
        "--servers",
        servers,
        "--accept-data-loss");
  }

  private boolean isConnectedTo(TidemarkClient client, int id) {
    return client.getStatistics().serverAddress().equals(cluster.getClientAddress(id));
  }

  private void editConfig(int id, UnaryOperator<String> editor) throws IOException {
    Path file = cluster.getDirectory().getConfigFile(id);
    Files.writeString(file, editor.apply(Files.readString(file)));
  }

  private void waitUntilHome(TidemarkClient client, int homeId) {
    TestCluster.waitUntil(
        "the client and the primary are on server " + homeId,
        () ->
            isConnectedTo(client, homeId) && cluster.findPrimary().equals(OptionalInt.of(homeId)));
  }

  /** A replica may apply an entry before its own log has it, so this waits for a checkpoint. */
  private void waitForReplicas(TidemarkClient writer, int... ids) {
    long tid = writer.getStatistics().lastTid();
    for (int id : ids) {
      StateDirectory state = new StateDirectory(cluster.getDataDirectory(id).resolve("state"));
      UUID databaseId = writer.getClusterIdentity().databaseId();
      TestCluster.waitUntil(
          "server " + id + " has TID " + tid,
          () -> state.readCheckpoint(databaseId).getLastTid() >= tid);
    }
  }

  private void waitUntilLagIs(int id, long minCommitCount) {
    TestCluster.waitUntil(
        "the primary reports the lag of server " + id,
        () ->
            VOTER_IDS.stream()
                .flatMap(voterId -> cluster.findStatus(voterId).stream())
                .flatMap(status -> status.memberLags().stream())
                .filter(lag -> lag.memberId() == id && lag.site().equals("south"))
                .anyMatch(lag -> lag.lagCommits() >= minCommitCount && lag.lagMillis() > 0));
  }

  private String formatAddresses(int... ids) {
    return IntStream.of(ids).mapToObj(cluster::getClientAddress).collect(Collectors.joining(","));
  }

  private TidemarkClient connectClient(String servers, String site) {
    clients.add(
        TidemarkClient.builder()
            .servers(servers)
            .site(site)
            .inMemoryCache()
            .cacheSizeBytes(4 << 20)
            .rebalanceInterval(Duration.ofMillis(200))
            .unavailableTimeout(Duration.ofMinutes(1))
            .connect());
    return clients.getLast();
  }

  private static long createObject(TidemarkClient client, String text) {
    return client.run(
        (Transaction transaction) -> {
          return transaction.create(encodeText(text));
        });
  }

  private static String loadText(TidemarkClient client, long oid) {
    try (Transaction transaction = client.beginLatest()) {
      return new String(transaction.load(oid), StandardCharsets.UTF_8);
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
