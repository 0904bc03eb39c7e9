package dev.tidemark.benchmark.workload;

import java.util.random.RandomGenerator;

/** The kinds of object, with their lognormal sizes. */
public enum ObjectKind {
  INDEX_NODE(1_500, 0.5),
  ARTICLE(11_000, 0.8),
  LARGE(600_000, 0.7);

  private final double meanBytes;
  private final double sigma;

  ObjectKind(double meanBytes, double sigma) {
    this.meanBytes = meanBytes;
    this.sigma = sigma;
  }

  int sampleSize(double sizeFactor, RandomGenerator random) {
    long bytes = Math.round(sampleLognormal(meanBytes * sizeFactor, sigma, random));
    return Math.clamp(bytes, Payloads.MIN_BYTES, Payloads.MAX_BYTES);
  }

  static double sampleLognormal(double mean, double sigma, RandomGenerator random) {
    return mean * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
  }
}
