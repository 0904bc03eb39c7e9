package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.load.Verification;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench read-back} and {@code tidemark torture read-back}. */
@Command(
    name = "read-back",
    description = "Record the final state of every object, after all writers have ended.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class ReadBackCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--servers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The cluster.")
  private String servers;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:TIDEMARK_CERTIFICATES}",
      description = "The TLS files for --servers. Default: TIDEMARK_CERTIFICATES, or no TLS.")
  private @Nullable Path certificates;

  @Option(
      names = "--record-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where the histories go.")
  private Path recordDirectory;

  @Override
  public Integer call() throws IOException {
    try (WorkDirectory work = new WorkDirectory(null)) {
      Driver driver = Drivers.createForServers(servers, certificates, work.resolve("caches"));
      Verification.readBackAll(
          driver, Population.requireDataset(driver), recordDirectory, Options.createLog(spec));
    }
    return 0;
  }
}
