package dev.tidemark.operations;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Failures;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running cluster as the data commands use it: a client, and control connections. */
public final class Cluster implements AutoCloseable {
  private static final long CACHE_BYTES = 32L << 20;

  /**
   * The refusals that every server would repeat. Any other concerns only the server that gave it.
   */
  private static final Set<ErrorCode> CLUSTER_WIDE_CODES =
      Set.of(ErrorCode.INVALID_REQUEST, ErrorCode.PERMISSION_DENIED);

  private final ConnectionOptions options;
  private final TidemarkClient client;
  private volatile String preferredAddress;

  public Cluster(ConnectionOptions options, String commandName) {
    this.options = options;
    this.client =
        configureClient(options)
            .name("tidemark " + commandName)
            .inMemoryCache()
            .cacheSizeBytes(CACHE_BYTES)
            .connect();
    String attachedAddress = client.getStatistics().serverAddress();
    preferredAddress =
        !options.getSite().isEmpty() && options.getServers().contains(attachedAddress)
            ? attachedAddress
            : options.getServers().getFirst();
  }

  /** Returns a builder with the addresses, certificates and timeout of {@code options}. */
  public static TidemarkClientBuilder configureClient(ConnectionOptions options) {
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(options.getServerList().formatText())
            .site(options.getSite())
            .unavailableTimeout(options.getTimeout());
    Path certificates = options.getCertificates();
    return certificates == null ? builder : builder.certificates(certificates);
  }

  public TidemarkClient getClient() {
    return client;
  }

  /** Opens a control connection that only a server of the client's cluster answers. */
  public ControlClient connect(String address) {
    return options.connect(address, client.getClusterIdentity().clusterId());
  }

  /**
   * Returns the given addresses, and those in use. The client learns of new members, so its server
   * remains once all given ones have been replaced.
   */
  public List<String> listAddresses() {
    Set<String> addresses = new LinkedHashSet<>(options.getServers());
    addresses.add(preferredAddress);
    addresses.add(client.getStatistics().serverAddress());
    addresses.remove("");
    return List.copyOf(addresses);
  }

  /** Opens a channel to the server at {@code address}. */
  public ServerChannel openChannel(String address) {
    return new ServerChannel(() -> connect(address), options.getTimeout());
  }

  /** Opens a channel each of whose connections goes to a server that is current. */
  public ServerChannel openChannelToAnyServer() {
    return new ServerChannel(
        () -> {
          var _ = locate(null, client.getLastTid());
          return connect(preferredAddress);
        },
        options.getTimeout());
  }

  /** Pins a snapshot that includes every commit saved before this call. */
  public ReadTransaction pinLatest() {
    return client.beginLatest();
  }

  /** Begins a transaction at {@code tid} whose loads do not enter the cache. */
  public ReadTransaction beginScan(long tid) {
    ReadTransaction transaction = client.beginAt(tid);
    transaction.setCacheAdmission(false);
    return transaction;
  }

  /** See {@link HistoryCommands#locate}. */
  public HistoryCommands.Location locate(@Nullable HistoryPosition earlier, long tid) {
    return callAnyServer(server -> HistoryCommands.locate(server, earlier, tid));
  }

  /** See {@link HistoryCommands#findTidBefore}. */
  public OptionalLong findTidBefore(Duration age) {
    return callAnyServer(server -> HistoryCommands.findTidBefore(server, client.getLastTid(), age));
  }

  /**
   * Runs {@code call} on one server after another until it succeeds, starting with the server of
   * the last success. If all fail, the result is transient if any of their failures is, unless one
   * reports history that has expired: a server that returns would discard it too.
   */
  public <T> T callAnyServer(Function<ControlClient, T> call) {
    String firstAddress = preferredAddress;
    List<String> addresses = listAddresses();
    int firstIndex = Math.max(0, addresses.indexOf(firstAddress));
    ErrorCode code = null;
    Set<String> reasons = new LinkedHashSet<>();
    for (int offset = 0; offset < addresses.size(); offset++) {
      int index = (firstIndex + offset) % addresses.size();
      try (ControlClient server = connect(addresses.get(index))) {
        T result = call.apply(server);
        preferredAddress = addresses.get(index);
        return result;
      } catch (ControlException failure) {
        if (CLUSTER_WIDE_CODES.contains(failure.getCode())) {
          throw failure;
        }
        code = code == null ? failure.getCode() : selectCode(code, failure.getCode());
        reasons.add(String.valueOf(failure.getMessage()));
      }
    }
    throw new ControlException(Objects.requireNonNull(code), String.join("; ", reasons));
  }

  private static ErrorCode selectCode(ErrorCode earlier, ErrorCode later) {
    if (earlier == ErrorCode.SNAPSHOT_TOO_OLD || later == ErrorCode.SNAPSHOT_TOO_OLD) {
      return ErrorCode.SNAPSHOT_TOO_OLD;
    }
    return isTransient(earlier) ? earlier : later;
  }

  /** Returns whether a call that failed with {@code code} may succeed later. */
  public static boolean isTransient(ErrorCode code) {
    return Failures.getExitCode(code) == ExitCode.UNAVAILABLE;
  }

  @Override
  public void close() {
    client.close();
  }
}
