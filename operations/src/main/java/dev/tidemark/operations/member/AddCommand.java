package dev.tidemark.operations.member;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description =
        "Add a read replica, and create its configuration. 'promote' or 'replace' then makes it a voter.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class AddCommand extends OnlineCommand {
  @Parameters(paramLabel = "HOST:PORT", description = "The new server's client address.")
  private String address;

  @Option(
      names = "--peer-address",
      paramLabel = "HOST:PORT",
      description = "Its address for replication. Default: PORT+100.")
  private @Nullable String peerAddress;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "The running cluster's directory, from 'init', 'restore', 'convert' or 'recover'.")
  private Path directory;

  @Option(
      names = "--server-site",
      paramLabel = "NAME",
      description = "The site in which the new server runs. Default: none.")
  private String site = "";

  @Override
  String execute(ClusterView view) throws IOException, InterruptedException {
    ClusterDirectory layout = new ClusterDirectory(directory);
    Member member = createServerDirectory(view, layout);
    int memberId = member.id();
    try {
      changeMembers(view, new MemberChange(member, List.of()));
    } catch (ControlException failure) {
      // After UNAVAILABLE the change may still take effect, and the server needs its directory.
      if (failure.getCode() != ErrorCode.UNAVAILABLE
          && waitForPrimary().getMembers().stream().noneMatch(member::isSameServer)) {
        FileTrees.deleteTree(layout.getServerDirectory(memberId));
      }
      throw failure;
    }
    return "Added server %s as a read replica. Copy %s to its host and run: tidemark server --config %s"
        .formatted(memberId, layout.getServerDirectory(memberId), layout.getConfigFile(memberId));
  }

  private Member createServerDirectory(ClusterView view, ClusterDirectory layout)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new CommandException(ExitCode.USAGE, "--directory: " + directory + " does not exist");
    }
    Path certificates = getCertificates();
    if (certificates != null) {
      new CertificateAuthority(layout.getAuthorityDirectory()).checkIsTrustedBy(certificates);
    }
    Identity running = fetchClusterIdentity();
    // The lock keeps concurrent commands from choosing one ID.
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      // IDs are not reused: a removed server that still runs must not pass for the new one.
      int memberId =
          1
              + Stream.concat(
                      layout.listMemberIds().stream(), view.getMembers().stream().map(Member::id))
                  .max(Comparator.naturalOrder())
                  .orElseThrow();
      Member member = createMember(memberId);
      MemberChange change = new MemberChange(member, List.of());
      change.checkAllowed(view.getMembers());
      layout.createJoiningServer(running, member, site, change.applyTo(view.getMembers()));
      return member;
    }
  }

  private Member createMember(int memberId) {
    try {
      return new Member(
          memberId,
          Addresses.format(Addresses.parse(address)),
          peerAddress == null
              ? NewClusterOptions.derivePeerAddress(address)
              : Addresses.format(Addresses.parse(peerAddress)),
          false);
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(invalid.getMessage()), invalid);
    }
  }
}
