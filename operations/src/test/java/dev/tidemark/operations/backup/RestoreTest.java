package dev.tidemark.operations.backup;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.TestTimes;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Message;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore refuses, and what the restored cluster must not take from its ancestor. */
class RestoreTest {
  @TempDir Path backup;
  @TempDir Path restored;

  @Test
  void optionsOfInitNeedServers() {
    createBackup();
    for (String option : List.of("--tls", "--insecure", "--set=history.retention=1h")) {
      runRestore(option).assertFailure(ExitCode.USAGE, "--servers");
    }
    assertThat(restored).isEmptyDirectory();
  }

  @Test
  void resultNamesTheStartCommandForTheGivenServers() {
    createBackup();
    assertThat(runRestore().output()).contains("tidemark cluster start --directory " + restored);
    assertThat(runRestore("--force", "--servers=db1:7400,db2:7400,db3:7400").output())
        .contains("tidemark server --config")
        .doesNotContain("cluster start");
  }

  @Test
  void restoreCanBeRepeatedAfterItsLastRename() throws IOException {
    createBackup();
    runRestore().assertSuccess();
    Files.createDirectory(new ClusterDirectory(restored).getRestoreStagingDirectory());
    runRestore().assertSuccess();
  }

  @Test
  void markerDoesNotReplaceForeignFilesOrAClusterThatHasStarted() throws IOException {
    createBackup();
    Path marker = new ClusterDirectory(restored).getRestoreStagingDirectory();
    Files.createDirectory(marker);
    Path file = Files.createFile(restored.resolve("notes"));
    runRestore().assertFailure(ExitCode.IN_USE, "--force");

    Files.delete(file);
    runRestore().assertSuccess();
    EmbeddedServer.start(restored, Map.of()).close();
    Files.createDirectory(marker);
    runRestore().assertFailure(ExitCode.IN_USE, "--force");
    runRestore("--force").assertSuccess();
  }

  @Test
  void backupInTheTargetIsNotMovedAside() {
    backup = restored.resolve("backup");
    createBackup();

    runRestore("--force").assertSuccess();

    assertThat(backup.resolve("manifest.json")).exists();
    assertRestoredServerHasRoot();
  }

  @Test
  void interruptedRestoreFindsTheInputsThatItMovedAside() throws IOException {
    backup = restored.resolve("server-0/backup");
    createBackup();
    Path authority = restored.resolve("certificates/authority");
    CertificateAuthority.create(authority);
    String expectedCertificate = Files.readString(authority.resolve("ca.crt"));
    String[] options = {"--force", "--servers=127.0.0.1:7400", "--authority=" + authority};
    runRestore(options).assertSuccess();
    runRestore(options).assertFailure(ExitCode.USAGE, "manifest.json");
    Files.createDirectory(new ClusterDirectory(restored).getRestoreStagingDirectory());

    runRestore(options).assertSuccess();

    assertThat(restored.resolve("server-0/certificates/ca.crt")).hasContent(expectedCertificate);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "target-link/backup",
        "backup-link",
        "target-link/latest",
        "base-link/..",
        "base-link/objects/../..",
        "parent-link"
      })
  void linkedBackupInTheTargetIsNotMovedAside(String inputName, @TempDir Path linkDirectory)
      throws IOException {
    backup = restored.resolve("backup");
    createBackup();
    Files.createSymbolicLink(linkDirectory.resolve("target-link"), restored);
    Files.createSymbolicLink(linkDirectory.resolve("backup-link"), backup);
    Files.createSymbolicLink(restored.resolve("latest"), Path.of("backup"));
    Files.createSymbolicLink(linkDirectory.resolve("base-link"), backup.resolve("base"));
    Files.createSymbolicLink(linkDirectory.resolve("parent-link"), Path.of("base-link/.."));
    backup = linkDirectory.resolve(inputName);

    runRestore("--force").assertSuccess();

    assertThat(backup.resolve("manifest.json")).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedRestoreFindsAMovedInputThroughALink(
      boolean targetIsLink, @TempDir Path linkDirectory) throws IOException {
    backup = restored.resolve("server-0/backup");
    createBackup();
    if (targetIsLink) {
      restored = Files.createSymbolicLink(linkDirectory.resolve("link"), restored);
    } else {
      backup = Files.createSymbolicLink(linkDirectory.resolve("link"), backup);
    }
    runRestore("--force").assertSuccess();
    Files.createDirectory(new ClusterDirectory(restored).getRestoreStagingDirectory());

    runRestore("--force").assertSuccess();
  }

  @Test
  void dataDirectoryInTheTargetIsNotMovedAside() throws IOException {
    createBackup();
    Path volume = Files.createDirectory(restored.resolve("volume"));

    runRestore("--force", "--servers=127.0.0.1:7400", "--set=data_directory=" + volume)
        .assertSuccess();

    assertThat(volume.resolve("state")).isNotEmptyDirectory();
  }

  @Test
  void forceReplacesADataDirectoryBesideItsServer() {
    createBackup();
    String[] options = createSiblingDataDirectoryOptions();
    runRestore(options).assertSuccess();
    EmbeddedServer.start(restored, Map.of()).close();

    runRestore(options).assertSuccess();

    assertThat(restored).isDirectoryRecursivelyContaining("glob:**/replaced-*/data/log");
    assertThat(restored.resolve("data/log")).doesNotExist();
    assertRestoredServerHasRoot();
    assertThat(restored.resolve("data/log")).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRestoreCanBeRepeatedBeforeTheFirstStart(boolean interrupted) throws IOException {
    createBackup();
    String[] options = createSiblingDataDirectoryOptions();
    runRestore(options).assertSuccess();
    EmbeddedServer.start(restored, Map.of()).close();
    runRestore(options).assertSuccess();
    Files.createFile(restored.resolve("data/previous-restore"));
    Path staging = new ClusterDirectory(restored).getRestoreStagingDirectory();
    if (interrupted) {
      // The state after a crash between the renames of data and server-0.
      Files.move(restored.resolve("server-0"), Files.createDirectory(staging).resolve("server-0"));
    }
    try (DirectoryLock _ = DirectoryLock.acquire(restored.resolve("data"))) {
      runRestore(options).assertFailure(ExitCode.IN_USE);
    }

    runRestore(options).assertSuccess();

    assertThat(staging).doesNotExist();
    assertThat(restored)
        .isDirectoryRecursivelyContaining("glob:**/replaced-*/data/log")
        .isDirectoryRecursivelyContaining("glob:**/replaced-*/data/previous-restore");
    assertRestoredServerHasRoot();
  }

  private static String[] createSiblingDataDirectoryOptions() {
    return new String[] {
      "--force", "--servers=" + FreePorts.findServerAddresses(1), "--set=data_directory=../data"
    };
  }

  private void assertRestoredServerHasRoot() {
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.<byte[]>read(transaction -> transaction.load(TidemarkClient.ROOT_OID)))
          .hasSize(1);
    }
  }

  @Test
  void forceRefusesTheDirectoryOfARunningServer(@TempDir Path original) {
    try (EmbeddedServer server = EmbeddedServer.start(original, Map.of())) {
      storeRoot(server);
      runBackup(server);

      runCommand(
              new RestoreCommand(),
              "--input=" + backup,
              "--directory=" + original.resolve("server-0"),
              "--force")
          .assertFailure(ExitCode.IN_USE, "in use");
    }
  }

  @Test
  void forceRefusesARunningServerWithAnExternalDataDirectory(@TempDir Path volume)
      throws IOException {
    createBackup();
    runRestore("--servers=127.0.0.1:7400", "--set=data_directory=" + volume).assertSuccess();

    try (DirectoryLock _ = DirectoryLock.acquire(volume)) {
      runRestore("--force").assertFailure(ExitCode.IN_USE, "in use");
    }
  }

  @Test
  void oidsClaimedAfterTheBackupAreNotIssued() {
    long claimedOid;
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      storeRoot(server);
      runBackup(server);
      claimedOid = claimAsFarAsPermitted(client);
    }
    runRestore().assertSuccess();
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.allocateOids(1))
          .as("the restored cluster's first OID")
          .isGreaterThan(claimedOid);
    }
  }

  @Test
  void slowClockDoesNotSelectALaterCommit() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      server.setClockOffset(Duration.ofHours(-1));
      server.restart();
      storeRoot(server);
      Instant targetTime = TestTimes.readPastTime();
      long laterTid = storeRoot(server);
      server.setClockOffset(Duration.ZERO);
      server.restart();
      storeRoot(server);
      runBackup(server);
      assertThat(runRestore("--to=" + targetTime).output())
          .as("a restore to a time before the second commit")
          .doesNotContain("Restored through TID " + laterTid);
    }
  }

  @Test
  void firstCommitsOfASlowServerAreDatedByTheirClient(@TempDir Path original) throws IOException {
    TidemarkClientBuilder builder = createServer(original);
    Instant targetTime;
    long laterTid;
    try (TidemarkServer _ =
            startServer(
                original, InstantSource.offset(InstantSource.system(), Duration.ofHours(-1)));
        TidemarkClient client = builder.connect()) {
      storeRoot(client);
      targetTime = TestTimes.readPastTime();
      laterTid = storeRoot(client);
    }
    try (EmbeddedServer server = EmbeddedServer.start(original, Map.of())) {
      storeRoot(server);
      runBackup(server);
    }
    runRestore("--to=" + targetTime).assertFailure(ExitCode.USAGE, "TID " + laterTid + " is dated");
  }

  /**
   * To a server, a pause of all its clocks is a forward step of its client's. The restore shares
   * the server's clock.
   */
  @ParameterizedTest
  @CsvSource({"PT1H, false", "PT1H, true", "P2D, false"})
  void commitAfterAMachinePauseIsNotSelectedByAnEarlierTime(
      Duration pause, boolean twoPhase, @TempDir Path original) throws Exception {
    TidemarkClientBuilder builder = createServer(original);
    AtomicBoolean paused = new AtomicBoolean();
    LongSupplier clientLeadMicros = () -> paused.get() ? pause.toNanos() / 1000 : 0;
    long laterTid;
    try (TidemarkServer _ = startServer(original, InstantSource.system(), clientLeadMicros);
        TidemarkClient client = builder.connect()) {
      storeRoot(client);
      var transaction = client.begin().store(TidemarkClient.ROOT_OID, new byte[1]);
      if (twoPhase) {
        transaction.vote();
      }
      paused.set(true);
      laterTid = twoPhase ? transaction.finish() : transaction.commit();
    }
    Instant timeDuringPause = Instant.now();
    try (EmbeddedServer server = EmbeddedServer.start(original, Map.of())) {
      storeRoot(server);
      runBackup(server);
    }

    runRestore("--to=" + timeDuringPause).assertFailure(ExitCode.USAGE, "a clock was wrong");
    runRestore("--to=" + laterTid).assertSuccess();
  }

  /** A skipped index can give two consecutive restores the same TID residue. */
  @Test
  void refusedRestoreIsNotCounted(@TempDir Path emptyAuthority) {
    createBackup();
    runRestore().assertSuccess();

    runRestore("--force", "--servers=127.0.0.1:7400", "--authority=" + emptyAuthority)
        .assertFailure(ExitCode.USAGE);

    assertThat(backup.resolve("restore-0")).exists();
    assertThat(backup.resolve("restore-1")).doesNotExist();
  }

  @Test
  void killedRestoreIsNotCounted(@TempDir Path stateDirectory, @TempDir Path crashImage)
      throws IOException {
    createBackup();
    try (Repository repository = TestBackups.openRepository(backup)) {
      BackupManifest manifest = BackupManifest.readFrom(repository);
      StateRestorer restorer = new StateRestorer(repository, manifest, manifest.position().tid());
      try (RestoreCounter _ = restorer.getCounter()) {
        restorer.restoreInto(new StateDirectory(stateDirectory));
        for (Path file : FileTrees.listFiles(backup)) {
          DurableFiles.copyFile(file, crashImage.resolve(backup.relativize(file)));
        }

        runRestore().assertSuccess();
        assertThat(backup.resolve("restore-1")).as("the index of a concurrent restore").exists();
      }
    }
    backup = crashImage;

    runRestore("--force").assertSuccess();

    assertThat(FileTrees.listEntries(backup))
        .filteredOn(entry -> entry.getFileName().toString().startsWith("restore-"))
        .containsExactly(backup.resolve("restore-0"));
  }

  @Test
  void secondRestoreStartsAboveTheAllocationsOfTheFirst() {
    createBackup();
    runRestore().assertSuccess();
    long lastOid = 0;
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      for (int blockCount = 0; blockCount < 200; blockCount++) {
        lastOid = client.allocateOids(1_000_000) + 999_999;
      }
    }
    runRestore("--force").assertSuccess();
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.allocateOids(1)).isGreaterThan(lastOid);
    }
  }

  @Test
  void twoRestoresIssueDifferentOids() {
    createBackup();
    runRestore().assertSuccess();
    long firstOid;
    long lastOid;
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      firstOid = client.allocateOids(1);
      lastOid = claimAsFarAsPermitted(client);
    }
    runRestore("--force").assertSuccess();
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.allocateOids(1))
          .as("the second restore's first OID")
          .matches(oid -> oid < firstOid || oid > lastOid);
    }
  }

  @Test
  void ancestorTidThatEqualsAnOwnTidIsRefused(@TempDir Path original) throws IOException {
    TidemarkClientBuilder ancestorBuilder;
    try (EmbeddedServer server = EmbeddedServer.start(original, Map.of())) {
      storeRoot(server);
      runBackup(server);
      ancestorBuilder = server.createClientBuilder();
    }
    runRestore().assertSuccess();
    TidemarkClientBuilder restoredBuilder = createServer(restored);
    try (TidemarkServer _ = startServerWithCoarseClock(original);
        TidemarkServer _ = startServerWithCoarseClock(restored);
        TidemarkClient ancestorClient = ancestorBuilder.connect();
        TidemarkClient client = restoredBuilder.connect()) {
      for (int attempt = 0; attempt < 100; attempt++) {
        long ancestorTid = storeRoot(ancestorClient);
        storeRoot(client);
        assertThatThrownBy(() -> client.beginAt(ancestorTid).close())
            .isInstanceOf(HistoryDivergedException.class);
      }
    }
  }

  @Test
  void independentRestoresShareTidsButNotEpochs(@TempDir Path otherCluster) throws IOException {
    createBackup();
    runCommand(new RestoreCommand(), "--input=" + backup, "--directory=" + otherCluster)
        .assertSuccess();
    // A separate copy of the backup lacks the record of that restore.
    Files.delete(backup.resolve("restore-0"));
    runRestore().assertSuccess();
    TidemarkClientBuilder otherBuilder = createServer(otherCluster);
    TidemarkClientBuilder builder = createServer(restored);
    InstantSource clock = InstantSource.fixed(Instant.now().plus(Duration.ofHours(1)));

    // Both start an epoch at that time. Afterwards their TIDs are ahead of the clock, and dense.
    startServer(otherCluster, clock).close();
    startServer(restored, clock).close();

    try (TidemarkServer _ = startServer(otherCluster, InstantSource.system());
        TidemarkServer _ = startServer(restored, InstantSource.system());
        TidemarkClient otherClient = otherBuilder.connect();
        TidemarkClient client = builder.connect()) {
      long otherTid = storeRoot(otherClient);
      assertThat(storeRoot(client)).isEqualTo(otherTid);

      try (ReadTransaction other = otherClient.beginAt(otherTid);
          ReadTransaction own = client.beginAt(otherTid)) {
        assertThat(own.findEpochId(otherTid)).isPresent().isNotEqualTo(other.findEpochId(otherTid));
      }
    }
  }

  /** Claims in ever smaller steps, from 2^38 OIDs down, and returns the highest claimed OID. */
  private static long claimAsFarAsPermitted(TidemarkClient client) {
    long claimedOid = client.claimOids(0) - 1;
    for (long stepOids = 1L << 38; stepOids > 1 << 20; stepOids /= 2) {
      try {
        client.claimOids(claimedOid + stepOids);
        claimedOid += stepOids;
      } catch (RefusedException refusal) {
        assertThat(refusal).hasMessageContaining("a restore of an earlier backup");
      }
    }
    return claimedOid;
  }

  private static TidemarkClientBuilder createServer(Path directory) {
    try (EmbeddedServer server = EmbeddedServer.start(directory, Map.of())) {
      return server.createClientBuilder();
    }
  }

  /** Commits in one tick get equal TIDs. The clock is ahead of the TIDs that a restore skips. */
  private static TidemarkServer startServerWithCoarseClock(Path directory) throws IOException {
    return startServer(
        directory,
        InstantSource.tick(
            InstantSource.offset(InstantSource.system(), Duration.ofHours(1)),
            Duration.ofMillis(250)));
  }

  private static TidemarkServer startServer(Path directory, InstantSource clock)
      throws IOException {
    return startServer(directory, clock, () -> 0);
  }

  private static TidemarkServer startServer(
      Path directory, InstantSource clock, LongSupplier clientLeadMicros) throws IOException {
    TidemarkServer server =
        TidemarkServer.start(
            ServerConfig.read(
                new ClusterDirectory(directory).getConfigFile(0),
                Map.of("storage.min_free_space", "16MiB")),
            new TidemarkServer.Interceptor() {
              @Override
              public ConnectionHandler accept(
                  Connection connection, Function<Connection, ConnectionHandler> core) {
                return shiftClientTimes(core.apply(connection), clientLeadMicros);
              }

              @Override
              public InstantSource getClock() {
                return clock;
              }
            });
    await().atMost(Duration.ofMinutes(1)).until(server::isServing);
    return server;
  }

  private static ConnectionHandler shiftClientTimes(
      ConnectionHandler handler, LongSupplier leadMicros) {
    return new ConnectionHandler() {
      @Override
      public void onMessage(long requestId, Message message) {
        handler.onMessage(
            requestId,
            switch (message) {
              case Message.Finish finish ->
                  new Message.Finish(
                      finish.commitId(), finish.clientMicros() + leadMicros.getAsLong());
              case Message.Vote vote ->
                  new Message.Vote(
                      vote.commitId(),
                      vote.snapshotTid(),
                      vote.writes(),
                      vote.checkedOids(),
                      vote.checkedTids(),
                      vote.addedReferences(),
                      vote.danglingAllowed(),
                      vote.clientName(),
                      vote.label(),
                      vote.metadata(),
                      vote.reservationId(),
                      vote.finish(),
                      vote.clientMicros() + leadMicros.getAsLong());
              default -> message;
            });
      }

      @Override
      public void onReadComplete() {
        handler.onReadComplete();
      }

      @Override
      public void onWritable() {
        handler.onWritable();
      }

      @Override
      public void onClosed(String reason) {
        handler.onClosed(reason);
      }
    };
  }

  private void createBackup() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      storeRoot(server);
      runBackup(server);
    }
  }

  private static long storeRoot(EmbeddedServer server) {
    try (TidemarkClient client = server.createClientBuilder().connect()) {
      return storeRoot(client);
    }
  }

  private static long storeRoot(TidemarkClient client) {
    return client.begin().store(TidemarkClient.ROOT_OID, new byte[1]).commit();
  }

  private void runBackup(EmbeddedServer server) {
    runCommand(new BackupCommand(), "--servers", server.getAddress(), "--output", backup)
        .assertSuccess();
  }

  private CommandOutcome runRestore(String... options) {
    return runCommand(
        new RestoreCommand(),
        Stream.concat(Stream.of("--input=" + backup, "--directory=" + restored), Stream.of(options))
            .toArray());
  }
}
