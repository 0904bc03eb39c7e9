package dev.tidemark.benchmark.workload;

import java.util.random.RandomGenerator;

/** Chooses the objects of each transaction. Thread-safe. */
public interface Workload {
  TransactionPlan createPlan(TransactionType type, int clientIndex, RandomGenerator random);

  /** Receives the OIDs that an attempt is about to create, whether or not it will be saved. */
  default void noteCreation(long firstOid, int count) {}

  /** Returns a client's load relative to the mean: 4 for every tenth client, 2/3 for the others. */
  static double getClientWeight(int clientIndex) {
    return clientIndex % 10 == 0 ? 4 : 2.0 / 3;
  }
}
