package dev.tidemark.server.directory;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.config.SupersededServers;
import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for commands that create a cluster directory. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class NewClusterOptions {
  private static final int PEER_PORT_OFFSET = 100;
  private static final Set<Integer> VOTER_COUNTS = Set.of(1, 3, 4, 5);

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT,...",
      description =
          "Client addresses of one standalone server, or of the 3 to 5 voters of a replicated cluster. Each also uses PORT+100, for replication. Default: 127.0.0.1:7400.")
  private @Nullable String servers;

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "NAME",
      description = "The site of each of --servers, in their order. Default: none.")
  private List<String> sites = List.of();

  @Option(
      names = "--tls",
      description =
          "Issue certificates also for a cluster on loopback. Any other gets them by default.")
  private boolean tls;

  @Option(
      names = "--authority",
      paramLabel = "DIRECTORY",
      description =
          "Issue the certificates from this authority, so that its earlier ones stay valid. Implies --tls. Default: a new authority.")
  private @Nullable Path authority;

  @Option(
      names = "--insecure",
      description =
          "Use no TLS even beyond loopback. Anyone who can connect can read and write everything.")
  private boolean insecure;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Write this key into each configuration. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  /** Creates the founding members that the options describe. */
  public List<ServerConfig> initialize(ClusterDirectory directory, UUID databaseId)
      throws IOException {
    tls |= authority != null;
    if (tls && insecure) {
      throw new CommandException(
          ExitCode.USAGE,
          (authority == null ? "--tls" : "--authority") + " and --insecure exclude each other");
    }
    if (insecure) {
      settings.put(Settings.INSECURE.name(), "true");
    }
    List<Member> members = createMembers();
    boolean loopback =
        members.stream()
            .allMatch(
                member ->
                    member.clientAddress().matches("(localhost|127(\\.\\d+){3}|\\[::1]):\\d+"));
    return directory.initialize(
        databaseId,
        members,
        tls || !(loopback || insecure),
        findAuthority().orElse(null),
        member -> selectSettings(member.id()));
  }

  private Map<String, String> selectSettings(int memberId) {
    Map<String, String> values = new LinkedHashMap<>(settings);
    if (!sites.isEmpty()) {
      values.put(Settings.SITE.name(), sites.get(memberId));
    }
    return values;
  }

  /** Takes over the tuning and the use of TLS from {@code configFile}, unless an option differs. */
  public void inheritSettings(Path configFile) {
    Map<String, String> inherited = ClusterDirectory.readSharedSettings(configFile);
    Stream.of(Settings.DATABASE_ID, Settings.CLUSTER_ID, Settings.INSECURE)
        .forEach(setting -> inherited.remove(setting.name()));
    inherited.forEach(settings::putIfAbsent);
    tls |=
        !insecure && ServerConfig.read(configFile, Map.of()).findCertificateDirectory().isPresent();
  }

  /** Writes {@code superseded} into each configuration, unless {@code --set} has that key. */
  public void setSupersededServers(SupersededServers superseded) {
    superseded.writeSetting(settings::putIfAbsent);
  }

  /**
   * Makes the data directory of a single server independent of where its files are built: relative
   * if {@code isStaged} accepts it, and otherwise absolute. Returns it in the second case.
   */
  @Nullable Path resolveExternalDataDirectory(Path serverDirectory, Predicate<Path> isStaged) {
    Path externalPath = null;
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      if (setting.getKey().strip().equals(Settings.DATA_DIRECTORY.name())
          && createMembers().size() == 1) {
        Path path = serverDirectory.resolve(setting.getValue().strip()).normalize();
        externalPath = isStaged.test(path) ? null : path;
        setting.setValue(
            (externalPath == null ? serverDirectory.relativize(path) : path).toString());
      }
    }
    return externalPath;
  }

  /** Returns whether any of these options was given. */
  public boolean hasOptions() {
    return hasServers() || hasAuthority() || hasSettings();
  }

  /** Returns whether an option other than {@code --servers} and {@code --authority} was given. */
  public boolean hasSettings() {
    return tls || insecure || !sites.isEmpty() || !settings.isEmpty();
  }

  public boolean hasAuthority() {
    return authority != null;
  }

  public Optional<CertificateAuthority> findAuthority() {
    return Optional.ofNullable(authority).map(CertificateAuthority::new);
  }

  /** Replaces the path of {@code --authority}, if given, with the result of {@code resolver}. */
  public void resolveAuthority(UnaryOperator<Path> resolver) {
    authority = authority == null ? null : resolver.apply(authority);
  }

  /** Returns whether {@code --servers} was given. */
  public boolean hasServers() {
    return servers != null;
  }

  /** Refuses a number of servers that a new cluster cannot have. */
  public static void checkVoterCount(int voterCount) {
    if (!VOTER_COUNTS.contains(voterCount)) {
      throw new CommandException(
          ExitCode.USAGE, "--servers: expected 1, 3, 4 or 5 servers, not " + voterCount);
    }
  }

  /** Returns the default address for replication of the server at {@code clientAddress}. */
  public static String derivePeerAddress(String clientAddress) {
    InetSocketAddress client = Addresses.parse(clientAddress);
    if (client.getPort() == 0) {
      throw new IllegalArgumentException("the port of " + clientAddress + " must be above 0");
    }
    return Addresses.format(
        InetSocketAddress.createUnresolved(
            client.getHostString(), client.getPort() + PEER_PORT_OFFSET));
  }

  /** Returns the founding members that {@code --servers} names. */
  public List<Member> createMembers() {
    List<Member> members = new ArrayList<>();
    try {
      for (String address : Addresses.parseList(servers == null ? "127.0.0.1:7400" : servers)) {
        members.add(new Member(members.size(), address, derivePeerAddress(address), true));
      }
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(ExitCode.USAGE, "--servers: " + invalid.getMessage(), invalid);
    }
    checkVoterCount(members.size());
    if (!sites.isEmpty() && sites.size() != members.size()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--sites: expected one name for each of the %s servers, not %s"
              .formatted(members.size(), sites));
    }
    return members;
  }
}
