package dev.tidemark.cli;

import static dev.tidemark.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.server.command.Json;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which servers {@code cluster start} launches, and with which options. */
@StartsProcesses
class ClusterStartTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    assertThat(runCommand("cluster", "stop", "--directory", directory).exitCode()).isZero();
  }

  @Test
  void startOmitsARemovedServerWithOrWithoutItsData() throws IOException {
    String removedAddress;
    Path removedData;
    try (LocalCluster cluster = LocalCluster.builder(directory).serverCount(4).create().start()) {
      var removal = runCommand("member", "remove", 0, "--servers", cluster.getServers());
      assertThat(removal.exitCode()).as(removal.errors()).isZero();
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.getProcess(0).isEmpty());
      removedAddress = cluster.getClientAddress(0);
      removedData = cluster.getDataDirectory(0);
    }

    assertThat(startCluster().servers().split(",")).hasSize(3).doesNotContain(removedAddress);

    stopCluster();
    Files.writeString(removedData.resolve("identity.toml"), "damaged");
    assertThat(startCluster().processIds()).hasSize(3);

    stopCluster();
    FileTrees.deleteTree(removedData);
    assertThat(startCluster().processIds()).hasSize(3);
    assertThat(removedData).doesNotExist();
  }

  @Test
  void serversGetTheOptionsOfTheVariableBeforeThoseOfTheFlag() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                Main.class.getName(),
                "cluster",
                "start",
                "--directory=" + directory,
                "--servers=1",
                "--port=" + FreePorts.findRange(1),
                "--jvm-option=-Xmx400m")
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("TIDEMARK_JAVA_OPTIONS", " -Xmx300m  -Dexample=1 ");
    Process command = builder.start();
    String output = new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(command.waitFor()).as(output).isZero();

    long processId = Long.parseLong(Files.readString(directory.resolve("server-0/pid")).strip());
    assertThat(ProcessHandle.of(processId).orElseThrow().info().arguments().orElseThrow())
        .containsSequence("-Xmx300m", "-Dexample=1", "-Xmx400m");
  }

  private ClusterCommand.Start.StartResult startCluster() {
    CommandResult result =
        runCommand(
            "cluster", "start", "--directory", directory, "--jvm-option=-Xmx400m", "--format=json");
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return Json.decode(
        result.output().getBytes(StandardCharsets.UTF_8), ClusterCommand.Start.StartResult.class);
  }
}
