package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.metrics.ClientMetrics;
import dev.tidemark.server.command.Json;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checks the alert rules and the dashboard with Prometheus itself. */
@StartsProcesses
class MonitoringTest {
  private static final Path RULES = Path.of("../packaging/monitoring/alerts.yml").toAbsolutePath();
  private static final Path DASHBOARD = RULES.resolveSibling("dashboard.json");
  private static final Pattern SERIES_NAME = Pattern.compile("tidemark_[a-z_]+");
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final String prometheusAddress = FreePorts.findAddress();
  private final List<String> metricsAddresses =
      Stream.generate(FreePorts::findAddress).limit(4).toList();

  @TempDir private Path directory;

  @Test
  void eachAlertFiresOnlyForAFailingCluster() throws Exception {
    runProgram(installProgram("promtool"), "check", "rules", RULES.toString());
    runProgram(installProgram("promtool"), "test", "rules", "src/test/resources/alerts-test.yml");
  }

  @Test
  void aRunningClusterHasEverySeries() throws Exception {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    HttpServer application = startMetricsServer(registry);
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .serverCount(3)
                .readReplicaCount(1)
                .tls(true)
                .setting("network.metrics_listen", metricsAddresses::get)
                .create()
                .start();
        TidemarkClient client =
            TidemarkClient.builder()
                .servers(cluster.getServers())
                .certificates(Objects.requireNonNull(cluster.getCertificates(Role.WRITE)))
                .inMemoryCache()
                .cacheSizeBytes(16 << 20)
                .connect()) {
      new ClientMetrics(client).bindTo(registry);
      Process prometheus = startPrometheus(cluster, application.getAddress().getPort());
      try {
        for (String query : listDashboardQueries()) {
          awaitSample(client, query);
        }
        for (String name :
            SERIES_NAME
                .matcher(Files.readString(RULES) + Files.readString(DASHBOARD))
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList()) {
          awaitSample(client, name);
        }
        cluster.killServer((cluster.findPrimary().orElseThrow() + 1) % 3);
        awaitSample(client, "ALERTS{alertname='TidemarkVoterMissing'}");
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    } finally {
      application.stop(0);
    }
  }

  /** Runs transactions until {@code query} has a number, which a quantile of no samples is not. */
  private void awaitSample(TidemarkClient client, String query) {
    await(query)
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .ignoreException(ConnectException.class)
        .until(
            () -> {
              runTransaction(client);
              return fetchValues(query).stream().anyMatch(value -> !value.equals("NaN"));
            });
  }

  private static void runTransaction(TidemarkClient client) {
    long oid =
        client.run(
            tx -> {
              tx.setCacheAdmission(false);
              return tx.create(new byte[1]);
            });
    try (Transaction transaction = client.beginLatest()) {
      transaction.load(oid);
    }
  }

  private List<String> fetchValues(String query) throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "http://%s/api/v1/query?query=%s"
                .formatted(prometheusAddress, URLEncoder.encode(query, StandardCharsets.UTF_8)));
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      HttpResponse<byte[]> response =
          http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
      // Prometheus answers 503 while it starts.
      assertThat(response.statusCode()).as(query).isIn(200, 503);
      return response.statusCode() == 503
          ? List.of()
          : Json.decode(response.body(), JsonNode.class).findValues("value").stream()
              .map(sample -> sample.get(1).asString())
              .toList();
    }
  }

  private static List<String> listDashboardQueries() throws IOException {
    List<String> queries =
        Json.decode(Files.readAllBytes(DASHBOARD), JsonNode.class).findValuesAsString("expr");
    assertThat(queries).isNotEmpty();
    return queries.stream()
        .map(
            query ->
                query
                    .replace("$job", "tidemark")
                    .replace("$client_job", "application")
                    .replace("$__rate_interval", "1m"))
        .toList();
  }

  private static HttpServer startMetricsServer(PrometheusMeterRegistry registry)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/metrics",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "text/plain; version=0.0.4");
          exchange.sendResponseHeaders(200, 0);
          try (OutputStream body = exchange.getResponseBody()) {
            registry.scrape(body);
          }
        });
    server.start();
    return server;
  }

  private Process startPrometheus(LocalCluster cluster, int applicationPort)
      throws IOException, InterruptedException {
    Path config =
        Files.writeString(
            directory.resolve("prometheus.yml"),
            """
            global: {scrape_interval: 1s, evaluation_interval: 1s}
            rule_files: ['%1$s']
            scrape_configs:
              - job_name: tidemark
                scheme: https
                tls_config: {ca_file: '%2$s/ca.crt', cert_file: '%2$s/tls.crt', key_file: '%2$s/tls.key'}
                static_configs: [{targets: [%3$s]}]
              - job_name: application
                static_configs: [{targets: ['127.0.0.1:%4$s']}]
            """
                .formatted(
                    RULES,
                    cluster.getCertificates(Role.READ),
                    String.join(", ", metricsAddresses),
                    applicationPort));
    return new ProcessBuilder(
            installProgram("prometheus"),
            "--config.file=" + config,
            "--storage.tsdb.path=" + directory.resolve("series"),
            "--web.listen-address=" + prometheusAddress)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("prometheus.log").toFile())
        .start();
  }

  private static String installProgram(String name) throws IOException, InterruptedException {
    return runProgram("../bin/install-prometheus").lines().toList().getLast() + "/" + name;
  }

  private static String runProgram(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
