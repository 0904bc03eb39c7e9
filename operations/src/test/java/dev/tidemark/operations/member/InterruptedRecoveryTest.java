package dev.tidemark.operations.member;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.InitCommand;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that meet the files of an earlier or interrupted command lose nothing. */
class InterruptedRecoveryTest {
  private static final byte[] VALUE = {1, 2, 3};
  private static final int SERVICE_USER_ID = 65534;

  @TempDir Path source;
  @TempDir Path target;

  @Test
  void initRefusesAUsedOrSharedDataDirectory() {
    createSource();
    runCommand(
            new InitCommand(),
            "--directory",
            target,
            "--set",
            "data_directory=" + source.resolve("server-0/data"))
        .assertFailure(ExitCode.IN_USE, "not empty");
    runCommand(
            new InitCommand(),
            "--directory",
            target,
            "--servers",
            SuccessorClusterTest.findAddresses(3),
            "--set",
            "data_directory=" + target.resolve("volume"))
        .assertFailure(ExitCode.USAGE, "share");
    assertThat(target).isEmptyDirectory();
    checkValue(source);
  }

  @Test
  void recoveryElsewhereIsRefusedUntilTheOneInPlaceIsComplete() throws IOException {
    createSource();
    // The write of the configuration fails, after the log and the state have moved.
    Path obstacle = source.resolve("server-0/tidemark.toml.tmp");
    Files.createDirectories(obstacle.resolve("file"));
    runRecover().assertFailure(ExitCode.FAILURE);
    FileTrees.deleteTree(obstacle);
    // Undoing the second move gives the files of a crash between the two.
    Path data = source.resolve("server-0/data");
    try (Stream<Path> entries = Files.list(data.resolve("recovered"))) {
      Files.move(
          entries.sorted().findFirst().orElseThrow().resolve("state"), data.resolve("state"));
    }

    recoverIntoTarget().assertFailure(ExitCode.USAGE, "Complete it first");
    runCommand(
            TestCluster.createMemberCommand(), "recover", "--config=" + source.resolve("server-0"))
        .assertFailure(ExitCode.USAGE, "Complete it first");

    runRecover().assertSuccess();
    recoverIntoTarget().assertSuccess();
    checkValue(target);
  }

  @Test
  void recoveryCanBeRepeatedAfterAFailureWhileCreatingServers() throws IOException {
    createSource();
    Path file = Files.createFile(source.resolve("file"));
    CommandOutcome failed =
        runRecover(
            "--directory",
            target,
            "--servers",
            SuccessorClusterTest.findAddresses(1),
            "--set",
            "data_directory=" + file.resolve("data"));
    assertThat(failed.exitCode()).isNotZero();
    // A killed process also leaves its staging directory.
    Files.createDirectories(target.resolve(".converting/server-0"));

    recoverIntoTarget().assertSuccess();
    checkValue(target);
  }

  @Test
  void conversionInstallsNoServerBeforeItsSourceIsRetired() throws IOException {
    createSource();
    Path obstacle = source.resolve("server-0/data/identity.toml.tmp");
    Files.createDirectories(obstacle.resolve("file"));

    runConvert(target).assertFailure(ExitCode.FAILURE);

    assertThat(new ClusterDirectory(target).listMemberIds()).isEmpty();
    FileTrees.deleteTree(obstacle);
    checkValue(source);
    runConvert(target).assertSuccess();
  }

  @Test
  void interruptedConversionCanBeRepeatedOnlyIntoItsTarget(@TempDir Path otherTarget)
      throws IOException {
    createSource();
    ServerConfig config =
        ServerConfig.read(new ClusterDirectory(source).getConfigFile(0), Map.of());
    try (DataDirectory directory = DataDirectory.open(config)) {
      directory.retire(SuccessorCluster.formatInterruptionReason(target));
    }

    runConvert(otherTarget).assertFailure(ExitCode.USAGE, "retired", target.toString());
    runConvert(target).assertSuccess();

    FileTrees.listEntries(target).forEach(FileTrees::deleteTree);
    runConvert(target).assertFailure(ExitCode.USAGE, "was made from it");
  }

  @ParameterizedTest
  @CsvSource({"(?s).+,''", "=,?", "cluster_id = \".,cluster_id = \"x", "standalone,standalonf"})
  void recoveryReplacesADamagedIdentityFile(String pattern, String replacement) throws IOException {
    createSource();
    Path file = source.resolve("server-0/data/identity.toml");
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
    runConvert(target).assertFailure(ExitCode.USAGE);

    runRecover().assertSuccess();

    checkValue(source);
  }

  @Test
  void recoveryReplacesAMissingIdentityFile() throws IOException {
    createSource();
    Files.delete(source.resolve("server-0/data/identity.toml"));

    recoverIntoTarget().assertSuccess();

    checkValue(target);
    assertThatThrownBy(() -> checkValue(source)).hasMessageContaining("is retired");
  }

  @Test
  void recoveryRefusesAnotherClusterAndANewerFormat() throws IOException {
    createSource();
    Path configFile = new ClusterDirectory(source).getConfigFile(0);
    String ancestorConfig = Files.readString(configFile);
    runRecover().assertSuccess();
    checkValue(source);
    Path identityFile = source.resolve("server-0/data/identity.toml");
    String identity = Files.readString(identityFile);

    int newerLevel = FormatLevels.MAX + 1;
    Files.writeString(
        identityFile,
        identity.replaceFirst("format_version = \\d+", "format_version = " + newerLevel));
    runRecover().assertFailure(ExitCode.USAGE, "has format level " + newerLevel);

    Files.writeString(identityFile, identity);
    Files.writeString(configFile, ancestorConfig);
    runRecover().assertFailure(ExitCode.USAGE, "has cluster_id");
  }

  @Test
  void successorWithoutItsStateDoesNotStart() throws IOException {
    createSource();
    recoverIntoTarget().assertSuccess();
    Path state = target.resolve("server-0/data/state");
    for (int startCount = 0; startCount < 2; startCount++) {
      Path movedState = Files.move(state, target.resolve("moved"));
      assertThatThrownBy(() -> EmbeddedServer.start(target, Map.of()).close())
          .hasMessageContaining("made from existing data");
      Files.move(movedState, state);
      checkValue(target);
    }
  }

  @Test
  void recoveryCanBeRepeatedAfterACrashBetweenItsLastRenames() throws IOException {
    createSource();
    Object[] options = {"--directory", target, "--servers", SuccessorClusterTest.findAddresses(3)};
    runRecover(options).assertSuccess();
    Path staging = Files.createDirectory(target.resolve(".converting"));
    Files.move(target.resolve("server-2"), staging.resolve("server-2"));

    runRecover(options).assertSuccess();
  }

  @Test
  void staleStagingDirectoryDoesNotReplaceAClusterThatHasStarted() throws IOException {
    createSource();
    recoverIntoTarget().assertSuccess();
    Files.createDirectory(target.resolve(".converting"));
    checkValue(target);

    recoverIntoTarget().assertFailure(ExitCode.IN_USE, "already holds a cluster");
  }

  @Test
  void recoveryKeepsOtherFilesInTheTargetsCertificatesDirectory() throws IOException {
    createSource();
    Path certificates = Files.createDirectory(target.resolve("certificates"));
    Path ownFile = Files.createFile(certificates.resolve("certificate.pem"));
    Path ownRoleFile =
        Files.createFile(Files.createDirectory(certificates.resolve("read")).resolve("key.pem"));

    recoverIntoTarget("--tls").assertFailure(ExitCode.IN_USE, "nothing was changed");
    assertThat(target.toFile().list()).containsExactly("certificates");
    assertThat(certificates.toFile().list()).containsOnly("certificate.pem", "read");

    FileTrees.deleteTree(ownRoleFile.getParent());
    recoverIntoTarget("--tls").assertSuccess();
    assertThat(ownFile).exists();
    assertThat(certificates.resolve("authority")).isNotEmptyDirectory();
  }

  @Test
  void relativeDataDirectoryIsResolvedAgainstTheInstalledServer() {
    createSource();

    recoverIntoTarget(
            "--set=data_directory=../../volume", "--directory=" + target.resolve("cluster"))
        .assertSuccess();

    assertThat(target.resolve("volume/state")).isNotEmptyDirectory();
    checkValue(target.resolve("cluster"));
  }

  @Test
  void recoveryIntoAnExternalDataDirectoryCanBeRepeated(@TempDir Path volume) throws IOException {
    createSource();
    // Retiring the source fails, after the data directory has been filled.
    Path obstacle = source.resolve("server-0/data/identity.toml.tmp");
    Files.createDirectories(obstacle.resolve("file"));
    recoverIntoTarget("--set=data_directory=" + volume).assertFailure(ExitCode.FAILURE);
    FileTrees.deleteTree(obstacle);
    recoverIntoTarget("--set=data_directory=" + volume, "--directory=" + source.resolve("other"))
        .assertFailure(ExitCode.IN_USE, "not empty");

    recoverIntoTarget("--set=data_directory=" + volume).assertSuccess();

    checkValue(target);
  }

  @Test
  void recoveryAsRootKeepsTheOwnerOfTheDataDirectory() throws IOException {
    assumeTrue(Files.getAttribute(source, "unix:uid").equals(0), "only root changes an owner");
    createSource();
    Path data = source.resolve("server-0/data");
    Files.setAttribute(data, "unix:uid", SERVICE_USER_ID);

    runRecover().assertSuccess();

    try (Stream<Path> entries = Files.walk(data)) {
      for (Path entry : entries.toList()) {
        assertThat(Files.getAttribute(entry, "unix:uid"))
            .as("%s", entry)
            .isEqualTo(SERVICE_USER_ID);
      }
    }
  }

  private void createSource() {
    try (EmbeddedServer server = EmbeddedServer.start(source, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      client.begin().store(TidemarkClient.ROOT_OID, VALUE).commit();
    }
  }

  private static void checkValue(Path directory) {
    try (EmbeddedServer server = EmbeddedServer.start(directory, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.<byte[]>read(transaction -> transaction.load(TidemarkClient.ROOT_OID)))
          .isEqualTo(VALUE);
    }
  }

  private CommandOutcome recoverIntoTarget(String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--servers=" + SuccessorClusterTest.findAddresses(1));
    if (arguments.stream().noneMatch(argument -> argument.startsWith("--directory="))) {
      arguments.add("--directory=" + target);
    }
    return runRecover(arguments.toArray());
  }

  private CommandOutcome runConvert(Path targetDirectory) {
    return runCommand(
        TestCluster.createMemberCommand(),
        "convert",
        "--config=" + source.resolve("server-0"),
        "--directory=" + targetDirectory,
        "--servers=" + SuccessorClusterTest.findAddresses(3));
  }

  private CommandOutcome runRecover(Object... options) {
    return runCommand(
        TestCluster.createMemberCommand(),
        Stream.concat(
                Stream.of(
                    "recover", "--accept-data-loss", "--config=" + source.resolve("server-0")),
                Stream.of(options))
            .toArray());
  }
}
