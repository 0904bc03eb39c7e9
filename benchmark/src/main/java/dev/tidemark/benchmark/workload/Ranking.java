package dev.tidemark.benchmark.workload;

import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws indexes in {@code [0, size)} by a Zipf law over a fixed random order. Thread-safe. */
public final class Ranking {
  private final Permutation order;
  private final RejectionInversionZipfSampler ranks;

  public Ranking(int size, double exponent, RandomGenerator seeds) {
    order = new Permutation(size, seeds.nextLong());
    ranks = new RejectionInversionZipfSampler(seeds::nextLong, size, exponent);
  }

  public int sampleIndex(RandomGenerator random) {
    return order.get(ranks.withUniformRandomProvider(random::nextLong).sample() - 1);
  }
}
