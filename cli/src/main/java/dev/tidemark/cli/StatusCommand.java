package dev.tidemark.cli;

import dev.tidemark.base.Units;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Table;
import dev.tidemark.server.command.Text;
import dev.tidemark.server.session.ClientRates;
import dev.tidemark.server.status.CopyStatus;
import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows a running cluster. */
@Command(
    name = "status",
    description =
        "Show the servers' roles, lag, disks and versions, and the clients. Exits with 3 if there is no primary.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class StatusCommand implements Callable<Integer> {
  private static final int DEFAULT_CLIENT_ROWS = 20;

  /** The column by which clients are listed, in descending order. */
  enum ClientOrder {
    LAG,
    SNAPSHOT,
    READS,
    COMMITS,
    CONFLICTS,
    BYTES;

    double getValue(ClusterStatus.Client client) {
      ClientRates rates = client.ratesPerSecond();
      return switch (this) {
        case LAG -> (double) client.lagMillis();
        case SNAPSHOT -> (double) client.snapshotAgeMillis();
        case READS -> rates.reads();
        case COMMITS -> rates.commits();
        case CONFLICTS -> rates.conflicts();
        case BYTES -> rates.receivedBytes() + rates.sentBytes();
      };
    }
  }

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(names = "--conflicts", description = "Show the most contended objects instead.")
  private boolean conflicts;

  @Option(
      names = "--all-clients",
      description = "List every client, not only the first 20. JSON always does.")
  private boolean allClients;

  @Option(
      names = "--sort",
      paramLabel = "COLUMN",
      description =
          "Sort the table of clients by lag, snapshot, reads, commits, conflicts or bytes. Default: lag.")
  private ClientOrder order = ClientOrder.LAG;

  @Override
  public Integer call() {
    ClusterStatus status = ClusterStatus.fetch(connection);
    if (!conflicts) {
      output.printResult(status, () -> formatStatus(status));
    }
    if (status.primary() == null) {
      throw status.createMissingPrimaryError();
    }
    if (conflicts) {
      try (ControlClient primary = connection.connect(status.primary());
          Cluster cluster = new Cluster(connection, "status")) {
        ConflictReport report = ConflictReport.fetch(primary, cluster.getClient());
        output.printResult(report, report::formatText);
      }
    }
    return ExitCode.SUCCESS.getCode();
  }

  private static String formatTid(long tid) {
    return tid < Tids.MIN_CLOCK_TID
        ? Long.toString(tid)
        : "%s (%s)".formatted(tid, Tids.toInstant(tid).truncatedTo(ChronoUnit.SECONDS));
  }

  private String formatStatus(ClusterStatus status) {
    List<String> sections = new ArrayList<>();
    sections.add(
        "%s; last transaction %s; format level %s"
            .formatted(describeHealth(status), formatTid(status.lastTid()), status.formatLevel()));
    sections.add(formatServers(status.servers()));
    if (status.servers().stream()
        .anyMatch(server -> !server.site().isEmpty() || server.lag() != null)) {
      sections.add(formatSites(status));
    }
    for (ClusterStatus.Server server : status.servers()) {
      CopyStatus copy = server.status() == null ? null : server.status().copy();
      if (copy != null) {
        sections.add(
            "Server %s copies the store of server %s: %s"
                .formatted(server.memberId(), copy.sourceId(), copy.progress().formatText()));
      }
    }
    List<ServerStatus> statuses =
        status.servers().stream().flatMap(server -> Stream.ofNullable(server.status())).toList();
    for (ServerStatus server : statuses) {
      if (server.lacksDiskSpace()) {
        sections.add(
            "Server %s has less than storage.min_free_space, so it counts as having no room for commits"
                .formatted(server.memberId()));
      }
      if (server.hasOnlyCopyOfHistory(statuses)) {
        sections.add(
            "Server %s is the only running member with the oldest history; keep its data"
                .formatted(server.memberId()));
      }
    }
    status.servers().stream()
        .flatMap(server -> Stream.ofNullable(server.error()))
        .map(Text::escape)
        .forEach(sections::add);
    if (!status.clients().isEmpty()) {
      sections.add(formatClients(status.clients()));
    }
    return String.join("\n\n", sections);
  }

  private static String describeHealth(ClusterStatus status) {
    if (status.healthy()) {
      return "Healthy";
    }
    return status.findRefusal() == null ? "Degraded" : "Unknown health";
  }

  private static String formatServers(List<ClusterStatus.Server> servers) {
    Table table =
        new Table(
            "ADDRESS",
            "ROLE",
            "ID",
            "STATE",
            "LAG (ENTRIES)",
            "CLIENTS",
            "STORE",
            "HISTORY",
            "DISK FREE",
            "UPTIME",
            "VERSION");
    for (ClusterStatus.Server server : servers) {
      ServerStatus status = server.status();
      if (status == null) {
        table.addRow(
            server.address(),
            server.role(),
            server.memberId(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
      } else {
        table.addRow(
            server.address(),
            server.role(),
            status.memberId(),
            describeState(status),
            server.lagEntries(),
            status.clientCount(),
            Units.formatBytes(status.storeBytes()),
            Units.formatBytes(status.historyBytes())
                + ", "
                + Units.formatDuration(Duration.ofSeconds(status.historySeconds())),
            Units.formatBytes(status.freeDiskBytes()),
            Units.formatDuration(Duration.ofSeconds(status.uptimeSeconds())),
            status.maxFormatLevel() > status.formatLevel()
                ? "%s (up to level %s)".formatted(status.version(), status.maxFormatLevel())
                : status.version());
      }
    }
    return table.toString();
  }

  private static String formatSites(ClusterStatus status) {
    Table table = new Table("SITE", "ADDRESS", "ROLE", "LAG (COMMITS)", "LAG (TIME)");
    for (ClusterStatus.Server server :
        status.servers().stream()
            .sorted(Comparator.comparing(ClusterStatus.Server::site))
            .toList()) {
      MemberLag lag = server.lag();
      Long lagMillis = lag == null ? null : lag.lagMillis();
      table.addRow(
          server.site().isEmpty() ? null : server.site(),
          server.address(),
          server.role(),
          lag == null ? null : lag.lagCommits(),
          lagMillis == null ? null : Units.formatDuration(Duration.ofMillis(lagMillis)));
    }
    StringBuilder text = new StringBuilder(table.toString());
    for (String site : status.criticalSites()) {
      text.append("\nSite ")
          .append(Text.escape(site))
          .append(
              " holds a majority or half of the voters. Its loss stops the cluster until 'tidemark member recover'.");
    }
    return text.toString();
  }

  private static String describeState(ServerStatus status) {
    if (status.copy() != null) {
      return "copying";
    }
    if (status.draining()) {
      return "draining";
    }
    if (!status.verified()) {
      return "rejoining";
    }
    if (!status.serving()) {
      return "waiting";
    }
    return status.degraded() ? "degraded" : "serving";
  }

  private String formatClients(List<ClusterStatus.Client> clients) {
    int rowCount = allClients ? clients.size() : Math.min(clients.size(), DEFAULT_CLIENT_ROWS);
    Table table =
        new Table(
            "CLIENT",
            "ADDRESS",
            "SITE",
            "SERVER",
            "LAG",
            "OLDEST SNAPSHOT",
            "SNAPSHOT AGE",
            "READS/S",
            "COMMITS/S",
            "CONFLICTS/S",
            "UPLOAD/S",
            "DOWNLOAD/S",
            "VERSION");
    for (ClusterStatus.Client client :
        clients.stream()
            .sorted(Comparator.comparingDouble(order::getValue).reversed())
            .limit(rowCount)
            .toList()) {
      ClientRates rates = client.ratesPerSecond();
      table.addRow(
          client.name(),
          client.address(),
          client.site().isEmpty() ? null : client.site(),
          client.server(),
          Units.formatDuration(Duration.ofMillis(client.lagMillis())),
          client.oldestSnapshotTid(),
          Units.formatDuration(Duration.ofMillis(client.snapshotAgeMillis())),
          formatRate(rates.reads()),
          formatRate(rates.commits()),
          formatRate(rates.conflicts()),
          Units.formatBytes(Math.round(rates.receivedBytes())),
          Units.formatBytes(Math.round(rates.sentBytes())),
          client.version());
    }
    return table
        + (rowCount == clients.size()
            ? ""
            : "\n" + (clients.size() - rowCount) + " more with --all-clients");
  }

  private static String formatRate(double rate) {
    return String.format(Locale.ROOT, "%.1f", rate);
  }
}
