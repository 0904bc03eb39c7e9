package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a workload's plans on a fleet of recording clients. */
public record PlannedLoad(Fleet fleet, Workload workload, Rates rates) implements LoadTarget {
  /** See {@link LoadTarget#getRate}. */
  public interface Rates {
    double getRate(TransactionType type, double scale);
  }

  @Override
  public double getRate(TransactionType type, double scale) {
    return rates.getRate(type, scale);
  }

  @Override
  public int getSize() {
    return fleet.getSize();
  }

  @Override
  public int getClientIndex(int slot) {
    return fleet.getClientIndex(slot);
  }

  @Override
  public long getVisibleTid(int slot) {
    return fleet.getClient(slot).getDriverClient().getVisibleTid();
  }

  @Override
  public DriverClient.CacheCounts sumCacheCounts() {
    return fleet.sumCacheCounts();
  }

  @Override
  public Supplier<Result> prepareTransaction(
      TransactionType type, int slot, RandomGenerator random) {
    TransactionPlan plan = workload.createPlan(type, fleet.getClientIndex(slot), random);
    return () -> {
      RecordingClient.Completion completion = fleet.getClient(slot).execute(plan, workload);
      return new Result(
          completion.tid(), completion.attemptCount(), plan.getLoadCount(), plan.getWriteCount());
    };
  }
}
