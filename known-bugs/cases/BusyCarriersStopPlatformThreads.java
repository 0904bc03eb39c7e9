// Promise: a call without a lease waits up to unavailableTimeout and then throws, and blocking
// calls work on virtual threads.
// Trigger: virtual threads load objects while other virtual threads start a long computation on
// every carrier.
// Expected: a platform thread's read of a cached object returns, or throws UnavailableException
// after 2 s.
// Got: it neither returns nor throws until the computation ends. The holder of the session's lock
// is a virtual thread
// that was unmounted at a contended monitor, so no ping, reply or timeout is processed.
// CONTROL=1 runs the loads on platform threads, beside the same computation.

import static support.Reproduction.*;

import module java.base;

import dev.tidemark.client.*;

public class BusyCarriersStopPlatformThreads {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int OBJECT_COUNT = 1000;
  static final int READER_COUNT = 64;
  static final int MAX_DURATION_SECONDS = 100;
  static final String EXPECTED =
      "a cached read on a platform thread to end within unavailableTimeout (2 s)";

  static volatile boolean isComputing;

  public static void main(String[] arguments) {
    runCase(BusyCarriersStopPlatformThreads::runScenario);
  }

  static void runScenario() throws Exception {
    TidemarkClient client =
        TidemarkClient.builder()
            .servers(System.getenv("TIDEMARK_SERVERS"))
            .inMemoryCache()
            .cacheSizeBytes(1 << 20)
            .unavailableTimeout(Duration.ofSeconds(2))
            .connect();
    long cachedOid = client.run((Transaction transaction) -> transaction.create(new byte[100]));
    long firstOid = client.allocateOids(OBJECT_COUNT);
    client.run(
        (Transaction transaction) -> {
          transaction.setCacheAdmission(false);
          LongStream.range(0, OBJECT_COUNT)
              .forEach(index -> transaction.create(firstOid + index, new byte[100]));
        });
    Thread.Builder readerBuilder = IS_CONTROL ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
    for (int index = 0; index < READER_COUNT; index++) {
      readerBuilder.start(() -> loadContinuously(client, firstOid));
    }
    long startNanos = System.nanoTime();
    int roundCount = 0;
    while (getElapsedSeconds(startNanos) < MAX_DURATION_SECONDS) {
      roundCount++;
      Thread.sleep(30);
      List<Thread> computations = startComputations();
      Thread.sleep(70);
      if (!endsWithin(1500, () -> client.beginLatest().close())) {
        Thread.sleep(3000); // The lease ends.
        if (!endsWithin(15_000, () -> loadOnce(client, cachedOid))) {
          reportVerdict(
              false,
              EXPECTED,
              "no result and no exception after 15 s, in computation " + roundCount);
        }
      }
      isComputing = false;
      for (Thread computation : computations) {
        computation.join();
      }
    }
    reportVerdict(true, EXPECTED, "that in " + roundCount + " computations");
  }

  static void loadContinuously(TidemarkClient client, long firstOid) {
    while (true) {
      try (ReadTransaction transaction = client.beginRead()) {
        transaction.setCacheAdmission(false);
        transaction.load(firstOid + ThreadLocalRandom.current().nextInt(OBJECT_COUNT));
      } catch (UnavailableException _) {
        // The next iteration repeats the load.
      }
    }
  }

  static void loadOnce(TidemarkClient client, long oid) {
    try (ReadTransaction transaction = client.beginRead()) {
      transaction.load(oid);
    }
  }

  static List<Thread> startComputations() {
    isComputing = true;
    Runnable computation =
        () -> {
          while (isComputing) {
            Thread.onSpinWait();
          }
        };
    return Stream.generate(() -> Thread.startVirtualThread(computation))
        .limit(4L * Runtime.getRuntime().availableProcessors())
        .toList();
  }

  /**
   * Returns whether call, on a platform thread, returns or throws UnavailableException within
   * timeoutMillis.
   */
  static boolean endsWithin(int timeoutMillis, Runnable call) throws InterruptedException {
    Runnable guardedCall =
        () -> {
          try {
            call.run();
          } catch (UnavailableException _) {
            // A refusal is a correct result.
          }
        };
    return Thread.ofPlatform().daemon().start(guardedCall).join(Duration.ofMillis(timeoutMillis));
  }
}
