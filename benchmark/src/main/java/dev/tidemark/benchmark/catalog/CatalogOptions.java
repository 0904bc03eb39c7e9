package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.command.Options;
import dev.tidemark.benchmark.torture.Retries;
import dev.tidemark.client.TidemarkClientBuilder;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options of the {@code catalog} workload, as a picocli mixin. */
public final class CatalogOptions {
  private static final long CACHE_BYTES = 8 << 20;

  @Option(
      names = "--articles",
      paramLabel = "COUNT",
      description = "Articles to import before the load. Default: 20000.")
  private int articleCount = 20_000;

  @Option(
      names = "--no-reservations",
      description = "Retry conflicts with backoff only, for comparison.")
  private boolean noReservations;

  public void validateOptions() {
    Options.require(
        articleCount >= 1 && articleCount <= CatalogWorkload.MAX_ARTICLES,
        "--articles must be from 1 to " + CatalogWorkload.MAX_ARTICLES);
  }

  public CatalogOptions withArticleCount(int count) {
    articleCount = count;
    return this;
  }

  /**
   * Imports the articles and connects the clients.
   *
   * @param builders returns, for a client's name, a builder whose servers are set
   */
  public CatalogWorkload createWorkload(
      Function<String, TidemarkClientBuilder> builders,
      Path cacheDirectory,
      int clientCount,
      long seed,
      Consumer<String> log) {
    return new CatalogWorkload(
        name ->
            Retries.repeatWhileUnavailable(
                () ->
                    builders
                        .apply(name)
                        .name(name)
                        .cacheDirectory(cacheDirectory.resolve(name))
                        .cacheSizeBytes(CACHE_BYTES)
                        .reservations(!noReservations)
                        .connect()),
        clientCount,
        articleCount,
        seed,
        log);
  }
}
