package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.jspecify.annotations.Nullable;

/**
 * Offers open-loop load. Dispatcher threads draw independent Poisson arrivals, and start a virtual
 * thread for each at its intended time, whether or not earlier transactions have ended. Latency
 * counts from the intended time, so a late dispatcher cannot hide a stall.
 */
public final class LoadGenerator {
  /** The rates of successful transactions. */
  public record Goodput(double commitsPerSecond, double loadsPerSecond) {}

  private static final double MAX_RATE_PER_DISPATCHER = 50_000;
  private static final List<TransactionType> TYPES = List.of(TransactionType.values());

  private final Supplier<List<ProcessUsage>> serverUsage;
  private final LoadTarget target;
  private final double[] clientWeights;
  private final double fleetShare;
  private final int maxInFlight;
  private final SplittableRandom seeds;
  private final Map<TransactionType, SlowIntervals> slowIntervals =
      new EnumMap<>(TransactionType.class);
  private volatile boolean stopped;
  private volatile @Nullable LoadMeter currentMeter;

  /**
   * Creates a generator for the fleet's share of the load.
   *
   * @param totalClientCount the clients of all processes
   * @param maxInFlight an arrival that finds this many transactions running counts as failed
   */
  public LoadGenerator(
      Driver driver,
      Fleet fleet,
      Workload workload,
      int totalClientCount,
      int maxInFlight,
      long seed) {
    this(
        driver::getServerUsage,
        new PlannedLoad(fleet, workload, TransactionType::getRate),
        totalClientCount,
        maxInFlight,
        seed);
  }

  /** Creates a generator for any transactions. */
  public LoadGenerator(
      Supplier<List<ProcessUsage>> serverUsage,
      LoadTarget target,
      int totalClientCount,
      int maxInFlight,
      long seed) {
    this.serverUsage = serverUsage;
    this.target = target;
    this.maxInFlight = maxInFlight;
    clientWeights =
        IntStream.range(0, target.getSize())
            .map(target::getClientIndex)
            .mapToDouble(Workload::getClientWeight)
            .toArray();
    fleetShare =
        Arrays.stream(clientWeights).sum()
            / IntStream.range(0, totalClientCount).mapToDouble(Workload::getClientWeight).sum();
    seeds = new SplittableRandom(31 * seed + target.getClientIndex(0));
  }

  /** Offers load for {@code duration}, and returns once every transaction has ended. */
  public Measurement run(double scale, Duration duration, Consumer<String> log)
      throws InterruptedException {
    double[] rates =
        TYPES.stream().mapToDouble(type -> target.getRate(type, scale) * fleetShare).toArray();
    double totalRate = Arrays.stream(rates).sum();
    int dispatcherCount = (int) Math.ceil(totalRate / MAX_RATE_PER_DISPATCHER);
    LoadMeter meter = new LoadMeter(serverUsage, target);
    currentMeter = meter;
    long endNanos;
    try (VisibilityProbe probe =
        new VisibilityProbe(
            target, nanos -> meter.recordLatency(Measurement.Series.VISIBILITY, nanos))) {
      Period period = new Period(meter, probe, rates, totalRate / dispatcherCount, duration);
      List<Thread> dispatchers = new ArrayList<>();
      for (int index = 0; index < dispatcherCount; index++) {
        RandomGenerator random = seeds.split();
        dispatchers.add(
            Thread.ofPlatform()
                .name("dispatcher-" + index)
                .daemon()
                .start(() -> period.dispatch(random)));
      }
      for (Thread dispatcher : dispatchers) {
        while (!dispatcher.join(Duration.ofNanos(Progress.INTERVAL_NANOS))) {
          log.accept(meter.takeInterval());
        }
      }
      while (!period.permits.tryAcquire(
          maxInFlight, Progress.INTERVAL_NANOS, TimeUnit.NANOSECONDS)) {
        log.accept(
            "waiting for " + (maxInFlight - period.permits.availablePermits()) + " transactions");
      }
      endNanos = System.nanoTime();
    }
    return meter.finish(scale, endNanos);
  }

  /** Returns the rates from the start of the current {@link #run} until now, on any thread. */
  public Goodput getGoodput() {
    LoadMeter meter = currentMeter;
    return meter == null ? new Goodput(0, 0) : meter.getGoodput();
  }

  /** Starts to record when transactions of {@code type} are slow. Call it before {@link #run}. */
  public SlowIntervals trackSlowIntervals(TransactionType type) {
    return slowIntervals.computeIfAbsent(type, _ -> new SlowIntervals());
  }

  /** Ends the arrivals of the current and every later {@link #run}. Any thread may call it. */
  public void stop() {
    stopped = true;
  }

  private final class Period {
    private final LoadMeter meter;
    private final VisibilityProbe probe;
    private final double[] rates;
    private final double meanGapNanos;
    private final long startNanos = System.nanoTime();
    private final long durationNanos;
    private final Semaphore permits = new Semaphore(maxInFlight);

    Period(
        LoadMeter meter,
        VisibilityProbe probe,
        double[] rates,
        double dispatcherRate,
        Duration duration) {
      this.meter = meter;
      this.probe = probe;
      this.rates = rates;
      meanGapNanos = 1e9 / dispatcherRate;
      durationNanos = duration.toNanos();
    }

    void dispatch(RandomGenerator random) {
      DiscreteSampler types = AliasMethodDiscreteSampler.of(random::nextLong, rates);
      DiscreteSampler slots = AliasMethodDiscreteSampler.of(random::nextLong, clientWeights);
      double offsetNanos = random.nextExponential() * meanGapNanos;
      while (offsetNanos < durationNanos && !stopped) {
        TransactionType type = TYPES.get(types.sample());
        int slot = slots.sample();
        Supplier<LoadTarget.Result> task = target.prepareTransaction(type, slot, random);
        long intendedNanos = startNanos + (long) offsetNanos;
        for (long now = System.nanoTime(); now < intendedNanos; now = System.nanoTime()) {
          LockSupport.parkNanos(intendedNanos - now);
        }
        if (permits.tryAcquire()) {
          target.startTransaction(type, () -> runTransaction(type, slot, task, intendedNanos));
        } else {
          meter.recordFailure("not started, because too many transactions were running");
        }
        offsetNanos += random.nextExponential() * meanGapNanos;
      }
    }

    private void runTransaction(
        TransactionType type, int slot, Supplier<LoadTarget.Result> task, long intendedNanos) {
      try {
        LoadTarget.Result result = task.get();
        long endNanos = System.nanoTime();
        meter.recordSuccess(type, result, intendedNanos, endNanos);
        SlowIntervals intervals = slowIntervals.get(type);
        if (intervals != null) {
          intervals.recordTransaction(intendedNanos, endNanos);
        }
        if (result.tid() != 0) {
          probe.noteCommit(slot, result.tid(), endNanos);
        }
      } catch (DriverClient.NotSavedException | DriverClient.OutcomeUnknownException e) {
        meter.recordFailure(type + ": " + e.getMessage());
      } catch (RuntimeException | Error e) {
        meter.recordFailure(Measurement.UNEXPECTED_FAILURE + e);
      } finally {
        permits.release();
      }
    }
  }
}
