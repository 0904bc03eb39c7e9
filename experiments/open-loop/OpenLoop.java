import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;

// Offers Poisson arrivals of one kind of transaction on virtual threads, and prints what each costs the client and the servers.
// Arguments: addresses, the servers' process IDs, then steps of KIND:RATE:SECONDS[:CPU_BOUND_PROCESS_COUNT].
// A "miss" is a transaction of three dependent misses of 2 KB, a "commit" creates one such object,
// and a "reindex" changes a twentieth of each of 300.

static final int OBJECT_COUNT = 2_000;
static final int CLIENT_COUNT = 200;
static final int MISSES_PER_TRANSACTION = 3;

/** Concurrent runs alternate their steps, so that a change in the host's load affects all alike. */
static final Path TURN_FILE = Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp"), "open-loop.lock");

final byte[] data = new byte[2_000];
final List<TidemarkClient> clients = new ArrayList<>();
long[] oids;

record Usage(long cpuNanos, long sliceCount) {}

void main(String[] arguments) throws Exception {
  new Random(1).nextBytes(data);
  Arrays.fill(data, 0, data.length / 2, (byte) 0);
  try (TidemarkClient writer = connectClient(arguments[0])) {
    oids = writer.run((Transaction tx) -> LongStream.range(0, OBJECT_COUNT).map(_ -> tx.create(data)).toArray());
  }
  for (int index = 0; index < CLIENT_COUNT; index++) {
    clients.add(connectClient(arguments[0]));
    clients.getLast().beginLatest().close();
  }
  for (String step : List.of(arguments).subList(2, arguments.length)) {
    String[] fields = step.split(":");
    List<Process> spinners = new ArrayList<>();
    Thread.sleep(50);
    try (FileChannel turns = FileChannel.open(TURN_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = turns.lock()) {
      while (fields.length > 3 && spinners.size() < Integer.parseInt(fields[3])) {
        spinners.add(new ProcessBuilder("timeout", "120", "sh", "-c", "while :; do :; done").start());
      }
      System.out.printf("%-20s", step);
      runStep(fields[0], Integer.parseInt(fields[1]), Integer.parseInt(fields[2]), arguments[1].split(","));
    } finally {
      spinners.forEach(Process::destroy);
    }
  }
  clients.forEach(TidemarkClient::close);
}

TidemarkClient connectClient(String addresses) {
  return TidemarkClient.builder().servers(addresses).inMemoryCache().cacheSizeBytes(1 << 20).connect();
}

void runStep(String kind, int rate, int seconds, String[] serverIds) throws Exception {
  long[] latencies = new long[rate * seconds];
  Semaphore permits = new Semaphore(2_000);
  SplittableRandom random = new SplittableRandom(rate);
  Usage clientStart = readUsage("self");
  Usage serverStart = readUsage(serverIds);
  long dueNanos = System.nanoTime();
  for (int index = 0; index < latencies.length; index++) {
    dueNanos += (long) (random.nextExponential() * 1e9 / rate);
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    permits.acquire();
    int slot = index;
    long startNanos = System.nanoTime();
    TidemarkClient client = clients.get(random.nextInt(CLIENT_COUNT));
    Thread.startVirtualThread(() -> {
      try {
        runTransaction(client, kind);
        latencies[slot] = System.nanoTime() - startNanos;
      } finally {
        permits.release();
      }
    });
  }
  permits.acquire(2_000);
  Usage client = readUsage("self");
  Usage server = readUsage(serverIds);
  Arrays.sort(latencies);
  double count = latencies.length;
  System.out.printf("p50 %6.0f p99 %6.0f us; client %6.1f us, %5.2f slices; servers %6.1f us, %5.2f slices%n",
      latencies[latencies.length / 2] / 1e3, latencies[latencies.length * 99 / 100] / 1e3,
      (client.cpuNanos - clientStart.cpuNanos) / 1e3 / count, (client.sliceCount - clientStart.sliceCount) / count,
      (server.cpuNanos - serverStart.cpuNanos) / 1e3 / count, (server.sliceCount - serverStart.sliceCount) / count);
}

void runTransaction(TidemarkClient client, String kind) {
  if (kind.equals("reindex")) {
    client.run((Transaction tx) -> reindexObjects(tx));
    return;
  }
  if (kind.equals("commit")) {
    client.run((Transaction tx) -> tx.create(data));
    return;
  }
  try (ReadTransaction transaction = client.beginRead()) {
    transaction.setCacheAdmission(false);
    for (int count = 0; count < MISSES_PER_TRANSACTION; count++) {
      transaction.read(oids[ThreadLocalRandom.current().nextInt(OBJECT_COUNT)], (_, bytes) -> bytes.get());
    }
  }
}

void reindexObjects(Transaction transaction) {
  long[] chosenOids = ThreadLocalRandom.current().ints(0, OBJECT_COUNT).distinct().limit(300).mapToLong(index -> oids[index]).toArray();
  byte[] change = new byte[data.length / 20];
  for (ObjectVersion version : transaction.loadVersions(chosenOids)) {
    ThreadLocalRandom.current().nextBytes(change);
    transaction.store(version.oid(), ByteBuffer.wrap(version.data()).put(data.length / 2, change).array());
  }
}

/** Sums the scheduler's counters of all threads except the compilers. */
Usage readUsage(String... processIds) {
  long cpuNanos = 0;
  long sliceCount = 0;
  for (String processId : processIds) {
    for (File task : new File("/proc/" + processId + "/task").listFiles()) {
      try {
        if (!Files.readString(task.toPath().resolve("comm")).contains("Compiler")) {
          String[] fields = Files.readString(task.toPath().resolve("schedstat")).strip().split(" ");
          cpuNanos += Long.parseLong(fields[0]);
          sliceCount += Long.parseLong(fields[2]);
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }
  return new Usage(cpuNanos, sliceCount);
}
