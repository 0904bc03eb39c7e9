package dev.tidemark.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.checker.HistoryEvent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingClientTest {
  @Test
  void recordsAnAttemptAsNotSavedIfItsClientClosesBeforeTheCommit(@TempDir Path directory) {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      DriverClient client =
          new TidemarkDriver(
                  _ -> TidemarkClient.builder().servers(server.getAddress()), directory, List::of)
              .connect("client", Fleet.MIN_CACHE_BYTES);
      long oid = client.allocateOids(1);
      List<HistoryEvent> history = new ArrayList<>();
      RecordingClient recording =
          new RecordingClient(
              "client", client, history::add, new Dataset(oid + 1, Dataset.MIN_OBJECTS, 1), null);

      assertThatThrownBy(
              () ->
                  recording.write(
                      (attempt, transaction) -> {
                        attempt.createAll(transaction, oid, new int[] {100});
                        client.close();
                      }))
          .hasMessage("The client is closed");

      assertThat(history)
          .hasExactlyElementsOfTypes(HistoryEvent.Attempt.class, HistoryEvent.NotSaved.class);
    }
  }
}
