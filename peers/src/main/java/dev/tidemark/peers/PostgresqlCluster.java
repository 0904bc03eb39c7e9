package dev.tidemark.peers;

import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.benchmark.setup.PageCacheLimit;
import dev.tidemark.benchmark.setup.WorkDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL primary, set up for the {@code publishing} workload, and its standbys. A commit
 * waits until a majority of all servers has synced it, as in Tidemark.
 */
final class PostgresqlCluster implements AutoCloseable {
  private static final int WAL_SEGMENT_MEBIBYTES = 64;
  private static final List<String> DEFAULT_SETTINGS =
      List.of(
          "listen_addresses=127.0.0.1",
          "unix_socket_directories=",
          "max_connections=500",
          "shared_buffers=10GB",
          "effective_cache_size=64GB",
          "work_mem=32MB",
          "maintenance_work_mem=2GB",
          "max_parallel_maintenance_workers=7",
          "max_parallel_workers_per_gather=0",
          "wal_buffers=64MB",
          "wal_compression=lz4",
          "min_wal_size=10GB",
          "max_wal_size=10GB",
          "checkpoint_timeout=15min",
          "default_toast_compression=lz4",
          "plan_cache_mode=force_generic_plan",
          "jit=off",
          "random_page_cost=1.1",
          "enable_seqscan=off",
          "autovacuum_naptime=10s",
          "autovacuum_vacuum_cost_limit=2000");

  /** A million articles take 20 GB, so this is half of a cold server's caches. */
  private static final String COLD_SETTING = "shared_buffers=1GB";

  private final WorkDirectory work;
  private final boolean cold;
  private final Map<String, String> overrides;
  private final @Nullable Path preloadedLibrary;
  private final List<PeerServer> servers = new ArrayList<>();
  private final List<PageCacheLimit> pageCacheLimits = new ArrayList<>();

  PostgresqlCluster(
      WorkDirectory work,
      boolean cold,
      Map<String, String> overrides,
      @Nullable Path preloadedLibrary) {
    this.work = work;
    this.cold = cold;
    this.overrides = overrides;
    this.preloadedLibrary = preloadedLibrary;
  }

  /** Creates and starts the primary, and returns its port. */
  int startPrimary() throws IOException, InterruptedException {
    startServer(
        List.of(
            "initdb",
            "-D",
            "data",
            "-U",
            "postgres",
            "--no-locale",
            "--no-data-checksums",
            "--wal-segsize=" + WAL_SEGMENT_MEBIBYTES),
        List.of());
    return servers.getFirst().getPort();
  }

  /**
   * Fills the WAL directory, so that commits overwrite recycled segments as on a long-lived server.
   */
  void allocateWal(PublishingConnection primary) throws SQLException {
    long segmentCount =
        primary.queryLong("SELECT setting::bigint FROM pg_settings WHERE name = 'min_wal_size'")
            / WAL_SEGMENT_MEBIBYTES;
    for (long count = primary.queryLong("SELECT count(*) FROM pg_ls_waldir()");
        count < segmentCount;
        count++) {
      primary.executeSql("SELECT pg_logical_emit_message(false, 'padding', ''), pg_switch_wal()");
    }
    primary.executeSql("CHECKPOINT");
  }

  /** Copies the primary, and returns once its commits wait for the standbys. */
  void startStandbys(PublishingConnection primary, int standbyCount)
      throws IOException, InterruptedException, SQLException {
    if (standbyCount == 0) {
      return;
    }
    String port = Integer.toString(servers.getFirst().getPort());
    for (int index = 0; index < standbyCount; index++) {
      startServer(
          List.of(
              "pg_basebackup",
              "-D",
              "data",
              "-h",
              "127.0.0.1",
              "-p",
              port,
              "-U",
              "postgres",
              "--write-recovery-conf",
              "--checkpoint=fast",
              "--create-slot",
              "--slot=standby_" + index),
          // A new standby has no segments to recycle.
          List.of("--wal_init_zero=off"));
    }
    primary.executeSql(
        "ALTER SYSTEM SET synchronous_standby_names = 'ANY %s (*)'"
            .formatted((standbyCount + 1) / 2));
    primary.executeSql("SELECT pg_reload_conf()");
    primary.executeSql(
        """
        DO $$ BEGIN
          FOR attempt IN 1..600 LOOP
            PERFORM pg_sleep(0.1), pg_stat_clear_snapshot();
            IF (SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum') = STANDBY_COUNT THEN
              RETURN;
            END IF;
          END LOOP;
          RAISE 'The standbys did not become synchronous within 60 s';
        END $$
        """
            .replace("STANDBY_COUNT", Integer.toString(standbyCount)));
  }

  /** Limits the buffers and page cache of each cold server to a tenth of the database. */
  void limitCaches(Consumer<String> log) {
    if (!cold) {
      return;
    }
    try (PublishingConnection primary = new PublishingConnection(servers.getFirst().getPort())) {
      long pageCacheBytes =
          PageCacheLimit.computePageCacheBytes(
              primary.queryLong("SELECT pg_database_size('postgres')"),
              primary.queryLong("SELECT pg_size_bytes(current_setting('shared_buffers'))"),
              log);
      pageCacheLimits.forEach(limit -> limit.enforce(pageCacheBytes));
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot read the size of the database", e);
    }
  }

  List<ProcessUsage> getUsage() {
    return servers.stream().map(PeerServer::getUsage).toList();
  }

  @Override
  public void close() {
    servers.forEach(PeerServer::close);
  }

  private void startServer(List<String> creationCommand, List<String> arguments)
      throws IOException, InterruptedException {
    Path directory = work.resolve("server-" + servers.size());
    PeerServer server = new PeerServer(directory, null);
    servers.add(server);
    server.runCommand(creationCommand);
    List<String> command = new ArrayList<>();
    if (preloadedLibrary != null) {
      // The server's user may be unable to read the original.
      Path copy = Files.copy(preloadedLibrary, directory.resolve("preload.so"));
      Files.setOwner(copy, Files.getOwner(directory));
      command.addAll(List.of("env", "LD_PRELOAD=" + copy));
    }
    String port = Integer.toString(server.getPort());
    command.addAll(List.of("postgres", "-D", "data", "-p", port));
    DEFAULT_SETTINGS.forEach(setting -> command.add("--" + setting));
    if (cold) {
      command.add("--" + COLD_SETTING);
    }
    command.addAll(arguments);
    overrides.forEach((key, value) -> command.add("--" + key + "=" + value));
    server.startServer(command, List.of("pg_isready", "-h", "127.0.0.1", "-p", port));
    if (cold) {
      pageCacheLimits.add(work.createPageCacheLimit(server.getProcess()));
    }
  }
}
