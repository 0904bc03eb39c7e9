package dev.tidemark.operations.member;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.InitCommand;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Command;

/** Member commands that fail, overlap or get the wrong directory. */
@StartsProcesses
class MemberChangeTest {
  /** Removes server 3 with a request that the primary refuses, because it repeats ID 0. */
  @Command(name = "refused-removal")
  static final class RefusedRemoval extends OnlineCommand {
    @Override
    String execute(ClusterView view) throws InterruptedException {
      Member duplicate = new Member(0, FreePorts.findAddress(), FreePorts.findAddress(), false);
      changeMembers(view, new MemberChange(duplicate, List.of(view.getMember(3))));
      return "Removed";
    }
  }

  /** Drains the primary. The first request fails as it does while the successor lags. */
  @Command(name = "refused-drain")
  static final class InitiallyRefusedDrain extends OnlineCommand {
    private int requestCount;
    private int drainedId;

    @Override
    String execute(ClusterView view) throws InterruptedException {
      drainedId = view.primary().memberId();
      drainMember(view.getMember(drainedId));
      return "Drained";
    }

    @Override
    void sendRequest(Member member, String command, Object request) {
      if (requestCount++ == 0) {
        throw new ControlException(ErrorCode.UNAVAILABLE, "The successor is still catching up");
      }
      super.sendRequest(member, command, request);
    }
  }

  @TempDir Path directory;

  @Test
  void repeatedPromotionDoesNotAddARemovedServer() {
    MemberChange promotion =
        new MemberChange(new Member(3, "127.0.0.1:3", "127.0.0.1:4", true), List.of());
    assertThatThrownBy(
            () -> promotion.applyTo(List.of(new Member(0, "127.0.0.1:1", "127.0.0.1:2", true))))
        .hasMessageContaining("was removed");
  }

  @Test
  void additionAtTheAddressOfAMemberNamesThatMember() {
    List<Member> members =
        IntStream.range(0, 3)
            .mapToObj(id -> new Member(id, "127.0.0.1:1" + id, "127.0.0.1:2" + id, true))
            .toList();
    for (Member added :
        List.of(
            new Member(3, "127.0.0.1:11", "127.0.0.1:23", false),
            new Member(3, "127.0.0.1:13", "127.0.0.1:11", false),
            new Member(3, "127.0.0.1:13", "127.0.0.1:21", false))) {
      assertThatThrownBy(() -> new MemberChange(added, List.of()).checkAllowed(members))
          .hasMessageStartingWith("Server 1 already has the address 127.0.0.1:");
    }
    new MemberChange(members.getLast(), List.of()).checkAllowed(members);
  }

  @Test
  void failedRemovalUndoesItsDrain() {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(4).create().start()) {
      CommandOutcome outcome = runCommand(new RefusedRemoval(), "--servers", cluster.getServers());
      assertThat(outcome.output()).contains("The membership change failed");
      assertThat(cluster.findStatus(3).orElseThrow().draining()).isFalse();
    }
  }

  @Test
  void drainRepeatsARefusedTransferButFailsForAnUnreachableServer() {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      InitiallyRefusedDrain drain = new InitiallyRefusedDrain();
      runCommand(drain, "--servers", cluster.getServers()).assertSuccess();
      ServerStatus status = cluster.findStatus(drain.drainedId).orElseThrow();
      assertThat(status.draining()).isTrue();

      cluster.killServer(drain.drainedId);
      runCommand(new MemberCommand(), "drain", drain.drainedId, "--servers", cluster.getServers())
          .assertFailure(ExitCode.UNAVAILABLE);
    }
  }

  @Test
  void addRefusesALockedDirectoryAndThatOfAnotherCluster(@TempDir Path ancestor)
      throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      runCommand(
              new InitCommand(),
              "--directory",
              ancestor,
              "--servers",
              SuccessorClusterTest.findAddresses(3),
              "--set",
              "database_id=" + cluster.getConfig(0).getClusterId(),
              "--set",
              "replication.cluster_id=" + UUID.randomUUID())
          .assertSuccess();
      runAdd(cluster, ancestor).assertFailure(ExitCode.USAGE, "not to the running cluster");
      try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
        runAdd(cluster, directory).assertFailure(ExitCode.IN_USE);
      }
      assertThat(cluster.getDirectory().listMemberIds()).hasSize(3);
    }
  }

  @Test
  void refusedAddLeavesNoServerDirectory() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).tls(true).create().start()) {
      CommandOutcome outcome =
          runCommand(
              new MemberCommand(),
              "add",
              SuccessorClusterTest.findAddresses(1),
              "--directory=" + directory,
              "--servers=" + cluster.getServers(),
              "--certificates=" + cluster.getCertificates(Role.WRITE));

      assertThat(outcome.output()).contains("requires the role");
      assertThat(cluster.getDirectory().listMemberIds()).containsExactly(0, 1, 2);
    }
  }

  private static CommandOutcome runAdd(LocalCluster cluster, Path clusterDirectory) {
    return runCommand(
        new MemberCommand(),
        "add",
        SuccessorClusterTest.findAddresses(1),
        "--directory",
        clusterDirectory,
        "--servers",
        cluster.getServers());
  }
}
