import com.sun.management.ThreadMXBean;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;

// Prints what one miss, hit and commit of a 2 KB object costs the client's JVM.
// Arguments: the server's address, and "platform" or "virtual".

static final int OBJECT_COUNT = 2_000;
static final int STEP_COUNT = 2;
static final long STEP_NANOS = 1_000_000_000L;

void main(String[] arguments) throws Exception {
  Thread.Builder builder = arguments[1].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform();
  try (TidemarkClient writer = connectClient(arguments[0]);
      TidemarkClient reader = connectClient(arguments[0])) {
    byte[] data = new byte[2_000];
    new Random(1).nextBytes(data);
    Arrays.fill(data, 0, data.length / 2, (byte) 0);
    long[] oids =
        writer.run((Transaction tx) -> LongStream.range(0, OBJECT_COUNT).map(_ -> tx.create(data)).toArray());
    reader.beginLatest().close();
    builder
        .start(
            () -> {
              try (ReadTransaction uncached = reader.beginRead();
                  ReadTransaction cached = writer.beginRead()) {
                uncached.setCacheAdmission(false);
                measureCalls("miss", index -> uncached.read(oids[index], (_, bytes) -> bytes.get()));
                measureCalls("hit", index -> cached.read(oids[index], (_, bytes) -> bytes.get()));
              }
              reader.close();
              measureCalls("commit", index -> writer.run((Transaction tx) -> tx.store(oids[index], data)));
            })
        .join();
  }
}

TidemarkClient connectClient(String address) {
  return TidemarkClient.builder().servers(address).inMemoryCache().cacheSizeBytes(64 << 20).connect();
}

/** The first step is the warm-up. */
void measureCalls(String name, IntConsumer call) {
  ThreadMXBean threads = (ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
  long[] latencies = new long[1_000_000];
  for (int step = 0; step < STEP_COUNT; step++) {
    long startSleepCount = countSleeps();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = LongStream.of(threads.getThreadCpuTime(threads.getAllThreadIds())).sum();
    long endNanos = System.nanoTime() + STEP_NANOS;
    int count = 0;
    for (long nowNanos = System.nanoTime(); nowNanos < endNanos && count < latencies.length; count++) {
      call.accept(ThreadLocalRandom.current().nextInt(OBJECT_COUNT));
      latencies[count] = System.nanoTime() - nowNanos;
      nowNanos += latencies[count];
    }
    long cpuNanos = LongStream.of(threads.getThreadCpuTime(threads.getAllThreadIds())).sum() - startCpuNanos;
    long byteCount = threads.getTotalThreadAllocatedBytes() - startBytes;
    double sleepCount = countSleeps() - startSleepCount;
    Arrays.sort(latencies, 0, count);
    if (step == STEP_COUNT - 1) {
      System.out.printf(
          "%-6s p50 %.1f p99 %.1f mean %.1f cpu %.1f us, %d B, %.2f sleeps%n",
          name, latencies[count / 2] / 1e3, latencies[count * 99 / 100] / 1e3,
          Arrays.stream(latencies, 0, count).average().orElseThrow() / 1e3,
          cpuNanos / 1e3 / count, byteCount / count, sleepCount / count);
    }
  }
}

/** Returns the voluntary context switches of all threads; each ends with a wake-up. */
long countSleeps() {
  long count = 0;
  for (File task : new File("/proc/self/task").listFiles()) {
    try (Stream<String> lines = Files.lines(task.toPath().resolve("status"))) {
      count += lines.filter(line -> line.startsWith("voluntary")).mapToLong(line -> Long.parseLong(line.split("\\s+")[1])).sum();
    } catch (IOException | UncheckedIOException _) {
      // The thread has ended.
    }
  }
  return count;
}
