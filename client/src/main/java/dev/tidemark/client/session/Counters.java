package dev.tidemark.client.session;

import dev.tidemark.client.ClientStatistics;
import java.util.concurrent.atomic.LongAdder;

/** The sources of {@link ClientStatistics}. Any thread may update them without contention. */
public final class Counters {
  public final LongAdder hits = new LongAdder();
  public final LongAdder misses = new LongAdder();
  public final LongAdder readRequests = new LongAdder();
  public final LongAdder commits = new LongAdder();
  public final LongAdder conflicts = new LongAdder();
  public final LongAdder retries = new LongAdder();
  public final LongAdder reconnections = new LongAdder();
  public final LongAdder crossedReplies = new LongAdder();
  public final LongAdder invalidatedOids = new LongAdder();
  public final LongAdder pushedVersions = new LongAdder();
  public final LongAdder preloadedVersions = new LongAdder();
  public final LongAdder cacheResets = new LongAdder();
  public final LongAdder cacheFaults = new LongAdder();
}
