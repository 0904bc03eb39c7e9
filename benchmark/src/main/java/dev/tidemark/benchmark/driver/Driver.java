package dev.tidemark.benchmark.driver;

import java.util.List;

/** A database under test. Implement it to run the benchmark's workloads against another system. */
public interface Driver {
  /** Opens one client with its own connection and cache. A name reopens that name's cache. */
  DriverClient connect(String name, long cacheBytes);

  /**
   * Returns whether snapshots and commits have TIDs. Without them the histories cannot be checked,
   * and only the payloads' checksums are verified.
   */
  default boolean hasTransactionIds() {
    return true;
  }

  /** Returns what each server has used so far, or an empty list if unknown. */
  default List<ProcessUsage> getServerUsage() {
    return List.of();
  }
}
