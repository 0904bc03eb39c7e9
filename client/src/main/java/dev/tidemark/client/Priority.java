package dev.tidemark.client;

/** How a transaction's commit competes with others when the servers are busy. */
public enum Priority {
  /** It shares the servers equally with other clients, and is refused if they are overloaded. */
  NORMAL,
  /**
   * It yields to all other commits, those of its own client included, and waits while the servers
   * are overloaded.
   */
  BATCH
}
