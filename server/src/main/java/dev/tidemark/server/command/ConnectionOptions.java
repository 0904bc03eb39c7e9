package dev.tidemark.server.command;

import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.SiteNames;
import dev.tidemark.transport.ServerList;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.tls.TlsCredentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for commands that talk to a running cluster. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class ConnectionOptions {
  @Option(
      names = "--servers",
      paramLabel = "[ID@]HOST:PORT,...",
      defaultValue = "${env:TIDEMARK_SERVERS:-127.0.0.1:7400}",
      description =
          "Client addresses of the servers, after the ID of their database if they are on other hosts and have no certificates. Default: TIDEMARK_SERVERS, or 127.0.0.1:7400.")
  private String servers;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:TIDEMARK_CERTIFICATES}",
      description =
          "Directory with ca.crt, tls.crt and tls.key. Default: TIDEMARK_CERTIFICATES, or no TLS.")
  private @Nullable Path certificates;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "How long a request waits without any part of a reply. Default: 10s.")
  private Duration timeout;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      defaultValue = "${env:TIDEMARK_SITE:-}",
      description = "The site whose servers to prefer. Default: TIDEMARK_SITE, or none.")
  private String site;

  private final ClusterChooser chooser = new ClusterChooser();

  /** Returns the validated addresses. */
  public List<String> getServers() {
    return getServerList().addresses();
  }

  public ServerList getServerList() {
    try {
      return ServerList.parseText(servers);
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(ExitCode.USAGE, "--servers: " + invalid.getMessage(), invalid);
    }
  }

  /** Returns the validated site name, which may be empty. */
  public String getSite() {
    try {
      return SiteNames.parseName(site);
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(ExitCode.USAGE, "--site: " + invalid.getMessage(), invalid);
    }
  }

  public @Nullable Path getCertificates() {
    return certificates;
  }

  public Duration getTimeout() {
    return timeout;
  }

  /**
   * Opens a control connection to one server, which refuses every request unless it belongs to the
   * cluster that {@code --servers} leads to.
   *
   * @throws CommandException if the addresses lead to no single usable cluster
   */
  public ControlClient connect(String address) {
    return connect(address, chooseClusterId());
  }

  /** Returns the cluster to which {@link #connect(String)} binds. */
  public @Nullable UUID chooseClusterId() {
    return chooser.chooseClusterId(this);
  }

  /** Returns how a server of that cluster describes it, or null if no server answers. */
  public @Nullable Identity findClusterIdentity() {
    return chooser.chooseCluster(this);
  }

  /** Opens a control connection to a server of the given cluster. */
  public ControlClient connect(String address, @Nullable UUID clusterId) {
    return ControlClient.connect(
        address, getServerList().databaseId(), clusterId, loadCredentials(certificates), timeout);
  }

  /** Reads a certificate directory, if there is one, and reports a bad one as a usage error. */
  public static @Nullable TlsCredentials loadCredentials(@Nullable Path directory) {
    try {
      return directory == null ? null : TlsCredentials.load(directory);
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(invalid.getMessage()), invalid);
    }
  }
}
