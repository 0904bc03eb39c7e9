package dev.tidemark.server.directory;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Setting;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.config.SupersededServers;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory that {@code tidemark init} fills. Each {@code server-N} is self-contained, and runs
 * in place or copied to its host.
 *
 * <pre>
 * server-N/       tidemark.toml, data/, certificates/; in a local cluster also pid and server.log
 * certificates/   authority/, admin/, write/, read/
 * </pre>
 */
public record ClusterDirectory(Path path) {
  private static final Pattern SERVER_NAME = Pattern.compile("server-(0|[1-9]\\d{0,3})");
  private static final String CERTIFICATES = "certificates";
  private static final List<Role> CLIENT_ROLES = List.of(Role.READ, Role.WRITE, Role.ADMIN);

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public Path getServerDirectory(int memberId) {
    return path.resolve("server-" + memberId);
  }

  public Path getConfigFile(int memberId) {
    return getServerDirectory(memberId).resolve(ServerConfig.FILE_NAME);
  }

  /** Returns where a restore leaves the state from which {@link #initialize} starts the members. */
  public StateDirectory getRestoredState() {
    return new StateDirectory(path.resolve("restored"));
  }

  /** Returns where a restore builds this directory's contents. It exists until all are in place. */
  public Path getRestoreStagingDirectory() {
    return path.resolve(".restoring");
  }

  /** Refuses a directory in which a restore is running, has failed or was interrupted. */
  public void checkNoUnfinishedRestore() {
    if (Files.exists(getRestoreStagingDirectory())) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s holds an unfinished restore; run 'tidemark restore' again, or delete %s to abandon it"
              .formatted(path, getRestoreStagingDirectory()));
    }
  }

  public Path getCertificatesDirectory() {
    return path.resolve(CERTIFICATES);
  }

  public Path getAuthorityDirectory() {
    return getCertificatesDirectory().resolve("authority");
  }

  /** Returns the directories of the authority and the clients that {@link #initialize} creates. */
  List<Path> listCertificateDirectories() {
    return Stream.concat(
            Stream.of(getAuthorityDirectory()),
            CLIENT_ROLES.stream().map(this::getCertificateDirectory))
        .toList();
  }

  /**
   * Returns the data directory of {@code serverDirectory}, or null without a valid configuration.
   */
  public static @Nullable Path findDataDirectory(Path serverDirectory) {
    try {
      return ServerConfig.read(serverDirectory.resolve(ServerConfig.FILE_NAME), Map.of())
          .getDataDirectory();
    } catch (CommandException _) {
      return null;
    }
  }

  /** Returns the certificate directory for clients with {@code role}. */
  public Path getCertificateDirectory(Role role) {
    return getCertificatesDirectory().resolve(Setting.formatChoice(role));
  }

  /** Returns the IDs of the servers that have a directory here, in ascending order. */
  public List<Integer> listMemberIds() throws IOException {
    if (!Files.exists(path)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries
          .map(entry -> SERVER_NAME.matcher(entry.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Integer.valueOf(name.group(1)))
          .sorted()
          .toList();
    }
  }

  /**
   * Creates the founding members of a cluster. Nothing is written unless every configuration is
   * valid, and nothing is ever overwritten.
   *
   * @param settings further values by dotted key, for each member
   * @return the members' configurations
   */
  public List<ServerConfig> initialize(
      UUID databaseId,
      List<Member> members,
      boolean tls,
      Function<Member, Map<String, String>> settings)
      throws IOException {
    return initialize(databaseId, members, tls, null, settings);
  }

  /** With {@code tls}, issues the certificates from {@code authority}, or from a new one. */
  List<ServerConfig> initialize(
      UUID databaseId,
      List<Member> members,
      boolean tls,
      @Nullable CertificateAuthority authority,
      Function<Member, Map<String, String>> settings)
      throws IOException {
    checkNoUnfinishedRestore();
    if (!listMemberIds().isEmpty()) {
      throw new CommandException(
          ExitCode.IN_USE, path + " already holds a cluster; nothing was changed");
    }
    if (!ClusterKind.forFoundingMembers(members).allowsMembers(members)) {
      throw new CommandException(
          ExitCode.USAGE,
          "A cluster is one standalone server or has at least %s voters, but the members are %s"
              .formatted(ClusterKind.MIN_VOTER_COUNT, members));
    }
    StateDirectory restored = getRestoredState();
    Map<String, String> identity = new TreeMap<>();
    identity.put(Settings.DATABASE_ID.name(), databaseId.toString());
    if (Files.exists(restored.path())) {
      ClusterIdentity cluster = restored.readCheckpoint(databaseId).getClusterIdentity();
      identity.put(Settings.DATABASE_ID.name(), cluster.databaseId().toString());
      // The servers of the abandoned history must not take these for members of their log.
      identity.put(Settings.CLUSTER_ID.name(), cluster.clusterId().toString());
    }
    Map<ServerConfig, ConfigFile> files = new LinkedHashMap<>();
    for (Member member : members) {
      ConfigFile file = createConfigFile(identity, member, members, tls, settings.apply(member));
      files.put(new ServerConfig(getConfigFile(member.id()), file, Map.of()), file);
    }
    checkDataDirectories(files.keySet());
    if (!Files.exists(path)) {
      PrivateFiles.createDirectory(path);
    }
    if (tls) {
      issueClientCertificates(
          authority == null
              ? CertificateAuthority.create(getAuthorityDirectory())
              : authority.copyTo(getAuthorityDirectory()));
    }
    for (Map.Entry<ServerConfig, ConfigFile> entry : files.entrySet()) {
      ServerConfig config = entry.getKey();
      PrivateFiles.createDirectory(getServerDirectory(config.getSelf().id()));
      if (tls) {
        issueServerCertificate(new CertificateAuthority(getAuthorityDirectory()), config.getSelf());
      }
      if (Files.exists(restored.path())) {
        copyRestoredState(config);
      }
      DataDirectory.createForBootstrap(config);
      PrivateFiles.writeText(getConfigFile(config.getSelf().id()), entry.getValue().formatToml());
    }
    FileTrees.deleteTree(restored.path());
    return List.copyOf(files.keySet());
  }

  /**
   * Creates the directory of a server that joins the cluster of {@code running}, with the shared
   * settings of the first server here.
   */
  public void createJoiningServer(
      Identity running, Member member, String site, List<Member> members) throws IOException {
    Path templateFile = getConfigFile(listMemberIds().stream().findFirst().orElse(0));
    ServerConfig template = ServerConfig.read(templateFile, Map.of());
    UUID databaseId = running.cluster().databaseId();
    UUID clusterId = running.cluster().clusterId();
    if (!template.get(Settings.DATABASE_ID).equals(databaseId)) {
      throw new CommandException(
          ExitCode.USAGE, path + " does not belong to the running database " + databaseId);
    }
    Map<String, String> settings = new TreeMap<>(ConfigFile.read(templateFile).settings());
    // A recovery in place creates no cluster directory, so its ancestor's remains in use.
    if (ClusterFork.isForkId(clusterId) && running.hasRetired(template.getClusterId())) {
      settings.put(Settings.CLUSTER_ID.name(), clusterId.toString());
      new SupersededServers(running.retiredServers()).writeSetting(settings::put);
    } else if (!template.getClusterId().equals(clusterId)) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s belongs to the cluster %s, not to the running cluster %s; use the directory of the last restore, conversion or recovery"
              .formatted(path, template.getClusterId(), clusterId));
    }
    settings.compute(Settings.SITE.name(), (_, _) -> site.isEmpty() ? null : site);
    boolean tls = template.findCertificateDirectory().isPresent();
    createEmptyServer(
        settings, member, members, tls ? new CertificateAuthority(getAuthorityDirectory()) : null);
  }

  /**
   * Creates a server with an empty data directory, and with the settings of another server apart
   * from its paths and listen addresses. It uses TLS if there is an {@code authority}.
   */
  void createEmptyServer(
      Map<String, String> templateSettings,
      Member member,
      List<Member> members,
      @Nullable CertificateAuthority authority)
      throws IOException {
    ConfigFile file =
        createConfigFile(
            Map.of(), member, members, authority != null, selectSharedSettings(templateSettings));
    ServerConfig config = new ServerConfig(getConfigFile(member.id()), file, Map.of());
    PrivateFiles.createDirectory(getServerDirectory(member.id()));
    if (authority != null) {
      issueServerCertificate(authority, member);
    }
    PrivateFiles.createDirectory(config.getDataDirectory());
    PrivateFiles.writeText(getConfigFile(member.id()), file.formatToml());
  }

  /** Returns the settings in {@code configFile} that also suit a server in another site. */
  static Map<String, String> readSharedSettings(Path configFile) {
    Map<String, String> settings = selectSharedSettings(ConfigFile.read(configFile).settings());
    settings.remove(Settings.SITE.name());
    return settings;
  }

  /** Returns a server's settings apart from its member, paths and listen addresses. */
  private static Map<String, String> selectSharedSettings(Map<String, String> serverSettings) {
    Map<String, String> settings = new TreeMap<>(serverSettings);
    Stream.of(
            Settings.MEMBER_ID,
            Settings.DATA_DIRECTORY,
            Settings.CERTIFICATES,
            Settings.LISTEN,
            Settings.PEER_LISTEN,
            Settings.METRICS_LISTEN)
        .forEach(setting -> settings.remove(setting.name()));
    return settings;
  }

  private static void checkDataDirectories(Set<ServerConfig> configs) throws IOException {
    Set<Path> dataDirectories = new HashSet<>();
    for (ServerConfig config : configs) {
      Path dataDirectory = config.getDataDirectory().normalize();
      if (Files.exists(dataDirectory) && !DataDirectory.isEmpty(dataDirectory)) {
        throw new CommandException(
            ExitCode.IN_USE,
            "The data directory " + dataDirectory + " is not empty; nothing was changed");
      }
      if (!dataDirectories.add(dataDirectory)) {
        throw new CommandException(
            ExitCode.USAGE,
            "Several servers would share the data directory "
                + dataDirectory
                + "; nothing was changed");
      }
    }
  }

  private void copyRestoredState(ServerConfig config) throws IOException {
    PrivateFiles.createDirectory(config.getDataDirectory());
    copyTree(getRestoredState().path(), DataDirectory.getState(config.getDataDirectory()).path());
  }

  static void copyTree(Path source, Path target) throws IOException {
    for (Path file : FileTrees.listFiles(source)) {
      DurableFiles.copyFile(file, target.resolve(source.relativize(file)));
    }
  }

  private ConfigFile createConfigFile(
      Map<String, String> identity,
      Member member,
      List<Member> members,
      boolean tls,
      Map<String, String> settings) {
    Map<String, String> values = new TreeMap<>(identity);
    values.put(Settings.MEMBER_ID.name(), Integer.toString(member.id()));
    values.put(Settings.DATA_DIRECTORY.name(), "data");
    if (tls) {
      values.put(Settings.CERTIFICATES.name(), CERTIFICATES);
    }
    // Constructing a configuration validates the settings.
    var _ =
        new ServerConfig(getConfigFile(member.id()), ConfigFile.create(values, members), settings);

    settings.forEach((name, value) -> values.put(name.strip(), value.strip()));
    return ConfigFile.create(values, members);
  }

  private void issueClientCertificates(CertificateAuthority authority) throws IOException {
    for (Role role : CLIENT_ROLES) {
      authority.issueCertificate(
          getCertificateDirectory(role),
          role,
          Setting.formatChoice(role),
          List.of(),
          getDefaultExpiry());
    }
  }

  private void issueServerCertificate(CertificateAuthority authority, Member member)
      throws IOException {
    List<String> hosts =
        List.of(
            Addresses.parse(member.clientAddress()).getHostString(),
            Addresses.parse(member.peerAddress()).getHostString(),
            "localhost",
            "127.0.0.1");
    authority.issueCertificate(
        getServerDirectory(member.id()).resolve(CERTIFICATES),
        Role.SERVER,
        "server-" + member.id(),
        hosts,
        getDefaultExpiry());
  }

  private static Instant getDefaultExpiry() {
    return Instant.now().plus(CertificateAuthority.DEFAULT_VALIDITY);
  }
}
