package dev.tidemark.operations.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.TestTimes;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ChangesCommandTest {
  @Test
  void selectsByRecordedTimeWhileTidsAreAheadAndShowsTheRecords() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      server.setClockOffset(Duration.ofDays(1));
      server.restart();
      server.setClockOffset(Duration.ZERO);
      server.restart();
      try (TidemarkClient client = server.createClientBuilder().name("editor").connect()) {
        long earlierTid = commitWithLabel(client, "draft");
        Instant since = Instant.now();
        long laterTid = commitWithLabel(client, "publish");

        StringWriter output = new StringWriter();
        int exitCode =
            Commands.createCommandLine(new ChangesCommand())
                .setOut(new PrintWriter(output))
                .execute("--servers=" + server.getAddress(), "--since=" + since, "--format=json");

        assertThat(exitCode).isZero();
        assertThat(laterTid).isEqualTo(earlierTid + 8);
        ChangesCommand.Commit listed =
            Json.decode(
                output.toString().getBytes(StandardCharsets.UTF_8), ChangesCommand.Commit.class);
        assertThat(listed.tid()).isEqualTo(laterTid);
        assertThat(Instant.parse(listed.time())).isBetween(since, Instant.now());
        assertThat(listed.clientName()).isEqualTo("editor");
        assertThat(listed.label()).isEqualTo("publish");
        assertThat(listed.metadata()).containsExactly(1, 2, 3);
      }
    }
  }

  @Test
  void listsACommitThatOnlyItsClientDatesAfterTheTime() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      server.setClockOffset(Duration.ofHours(-1));
      server.restart();
      try (TidemarkClient client = server.createClientBuilder().connect()) {
        commitWithLabel(client, "draft");
        Instant since = TestTimes.readPastTime();
        commitWithLabel(client, "publish");

        assertThat(
                CommandOutcome.runCommand(
                        new ChangesCommand(),
                        "--servers=" + server.getAddress(),
                        "--since=" + since)
                    .output())
            .contains("publish")
            .doesNotContain("draft");
      }
    }
  }

  private static long commitWithLabel(TidemarkClient client, String label) {
    Transaction transaction = client.begin();
    transaction.setLabel(label).setMetadata(new byte[] {1, 2, 3});
    return transaction.store(TidemarkClient.ROOT_OID, new byte[1]).commit();
  }
}
