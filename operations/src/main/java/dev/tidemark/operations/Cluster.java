package dev.tidemark.operations;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.transport.ControlClient;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.command.ConnectionOptions;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running cluster as the data commands use it: a client, and control connections. */
public final class Cluster implements AutoCloseable {
  private static final long CACHE_BYTES = 32L << 20;

  private final ConnectionOptions options;
  private final TidemarkClient client;

  public Cluster(ConnectionOptions options, String commandName) {
    this.options = options;
    this.client =
        configureClient(options)
            .name("tidemark " + commandName)
            .inMemoryCache()
            .cacheSizeBytes(CACHE_BYTES)
            .connect();
  }

  /** Returns a builder with the addresses, certificates and timeout of {@code options}. */
  public static TidemarkClientBuilder configureClient(ConnectionOptions options) {
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(String.join(",", options.getServers()))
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

  /** Runs {@code call} on the first server that is available for it. */
  public <T> T callAnyServer(Function<ControlClient, T> call) {
    Iterator<String> addresses = options.getServers().iterator();
    while (true) {
      try (ControlClient server = connect(addresses.next())) {
        return call.apply(server);
      } catch (ControlException failure) {
        boolean concernsOneServer =
            failure.getCode() == ErrorCode.UNAVAILABLE
                || failure.getCode() == ErrorCode.DAMAGED_RECORD;
        if (!concernsOneServer || !addresses.hasNext()) {
          throw failure;
        }
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
