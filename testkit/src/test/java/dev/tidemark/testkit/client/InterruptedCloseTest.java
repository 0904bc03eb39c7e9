package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.readText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An interrupt closes the file channels that its thread uses, as in an executor's shutdown. */
class InterruptedCloseTest {
  @Test
  void closeOnAnInterruptedThreadKeepsTheCache(@TempDir Path directory) {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      long oid;
      try (TidemarkClient client =
          server.createClientBuilder().cacheDirectory(directory).connect()) {
        oid = createText(client, "cached");
        assertThat(readText(client, oid)).isEqualTo("cached");
        Thread.currentThread().interrupt();
      }
      assertThat(Thread.interrupted()).isTrue();

      try (TidemarkClient client =
          server.createClientBuilder().cacheDirectory(directory).connect()) {
        assertThat(readText(client, oid)).isEqualTo("cached");
        assertThat(client.getStatistics().hitCount()).isEqualTo(1);
        assertThat(client.getStatistics().missCount()).isZero();
      }
    }
  }
}
