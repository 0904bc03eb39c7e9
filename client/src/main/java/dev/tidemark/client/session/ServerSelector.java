package dev.tidemark.client.session;

import dev.tidemark.protocol.Message.Identity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server for each connection attempt, and the delay before it. Each client ranks the
 * servers of its own site first, then the near servers before the far ones, and otherwise in a
 * random order of its own, which spreads clients evenly. Every round tries each server once in that
 * order. Confined to the session's scheduler.
 */
final class ServerSelector {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  /** A server is far if its round trip exceeds the shortest by half of that, plus this margin. */
  private static final long NEAR_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_MEASUREMENT_AGE_NANOS = TimeUnit.MINUTES.toNanos(30);

  /** The last two results; a single one may only show that the client or the server was busy. */
  private record Measurement(long lastNanos, long previousNanos, long timeNanos) {
    long getRoundTripNanos() {
      return Math.min(lastNanos, previousNanos);
    }

    boolean isRepeated() {
      return previousNanos != Long.MAX_VALUE;
    }
  }

  private final SessionOptions options;
  private final RandomGenerator random;
  private final List<String> untried = new ArrayList<>();

  private final Map<String, String> sitesByAddress = new HashMap<>();
  private final Map<String, Measurement> measurements = new HashMap<>();

  /** In this client's random order. */
  private final List<String> addresses = new ArrayList<>();

  private List<String> reportedMembers = List.of();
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
      untried.addAll(listByPreference());
    }
    return untried.removeFirst();
  }

  /** Makes {@code address} the next attempt. */
  void selectFirst(String address) {
    untried.remove(address);
    untried.addFirst(address);
  }

  /**
   * Returns one of the measured near servers that rank above a measured {@code address}, or null.
   */
  @Nullable String findPreferred(String address) {
    if (addresses.contains(address) && !measurements.containsKey(address)) {
      return null;
    }
    List<String> candidates =
        new ArrayList<>(
            listByPreference().stream()
                .takeWhile(candidate -> !candidate.equals(address))
                .filter(candidate -> measurements.containsKey(candidate) && !appearsFar(candidate))
                .toList());
    int minSiteRank = candidates.stream().mapToInt(this::getSiteRank).min().orElse(0);
    candidates.removeIf(candidate -> getSiteRank(candidate) > minSiteRank);
    return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
  }

  /** Returns whether another server ranks above {@code address}. */
  boolean hasPreferred(String address) {
    return !listByPreference().getFirst().equals(address);
  }

  /** Returns the servers other than {@code address} in turn, or null if there is none. */
  @Nullable String findAlternative(String address, int attemptIndex) {
    List<String> others = new ArrayList<>(listByPreference());
    others.remove(address);
    return others.isEmpty() ? null : others.get(attemptIndex % others.size());
  }

  /**
   * Returns the servers to measure. Far ones are among them, because load may have delayed them.
   */
  List<String> listDueMeasurements(long nowNanos) {
    return addresses.stream()
        .filter(
            address -> {
              Measurement measurement = measurements.get(address);
              return hasAlternative()
                  && (measurement == null
                      || appearsFar(address)
                      || nowNanos - measurement.timeNanos() > MAX_MEASUREMENT_AGE_NANOS);
            })
        .toList();
  }

  /** Returns whether a server appears far, but ranks as near until a second measurement. */
  boolean needsSecondMeasurement() {
    return addresses.stream().anyMatch(address -> appearsFar(address) && getFarNanos(address) == 0);
  }

  boolean hasFarServer() {
    return addresses.stream().anyMatch(this::appearsFar);
  }

  void recordRoundTrip(String address, long roundTripNanos, long nowNanos) {
    if (addresses.contains(address)) {
      Measurement previous = measurements.get(address);
      long previousNanos = previous == null ? Long.MAX_VALUE : previous.lastNanos();
      measurements.put(address, new Measurement(roundTripNanos, previousNanos, nowNanos));
      List<String> ranking = listByPreference();
      untried.sort(Comparator.comparingInt(ranking::indexOf));
    }
  }

  void recordSite(String address, Identity server) {
    if (addresses.contains(address)) {
      sitesByAddress.put(address, server.senderSite());
    }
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
    untried.addAll(listByPreference());
    untried.remove(address);
  }

  /**
   * Adds the members that the server at {@code address} reported. A server that neither lists that
   * address, nor was listed before its removal, is behind a proxy or address translation, so its
   * list may be unreachable from here.
   */
  void addMembers(String address, List<String> members) {
    if (options.discoverServers()
        && (members.contains(address) || reportedMembers.contains(address))) {
      reportedMembers = members;
      rankAddresses(Stream.concat(options.servers().stream(), members.stream()).toList());
    }
  }

  /** Keeps the order of the known addresses, so that a new server takes only its own share. */
  private void rankAddresses(List<String> current) {
    addresses.retainAll(current);
    untried.retainAll(current);
    measurements.keySet().retainAll(current);
    sitesByAddress.keySet().retainAll(current);
    for (String address : current) {
      if (!addresses.contains(address)) {
        addresses.add(random.nextInt(addresses.size() + 1), address);
      }
    }
  }

  boolean hasAlternative() {
    return addresses.size() > 1;
  }

  private List<String> listByPreference() {
    return addresses.stream()
        .sorted(Comparator.comparingInt(this::getSiteRank).thenComparingLong(this::getFarNanos))
        .toList();
  }

  /** Returns 0 for the client's own site, 2 for another, and 1 if a label is unknown. */
  private int getSiteRank(String address) {
    String site = sitesByAddress.getOrDefault(address, "");
    if (site.isEmpty() || options.site().isEmpty()) {
      return 1;
    }
    return site.equals(options.site()) ? 0 : 2;
  }

  /** Returns the round trip to a far server, and 0 for a near or an unmeasured one. */
  private long getFarNanos(String address) {
    Measurement measurement = measurements.get(address);
    return measurement != null && measurement.isRepeated() && appearsFar(address)
        ? measurement.getRoundTripNanos()
        : 0;
  }

  private boolean appearsFar(String address) {
    Measurement measurement = measurements.get(address);
    long minNanos =
        measurements.entrySet().stream()
            .filter(entry -> getSiteRank(entry.getKey()) == getSiteRank(address))
            .mapToLong(entry -> entry.getValue().getRoundTripNanos())
            .min()
            .orElse(0);
    return measurement != null
        && measurement.getRoundTripNanos() > minNanos + minNanos / 2 + NEAR_MARGIN_NANOS;
  }
}
