package dev.tidemark.cli;

import static dev.tidemark.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.server.command.Json;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's session with a real three-server cluster. */
@StartsProcesses
class ClusterCommandTest {
  record Story(int revision) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String HOSTILE_TEXT = "a\u001b[2J\nb";
  private static final String ESCAPED_TEXT = "a\\u001b[2J\\u000ab";

  @TempDir static Path root;
  private static String servers;

  @BeforeAll
  static void startCluster() {
    servers =
        startServers("--port", FreePorts.findRange(3), "--set", "storage.min_free_space=0")
            .servers();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    long processId = readProcessId(0);
    assertThat(runCommand("cluster", "stop", "--directory", root).output())
        .startsWith("Stopped 3 of 3");
    await().atMost(TIMEOUT).until(() -> ProcessHandle.of(processId).isEmpty());
    assertThat(root.resolve("server-0/pid")).doesNotExist();
  }

  @Test
  void startLaunchesOnlyTheServersThatAreDown() throws IOException {
    long survivorId = readProcessId(0);
    ProcessHandle target = ProcessHandle.of(readProcessId(1)).orElseThrow();
    target.destroyForcibly();
    target.onExit().join();
    assertThat(runCommand("status", "--servers", servers).output())
        .startsWith("Degraded")
        .containsPattern("unreachable +1 ");

    assertThat(startServers().processIds())
        .hasSize(3)
        .contains(survivorId, readProcessId(1))
        .doesNotContain(target.pid());
    await().atMost(TIMEOUT).until(() -> fetchStatus().healthy());
  }

  @Test
  void removedServerDoesNotDegradeTheCluster(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.builder(directory).serverCount(4).create().start()) {
      String addresses = cluster.getServers();
      assertThat(runCommand("status", "--servers", addresses).output())
          .as("a new cluster, whose TIDs do not follow the clock yet")
          .contains("last transaction")
          .doesNotContain("1970-01-01");
      var removal = runCommand("member", "remove", 1, "--servers", addresses);
      assertThat(removal.exitCode()).as(removal.errors()).isZero();

      await().atMost(TIMEOUT).until(() -> cluster.getProcess(1).isEmpty());
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(runCommand("status", "--servers", addresses).output())
                      .startsWith("Healthy")
                      .contains("unreachable"));
    }
  }

  @Test
  void flagsThatContradictTheClusterAreRefused() {
    assertThat(runCommand("cluster", "start", "--directory", root, "--servers", 5).errors())
        .contains("already holds a cluster on " + servers);
  }

  @Test
  void statusFindsAllMembersFromOneAndListsClientsAsText() {
    try (TidemarkClient client = connectClient()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                ClusterStatus status = fetchStatus();
                assertThat(status.servers())
                    .map(ClusterStatus.Server::role)
                    .containsExactlyInAnyOrder("primary", "standby", "standby");
                assertThat(status.clients())
                    .singleElement()
                    .satisfies(
                        row -> {
                          assertThat(row.name()).isEqualTo(HOSTILE_TEXT);
                          assertThat(row.watermark()).isEqualTo(client.getLastTid());
                        });
              });
      assertThat(runCommand("status", "--servers", servers).output())
          .contains(ESCAPED_TEXT)
          .doesNotContain("\u001b");
    }
  }

  @Test
  void conflictsShowTheTypeAndBothLabels() {
    try (TidemarkClient client = connectClient()) {
      long oid = ObjectDatabase.open(client, Story.class).run(tx -> tx.create(new Story(1))).oid();
      try (Transaction loser = client.begin();
          Transaction winner = client.begin()) {
        loser.setLabel(HOSTILE_TEXT);
        loser.store(oid, loser.load(oid));
        winner.setLabel("re-index");
        winner.store(oid, winner.load(oid));
        winner.commit();
        assertThatThrownBy(loser::commit).isInstanceOf(ConflictException.class);
      }
      assertThat(runCommand("status", "--conflicts", "--servers", servers).output().lines())
          .anySatisfy(
              line ->
                  assertThat(line)
                      .startsWith(oid + " ")
                      .containsSubsequence("Story", ESCAPED_TEXT, "re-index"));
    }
  }

  private static ClusterCommand.Start.StartResult startServers(Object... options) {
    CommandResult result =
        runCommand(
            Stream.concat(
                    Stream.of("cluster", "start", "--directory", root, "--format", "json"),
                    Stream.of(options))
                .toArray());
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return Json.decode(
        result.output().getBytes(StandardCharsets.UTF_8), ClusterCommand.Start.StartResult.class);
  }

  private static ClusterStatus fetchStatus() {
    String output =
        runCommand(
                "status", "--servers", Addresses.parseList(servers).getFirst(), "--format", "json")
            .output();
    return Json.decode(output.getBytes(StandardCharsets.UTF_8), ClusterStatus.class);
  }

  private static TidemarkClient connectClient() {
    return TidemarkClient.builder()
        .servers(servers)
        .name(HOSTILE_TEXT)
        .inMemoryCache()
        .cacheSizeBytes(8 << 20)
        .unavailableTimeout(TIMEOUT)
        .connect();
  }

  private static long readProcessId(int index) throws IOException {
    return Long.parseLong(Files.readString(root.resolve("server-" + index).resolve("pid")).strip());
  }
}
