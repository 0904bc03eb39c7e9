package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.setup.Options;
import picocli.CommandLine.Option;

/** The size of the caches in the scenarios that use {@link LargeCaches}. */
final class CacheEntriesOption {
  @Option(
      names = "--cache-entries",
      paramLabel = "COUNT",
      description = "Index entries of each client. Default: ${DEFAULT-VALUE}.")
  int count = 2_000_000;

  void validateRange() {
    Options.require(
        count >= 1 && count <= 100_000_000, "--cache-entries must be from 1 to 100000000");
  }
}
