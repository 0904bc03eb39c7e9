package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.transport.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Runs the server's real LockTable and Reservations in virtual time, against modelled clients with
 * the catalog workload's write sets and unlimited CPU. It compares policies; its latencies follow
 * from the constants below and are not measurements of the product.
 *
 * <p>Arguments: scale, reservations (true or false), date leaves that take appends, seed.
 */
public final class ReservationModel implements Scheduler {
  private static final int WORD_LEAVES = 35_000;
  private static final int ARTICLES = 20_000;
  private static final int SECTIONS = 40;
  private static final double ONE_WAY_MILLIS = 0.15;
  private static final double MAX_FAN_OUT_MILLIS = 10;
  private static final double DURATION_MILLIS = 20_000;
  private static final double RETRY_TIMEOUT_MILLIS = 30_000;

  /** Arrivals per second at 1x, word leaves written, and mean durations of body and commit. */
  private enum Kind {
    EDIT(1000, 2, 0.6, 1),
    PUBLISH(138, 8, 1.2, 1),
    REINDEX(12, 300, 15, 4);

    final double rate;
    final int leafCount;
    final double bodyMillis;
    final double commitMillis;

    Kind(double rate, int leafCount, double bodyMillis, double commitMillis) {
      this.rate = rate;
      this.leafCount = leafCount;
      this.bodyMillis = bodyMillis;
      this.commitMillis = commitMillis;
    }
  }

  private record Event(long nanos, long sequence, Runnable task) {}

  private record Outcome(double millis, int attemptCount, boolean saved) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private final LockTable lockTable = new LockTable();
  private final Reservations reservations =
      new Reservations(lockTable, this, Duration.ofMillis(500), () -> 0);
  private final long[] changedNanos = new long[100_000];
  private final Map<Kind, List<Outcome>> outcomes = new EnumMap<>(Kind.class);
  private final SplittableRandom random;
  private final boolean reserving;
  private final int dateLeafCount;
  private long nowNanos = 1_000_000_000;
  private long sequence;

  private ReservationModel(boolean reserving, int dateLeafCount, long seed) {
    this.reserving = reserving;
    this.dateLeafCount = dateLeafCount;
    random = new SplittableRandom(seed);
  }

  public static void main(String[] arguments) {
    new ReservationModel(
            Boolean.parseBoolean(arguments[1]),
            Integer.parseInt(arguments[2]),
            Long.parseLong(arguments[3]))
        .runLoad(Double.parseDouble(arguments[0]));
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, sequence++, task));
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  private void runLoad(double scale) {
    for (Kind kind : Kind.values()) {
      outcomes.put(kind, new ArrayList<>());
      double gapMillis = 1000 / (kind.rate * scale);
      for (double at = 0; at < DURATION_MILLIS; at += random.nextExponential() * gapMillis) {
        schedule((long) (at * 1e6), () -> new Transaction(kind).startAttempt(0));
      }
    }
    for (Event event = events.poll(); event != null; event = events.poll()) {
      nowNanos = event.nanos();
      event.task().run();
    }
    outcomes.forEach(
        (kind, list) ->
            System.out.printf(
                "%s p99 %.1f attempts %d failed %d | ",
                kind,
                list.stream()
                    .mapToDouble(Outcome::millis)
                    .sorted()
                    .toArray()[list.size() * 99 / 100],
                list.stream().mapToInt(Outcome::attemptCount).max().orElseThrow(),
                list.stream().filter(outcome -> !outcome.saved()).count()));
    System.out.println();
  }

  /** Half of each delay is fixed and half is exponential. */
  private void runAfter(double meanMillis, Runnable task) {
    schedule((long) (meanMillis * 5e5 * (1 + random.nextExponential())), task);
  }

  /** Approximates Zipf 0.6. */
  private int sampleSkewed(int size) {
    return (int) (size * Math.pow(random.nextDouble(), 2.5));
  }

  /** Follows the client's TransactionRunner. */
  private final class Transaction {
    final Kind kind;
    final long[] oids;
    final long startNanos = nowNanos;
    int attemptCount;

    Transaction(Kind kind) {
      this.kind = kind;
      LongStream others =
          kind == Kind.PUBLISH
              ? LongStream.of(
                  60_000 + sampleSkewed(SECTIONS), 70_000 + random.nextInt(dateLeafCount))
              : LongStream.of(WORD_LEAVES + sampleSkewed(ARTICLES));
      oids =
          LongStream.concat(random.longs(kind.leafCount, 0, WORD_LEAVES), others)
              .sorted()
              .distinct()
              .toArray();
    }

    void startAttempt(long reservationId) {
      // A first snapshot lags by the fan-out delay. A reply flushes the invalidations before it.
      double lagMillis = attemptCount++ == 0 ? random.nextDouble(MAX_FAN_OUT_MILLIS) : 0;
      long snapshotNanos = nowNanos - (long) (lagMillis * 1e6);
      runAfter(kind.bodyMillis + ONE_WAY_MILLIS, () -> submitVote(snapshotNanos, reservationId));
    }

    void submitVote(long snapshotNanos, long reservationId) {
      LockTable.Request reserved = reservations.take(reservationId);
      LockTable.Request[] locks = new LockTable.Request[1];
      locks[0] =
          new LockTable.Request(
              reserved == null ? lockTable.issueTicket() : reserved.getTicket(),
              reserved != null,
              oids,
              new long[0],
              () -> commitIfValid(snapshotNanos, locks[0]),
              () -> rejectIfStale(snapshotNanos, locks[0]));
      if (reserved == null) {
        lockTable.acquire(locks[0]);
      } else {
        lockTable.replace(reserved, locks[0]);
      }
    }

    boolean rejectIfStale(long snapshotNanos, LockTable.Request locks) {
      boolean stale = Arrays.stream(oids).anyMatch(oid -> changedNanos[(int) oid] > snapshotNanos);
      if (stale) {
        lockTable.release(locks);
        runAfter(ONE_WAY_MILLIS, this::retryAfterConflict);
      }
      return stale;
    }

    void commitIfValid(long snapshotNanos, LockTable.Request locks) {
      if (rejectIfStale(snapshotNanos, locks)) {
        return;
      }
      runAfter(
          kind.commitMillis,
          () -> {
            Arrays.stream(oids).forEach(oid -> changedNanos[(int) oid] = nowNanos);
            lockTable.release(locks);
            runAfter(ONE_WAY_MILLIS, () -> recordOutcome(true));
          });
    }

    void retryAfterConflict() {
      if (nowNanos - startNanos > RETRY_TIMEOUT_MILLIS * 1e6) {
        recordOutcome(false);
      } else if (reserving && (attemptCount >= 2 || oids.length >= 8)) {
        long id = ++sequence;
        runAfter(
            ONE_WAY_MILLIS,
            () ->
                reservations.reserve(
                    new Reserve(id, oids),
                    reply ->
                        runAfter(
                            ONE_WAY_MILLIS, () -> startAttempt(reply instanceof Done ? id : 0))));
      } else {
        double limitMillis = Math.min(100, 0.5 * Math.pow(2, attemptCount - 2));
        long delayNanos = attemptCount == 1 ? 0 : (long) (random.nextDouble(limitMillis) * 1e6);
        schedule(delayNanos, () -> startAttempt(0));
      }
    }

    void recordOutcome(boolean saved) {
      outcomes.get(kind).add(new Outcome((nowNanos - startNanos) / 1e6, attemptCount, saved));
    }
  }
}
