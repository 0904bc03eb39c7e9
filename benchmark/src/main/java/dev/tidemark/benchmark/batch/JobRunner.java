package dev.tidemark.benchmark.batch;

import dev.tidemark.benchmark.load.ChildJvm;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.UnavailableException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/** Runs one job on one client. It answers each command of its input with a result. */
final class JobRunner {
  enum Command {
    START,
    STOP,
    VERIFY
  }

  private static final long CACHE_BYTES = 64 << 20;

  /** The check needs every commit's outcome. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(5);

  private final BatchJob job;
  private final int threadCount;
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder processedCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;
  private long startNanos = System.nanoTime();

  private JobRunner(BatchJob job, int threadCount) {
    this.job = job;
    this.threadCount = threadCount;
  }

  static void main(String[] arguments) throws InterruptedException {
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(arguments[1])
            .name("batch")
            .inMemoryCache()
            .cacheSizeBytes(CACHE_BYTES)
            .commitTimeout(COMMIT_TIMEOUT);
    if (!arguments[2].isEmpty()) {
      builder.certificates(Path.of(arguments[2]));
    }
    int threadCount = Integer.parseInt(arguments[3]);
    try (TidemarkClient client = builder.connect()) {
      BatchJob job =
          JobKind.valueOf(arguments[0])
              .createJob(client, threadCount, Double.parseDouble(arguments[4]));
      JobRunner runner = new JobRunner(job, threadCount);
      runner.printResult();
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        runner.executeCommand(Command.valueOf(line));
      }
    }
  }

  private void executeCommand(Command command) throws InterruptedException {
    switch (command) {
      case START -> {
        job.startPeriod();
        stopped = false;
        startNanos = System.nanoTime();
        for (int index = 0; index < threadCount; index++) {
          int threadIndex = index;
          threads.add(Thread.ofPlatform().daemon().start(() -> runTransactions(threadIndex)));
        }
        ChildJvm.printResult(new JobProcess.Result(0, 0, List.of()));
      }
      case STOP -> {
        stopped = true;
        for (Thread thread : threads) {
          thread.join();
        }
        threads.clear();
        printResult();
      }
      case VERIFY -> {
        try {
          job.verifyData();
        } catch (BatchJob.WrongAnswerException e) {
          violations.add(e.toString());
        }
        printResult();
      }
    }
  }

  private void runTransactions(int threadIndex) {
    do {
      try {
        processedCount.add(job.runTransaction(threadIndex));
      } catch (UnavailableException | ConflictException _) {
        failureCount.increment();
      } catch (RuntimeException e) {
        violations.add(e.toString());
        return;
      }
    } while (!stopped);
  }

  private void printResult() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    ChildJvm.printResult(
        new JobProcess.Result(
            processedCount.sumThenReset() / seconds,
            failureCount.sumThenReset(),
            List.copyOf(violations)));
    violations.clear();
  }
}
