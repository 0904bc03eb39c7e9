package dev.tidemark.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.TransactionType;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
  @Test
  void countsFailuresByTransactionTypeAndCause() throws InterruptedException {
    LoadGenerator generator = new LoadGenerator(List::of, new FailingTarget(), 1, 10_000, 1);

    Measurement measurement = generator.run(1, Duration.ofMillis(100), _ -> {});

    assertThat(measurement.failures())
        .containsOnlyKeys(
            "EDIT: java.lang.IllegalStateException: timeout after N ms",
            "PUBLISH: java.lang.IllegalStateException: timeout after N ms");
  }

  /** One client whose edits and publications fail. */
  private static final class FailingTarget implements LoadTarget {
    @Override
    public int getSize() {
      return 1;
    }

    @Override
    public int getClientIndex(int slot) {
      return slot;
    }

    @Override
    public long getVisibleTid(int slot) {
      return 0;
    }

    @Override
    public DriverClient.CacheCounts sumCacheCounts() {
      return DriverClient.CacheCounts.ZERO;
    }

    @Override
    public Supplier<Result> prepareTransaction(
        TransactionType type, int slot, RandomGenerator random) {
      String message = "timeout after " + random.nextInt(1000) + " ms";
      return () -> {
        if (type == TransactionType.EDIT || type == TransactionType.PUBLISH) {
          throw new DriverClient.NotSavedException(new IllegalStateException(message));
        }
        return new Result(0, 1, 1, 0);
      };
    }
  }
}
