package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.setup.WorkDirectory;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs two more clients in a process of their own and kills it under load. Each run resumes from
 * the caches that the previous one left.
 */
final class ClientProcessFault implements FaultRunner.Injection {
  private static final String NAME = "process";

  private final ProxiedCluster cluster;
  private final WorkDirectory work;
  private final List<String> loadArguments;

  ClientProcessFault(ProxiedCluster cluster, WorkDirectory work, List<String> loadArguments) {
    this.cluster = cluster;
    this.work = work;
    this.loadArguments = loadArguments;
  }

  @Override
  public void inject(Choices choices) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(ProxiedCluster.LIGHT_JVM_OPTIONS);
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            RecordCommand.class.getName(),
            "--servers=" + cluster.getProxiedAddresses(NAME),
            "--name=" + NAME,
            "--clients=2",
            "--scale=0.02",
            "--duration=30s",
            "--cache-directory=" + work.resolve("process-caches"),
            "--record-directory=" + work.resolve("record")));
    if (cluster.getClientCertificates() != null) {
      command.add("--certificates=" + cluster.getClientCertificates());
    }
    command.addAll(loadArguments);
    Path logFile = work.resolve("client-process.log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    try {
      if (process.waitFor(Duration.ofMillis(choices.random().nextInt(4000, 12_000)))) {
        throw new IllegalStateException(
            "The client process exited with " + process.exitValue() + "; see " + logFile);
      }
      choices.log().accept("SIGKILL to process " + process.pid());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
