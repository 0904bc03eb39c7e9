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
  FORCE_ELECTION,
  /** A membership entry that keeps the voters, and that the state machine never sees. */
  CHANGE_MEMBERSHIP,
  DRAIN_SERVER,
  CRASH_SERVER,
  CRASH_ALL_SERVERS,
  FILL_SERVER_DISK,
  /** One server returns with an old or empty disk. For a single server, that changes history. */
  REPLACE_SERVER_DISK,
  CRASH_CLIENT,
  RESTART_CLIENT,
  DAMAGE_CACHE,
  FILL_CACHE_DISK
}
