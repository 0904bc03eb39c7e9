package dev.tidemark.server.config;

import dev.tidemark.base.Units;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.socket.PortAccess;
import dev.tidemark.transport.tls.TlsCredentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server's validated configuration: a TOML file, with flags over it. Immutable. */
public final class ServerConfig {
  /** What every collector reports at least for -Xmx256m. */
  private static final long MIN_HEAP_BYTES = 220L << 20;

  /** The default tail fits the smallest heap. */
  private static final int HEAP_BYTES_PER_TAIL_BYTE = 25;

  private static final String DEBIAN_HOST_ADDRESS = "127.0.1.1";

  public static final String FILE_NAME = "tidemark.toml";

  private final Path file;
  private final SettingValues values;
  private final List<Member> members;
  private final Member self;

  /**
   * Reads and validates {@code file}. Relative paths start at its directory.
   *
   * @param overrides values by dotted key, from the command line
   * @throws CommandException naming the key and what is allowed
   */
  public static ServerConfig read(Path file, Map<String, String> overrides) {
    return new ServerConfig(file, ConfigFile.read(file), overrides);
  }

  /** Validates {@code content} as if it were stored in {@code file}. */
  public ServerConfig(Path file, ConfigFile content, Map<String, String> overrides) {
    this.file = file;
    values =
        new SettingValues(Settings.getAll(), file.toString())
            .putAll(content.settings(), file.toString())
            .putAll(overrides, "--set");
    members =
        content.members().stream()
            .map(table -> parseMember(table, file + ": [[members]]"))
            .toList();
    checkUnique("id", members.stream().map(Member::id));
    checkUnique(
        "address",
        members.stream()
            .flatMap(member -> Stream.of(member.clientAddress(), member.peerAddress())));
    int memberId = get(Settings.MEMBER_ID);
    self =
        members.stream()
            .filter(member -> member.id() == memberId)
            .findFirst()
            .orElseThrow(
                () -> createError("no [[members]] table has id = " + memberId + ", the member_id"));
    if (members.stream().noneMatch(Member::voter)) {
      throw createError("at least one [[members]] table must have voter = true");
    }
    get(Settings.DATABASE_ID);
    get(Settings.DATA_DIRECTORY);
  }

  /** Returns the value or default of a key. */
  public <T> T get(Setting<T> setting) {
    return values.get(setting);
  }

  /** Returns the members at the cluster's creation; the replicated log holds later changes. */
  public List<Member> getMembers() {
    return members;
  }

  /** Returns the ID by which peers recognize each other. A first cluster has its database's. */
  public UUID getClusterId() {
    return values.find(Settings.CLUSTER_ID).orElse(get(Settings.DATABASE_ID));
  }

  /** Returns the configured number of event loops, or this server's share of its host's. */
  public int getEventLoopCount() {
    if (values.isSet(Settings.EVENT_LOOPS)) {
      return get(Settings.EVENT_LOOPS);
    }
    long serverCount =
        members.stream().filter(member -> getHost(member).equals(getHost(self))).count();
    return shareEventLoops(Runtime.getRuntime().availableProcessors(), serverCount);
  }

  /** The servers of one host together get a loop for every two cores (journal/speed-0.5.md). */
  static int shareEventLoops(int coreCount, long serverCount) {
    int maxCount = Settings.computeEventLoopCount(coreCount);
    return Math.clamp(Math.ceilDiv(coreCount / 2, serverCount), Math.min(2, maxCount), maxCount);
  }

  private static String getHost(Member member) {
    return Addresses.parse(member.clientAddress()).getHostString();
  }

  public Member getSelf() {
    return self;
  }

  public Path getDataDirectory() {
    return resolvePath(get(Settings.DATA_DIRECTORY));
  }

  /** Returns the file in which release 0.1 recorded the index of the last membership. */
  public Path getMembershipFile() {
    return resolvePath("membership-" + self.id());
  }

  public Optional<Path> findCertificateDirectory() {
    return values.find(Settings.CERTIFICATES).map(this::resolvePath);
  }

  public String getListenAddress() {
    return values.find(Settings.LISTEN).orElseGet(() -> chooseListenAddress(self.clientAddress()));
  }

  public String getPeerListenAddress() {
    return values
        .find(Settings.PEER_LISTEN)
        .orElseGet(() -> chooseListenAddress(self.peerAddress()));
  }

  /**
   * Debian's hosts file maps the machine's own name to 127.0.1.1, which no other host can reach.
   * Only TLS makes it safe to listen on every interface instead.
   */
  private String chooseListenAddress(String ownAddress) {
    if (findCertificateDirectory().isEmpty() || ownAddress.startsWith(DEBIAN_HOST_ADDRESS + ":")) {
      return ownAddress;
    }
    InetSocketAddress resolved = Addresses.resolve(ownAddress);
    return !resolved.isUnresolved()
            && resolved.getAddress().getHostAddress().equals(DEBIAN_HOST_ADDRESS)
        ? "0.0.0.0:" + resolved.getPort()
        : ownAddress;
  }

  public Optional<String> findMetricsAddress() {
    return values.find(Settings.METRICS_LISTEN);
  }

  public List<String> listListenAddresses() {
    return Stream.concat(
            Stream.of(getListenAddress(), getPeerListenAddress()), findMetricsAddress().stream())
        .toList();
  }

  /** Refuses to listen beyond loopback without TLS, unless that was asked for. Looks hosts up. */
  public void checkListenAddresses() {
    boolean loopbackOnly = findCertificateDirectory().isEmpty() && !get(Settings.INSECURE);
    for (String address : listListenAddresses()) {
      InetAddress host = Addresses.resolve(address).getAddress();
      if (host == null) {
        throw createError("cannot listen on " + address + ": unknown host");
      }
      if (loopbackOnly && !host.isLoopbackAddress()) {
        throw createError(
            "without TLS a server listens on loopback only, not on "
                + address
                + "; set "
                + Settings.CERTIFICATES.name()
                + ", or give --insecure to let anyone on the network read and write");
      }
    }
  }

  /** Refuses a heap that the buffers of the log and the store would exhaust. */
  public void checkHeap(long heapBytes) {
    if (heapBytes < MIN_HEAP_BYTES) {
      throw createError(
          "the heap of %s is too small for a server; set TIDEMARK_JAVA_OPTIONS=-Xmx256m or more"
              .formatted(Units.formatBytes(heapBytes)));
    }
  }

  public ServerSettings createServerSettings() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ServerSettings(
        get(Settings.HISTORY_RETENTION),
        get(Settings.MAX_SNAPSHOT_AGE),
        get(Settings.PIN_GRACE),
        get(Settings.EXACT_CHANGE_RETENTION),
        get(Settings.SUMMARY_RETENTION),
        ServerSettings.DEFAULTS.commitIdLifetime(),
        get(Settings.VOTE_TIMEOUT),
        get(Settings.RESERVATION_TIMEOUT),
        get(Settings.MAX_FAN_OUT_DELAY),
        get(Settings.CHECKPOINT_INTERVAL),
        get(Settings.CHECKPOINT_SIZE),
        get(Settings.MIN_FREE_SPACE),
        Math.toIntExact(
            Math.min(get(Settings.CHANGE_TAIL_SIZE), heapBytes / HEAP_BYTES_PER_TAIL_BYTE)),
        ServerSettings.DEFAULTS.maxInlineCommitBytes(),
        heapBytes,
        get(Settings.SITE));
  }

  public PortAccess createPortAccess(@Nullable TlsCredentials credentials) {
    return new PortAccess(get(Settings.DATABASE_ID), credentials, get(Settings.INSECURE));
  }

  public LogSettings createLogSettings(
      Path logDirectory,
      ClusterKind kind,
      boolean bootstrap,
      @Nullable TlsCredentials credentials) {
    return new LogSettings(
        logDirectory,
        getClusterId(),
        kind,
        self.id(),
        members,
        Addresses.resolve(getPeerListenAddress()),
        get(Settings.ELECTION_TIMEOUT),
        get(Settings.MARKER_EXPIRY),
        get(Settings.RETAINED_LOG_SIZE),
        bootstrap,
        createPortAccess(credentials));
  }

  private static Member parseMember(Map<String, String> table, String source) {
    SettingValues member =
        new SettingValues(Settings.MEMBER_SETTINGS, source).putAll(table, source);
    return new Member(
        member.get(Settings.ID),
        member.get(Settings.CLIENT_ADDRESS),
        member.get(Settings.PEER_ADDRESS),
        member.get(Settings.VOTER));
  }

  private void checkUnique(String name, Stream<?> candidates) {
    Set<Object> seen = new HashSet<>();
    candidates.forEach(
        value -> {
          if (!seen.add(value)) {
            throw createError("[[members]]: the " + name + " " + value + " appears twice");
          }
        });
  }

  private Path resolvePath(String path) {
    return file.toAbsolutePath().resolveSibling(path).normalize();
  }

  private CommandException createError(String message) {
    return SettingValues.createError(file, message);
  }
}
