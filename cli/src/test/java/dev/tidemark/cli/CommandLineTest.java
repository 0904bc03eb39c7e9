package dev.tidemark.cli;

import static dev.tidemark.cli.CommandResult.runCommand;
import static dev.tidemark.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

@Timeout(300)
class CommandLineTest {
  @TempDir Path root;

  @Test
  void aServerAnnouncesReadinessRefusesASecondOneAndStopsCleanly() throws Exception {
    String address = initializeServer();
    Process first =
        CommandResult.startProcess("server", "--config", root.resolve("server-0"), "--stop-on-eof");
    try {
      assertThat(first.inputReader().readLine())
          .isEqualTo("Tidemark server 0 is ready on " + address);
      assertOneMessage(
          runProcess("server", "--config", root.resolve("server-0")),
          ExitCode.IN_USE,
          "is in use by another Tidemark process");
      assertThat(runCommand("status", "--servers", address).output()).startsWith("Healthy");
      first.toHandle().destroy();
      assertThat(first.waitFor()).isZero();
    } finally {
      first.destroyForcibly().waitFor();
    }
    assertOneMessage(
        runCommand("status", "--servers", address),
        ExitCode.UNAVAILABLE,
        "Cannot connect to " + address);
  }

  @Test
  void everyPathOptionRefusesAUrl() {
    assertThat(checkPathOptions(Main.createCommandLine())).isGreaterThan(20);
    assertOneMessage(
        runCommand(
            "init",
            "--directory",
            root,
            "--servers",
            "127.0.0.1:1",
            "--set",
            "data_directory=s3://127.0.0.1/data"),
        ExitCode.USAGE,
        "not the URL");
  }

  /** Returns how many options it has checked in {@code command} and its subcommands. */
  private static int checkPathOptions(CommandLine command) {
    int optionCount = 0;
    for (OptionSpec option : command.getCommandSpec().options()) {
      if (List.of(option.auxiliaryTypes()).contains(Path.class)) {
        assertThatThrownBy(() -> command.parseArgs(option.longestName(), "s3://127.0.0.1/data"))
            .hasMessageContaining("not the URL");
        optionCount++;
      }
    }
    return optionCount
        + command.getSubcommands().values().stream()
            .mapToInt(CommandLineTest::checkPathOptions)
            .sum();
  }

  @Test
  void aServerWaitsForItsHostNameToResolve() throws Exception {
    String address = initializeServer();
    Path config = root.resolve("server-0/tidemark.toml");
    Files.writeString(config, Files.readString(config).replace("127.0.0.1", "db1.test"));
    Path hosts = Files.writeString(root.resolve("hosts"), "127.0.0.1 localhost\n");
    Process server =
        CommandResult.startProcess(
            List.of("-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.negative.ttl=0"),
            "server",
            "--config",
            config,
            "--stop-on-eof");
    try {
      assertThat(server.errorReader().readLine()).contains("db1.test", "unknown host");
      Files.writeString(hosts, "127.0.0.1 localhost db1.test\n");
      assertThat(server.inputReader().readLine())
          .endsWith(address.replace("127.0.0.1", "ready on db1.test"));
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void aPortInUseGivesOneMessage() throws Exception {
    initializeServer();
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + taken.getLocalPort();
      for (String key : List.of("listen", "peer_listen", "metrics_listen")) {
        assertOneMessage(
            runProcess(
                "server",
                "--config",
                root.resolve("server-0"),
                "--set",
                "network." + key + "=" + address),
            ExitCode.IN_USE,
            "Cannot listen on " + address);
      }
    }
  }

  @Test
  void aWrongFlagGivesOneMessage() throws Exception {
    CommandResult result = runProcess("version", "--fromat", "json");
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    assertThat(result.errors())
        .startsWith("tidemark: Unknown options: '--fromat'")
        .contains("tidemark version --help")
        .doesNotContain("Exception");
    assertThat(result.output()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      cluster start --directory D --servers 2         | expected 1, 3, 4 or 5 servers
      cluster start --directory D --port 70000        | --port: expected 1 to
      cluster stop --directory D                      | holds no cluster
      init --directory D --servers 3                  | expected host:port
      init --directory D --set history.retention=soon | history.retention: 'soon' is not a duration
      server --config D                               | no such file
      status --servers 127.0.0.1:1 --timeout 5        | '5' is not a duration
      status --servers 127.0.0.1:1 --certificates D   | ca.crt is missing
      """)
  void aBadValueIsAUsageErrorAndCreatesNothing(String command, String expectedMessage) {
    Path directory = root.resolve("new");
    CommandResult result =
        runCommand(
            Stream.of(command.split(" "))
                .map(word -> word.equals("D") ? directory : word)
                .toArray());
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    assertThat(directory).doesNotExist();
  }

  @Test
  void initNeverOverwritesACluster() throws IOException {
    initializeServer();
    String config = Files.readString(root.resolve("server-0/tidemark.toml"));
    assertOneMessage(
        runCommand("init", "--directory", root), ExitCode.IN_USE, "already holds a cluster");
    assertThat(root.resolve("server-0/tidemark.toml")).hasContent(config);
  }

  @Test
  void initIssuesCertificatesForAClusterBeyondLoopback() {
    assertThat(
            runCommand(
                    "init",
                    "--directory",
                    root,
                    "--servers",
                    "a.example:7400, b.example:7400,c.example:7400")
                .exitCode())
        .isZero();
    assertThat(TlsCredentials.load(root.resolve("server-2/certificates")).getRole())
        .isEqualTo(Role.SERVER);
    assertThat(
            runCommand(
                    "certificate",
                    "issue",
                    "--authority",
                    root.resolve("certificates/authority"),
                    "--role",
                    "read",
                    "--output",
                    root.resolve("issued"))
                .exitCode())
        .isZero();
    assertThat(TlsCredentials.load(root.resolve("issued")).getRole()).isEqualTo(Role.READ);
  }

  @Test
  void everyCommandHasHelpAndIsInTheManual() throws IOException {
    String manual = Files.readString(Path.of("../docs/commands.md"));
    assertThat(Main.createCommandLine().getSubcommands().keySet())
        .contains("status")
        .allSatisfy(
            name -> {
              assertThat(runCommand(name, "--help").output()).startsWith("Usage: tidemark " + name);
              assertThat(manual).contains("`" + name);
            });
  }

  private String initializeServer() {
    String address = FreePorts.findAddress();
    CommandResult result =
        runCommand(
            "init",
            "--directory",
            root,
            "--servers",
            address,
            "--set",
            "network.peer_listen=" + FreePorts.findAddress());
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return address;
  }

  private static void assertOneMessage(
      CommandResult result, ExitCode expectedCode, String expectedMessage) {
    assertThat(result.errors())
        .startsWith("tidemark: ")
        .containsOnlyOnce("tidemark: ")
        .contains(expectedMessage)
        .doesNotContain("Exception");
    assertThat(result.exitCode()).isEqualTo(expectedCode.getCode());
    assertThat(result.output()).isEmpty();
  }
}
