package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmbeddedServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] DATA = {1, 2, 3};

  private final String metricsAddress = FreePorts.findAddress();
  private final EmbeddedServer server =
      EmbeddedServer.start(Map.of("network.metrics_listen", metricsAddress));
  private final TidemarkClient client = server.createClientBuilder().connect();

  @AfterEach
  void stopServer() {
    try (server) {
      client.close();
    }
  }

  @Test
  void anInjectedConflictRepeatsTheBodyOnce() {
    AtomicInteger attemptCount = new AtomicInteger();
    server.injectConflict();
    client.run(
        tx -> {
          attemptCount.incrementAndGet();
          return tx.create(DATA);
        });
    assertThat(attemptCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInjectedUnknownOutcomeResolvesToTheChosenOne(boolean saved) {
    server.injectUnknownOutcome(saved);
    try (Transaction tx = client.begin()) {
      tx.create(DATA);
      CommitOutcomeUnknownException unknown =
          catchThrowableOfType(CommitOutcomeUnknownException.class, tx::commit);
      assertThat(client.resolveCommit(unknown.getCommitId()).isPresent()).isEqualTo(saved);
    }
  }

  @Test
  void aClientStopsServingWhileTheServerIsUnreachableAndDataSurvivesARestart() {
    long oid =
        client.run(
            tx -> {
              return tx.create(DATA);
            });
    server.setReachable(false);
    await().atMost(TIMEOUT).until(() -> !client.getStatistics().serving());
    server.restart();
    server.setReachable(true);
    try (TidemarkClient other = server.createClientBuilder().connect();
        Transaction tx = other.begin()) {
      assertThat(tx.load(oid)).isEqualTo(DATA);
    }
    await().atMost(TIMEOUT).until(() -> client.getStatistics().serving());
  }

  @Test
  void metricsAndHealthFollowTheServer() throws Exception {
    client.run(
        tx -> {
          return tx.create(DATA);
        });
    assertThat(fetchPage("/metrics").body())
        .contains(
            "\ntidemark_commits_total 1.0\n",
            "\ntidemark_primary 1.0\n",
            "\ntidemark_memory_bytes{use=\"index\"} 4096.0\n",
            "\njvm_memory_used_bytes")
        .containsPattern("\ntidemark_resident_memory_bytes [1-9]");
    assertThat(fetchPage("/health/ready").statusCode()).isEqualTo(200);
    server.getServer().getCore().setDraining(true);
    assertThat(fetchPage("/health/ready").statusCode()).isEqualTo(503);
    assertThat(fetchPage("/health/live").statusCode()).isEqualTo(200);
    assertThat(fetchPage("/other").statusCode()).isEqualTo(404);
  }

  private HttpResponse<String> fetchPage(String path) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      return http.send(
          HttpRequest.newBuilder(URI.create("http://" + metricsAddress + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
