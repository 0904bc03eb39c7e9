import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.testkit.LocalCluster;

static final int ROUND_COUNT = 20;

/**
 * Connects many clients to one server. In each round one of them changes an object that all have
 * cached, and all must then read the new value. The server is killed after half of the rounds.
 * Arguments: an empty directory, and the number of clients.
 */
void main(String[] arguments) throws Exception {
  TidemarkClient[] clients = new TidemarkClient[Integer.parseInt(arguments[1])];
  try (LocalCluster cluster =
      LocalCluster.builder(Path.of(arguments[0]))
          .serverCount(1)
          .jvmOptions(_ -> List.of("-Xmx1g"))
          .create()
          .start()) {
    long startNanos = System.nanoTime();
    ParallelTasks.runAll(
        32, clients.length, (_, index) -> clients[index] = createBuilder(cluster).connect());
    printSeconds("connected", startNanos);
    long oid = clients[0].run(transaction -> transaction.create(new byte[] {0}));
    for (int round = 1; round <= ROUND_COUNT; round++) {
      runRound(clients, oid, (byte) round);
      if (round == ROUND_COUNT / 2) {
        printServer(cluster, clients);
        cluster.killServer(0);
        startNanos = System.nanoTime();
        waitForClients(clients, client -> !client.getStatistics().serving());
        cluster.startServer(0);
        waitForClients(clients, client -> client.getStatistics().serving());
        printSeconds("all serve after the kill", startNanos);
      }
    }
    printServer(cluster, clients);
    try (TidemarkClient _ =
        createBuilder(cluster).unavailableTimeout(Duration.ofSeconds(3)).connect()) {
      IO.println("one more client was accepted");
    } catch (TidemarkException e) {
      IO.println("one more client was refused: " + e.getMessage());
    }
    ParallelTasks.runAll(32, clients.length, (_, index) -> clients[index].close());
  }
}

TidemarkClientBuilder createBuilder(LocalCluster cluster) {
  return TidemarkClient.builder()
      .servers(cluster.getServers())
      .inMemoryCache()
      .cacheSizeBytes(1 << 20)
      .unavailableTimeout(Duration.ofMinutes(2));
}

void runRound(TidemarkClient[] clients, long oid, byte value) throws InterruptedException {
  TidemarkClient writer = clients[ThreadLocalRandom.current().nextInt(clients.length)];
  writer.beginLatest().close();
  writer.run(
      transaction -> {
        transaction.store(oid, new byte[] {value});
      });
  long startNanos = System.nanoTime();
  long tid = writer.getLastTid();
  waitForClients(clients, client -> client.getLastTid() >= tid);
  printSeconds("round " + value + " visible to all", startNanos);
  ParallelTasks.runAll(
      64,
      clients.length,
      (_, index) -> {
        byte actual = clients[index].read(transaction -> transaction.load(oid))[0];
        if (actual != value) {
          throw new AssertionError("Client %s read %s, expected %s".formatted(index, actual, value));
        }
      });
}

void waitForClients(TidemarkClient[] clients, Predicate<TidemarkClient> condition)
    throws InterruptedException {
  Instant deadline = Instant.now().plusSeconds(180);
  for (TidemarkClient client : clients) {
    while (!condition.test(client)) {
      if (Instant.now().isAfter(deadline)) {
        throw new AssertionError("Timeout of 180 s at " + client.getStatistics());
      }
      Thread.sleep(1);
    }
  }
}

void printServer(LocalCluster cluster, TidemarkClient[] clients) throws IOException {
  ProcessHandle server = cluster.getProcess(0).orElseThrow();
  IO.println(
      "server: %s, CPU %s; clients' reconnections %s"
          .formatted(
              Files.readAllLines(Path.of("/proc/" + server.pid() + "/status")).stream()
                  .filter(line -> line.startsWith("RssAnon"))
                  .toList(),
              server.info().totalCpuDuration().orElseThrow(),
              Arrays.stream(clients)
                  .mapToLong(client -> client.getStatistics().reconnectionCount())
                  .sum()));
}

void printSeconds(String event, long startNanos) {
  IO.println("%s: %.2f s".formatted(event, (System.nanoTime() - startNanos) / 1e9));
}
