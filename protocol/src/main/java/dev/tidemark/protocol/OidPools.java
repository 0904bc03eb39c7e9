package dev.tidemark.protocol;

import java.time.Duration;

/** What clients and servers agree on about the blocks of OIDs that clients keep. */
public final class OidPools {
  /** How long after an answered ping a client may use its pool. A claim waits for longer. */
  public static final Duration LEASE = Duration.ofSeconds(3);

  private OidPools() {}
}
