// Promise: only an object of up to 32 KiB is popular, and preloads take at most 32 MB/s.
// Trigger: eight small objects that two clients read are each replaced once by 30 MiB.
// Expected: a third client with -Xmx96m, which reads only small objects, never receives the large
// ones.
// Got: its server still announces them, because it measures a popular object again only at every
// eighth write. The
// client preloads them, and runs out of heap.
// CONTROL=1 creates the eight objects with 30 MiB from the start.

import static support.Reproduction.*;

import module java.base;

import dev.tidemark.client.*;

public class GrownPopularObjectsExhaustOtherClients {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int SMALL_COUNT = 64;
  static final int GROWN_COUNT = 8;
  static final int LARGE_BYTES = 30 << 20;
  static final String EXPECTED =
      "a client that reads only 100-byte objects to keep its cache and its transactions";

  public static void main(String[] arguments) {
    runCase(GrownPopularObjectsExhaustOtherClients::runScenario);
  }

  static TidemarkClient connectClient() {
    return TidemarkClient.builder()
        .servers(System.getenv("TIDEMARK_SERVERS"))
        .inMemoryCache()
        .cacheSizeBytes(512 << 20)
        .connect();
  }

  static void runScenario() throws Exception {
    TidemarkClient writer = connectClient();
    long firstOid = writer.allocateOids(SMALL_COUNT + GROWN_COUNT);
    for (int index = 0; index < SMALL_COUNT + GROWN_COUNT; index++) {
      long oid = firstOid + index;
      byte[] data = createRandomBytes(IS_CONTROL && index >= SMALL_COUNT ? LARGE_BYTES : 100);
      writer.run((Transaction transaction) -> transaction.create(oid, data));
    }
    for (int index = 0; index < 2; index++) {
      TidemarkClient reader = connectClient();
      Thread.ofPlatform().daemon().start(() -> readVersionsContinuously(reader, firstOid));
    }
    Thread.sleep(5000);
    for (int index = SMALL_COUNT; index < SMALL_COUNT + GROWN_COUNT && !IS_CONTROL; index++) {
      long oid = firstOid + index;
      writer.run(
          (Transaction transaction) -> transaction.store(oid, createRandomBytes(LARGE_BYTES)));
    }
    Thread.sleep(5000);
    Path source =
        Path.of(System.getProperty("jdk.launcher.sourcefile"))
            .resolveSibling("support/SmallObjectReader.java");
    CommandResult result =
        runProgram(
            Map.of(),
            System.getenv("JAVA"),
            "-Xmx96m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getenv("TIDEMARK_CLASSPATH"),
            source,
            firstOid,
            SMALL_COUNT);
    if (!result.isSuccess() && result.output().contains("OutOfMemoryError")) {
      reportVerdict(false, EXPECTED, "an OutOfMemoryError in that client's JVM");
    }
    String summary =
        result
            .output()
            .lines()
            .filter(line -> line.startsWith("RESULT "))
            .findFirst()
            .orElseThrow();
    reportVerdict(result.isSuccess(), EXPECTED, summary.substring("RESULT ".length()));
  }

  /**
   * Reads the TID of every object equally often. That counts as a read, and copies no bytes on a
   * hit.
   */
  static void readVersionsContinuously(TidemarkClient client, long firstOid) {
    while (true) {
      long oid = firstOid + ThreadLocalRandom.current().nextInt(SMALL_COUNT + GROWN_COUNT);
      client.read((ReadTransaction transaction) -> transaction.getStartTid(oid));
      LockSupport.parkNanos(1_000_000);
    }
  }
}
