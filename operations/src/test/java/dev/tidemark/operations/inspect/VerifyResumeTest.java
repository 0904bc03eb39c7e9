package dev.tidemark.operations.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.ServerChannel;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyResumeTest {
  private final EmbeddedServer server = EmbeddedServer.start(Map.of("history.pin_grace", "1s"));
  private final TidemarkClient client = server.createClientBuilder().connect();
  @TempDir Path directory;

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void resumedRunKeepsEarlierFindingsAndVerifiesOnlyTheRest() throws IOException {
    long firstOid = client.allocateOids(4);
    long missingOid = firstOid + 3;
    long tid = 0;
    for (long oid = firstOid; oid < missingOid; oid++) {
      tid = client.begin().allowDanglingReferences().create(oid, new byte[1], missingOid).commit();
    }
    Findings earlier = new Findings(firstOid + 2, 2, 0, 1, List.of("An earlier problem"));
    new VerifyState(client.getClusterIdentity().clusterId(), List.of(0), tid, missingOid, earlier)
        .writeTo(getStateFile());

    CommandOutcome outcome = runVerify();

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.CORRUPTION.getCode());
    assertThat(outcome.output().lines())
        .containsExactly(
            "An earlier problem",
            "Object %s refers to object %s, which does not exist"
                .formatted(firstOid + 2, missingOid),
            "Verified 3 objects on 1 servers at TID %s: 2 problems.".formatted(tid));
    assertThat(getStateFile()).doesNotExist();
  }

  @Test
  void stateOfAnotherClusterOrProgramIsRefusedAndKept() throws IOException {
    new VerifyState(UUID.randomUUID(), List.of(0), 1, 1, Findings.createEmpty(1))
        .writeTo(getStateFile());
    runVerify().assertFailure(ExitCode.USAGE, "delete it to start again");

    for (String content : List.of("notes", "{}", "null", "")) {
      Files.writeString(getStateFile(), content);
      runVerify().assertFailure(ExitCode.USAGE, "is not a state");
      assertThat(getStateFile()).hasContent(content);
    }
  }

  @Test
  void comparisonOutlastsARestartAndTheExpiryOfItsSnapshot() {
    long oid = client.run(transaction -> transaction.create(new byte[1]));
    ConnectionOptions options = new ConnectionOptions();
    Commands.createCommandLine(options).parseArgs("--servers", server.getAddress());
    try (Cluster cluster = new Cluster(options, "verify");
        ServerChannel channel = cluster.openChannel(server.getAddress())) {
      RangeComparison comparison = new RangeComparison(client, new TreeMap<>(Map.of(0, channel)));
      assertThat(comparison.compareRange(0, oid + 1, oid + 1).objectCount()).isEqualTo(1);

      long firstTid = client.getLastTid();
      server.restart();
      long deleteTid = client.beginLatest().delete(oid).commit();
      await().until(() -> client.getHistory().trimHistory(deleteTid) > firstTid);

      assertThat(comparison.compareRange(0, oid + 1, oid + 1))
          .isEqualTo(Findings.createEmpty(oid + 1));
    }
  }

  private Path getStateFile() {
    return directory.resolve("verify.json");
  }

  private CommandOutcome runVerify() {
    return CommandOutcome.runCommand(
        new VerifyCommand(), "--servers", server.getAddress(), "--state", getStateFile());
  }
}
