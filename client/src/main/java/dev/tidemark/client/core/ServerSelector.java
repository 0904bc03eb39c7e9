package dev.tidemark.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server for each connection attempt, and the delay before it. Each client ranks the
 * servers in a random order of its own, which spreads clients evenly, and every round tries each
 * server once in that order. Confined to the session's scheduler.
 */
final class ServerSelector {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  private final SessionOptions options;
  private final RandomGenerator random;
  private final List<String> untried = new ArrayList<>();

  /** The most preferred comes first. */
  private final List<String> addresses = new ArrayList<>();

  private long backoffNanos = MIN_BACKOFF_NANOS;

  ServerSelector(SessionOptions options, RandomGenerator random) {
    this.options = options;
    this.random = random;
    rankAddresses(options.servers());
  }

  /** Returns whether the next attempt starts a new round. */
  boolean isRoundComplete() {
    return untried.isEmpty();
  }

  String selectNext() {
    if (untried.isEmpty()) {
      untried.addAll(addresses);
    }
    return untried.removeFirst();
  }

  /** Makes {@code address} the next attempt. */
  void selectFirst(String address) {
    untried.remove(address);
    untried.addFirst(address);
  }

  /** Returns one of the servers that rank above {@code address}, or null if there is none. */
  @Nullable String findPreferred(String address) {
    int rank = addresses.contains(address) ? addresses.indexOf(address) : addresses.size();
    return rank == 0 ? null : addresses.get(random.nextInt(rank));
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
      rankAddresses(Stream.concat(options.servers().stream(), members.stream()).toList());
    }
  }

  /** Keeps the order of the known addresses, so that a new server takes only its own share. */
  private void rankAddresses(List<String> current) {
    addresses.retainAll(current);
    for (String address : current) {
      if (!addresses.contains(address)) {
        addresses.add(random.nextInt(addresses.size() + 1), address);
      }
    }
  }

  boolean hasAlternative() {
    return addresses.size() > 1;
  }
}
