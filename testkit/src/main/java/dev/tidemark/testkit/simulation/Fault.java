package dev.tidemark.testkit.simulation;

/** What can go wrong in a run. {@link FaultScheduler} implements each. */
enum Fault {
  RESET_CONNECTION,
  SKIP_INVALIDATIONS,
  PARTITION_PAIR,
  ISOLATE_PROCESS,
  PAUSE_PROCESS,
  STALL_THREAD,
  JUMP_WALL_CLOCK,
  TRANSFER_LEADERSHIP,
  RESET_PEER_CONNECTION,
  /** One of {@link Sickness} befalls a server, whatever the state of the others. */
  SICKEN_SERVER,
  DRAIN_SERVER,
  CRASH_SERVER,
  CRASH_ALL_SERVERS,
  /** A clean shutdown, with or without a reboot. */
  SHUT_DOWN_SERVER,
  /**
   * A server shuts down while a minority is down. The others then cut off its marker's holder and
   * commit, until the server returns to the disk of its shutdown and reaches only that holder.
   */
  ROLL_BACK_TO_DEPOSIT,
  FILL_SERVER_DISK,
  /** A sync fails, or the process ends within a write. */
  FAIL_SERVER_DISK,
  /** One member suffers a {@link DataLoss}, if that leaves a minority with losses. */
  LOSE_SERVER_DATA,
  /**
   * A server is down or cut off for seconds. Then as many members as is tolerable lose data, and
   * reach only that server.
   */
  LOSE_DATA_AFTER_OUTAGE,
  /** As many members as is tolerable lose data, and then reach only the member that lags most. */
  LOSE_DATA_AND_PARTITION,
  /** A member moves to an empty machine, and later returns to its old disk and marker. */
  MOVE_SERVER,
  /** A restore, a forced recovery, or the rollback of a standalone server. */
  REPLACE_HISTORY,
  CRASH_CLIENT,
  RESTART_CLIENT,
  DAMAGE_CACHE,
  FILL_CACHE_DISK
}
