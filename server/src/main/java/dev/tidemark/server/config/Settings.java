package dev.tidemark.server.config;

import dev.tidemark.protocol.SiteNames;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.server.context.ServerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Every key of the configuration file. docs/configuration.md describes each. */
public final class Settings {
  private static final List<Setting<?>> ALL = new ArrayList<>();
  private static final ServerSettings CORE = ServerSettings.DEFAULTS;
  private static final int MAX_MEMBER_ID = 9999;

  public static final Setting<UUID> DATABASE_ID = register(Setting.createUuid("database_id"));
  public static final Setting<Integer> MEMBER_ID =
      register(Setting.createInteger("member_id", null, 0, MAX_MEMBER_ID));
  public static final Setting<String> DATA_DIRECTORY =
      register(Setting.createText("data_directory"));

  public static final Setting<String> SITE =
      register(new Setting<>("site", String.class, SiteNames::parseName, ""));

  public static final Setting<String> LISTEN = register(Setting.createAddress("network.listen"));
  public static final Setting<String> PEER_LISTEN =
      register(Setting.createAddress("network.peer_listen"));
  public static final Setting<String> METRICS_LISTEN =
      register(Setting.createAddress("network.metrics_listen"));
  public static final Setting<String> CERTIFICATES =
      register(Setting.createText("network.certificates"));
  public static final Setting<Boolean> INSECURE =
      register(Setting.createBoolean("network.insecure", false));
  public static final Setting<Integer> EVENT_LOOPS =
      register(
          Setting.createInteger(
              "network.event_loops",
              computeEventLoopCount(Runtime.getRuntime().availableProcessors()),
              1,
              256));
  public static final Setting<Integer> MAX_CONNECTIONS =
      register(Setting.createInteger("network.max_connections", 10_000, 16, 1_000_000));
  public static final Setting<Duration> MAX_FAN_OUT_DELAY =
      register(
          Setting.createDuration(
              "network.max_fan_out_delay", CORE.maxFanOutDelay(), "0s", "500ms"));

  public static final Setting<Integer> LOAD_THREADS =
      register(Setting.createInteger("storage.load_threads", 32, 1, 1024));
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      register(
          Setting.createDuration(
              "storage.checkpoint_interval", CORE.checkpointInterval(), "100ms", "1h"));
  public static final Setting<Long> CHECKPOINT_SIZE =
      register(
          Setting.createSize("storage.checkpoint_size", CORE.checkpointBytes(), "1MiB", "1TiB"));
  public static final Setting<Long> MIN_FREE_SPACE =
      register(Setting.createSize("storage.min_free_space", CORE.minFreeBytes(), "0B", "1024TiB"));

  public static final Setting<Long> SCRUB_RATE =
      register(Setting.createSize("storage.scrub_rate", 8L << 20, "0B", "1TiB"));
  public static final Setting<Duration> SCRUB_INTERVAL =
      register(Setting.createDuration("storage.scrub_interval", Duration.ofDays(7), "1s", "3650d"));
  public static final Setting<Duration> HISTORY_RETENTION =
      register(Setting.createDuration("history.retention", CORE.historyRetention(), "0s", "3650d"));
  public static final Setting<Duration> MAX_SNAPSHOT_AGE =
      register(
          Setting.createDuration("history.max_snapshot_age", CORE.maxSnapshotAge(), "1s", "3650d"));
  public static final Setting<Duration> PIN_GRACE =
      register(Setting.createDuration("history.pin_grace", CORE.pinGrace(), "1s", "1h"));

  public static final Setting<Duration> EXACT_CHANGE_RETENTION =
      register(
          Setting.createDuration(
              "changes.exact_retention", CORE.exactChangeRetention(), "1s", "3650d"));
  public static final Setting<Duration> SUMMARY_RETENTION =
      register(
          Setting.createDuration(
              "changes.summary_retention", CORE.summaryRetention(), "1s", "3650d"));
  public static final Setting<Long> CHANGE_TAIL_SIZE =
      register(Setting.createSize("changes.tail_size", CORE.changeTailBytes(), "64KiB", "1GiB"));
  public static final Setting<Integer> CATCH_UP_THREADS =
      register(Setting.createInteger("changes.catch_up_threads", 2, 1, 64));

  public static final Setting<Duration> VOTE_TIMEOUT =
      register(Setting.createDuration("commit.vote_timeout", CORE.voteTimeout(), "10ms", "1m"));
  public static final Setting<Duration> RESERVATION_TIMEOUT =
      register(
          Setting.createDuration(
              "commit.reservation_timeout", CORE.reservationTimeout(), "1ms", "1m"));

  public static final Setting<UUID> CLUSTER_ID =
      register(Setting.createUuid("replication.cluster_id"));
  public static final Setting<SupersededServers> SUPERSEDED_SERVERS =
      register(
          new Setting<>(
              "replication.superseded_servers",
              SupersededServers.class,
              SupersededServers::parseSetting,
              SupersededServers.NONE));
  public static final Setting<Duration> ELECTION_TIMEOUT =
      register(
          Setting.createDuration(
              "replication.election_timeout", LogSettings.DEFAULT_ELECTION_TIMEOUT, "50ms", "1m"));

  /** The default is the maximum, because a forced recovery cannot ask the members that are down. */
  public static final Setting<Duration> MARKER_EXPIRY =
      register(
          Setting.createDuration(
              "replication.marker_expiry", LogSettings.DEFAULT_MARKER_EXPIRY, "1s", "60s"));

  public static final Setting<Long> RETAINED_LOG_SIZE =
      register(
          Setting.createSize(
              "replication.retained_size", LogSettings.DEFAULT_RETAINED_BYTES, "0B", "1024TiB"));

  public static final Setting<Long> COPY_RATE =
      register(Setting.createSize("replication.copy_rate", 1L << 40, "1MiB", "1TiB"));

  public static final Setting<Long> COPY_HISTORY_SIZE =
      register(Setting.createSize("replication.copy_history_size", 1L << 30, "0B", "1024TiB"));

  // The keys of each [[members]] table.
  static final Setting<Integer> ID = Setting.createInteger("id", null, 0, MAX_MEMBER_ID);
  static final Setting<String> CLIENT_ADDRESS = Setting.createAddress("client_address");
  static final Setting<String> PEER_ADDRESS = Setting.createAddress("peer_address");
  static final Setting<Boolean> VOTER = Setting.createBoolean("voter", true);
  static final List<Setting<?>> MEMBER_SETTINGS = List.of(ID, CLIENT_ADDRESS, PEER_ADDRESS, VOTER);

  private Settings() {}

  public static List<Setting<?>> getAll() {
    return List.copyOf(ALL);
  }

  /** The loops do most of a server's work, so a small machine gives them half of its cores. */
  static int computeEventLoopCount(int coreCount) {
    return Math.clamp(coreCount / 4, Math.clamp(coreCount / 2, 1, 4), 16);
  }

  private static <T> Setting<T> register(Setting<T> setting) {
    ALL.add(setting);
    return setting;
  }
}
