package dev.tidemark.operations.transfer;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import picocli.CommandLine.Option;

/** The mixin for {@code --concurrency}. */
final class ConcurrencyOptions {
  private static final int MAX_CONCURRENCY = 64;

  @Option(
      names = "--concurrency",
      paramLabel = "COUNT",
      description = "How many parts to transfer at once, 1 to 64. Default: 16.")
  private int concurrency = 16;

  int getConcurrency() {
    if (concurrency < 1 || concurrency > MAX_CONCURRENCY) {
      throw new CommandException(
          ExitCode.USAGE,
          "--concurrency: expected 1 to " + MAX_CONCURRENCY + ", not " + concurrency);
    }
    return concurrency;
  }
}
