package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a workload's plans on a fleet of recording clients. */
record PlannedLoad(Fleet fleet, Workload workload) implements LoadTarget {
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
