package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.TransactionType;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The clients and transactions that a {@link LoadGenerator} drives. Thread-safe. */
public interface LoadTarget {
  /** A finished transaction; {@code tid} is 0 if it wrote nothing. */
  record Result(long tid, int attemptCount, int loadCount, int writeCount) {}

  /** Returns the number of clients in this process. */
  int getSize();

  /** Returns the number, among the clients of all processes, of the client in {@code slot}. */
  int getClientIndex(int slot);

  long getVisibleTid(int slot);

  DriverClient.CacheCounts sumCacheCounts();

  /** Returns the transactions per second of all clients together. */
  default double getRate(TransactionType type, double scale) {
    return type.getRate(scale);
  }

  /** Starts {@code task} on another thread, and does not block. */
  default void startTransaction(TransactionType type, Runnable task) {
    Thread.startVirtualThread(task);
  }

  /** Makes a transaction's random choices, and returns a task that runs it or throws. */
  Supplier<Result> prepareTransaction(TransactionType type, int slot, RandomGenerator random);
}
