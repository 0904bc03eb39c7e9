// Promise: connect() returns or throws within unavailableTimeout (10 s), and a restarted client
// resumes from its checkpoint.
// Trigger: a client with 2 million cache entries restarts with cacheMaxEntryCount(1_000_000), and
// the same cache size.
// Expected: connect() returns within 60 s, with some of the entries or none.
// Got: it is still reading the checkpoint, whose entries are in hash order. They all map to one
// part of the smaller
// table, so linear probing takes quadratic time.
// CONTROL=1 restarts with the earlier limit.

import static support.Reproduction.*;

import module java.base;

import dev.tidemark.client.*;

public class LowerEntryLimitHangsConnect {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int ENTRY_COUNT = 2_000_000;
  static final int OBJECTS_PER_COMMIT = 10_000;
  static final int TIMEOUT_SECONDS = 60;
  static final String EXPECTED = "connect() to return within " + TIMEOUT_SECONDS + " s";

  public static void main(String[] arguments) {
    runCase(LowerEntryLimitHangsConnect::runScenario);
  }

  static void runScenario() throws Exception {
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(System.getenv("TIDEMARK_SERVERS"))
            .cacheDirectory(SCRATCH_DIRECTORY.resolve("cache"));
    try (TidemarkClient client = builder.connect()) {
      for (int count = 0; count < ENTRY_COUNT; count += OBJECTS_PER_COMMIT) {
        long firstOid = client.allocateOids(OBJECTS_PER_COMMIT);
        client.run(
            (Transaction transaction) -> {
              LongStream.range(0, OBJECTS_PER_COMMIT)
                  .forEach(index -> transaction.create(firstOid + index, new byte[8]));
            });
      }
      long entryCount = client.getStatistics().cacheEntryCount();
      requireCondition(
          entryCount > 0.9 * ENTRY_COUNT, "the cache has only " + entryCount + " entries");
    }
    if (!IS_CONTROL) {
      builder.cacheMaxEntryCount(ENTRY_COUNT / 2);
    }
    long startNanos = System.nanoTime();
    FutureTask<TidemarkClient> connection = new FutureTask<>(builder::connect);
    Thread thread = Thread.ofPlatform().daemon().start(connection);
    try {
      long entryCount =
          connection.get(TIMEOUT_SECONDS, TimeUnit.SECONDS).getStatistics().cacheEntryCount();
      reportVerdict(
          true,
          EXPECTED,
          String.format(
              Locale.ROOT, "%s entries after %.1f s", entryCount, getElapsedSeconds(startNanos)));
    } catch (TimeoutException _) {
      String frames =
          Stream.of(thread.getStackTrace())
              .filter(frame -> frame.getClassName().startsWith("dev.tidemark"))
              .map(
                  frame ->
                      frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
              .collect(Collectors.joining(" < "));
      reportVerdict(false, EXPECTED, "no result; the thread is in " + frames);
    }
  }
}
