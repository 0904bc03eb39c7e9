package dev.tidemark.operations.member;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that works on the locked files of a stopped server. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
abstract class OfflineCommand implements Callable<Integer> {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  record Result(String message) {}

  @Mixin private OutputOptions output;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The stopped server's tidemark.toml, or its directory.")
  private Path configPath;

  /** Does the command's work, and returns what the operator does next. */
  abstract String execute(ServerConfig config, DataDirectory directory) throws IOException;

  /** Returns whether the command must not run while a member is in this state. */
  abstract boolean isBlockedBy(ServerStatus peer);

  /** Returns whether the command must not run while another member does not disclose its state. */
  boolean isBlockedByRefusal() {
    return false;
  }

  @Override
  public final Integer call() throws IOException {
    ServerConfig config = ServerConfig.read(getConfigFile(), Map.of());
    try (DataDirectory directory = DataDirectory.openForRecovery(config)) {
      checkPeers(config, config.getMembers());
      String message;
      try {
        message = execute(config, directory);
      } finally {
        PrivateFiles.adoptFilesOfRoot(directory.getPath());
      }
      output.printResult(new Result(message), () -> message);
      return ExitCode.SUCCESS.getCode();
    }
  }

  final Path getConfigFile() {
    return Files.isDirectory(configPath) ? configPath.resolve(ServerConfig.FILE_NAME) : configPath;
  }

  /** Refuses the command if one of {@code members} blocks it. */
  final void checkPeers(ServerConfig config, List<Member> members) {
    var credentials =
        ConnectionOptions.loadCredentials(config.findCertificateDirectory().orElse(null));
    NavigableMap<Integer, String> refusalsByMemberId = new ConcurrentSkipListMap<>();
    for (ServerStatus peer :
        ServerStatus.fetchAll(
                members,
                config.get(Settings.DATABASE_ID),
                address ->
                    ControlClient.connect(
                        address,
                        config.get(Settings.DATABASE_ID),
                        config.getClusterId(),
                        credentials,
                        STATUS_TIMEOUT),
                (member, failure) -> {
                  if (failure.isAccessRefused() && member.id() != config.getSelf().id()) {
                    refusalsByMemberId.put(member.id(), failure.getMessage());
                  }
                })
            .values()) {
      if (isBlockedBy(peer)) {
        throw new CommandException(
            ExitCode.IN_USE,
            peer.serving()
                ? "Server %s is serving, so the cluster has a majority; start this server normally"
                    .formatted(peer.memberId())
                : "Server %s is running, at TID %s; stop every server first"
                    .formatted(peer.memberId(), peer.lastTid()));
      }
    }
    Map.Entry<Integer, String> refusal = refusalsByMemberId.firstEntry();
    if (refusal != null && isBlockedByRefusal()) {
      throw new CommandException(
          ExitCode.IN_USE,
          ("Server %s may be running, but its state is unknown (%s). Correct that and start this"
                  + " server normally, or stop the process at that address first")
              .formatted(refusal.getKey(), refusal.getValue()));
    }
  }
}
