package dev.tidemark.client.blocking;

import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionFunction;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.session.OverloadLimiter;
import java.time.Duration;
import java.util.function.Supplier;

/** Gives the scripted tests of the core access to {@link BlockingTransaction}. */
public final class BlockingTransactions {
  private BlockingTransactions() {}

  public static Transaction wrapSnapshot(ClientCore core, WritableSnapshot snapshot) {
    return new BlockingTransaction(core, snapshot, new TransactionMonitor(Duration.ZERO));
  }

  /** Runs {@code body} as {@link TidemarkClient#run} does, with reservations. */
  public static <R> R runTransaction(
      ClientCore core,
      Supplier<WritableSnapshot> snapshotFactory,
      TransactionFunction<Transaction, R> body) {
    return new TransactionRunner(
            core, Duration.ofMinutes(10), new TransactionMonitor(Duration.ZERO))
        .run(
            () ->
                new BlockingTransaction(
                    core, snapshotFactory.get(), new TransactionMonitor(Duration.ZERO)),
            body,
            true,
            ScopedValue.newInstance());
  }

  /** Creates a client with {@code cpuLimiter} instead of the one that virtual threads share. */
  public static BlockingClient createClient(
      ClientCore core, BlockingClient.Options options, OverloadLimiter cpuLimiter) {
    return new BlockingClient(
        core, options, new Listeners(null, Runnable::run), () -> {}, () -> cpuLimiter);
  }

  public static void linkUnknownOutcome() {
    BlockingTransaction.linkUnknownOutcome();
  }
}
