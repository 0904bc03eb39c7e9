package dev.tidemark.peers;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.ProcessUsage;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL with synchronous commits. The clients share one pool of connections, as they would
 * behind a transaction pooler, but without that pooler's CPU time and extra round trip.
 *
 * <p>An attempt runs on a platform thread, which blocks in its socket. A virtual thread would be
 * woken through the JDK's poller after every load.
 */
final class PostgresqlDriver implements Driver {
  private static final List<String> DEFAULT_SETTINGS =
      List.of(
          "listen_addresses=127.0.0.1",
          "unix_socket_directories=",
          "max_connections=500",
          "shared_buffers=8GB",
          "wal_buffers=64MB",
          // No checkpoint, and so no full-page write, happens while a run lasts.
          "min_wal_size=4GB",
          "max_wal_size=24GB",
          "checkpoint_timeout=1h",
          "default_toast_compression=lz4",
          "default_transaction_isolation=repeatable read",
          "plan_cache_mode=force_generic_plan",
          "jit=off",
          "log_min_messages=fatal",
          // Index lookups in the order of each statement's OID array.
          "enable_seqscan=off",
          "enable_bitmapscan=off",
          "enable_hashjoin=off",
          "enable_mergejoin=off");

  /** Free space in each page lets an update leave the index alone. */
  private static final String SCHEMA =
      """
      CREATE TABLE objects (oid bigint PRIMARY KEY, payload bytea STORAGE MAIN)
        WITH (fillfactor = 70, toast_tuple_target = 8160);
      INSERT INTO objects VALUES (0, NULL)
      """;

  private final PeerServer server;
  private final BlockingQueue<PostgresqlSession> pool;

  /** One thread for each connection. The generator's limit on transactions bounds the queue. */
  private final ExecutorService executor;

  PostgresqlDriver(PeerServer server, Map<String, String> overrides, int poolSize)
      throws IOException, InterruptedException {
    this.server = server;
    String port = Integer.toString(server.getPort());
    server.runCommand(List.of("initdb", "-D", "data", "-U", "postgres", "--no-locale"));
    List<String> command = new ArrayList<>(List.of("postgres", "-D", "data", "-p", port));
    DEFAULT_SETTINGS.forEach(setting -> command.add("--" + setting));
    overrides.forEach((key, value) -> command.add("--" + key + "=" + value));
    server.startServer(command, List.of("pg_isready", "-h", "127.0.0.1", "-p", port));
    String url =
        "jdbc:postgresql://127.0.0.1:%s/postgres?user=postgres&prepareThreshold=1".formatted(port);
    pool = new ArrayBlockingQueue<>(poolSize);
    executor =
        Executors.newFixedThreadPool(
            poolSize, Thread.ofPlatform().name("postgresql-", 0).daemon().factory());
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute(SCHEMA);
      while (pool.remainingCapacity() > 0) {
        pool.add(new PostgresqlSession(DriverManager.getConnection(url)));
      }
    } catch (SQLException e) {
      throw new IOException("Cannot set up the database at " + url, e);
    }
  }

  @Override
  public DriverClient connect(String name, long cacheBytes) {
    return new Client();
  }

  @Override
  public boolean hasTransactionIds() {
    return false;
  }

  @Override
  public List<ProcessUsage> getServerUsage() {
    return List.of(server.getUsage());
  }

  private void releaseSession(PostgresqlSession session) {
    try {
      session.endTransaction();
    } finally {
      pool.add(session);
    }
  }

  private final class Client extends PeerClient {
    @Override
    long runAttempt(Set<Long> contendedOids, ToLongFunction<Attempt> action) {
      return CompletableFuture.supplyAsync(
              () -> {
                PostgresqlSession session = pool.remove();
                try {
                  return action.applyAsLong(new PooledAttempt(session, contendedOids));
                } finally {
                  releaseSession(session);
                }
              },
              executor)
          .join();
    }

    @Override
    public CacheCounts getCacheCounts() {
      return CacheCounts.ZERO;
    }

    @Override
    public void close() {}
  }

  /**
   * A retry locks its rows before it takes its snapshot, so that a re-index is not starved. The
   * rows are locked in OID order by every writer.
   */
  private static final class PooledAttempt extends PeerClient.Attempt {
    private final PostgresqlSession session;
    private Set<Long> oidsToLock;

    PooledAttempt(PostgresqlSession session, Set<Long> contendedOids) {
      this.session = session;
      oidsToLock = contendedOids;
    }

    @Override
    public List<byte @Nullable []> loadAll(long[] oids) {
      while (!oidsToLock.isEmpty() && !session.tryLockRows(oidsToLock)) {
        session.endTransaction();
      }
      oidsToLock = Set.of();
      return session.loadRows(oids);
    }

    @Override
    long commit() {
      return session.commitWrites(creates, updates);
    }
  }
}
