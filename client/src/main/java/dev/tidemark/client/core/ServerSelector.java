package dev.tidemark.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Chooses the server for each connection attempt, and the delay before it. Every round tries each
 * server once in random order, which spreads clients evenly. Confined to the session's scheduler.
 */
final class ServerSelector {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  private final SessionOptions options;
  private final RandomGenerator random;
  private final List<String> untried = new ArrayList<>();
  private List<String> addresses;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  ServerSelector(SessionOptions options, RandomGenerator random) {
    this.options = options;
    this.random = random;
    this.addresses = options.servers();
  }

  String selectNext() {
    if (untried.isEmpty()) {
      untried.addAll(addresses);
    }
    return untried.remove(random.nextInt(untried.size()));
  }

  /** Returns 0 within a round, and a growing, jittered delay between rounds. */
  long computeDelayNanos() {
    if (!untried.isEmpty()) {
      return 0;
    }
    long delayNanos = random.nextLong(backoffNanos / 2, backoffNanos);
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    return delayNanos;
  }

  /** Starts a round that leaves {@code address} for last. */
  void recordSuccess(String address) {
    backoffNanos = MIN_BACKOFF_NANOS;
    untried.clear();
    untried.addAll(addresses);
    untried.remove(address);
  }

  /**
   * Adds the members that the server at {@code address} reported. A server that does not list that
   * address is behind a proxy or address translation, so its list may be unreachable from here.
   */
  void addMembers(String address, List<String> members) {
    if (options.discoverServers() && members.contains(address)) {
      addresses = Stream.concat(options.servers().stream(), members.stream()).distinct().toList();
    }
  }

  boolean hasAlternative() {
    return addresses.size() > 1;
  }
}
