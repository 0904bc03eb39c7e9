package dev.tidemark.objects;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One embedded server per test class, and clients that are closed after each test. */
final class TestDatabase implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  private final List<TidemarkClient> clients = new ArrayList<>();
  private EmbeddedServer server;

  @Override
  public void beforeAll(ExtensionContext context) {
    server = EmbeddedServer.start();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    clients.forEach(TidemarkClient::close);
    clients.clear();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    server.close();
  }

  EmbeddedServer getServer() {
    return server;
  }

  TidemarkClient connectClient() {
    TidemarkClient client = server.createClientBuilder().connect();
    clients.add(client);
    return client;
  }

  /** Prepares a JVM whose arguments are the server's address and {@code argument}. */
  ProcessBuilder createClientProcess(Class<?> mainClass, String maxHeap, String argument) {
    return createClientProcess(server, mainClass, maxHeap, argument);
  }

  static ProcessBuilder createClientProcess(
      EmbeddedServer server, Class<?> mainClass, String maxHeap, String argument) {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx" + maxHeap,
        "-XX:+ExitOnOutOfMemoryError",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        System.getProperty("java.class.path"),
        mainClass.getName(),
        server.getAddress(),
        argument);
  }

  /** Connects the client of such a JVM. */
  static TidemarkClient connectClient(String address) {
    return TidemarkClient.builder()
        .servers(address)
        .inMemoryCache()
        .cacheSizeBytes(16 << 20)
        .unavailableTimeout(Duration.ofMinutes(1))
        .connect();
  }

  /** Opens a database on a new client, which sees every commit saved so far. */
  ObjectDatabase openDatabase(Class<?>... types) {
    ObjectDatabase database = ObjectDatabase.open(connectClient(), types);
    catchUp(database);
    return database;
  }

  static long countRequests(ObjectDatabase database, Consumer<ObjectSnapshot> reads) {
    long before = database.getClient().getStatistics().readRequestCount();
    try (ObjectSnapshot snapshot = database.begin()) {
      reads.accept(snapshot);
    }
    return database.getClient().getStatistics().readRequestCount() - before;
  }

  static void catchUp(ObjectDatabase database) {
    database.getClient().beginLatest().close();
  }
}
