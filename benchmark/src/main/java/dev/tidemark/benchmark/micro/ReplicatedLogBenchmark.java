package dev.tidemark.benchmark.micro;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.testing.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Measures a {@link ReplicatedLog} alone: three server processes on loopback, of which the leader
 * proposes commits of 6 KB. Takes about 50 s.
 *
 * <p>Arguments: the class of the log, which has a constructor that takes {@link LogSettings}, and a
 * new directory. System properties whose names start with {@code tidemark.} reach the servers.
 */
public final class ReplicatedLogBenchmark {
  private static final int SERVER_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(85);

  private ReplicatedLogBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Expected the arguments LOG_CLASS and DIRECTORY");
    }
    List<String> ports = new ArrayList<>();
    for (int id = 0; id < SERVER_COUNT; id++) {
      ports.add(Integer.toString(FreePorts.findPort()));
    }
    String databaseId = UUID.randomUUID().toString();
    List<Process> servers = new ArrayList<>();
    try {
      for (int id = 0; id < SERVER_COUNT; id++) {
        List<String> command = createJavaCommand();
        command.addAll(List.of(arguments[0], arguments[1], databaseId, Integer.toString(id)));
        command.addAll(ports);
        servers.add(new ProcessBuilder(command).inheritIO().start());
      }
      CompletableFuture.anyOf(
              servers.stream().map(Process::onExit).toArray(CompletableFuture[]::new))
          .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } finally {
      servers.forEach(Process::destroyForcibly);
    }
  }

  private static List<String> createJavaCommand() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xms3g",
            "-Xmx3g",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"));
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("tidemark."))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), LogBenchmarkServer.class.getName()));
    return command;
  }
}
