package dev.tidemark.benchmark.operator;

import dev.tidemark.base.io.Disk;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;

/**
 * What an {@link OperatorJob} works with.
 *
 * @param directory holds the jobs' files, which later jobs may read. It is emptied between the runs
 *     without and with load
 * @param figureRecorder adds a further figure of the running job to the report
 */
public record JobContext(
    LocalCluster cluster,
    Dataset dataset,
    Path directory,
    BacklogWriter backlogWriter,
    ObjDoubleConsumer<String> figureRecorder,
    Consumer<String> log) {
  /** Commits what a stopped server or an increment must catch up with. */
  public interface BacklogWriter {
    /** Commits the workload's writes, and returns the seconds that they would take at scale 1. */
    double commitBacklog() throws InterruptedException;
  }

  private static final String MAIN_CLASS = "dev.tidemark.cli.Main";

  /**
   * Runs {@code tidemark} with {@code arguments} in a process of its own, with the cluster's
   * certificates. Its standard output is discarded.
   */
  public void runCommand(String... arguments) throws IOException, InterruptedException {
    var _ = readCommandOutput(arguments);
  }

  /** Like {@link #runCommand}, but returns the standard output. */
  public byte[] readCommandOutput(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            MAIN_CLASS));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Optional.ofNullable(cluster.getCertificates(Role.ADMIN))
        .ifPresent(path -> builder.environment().put("TIDEMARK_CERTIFICATES", path.toString()));
    Process process = builder.start();
    try {
      byte[] output = process.getInputStream().readAllBytes();
      if (process.waitFor() != 0) {
        throw new IOException(
            "tidemark %s exited with code %s"
                .formatted(String.join(" ", arguments), process.exitValue()));
      }
      return output;
    } finally {
      process.destroyForcibly();
    }
  }

  /** Returns the size of the files below {@code root}. */
  public long measureFiles(Path root) throws IOException {
    return Disk.SYSTEM.listFiles(root).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Returns the highest index of a server that is not the primary. */
  public int findStandby() {
    int primary = cluster.findPrimary().orElseThrow();
    return cluster.getServerIndexes().reversed().stream()
        .filter(index -> index != primary)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("The job needs --server-count 3 or 5"));
  }

  /** Starts a server, and waits without a timeout until it serves. */
  public ServerStatus startServer(int index) throws IOException, InterruptedException {
    cluster.startServer(index);
    while (cluster.getProcess(index).isPresent()) {
      Optional<ServerStatus> status = cluster.findStatus(index).filter(ServerStatus::serving);
      if (status.isPresent()) {
        return status.get();
      }
      Thread.sleep(100);
    }
    throw new IOException("Server " + index + " has exited; see " + cluster.getLogFile(index));
  }
}
