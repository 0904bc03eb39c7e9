import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.LockTable;
import dev.tidemark.server.commit.lock.ReservationQueue;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Runs the writers of vandel against the server's lock queues, in virtual milliseconds. */
public final class ReindexModel {
  private static final double DURATION_MILLIS = 20_000;
  private static final double ONE_WAY_MILLIS = 0.25;
  private static final int[] EDIT_WRITE_COUNTS = {1, 1, 1, 1, 2, 2, 2, 3, 3, 4};

  private record Event(double timeMillis, long sequence, Runnable action) {}

  private final class Writer {
    final double startMillis = nowMillis;
    final long[] oids;
    final DoubleArrayList latencies;
    final double jitter = Math.exp(0.4 * random.nextGaussian());
    LockTable.Request reservation;
    LockTable.Request vote;
    long snapshotTid;
    int conflictCount;

    Writer(int writeCount, DoubleArrayList latencies) {
      this.latencies = latencies;
      LongOpenHashSet updatedOids = new LongOpenHashSet();
      for (int index = 0; index < writeCount; index++) {
        boolean isNode = random.nextDouble() < 0.9;
        if (random.nextDouble() >= 0.05) {
          while (!updatedOids.add(isNode ? nodes.sample() : nodeCount + articles.sample())) {}
        }
      }
      oids = updatedOids.toLongArray();
    }

    void runBody() {
      snapshotTid = lastTid;
      double millisPerObject = conflictCount == 0 ? 0.05 : retryMillis / 285;
      schedule(2 * ONE_WAY_MILLIS + jitter * (0.3 + millisPerObject * oids.length), this::sendVote);
    }

    void sendVote() {
      vote = new LockTable.Request(createLocks(), false, this::commitIfValid, this::rejectIfStale);
      if (reservation == null) {
        lockTable.acquire(vote);
      } else {
        queue.remove(this);
        lockTable.replace(reservation, vote);
      }
    }

    boolean rejectIfStale() {
      if (Arrays.stream(oids).allMatch(oid -> tidsByOid[(int) oid] <= snapshotTid)) {
        return false;
      }
      lockTable.release(vote);
      boolean reserves = ++conflictCount >= 2 || oids.length >= 8;
      schedule(2 * ONE_WAY_MILLIS, reserves ? () -> queue.add(this, oids) : this::runBody);
      return true;
    }

    void commitIfValid() {
      if (rejectIfStale()) {
        return;
      }
      schedule(
          jitter * (1.5 + logMillis / 285 * oids.length),
          () -> {
            lastTid++;
            Arrays.stream(oids).forEach(oid -> tidsByOid[(int) oid] = lastTid);
            latencies.add(nowMillis - startMillis + ONE_WAY_MILLIS);
            lockTable.release(vote);
          });
    }

    void acquireReservation() {
      reservation = new LockTable.Request(createLocks(), true, this::runBody, () -> {});
      lockTable.acquire(reservation);
    }

    LockSet createLocks() {
      return new LockSet(oids, new long[0], List.of());
    }
  }

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingDouble(Event::timeMillis).thenComparingLong(Event::sequence));
  private double nowMillis;
  private final LockTable lockTable = new LockTable();
  private final ReservationQueue<Writer> queue =
      new ReservationQueue<>(() -> (long) (nowMillis * 1e6), Writer::acquireReservation);
  private final SplittableRandom random;
  private final DiscreteSampler nodes;
  private final DiscreteSampler articles;
  private final int nodeCount;
  private final long[] tidsByOid;
  private final double retryMillis;
  private final double logMillis;
  private long eventCount;
  private long lastTid;

  private ReindexModel(int objectCount, double retryMillis, double logMillis, long seed) {
    this.retryMillis = retryMillis;
    this.logMillis = logMillis;
    random = new SplittableRandom(seed);
    nodeCount = objectCount / 10 * 7;
    nodes = RejectionInversionZipfSampler.of(random::nextLong, nodeCount, 0.6);
    articles = RejectionInversionZipfSampler.of(random::nextLong, objectCount - nodeCount, 0.6);
    tidsByOid = new long[objectCount + 1];
  }

  /** Arguments: object count, retry body in ms, log time in ms, comma-separated scales. */
  public static void main(String[] arguments) {
    for (String scale : arguments[3].split(",")) {
      System.out.print(scale + "x");
      for (int seed = 1; seed <= 3; seed++) {
        new ReindexModel(
                Integer.parseInt(arguments[0]),
                Double.parseDouble(arguments[1]),
                Double.parseDouble(arguments[2]),
                seed)
            .runLoad(Double.parseDouble(scale));
      }
      System.out.println();
    }
  }

  /** Prints the p99 of edits, publications and re-indexes. Nothing is shed. */
  private void runLoad(double scale) {
    DoubleArrayList edits = new DoubleArrayList();
    DoubleArrayList publications = new DoubleArrayList();
    DoubleArrayList reindexes = new DoubleArrayList();
    scheduleArrival(1000 * scale, () -> EDIT_WRITE_COUNTS[random.nextInt(10)], edits);
    scheduleArrival(138 * scale, () -> random.nextInt(10, 41), publications);
    scheduleArrival(12 * scale, () -> random.nextInt(100, 501), reindexes);
    for (Event event; (event = events.poll()) != null; ) {
      nowMillis = event.timeMillis();
      event.action().run();
    }
    System.out.printf(
        Locale.ROOT,
        " | %.1f/%.0f/%.0f",
        computeP99(edits),
        computeP99(publications),
        computeP99(reindexes));
  }

  private void scheduleArrival(double perSecond, IntSupplier writeCounts, DoubleArrayList latencies) {
    if (nowMillis < DURATION_MILLIS) {
      schedule(
          random.nextExponential() * 1000 / perSecond,
          () -> {
            new Writer(writeCounts.getAsInt(), latencies).runBody();
            scheduleArrival(perSecond, writeCounts, latencies);
          });
    }
  }

  private void schedule(double delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action));
  }

  private static double computeP99(DoubleArrayList latencies) {
    latencies.sort(null);
    return latencies.getDouble(latencies.size() * 99 / 100);
  }
}
