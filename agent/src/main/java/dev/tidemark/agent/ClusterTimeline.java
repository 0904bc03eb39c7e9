package dev.tidemark.agent;

import dev.tidemark.client.UnavailableException;
import java.time.Duration;
import java.util.OptionalLong;

/** Maps the time for which the cluster has run to TIDs, without a wall clock. Thread-safe. */
public interface ClusterTimeline {
  /**
   * Returns a TID that had been applied at least {@code age} ago, or 0. It is empty if the server
   * runs release 0.4.
   *
   * @throws UnavailableException if no server answers
   */
  OptionalLong findTidBefore(Duration age);
}
