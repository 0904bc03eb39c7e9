package dev.tidemark.client.blocking;

import dev.tidemark.client.Transaction;

/** Gives the agent votes whose locks outlast a failover, and the agent itself. */
public final class LoggedTransactions {
  private LoggedTransactions() {}

  /** Sets {@code Vote.loggedLocksId} for the vote of {@code transaction}. */
  public static void setLoggedLocksId(Transaction transaction, long loggedLocksId) {
    ((BlockingTransaction) transaction).snapshot.setLoggedLocksId(loggedLocksId);
  }
}
