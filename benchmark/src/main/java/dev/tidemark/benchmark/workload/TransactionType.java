package dev.tidemark.benchmark.workload;

/** The transactions of the publisher's workload. */
public enum TransactionType {
  RENDER(3200),
  EDIT(1000),
  PUBLISH(138),
  REINDEX(12),
  HOT_UPDATE(50),
  /** Only the {@code publishing} workload has searches. */
  SEARCH(0);

  private final double ratePerSecond;

  TransactionType(double ratePerSecond) {
    this.ratePerSecond = ratePerSecond;
  }

  /** Returns the transactions per second of all clients together at a multiple of the load. */
  public double getRate(double scale) {
    return this == HOT_UPDATE ? ratePerSecond : ratePerSecond * scale;
  }
}
