package dev.tidemark.testkit.simulation;

/** The ways in which one member of a replicated cluster loses data. */
enum DataLoss {
  EMPTY_DISK,
  /** The disk returns to any earlier image. */
  ROLLBACK,
  /** The store is gone and the log is intact, as after damage that a start has set aside. */
  STORE_LOSS,
  LOG_DAMAGE,
  /** The member moves to an empty machine, or back to the disk and marker of its former one. */
  OTHER_MACHINE
}
