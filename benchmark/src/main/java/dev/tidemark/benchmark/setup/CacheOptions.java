package dev.tidemark.benchmark.setup;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The location of the clients' disk caches. */
public final class CacheOptions {
  @Option(
      names = "--cache-directory",
      paramLabel = "DIRECTORY",
      description =
          "Keep the clients' caches in a temporary directory here, off the servers' disk.")
  private @Nullable Path parentDirectory;

  /** Returns a directory that is deleted with {@code work}. */
  public Path resolveDirectory(WorkDirectory work) throws IOException {
    return parentDirectory == null
        ? work.resolve("caches")
        : work.createTemporaryDirectory(parentDirectory);
  }
}
