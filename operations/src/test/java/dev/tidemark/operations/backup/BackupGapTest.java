package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupGapTest {
  @TempDir Path directory;

  @Test
  void reportsAPeriodBeyondTheHistoryAndRefusesATimeInIt() {
    Map<String, String> settings = Map.of("history.retention", "0s", "history.pin_grace", "1s");
    try (EmbeddedServer server = EmbeddedServer.start(settings);
        TidemarkClient client = server.createClientBuilder().connect()) {
      long firstTid = storeRoot(client);
      assertThat(runBackup(server).gaps()).isEmpty();
      storeRoot(client);
      Instant time = Instant.now();
      long lastTid = storeRoot(client);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> server.getServer().getCore().getState().getHorizonTid() == lastTid);

      assertThat(runBackup(server).gaps())
          .containsExactly(new BackupCommand.Gap(firstTid, lastTid));
      assertThat(
              runCommand(
                  new RestoreCommand(),
                  "--input=" + directory.resolve("backup"),
                  "--directory=" + directory.resolve("restored"),
                  "--to=" + time))
          .contains("only the two ends");
    }
  }

  private static long storeRoot(TidemarkClient client) {
    return client.begin().store(TidemarkClient.ROOT_OID, new byte[1]).commit();
  }

  private BackupCommand.Result runBackup(EmbeddedServer server) {
    String output =
        runCommand(
            new BackupCommand(),
            "--servers=" + server.getAddress(),
            "--output=" + directory.resolve("backup"),
            "--format=json");
    return Json.decode(output.getBytes(StandardCharsets.UTF_8), BackupCommand.Result.class);
  }

  private static String runCommand(Object command, String... arguments) {
    StringWriter output = new StringWriter();
    Commands.createCommandLine(command)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments);
    return output.toString();
  }
}
