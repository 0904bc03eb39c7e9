package dev.tidemark.operations.member;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.node.InitCommand;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that meet the files of an earlier or interrupted command lose nothing. */
class InterruptedRecoveryTest {
  private static final byte[] VALUE = {1, 2, 3};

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
    runCommand(new MemberCommand(), "recover", "--config=" + source.resolve("server-0"))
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
  @ExpectedFailure(bug = 65, message = "already holds a cluster")
  void recoveryCanBeRepeatedAfterACrashBetweenItsLastRenames() throws IOException {
    createSource();
    Object[] options = {"--directory", target, "--servers", SuccessorClusterTest.findAddresses(3)};
    runRecover(options).assertSuccess();
    Path staging = Files.createDirectory(target.resolve(".converting"));
    Files.move(target.resolve("server-2"), staging.resolve("server-2"));

    runRecover(options).assertSuccess();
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

  private CommandOutcome recoverIntoTarget() {
    return runRecover("--directory", target, "--servers", SuccessorClusterTest.findAddresses(1));
  }

  private CommandOutcome runRecover(Object... options) {
    return runCommand(
        new MemberCommand(),
        Stream.concat(
                Stream.of(
                    "recover", "--accept-data-loss", "--config=" + source.resolve("server-0")),
                Stream.of(options))
            .toArray());
  }
}
