package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.tree.TreeEntry;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Backup, restore, export, import, verify and inspect against server processes. */
@StartsProcesses
class DataCommandsTest {
  private static final int OBJECT_COUNT = 40;

  private record Outcome(int exitCode, String output) {}

  @TempDir Path directory;
  private final int firstPort = FreePorts.findRange(3);

  /** The value that each commit gave to an object; null for a delete. */
  private record Written(long oid, String value) {}

  private final NavigableMap<Long, Written> commits = new ConcurrentSkipListMap<>();

  @Test
  void restoresExactlyTheCommitsUpToATidWithAWarmClientAttached() throws Exception {
    Path backup = directory.resolve("backup");
    Path clusterDirectory = directory.resolve("cluster");
    try (LocalCluster cluster = createCluster(clusterDirectory, 3).start();
        TidemarkClient client = connect(cluster, "cache")) {
      long firstOid = client.allocateOids(OBJECT_COUNT);
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> writeUntil(client, firstOid, stopped), Thread::startVirtualThread);
      long beforeBaseTid = awaitMoreCommits();
      awaitMoreCommits();
      succeed("backup", "--servers", cluster.getServers(), "--output", backup);
      long afterBaseTid = awaitMoreCommits();
      awaitMoreCommits();
      succeed("backup", "--servers", cluster.getServers(), "--output", backup);
      awaitMoreCommits();
      stopped.set(true);
      load.join();
      assertState(client, firstOid, Long.MAX_VALUE);
      assertThat(run("restore", "--input", backup, "--directory", clusterDirectory, "--force"))
          .extracting(Outcome::exitCode)
          .isEqualTo(ExitCode.IN_USE.getCode());
      String servers = cluster.getServers();
      cluster.stop();
      assertThat(run("restore", "--input", backup, "--directory", clusterDirectory).output())
          .contains("--force");

      for (long tid : new long[] {afterBaseTid, beforeBaseTid}) {
        Object target = tid == afterBaseTid ? tid : Tids.toInstant(tid);
        succeed(
            "restore",
            "--input",
            backup,
            "--directory",
            clusterDirectory,
            "--to",
            target,
            "--force");
        try (LocalCluster restored = createCluster(clusterDirectory, 3).start()) {
          assertThat(restored.getServers()).isEqualTo(servers);
          assertState(client, firstOid, tid);
          client.run(transaction -> transaction.create(new byte[1]));
          assertThat(run("backup", "--servers", servers, "--output", backup).output())
              .contains("abandoned");

          // An empty member must copy the restored objects, which no log entry holds.
          restored.stopServer(2);
          FileTrees.deleteTree(restored.getDataDirectory(2));
          Files.createDirectory(restored.getDataDirectory(2));
          restored.start();
          assertThat(succeed("verify", "--servers", servers)).contains("3 servers", ": 0 problems");
        }
      }
    }
  }

  @Test
  void restoreRefusesTheOidsOfObjectsThatWereCreatedAfterItsTarget() {
    Path backup = directory.resolve("backup");
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long firstOid = client.allocateOids(OBJECT_COUNT);
      long keptOid = firstOid + 3;
      long targetTid = commit(client, keptOid, "kept");
      commit(client, firstOid, "only in the base");
      commit(client, TidemarkClient.ROOT_OID, "later root");
      succeed("backup", "--servers", server.getAddress(), "--output", backup);
      commit(client, firstOid + 1, "only in an increment");
      commit(client, keptOid, "changed");
      succeed("backup", "--servers", server.getAddress(), "--output", backup);

      Path restored = directory.resolve("restored");
      succeed("restore", "--input", backup, "--directory", restored, "--to", targetTid);
      try (LocalCluster cluster = createCluster(restored, 1).start();
          TidemarkClient writer = connect(cluster, "cache")) {
        assertState(writer, firstOid, targetTid);
        for (long oid : new long[] {firstOid, firstOid + 1}) {
          assertThatThrownBy(() -> writer.run(tx -> tx.store(oid, new byte[1])))
              .isInstanceOf(RefusedException.class);
        }
        for (long oid : new long[] {TidemarkClient.ROOT_OID, firstOid + 2, keptOid}) {
          writer.run(tx -> tx.store(oid, new byte[1]));
        }
        assertThat(succeed("verify", "--servers", cluster.getServers())).contains(": 0 problems");
      }
    }
  }

  @Test
  void backupOlderThanTheHistoryRestoresItsEndsAndRefusesDamage() throws Exception {
    Path backup = directory.resolve("backup");
    Map<String, String> settings = Map.of("history.retention", "0s", "history.pin_grace", "1s");

    try (EmbeddedServer server = EmbeddedServer.start(settings);
        TidemarkClient client = server.createClientBuilder().connect()) {
      long firstOid = client.allocateOids(OBJECT_COUNT);
      succeed("backup", "--servers", server.getAddress(), "--output", backup);
      long middleTid = commit(client, firstOid, "first");
      commit(client, firstOid + 1, "kept");
      long lastTid = commit(client, firstOid, "second");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> server.getServer().getCore().getState().getHorizonTid() >= lastTid);
      succeed("backup", "--servers", server.getAddress(), "--output", backup);

      Path restored = directory.resolve("restored");
      assertThat(run("restore", "--input", backup, "--directory", restored, "--to", middleTid))
          .extracting(Outcome::output)
          .asString()
          .contains("only the two ends");
      succeed("restore", "--input", backup, "--directory", restored);
      try (LocalCluster cluster = createCluster(restored, 1).start();
          TidemarkClient reader = connect(cluster, "cache")) {
        assertState(reader, firstOid, lastTid);
        assertThat(reader.<Long>read(tx -> tx.getStartTid(firstOid))).isEqualTo(lastTid);
      }
      try (var increments = Files.newDirectoryStream(backup, "commits-*")) {
        for (Path increment : increments) {
          Files.write(increment, new byte[] {1});
        }
      }
      assertThat(run("restore", "--input", backup, "--directory", directory.resolve("damaged")))
          .extracting(Outcome::exitCode)
          .isEqualTo(ExitCode.CORRUPTION.getCode());
    }
  }

  @Test
  void backupAndRestoreKeepTheObjectsAndMapsThatAnUndoBroughtBack() {
    Path backup = directory.resolve("backup");
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long firstOid = client.allocateOids(OBJECT_COUNT);
      commit(client, firstOid, "restored");
      MapHandle map = client.run(transaction -> transaction.createMap(256));
      client.run(
          transaction -> {
            for (int key = 0; key < 100; key++) {
              transaction.openMap(map, NodeCache.NONE).add(new byte[] {(byte) key}, key);
            }
          });
      long deletionTid =
          client.run(
              transaction -> {
                transaction.delete(firstOid).openMap(map, NodeCache.NONE).delete();
                return transaction.commit();
              });
      succeed("backup", "--servers", server.getAddress(), "--output", backup);
      succeed("undo", "--servers", server.getAddress(), "--tid", deletionTid);
      succeed("backup", "--servers", server.getAddress(), "--output", backup);
      server.restart();
      assertThat(succeed("verify", "--servers", server.getAddress())).contains(": 0 problems");

      succeed("restore", "--input", backup, "--directory", directory.resolve("restored"));
      try (LocalCluster cluster = createCluster(directory.resolve("restored"), 1).start();
          TidemarkClient reader = connect(cluster, "cache");
          ReadTransaction snapshot = reader.beginRead()) {
        assertState(reader, firstOid, Long.MAX_VALUE);
        assertThat(
                TreeEntry.getCount(
                    snapshot.openMap(map, NodeCache.NONE).findEntry(new byte[] {99})))
            .isEqualTo(99);
        assertThat(succeed("verify", "--servers", cluster.getServers())).contains(": 0 problems");

        // A restored cluster's change log has just begun, so a label alone is refused (bug 420).
        Instant startTime = Instant.now();
        reader.run(transaction -> transaction.setLabel("late").delete(firstOid));
        assertThat(
                succeed(
                    "undo",
                    "--servers",
                    cluster.getServers(),
                    "--label",
                    "late",
                    "--since",
                    startTime))
            .contains("1 restored");
      }
    }
  }

  @Test
  void clusterStartRefusesTheDirectoryOfAnInterruptedRestore() throws Exception {
    ClusterDirectory layout = new ClusterDirectory(directory.resolve("cluster"));
    Files.createDirectories(layout.getRestoreStagingDirectory());

    Outcome outcome = run("cluster", "start", "--directory", layout.path(), "--port", firstPort);

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    assertThat(outcome.output()).contains("unfinished restore");
    assertThat(layout.listMemberIds()).isEmpty();
  }

  @Test
  void interruptedExportAndImportResume() throws Exception {
    Path export = directory.resolve("export");
    try (EmbeddedServer source = EmbeddedServer.start();
        EmbeddedServer target = EmbeddedServer.start();
        TidemarkClient writer = source.createClientBuilder().connect();
        TidemarkClient reader = target.createClientBuilder().connect()) {
      long firstOid = writer.allocateOids(OBJECT_COUNT);
      writer.claimOids(100_000);
      commit(writer, firstOid, "unchanged");
      commit(writer, firstOid + 1, "old");
      commit(writer, firstOid + 2, "deleted");
      writer.run(tx -> tx.create(100_000, new byte[3], firstOid));
      succeed("export", "--servers", source.getAddress(), "--output", export);

      Path manifestFile = export.resolve("manifest.json");
      ObjectNode manifest = Json.decode(Files.readAllBytes(manifestFile), ObjectNode.class);
      ((ArrayNode) manifest.get("parts")).remove(manifest.get("parts").size() - 1);
      try (Archive archive = Archive.openForWriting(export)) {
        archive.writeManifest(manifest.without("crc32c"));
      }
      assertThat(run("import", "--servers", target.getAddress(), "--input", export).output())
          .contains("incomplete");
      commit(writer, firstOid + 1, "new");
      commit(writer, firstOid + 2, null);
      assertThat(succeed("export", "--servers", source.getAddress(), "--output", export))
          .contains("3 objects");

      assertThat(succeed("import", "--servers", target.getAddress(), "--input", export))
          .contains("3 objects");
      assertThat(succeed("import", "--servers", target.getAddress(), "--input", export))
          .contains("0 objects");
      assertState(reader, firstOid, Long.MAX_VALUE);
      assertThat(reader.<long[]>read(tx -> tx.loadVersion(100_000).referencedOids()))
          .containsExactly(firstOid);
      assertThat(reader.allocateOids(1)).isGreaterThan(100_000);

      commit(reader, firstOid, "edited");
      assertThat(run("import", "--servers", target.getAddress(), "--input", export).output())
          .contains("needs a new database");
    }
  }

  @Test
  void importExitsWithTheCodeOfTheServersRefusal() {
    Path export = directory.resolve("export");
    try (EmbeddedServer source = EmbeddedServer.start();
        EmbeddedServer target = EmbeddedServer.start();
        TidemarkClient writer = source.createClientBuilder().connect();
        TidemarkClient prober = target.createClientBuilder().connect()) {
      writer.run(tx -> tx.store(TidemarkClient.ROOT_OID, new byte[1]));
      writer.run(tx -> tx.create(new byte[1]));
      succeed("export", "--servers", source.getAddress(), "--output", export);
      target.setDiskFull(true);
      long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(
              () -> {
                while (System.nanoTime() - deadlineNanos < 0) {
                  prober.run(tx -> tx.store(TidemarkClient.ROOT_OID, new byte[1]));
                }
              });

      assertThat(run("import", "--servers", target.getAddress(), "--input", export).exitCode())
          .isEqualTo(ExitCode.DISK_FULL.getCode());
    }
  }

  @Test
  void verifyFindsADanglingReferenceAndInspectDecodesCbor() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      byte[] cbor = HexFormat.of().parseHex("a1616b62781b"); // {"k": "x<escape>"}
      client.run(tx -> tx.store(0, new byte[] {1, 2}));
      client.run(tx -> tx.allowDanglingReferences().store(0, cbor, 77));

      Outcome verified = run("verify", "--servers", server.getAddress());
      assertThat(verified.exitCode()).isEqualTo(ExitCode.CORRUPTION.getCode());
      assertThat(verified.output()).contains("Object 0 refers to object 77");
      assertThat(succeed("inspect", "--servers", server.getAddress(), 0))
          .containsSubsequence("[77]", "{\"k\":\"x\\u001B\"}", "0102");
    }
  }

  private void writeUntil(TidemarkClient client, long firstOid, AtomicBoolean stopped) {
    for (int count = 0; !stopped.get(); count++) {
      // The later objects are created one by one, so that a restore has to remove some.
      int index = count % Math.min(OBJECT_COUNT, 10 + count / 20);
      commit(client, firstOid + index, "value " + count);
    }
  }

  private long commit(TidemarkClient client, long oid, String value) {
    client.run(
        transaction -> {
          transaction.afterCommit(tid -> commits.put(tid, new Written(oid, value)));
          if (value == null) {
            transaction.delete(oid);
          } else {
            transaction.store(oid, value.getBytes(StandardCharsets.UTF_8));
          }
        });
    return commits.lastKey();
  }

  private long awaitMoreCommits() {
    int count = commits.size();
    await().atMost(Duration.ofMinutes(1)).until(() -> commits.size() > count + 50);
    return commits.lastKey();
  }

  private void assertState(TidemarkClient client, long firstOid, long tid) {
    String[] expected = new String[OBJECT_COUNT];
    commits
        .headMap(tid, true)
        .values()
        .forEach(written -> expected[(int) (written.oid() - firstOid)] = written.value());
    try (Transaction transaction = client.beginLatest()) {
      assertThat(
              transaction.loadVersions(
                  LongStream.range(firstOid, firstOid + OBJECT_COUNT).toArray()))
          .map(
              version ->
                  version.exists() ? new String(version.data(), StandardCharsets.UTF_8) : null)
          .containsExactly(expected);
    }
  }

  private LocalCluster createCluster(Path clusterDirectory, int serverCount) {
    return LocalCluster.builder(clusterDirectory)
        .serverCount(serverCount)
        .firstPort(firstPort)
        .create();
  }

  private TidemarkClient connect(LocalCluster cluster, String cacheName) {
    return TidemarkClient.builder()
        .servers(cluster.getServers())
        .cacheDirectory(directory.resolve(cacheName))
        .cacheSizeBytes(16 << 20)
        .unavailableTimeout(Duration.ofMinutes(1))
        .connect();
  }

  private static String succeed(Object... arguments) {
    Outcome outcome = run(arguments);
    assertThat(outcome.exitCode()).as(outcome.output()).isZero();
    return outcome.output();
  }

  private static Outcome run(Object... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new Outcome(exitCode, output.toString());
  }
}
