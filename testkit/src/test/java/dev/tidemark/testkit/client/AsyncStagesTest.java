package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AsyncStagesTest {
  /** More than the 256 spare workers of the common pool. */
  private static final int STAGE_COUNT = 1000;

  @Test
  void stagesOnTheCommonPoolDoNotRunInsideEachOther() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      CompletableFuture<String> source = new CompletableFuture<>();
      List<CompletableFuture<Long>> stages =
          Stream.generate(() -> source.thenApplyAsync(text -> createText(client, text)))
              .limit(STAGE_COUNT)
              .toList();
      // A worker completes the source, so that the stages enter its own queue.
      var _ = source.completeAsync(() -> "text");

      assertThat(stages.stream().map(CompletableFuture::join).distinct()).hasSize(STAGE_COUNT);
    }
  }
}
