package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.Settings;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import dev.tidemark.testkit.MachineFaults;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Steps that the tests take on a cluster of real processes. */
final class TestCluster {
  private TestCluster() {}

  /** Returns a builder for small servers that purge their logs early. */
  static LocalClusterBuilder configure(Path directory) {
    return LocalCluster.builder(directory)
        .jvmOptions(_ -> List.of("-Xmx384m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"))
        .setting("network.event_loops", "1")
        .setting("storage.min_free_space", "16MiB")
        .setting("storage.checkpoint_interval", "200ms")
        .setting("replication.retained_size", "256KiB");
  }

  /** Runs {@code tidemark member}, checks its exit code and returns its output. */
  static String runMember(ExitCode expected, Object... arguments) {
    return runCommand(createMemberCommand(), expected, arguments);
  }

  /** Returns {@code member}, whose {@code recover} waits only for the survivor's marker expiry. */
  static CommandSpec createMemberCommand() {
    CommandSpec member = CommandSpec.forAnnotatedObject(new MemberCommand());
    member.removeSubcommand("recover");
    return member.addSubcommand(
        "recover", new CommandLine(new RecoverCommand(/* usesShortWait= */ true)));
  }

  static String runCommand(Object command, ExitCode expected, Object... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        Commands.createCommandLine(command)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expected.getCode());
    return output.toString();
  }

  /** Runs {@code member add}, which writes the server into {@code directory}. */
  static void addMember(LocalCluster cluster, Path directory, int expectedId) {
    assertThat(
            runMember(
                ExitCode.SUCCESS,
                "add",
                FreePorts.findAddress(),
                "--peer-address",
                FreePorts.findAddress(),
                "--directory",
                directory,
                "--servers=" + cluster.getServers()))
        .contains("Added server " + expectedId);
  }

  static int waitForPrimary(LocalCluster cluster) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(cluster::findPrimary, primary -> primary.isPresent())
        .orElseThrow();
  }

  static void restartServer(LocalCluster cluster, int index) {
    cluster.startServer(index);
    cluster.awaitServing(index);
  }

  /** Deletes what a reboot of a stopped server's host deletes. */
  static void simulateReboot(LocalCluster cluster, int index) throws IOException {
    assertThat(MachineFaults.deleteMarker(cluster.getConfig(index))).isTrue();
  }

  /** Sets the time for which {@code member recover} of this stopped server waits. */
  static void setMarkerExpiry(LocalCluster cluster, int index, String expiry) throws IOException {
    Path configFile = cluster.getDirectory().getConfigFile(index);
    Map<String, String> settings = new TreeMap<>(ConfigFile.read(configFile).settings());
    settings.put(Settings.MARKER_EXPIRY.name(), expiry);
    Files.writeString(
        configFile,
        ConfigFile.create(settings, cluster.getConfig(index).getMembers()).formatToml());
  }

  static String readLog(LocalCluster cluster, int index) throws IOException {
    return Files.readString(cluster.getLogFile(index));
  }

  static void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(1))
        .until(condition);
  }
}
