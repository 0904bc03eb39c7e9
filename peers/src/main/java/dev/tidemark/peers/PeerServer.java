package dev.tidemark.peers;

import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A peer's server process, with its own empty directory, loopback port and CPUs. */
final class PeerServer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String UNPRIVILEGED_USER = "nobody";

  private final Path directory;
  private final List<String> commandPrefix;
  private final int port = FreePorts.findPort();
  private final Thread shutdownHook = new Thread(this::killProcesses);
  private volatile @Nullable Process process;

  /** The server may use every CPU if {@code cpuList} is null. */
  PeerServer(Path directory, @Nullable String cpuList) throws IOException {
    this.directory = Files.createDirectory(directory);
    commandPrefix =
        new ArrayList<>(cpuList == null ? List.of() : List.of("taskset", "-c", cpuList));
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root.
      Files.setPosixFilePermissions(
          Objects.requireNonNull(directory.getParent()),
          PosixFilePermissions.fromString("rwx--x--x"));
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER));
      commandPrefix.addAll(
          List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  int getPort() {
    return port;
  }

  /** Runs {@code command} to its end in the server's directory. */
  void runCommand(List<String> command) throws IOException, InterruptedException {
    if (launchProcess(command).waitFor() != 0) {
      throw createFailure(command.getFirst() + " failed");
    }
  }

  /** Starts the server, and returns once {@code readinessCommand} succeeds. */
  void startServer(List<String> command, List<String> readinessCommand)
      throws IOException, InterruptedException {
    Process started = launchProcess(command);
    process = started;
    long startNanos = System.nanoTime();
    while (launchProcess(readinessCommand).waitFor() != 0) {
      if (!started.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw createFailure(command.getFirst() + " did not become ready");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  ProcessHandle getProcess() {
    return Objects.requireNonNull(process).toHandle();
  }

  /** Returns the usage of the server and of its children that are still running. */
  ProcessUsage getUsage() {
    return listProcesses().stream()
        .map(ProcessUsage::read)
        .reduce(ProcessUsage.ZERO, ProcessUsage::add);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    killProcesses();
  }

  private void killProcesses() {
    listProcesses().forEach(ProcessHandle::destroyForcibly);
  }

  private List<ProcessHandle> listProcesses() {
    Process started = process;
    return started == null
        ? List.of()
        : Stream.concat(Stream.of(started.toHandle()), started.descendants()).toList();
  }

  private Process launchProcess(List<String> command) throws IOException {
    return new ProcessBuilder(Stream.concat(commandPrefix.stream(), command.stream()).toList())
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.resolve("output.log").toFile()))
        .start();
  }

  private IOException createFailure(String problem) throws IOException {
    return new IOException(problem + ":\n" + Files.readString(directory.resolve("output.log")));
  }
}
