package dev.tidemark.client.core;

import dev.tidemark.client.ClientStatistics;
import java.util.concurrent.atomic.LongAdder;

/** The sources of {@link ClientStatistics}. Any thread may update them without contention. */
final class Counters {
  final LongAdder hits = new LongAdder();
  final LongAdder misses = new LongAdder();
  final LongAdder readRequests = new LongAdder();
  final LongAdder commits = new LongAdder();
  final LongAdder conflicts = new LongAdder();
  final LongAdder retries = new LongAdder();
  final LongAdder reconnections = new LongAdder();
  final LongAdder crossedReplies = new LongAdder();
  final LongAdder invalidatedOids = new LongAdder();
  final LongAdder cacheResets = new LongAdder();
  final LongAdder cacheFaults = new LongAdder();
}
