package dev.tidemark.cli;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.session.ClientRates;
import dev.tidemark.server.session.ClientStatus;
import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the servers of a cluster report at about one moment.
 *
 * @param healthy whether there is a primary and every member serves and is not degraded
 * @param primary the primary's address, or null if none answered
 * @param criticalSites the sites without whose voters there is no majority
 */
record ClusterStatus(
    boolean healthy,
    @Nullable String primary,
    long lastTid,
    int formatLevel,
    List<Server> servers,
    List<String> criticalSites,
    List<Client> clients) {
  private static final String REFUSED_ROLE = "refused";

  /**
   * One server's row.
   *
   * @param role primary, standby, replica, removed, unreachable, or refused if it denies this
   *     command access
   * @param memberId null for an unreachable address that no member has
   * @param lagEntries how many log entries it has applied fewer than the most advanced server
   * @param lag the primary's last measurement, if it takes any
   */
  record Server(
      String address,
      String role,
      @Nullable Integer memberId,
      String site,
      long lagEntries,
      @Nullable MemberLag lag,
      @Nullable ServerStatus status,
      @Nullable String error) {}

  /**
   * One client's row. TIDs are microseconds, so differences between them are times.
   *
   * @param lagMillis how far its watermark is behind its server, as its pings confirm it
   * @param snapshotAgeMillis from its oldest open snapshot to its watermark
   */
  record Client(
      String name,
      String version,
      String site,
      String address,
      String server,
      long watermark,
      long oldestSnapshotTid,
      long lagMillis,
      long snapshotAgeMillis,
      ClientRates ratesPerSecond) {}

  record Answer(
      String address,
      @Nullable ServerStatus status,
      List<Client> clients,
      @Nullable ControlException failure) {}

  /**
   * Asks the given servers, and the other members that those name.
   *
   * @throws CommandException if none answers
   */
  static ClusterStatus fetch(ConnectionOptions connection) {
    List<Answer> answers = new ArrayList<>(askServers(connection, connection.getServers()));
    List<ServerStatus> first = getStatuses(answers);
    if (first.isEmpty()) {
      boolean denied =
          answers.stream()
              .anyMatch(
                  answer ->
                      answer.failure() != null
                          && answer.failure().getCode() == ErrorCode.PERMISSION_DENIED);
      throw new CommandException(
          denied ? ExitCode.PERMISSION_DENIED : ExitCode.UNAVAILABLE,
          "No server answers:\n"
              + String.join("\n", answers.stream().map(ClusterStatus::describeFailure).toList()));
    }
    List<Member> members =
        Collections.max(first, Comparator.comparingLong(ServerStatus::appliedIndex)).members();
    answers.addAll(
        askServers(
            connection,
            members.stream()
                .filter(
                    member -> first.stream().noneMatch(status -> status.memberId() == member.id()))
                .map(Member::clientAddress)
                .filter(address -> !connection.getServers().contains(address))
                .toList()));
    return summarize(answers);
  }

  static ClusterStatus summarize(List<Answer> answers) {
    List<ServerStatus> statuses = getStatuses(answers);
    ServerStatus newest =
        Collections.max(statuses, Comparator.comparingLong(ServerStatus::appliedIndex));
    Map<Integer, MemberLag> lagsByMemberId = new HashMap<>();
    statuses.stream()
        .filter(status -> status.term() == newest.term())
        .flatMap(status -> status.memberLags().stream())
        .forEach(lag -> lagsByMemberId.put(lag.memberId(), lag));
    List<Server> servers =
        answers.stream()
            .map(answer -> describeServer(answer, newest, lagsByMemberId))
            .sorted(Comparator.comparing(Server::address))
            .toList();
    String primary =
        servers.stream()
            .filter(server -> server.role().equals("primary"))
            .map(Server::address)
            .findFirst()
            .orElse(null);
    boolean healthy =
        primary != null
            && newest.members().stream()
                .allMatch(
                    member ->
                        statuses.stream()
                            .anyMatch(
                                status ->
                                    status.memberId() == member.id()
                                        && status.serving()
                                        && !status.degraded()));
    List<Client> clients =
        answers.stream()
            .flatMap(answer -> answer.clients().stream())
            .sorted(
                Comparator.comparingLong(Client::lagMillis)
                    .thenComparingLong(Client::snapshotAgeMillis)
                    .reversed())
            .toList();
    return new ClusterStatus(
        healthy,
        primary,
        newest.lastTid(),
        newest.formatLevel(),
        servers,
        findCriticalSites(servers, newest.members()),
        clients);
  }

  private static List<String> findCriticalSites(List<Server> servers, List<Member> members) {
    List<Integer> voterIds = members.stream().filter(Member::voter).map(Member::id).toList();
    Map<String, Set<Integer>> voterIdsBySite = new TreeMap<>();
    for (Server server : servers) {
      Integer memberId = server.memberId();
      if (memberId != null && voterIds.contains(memberId) && !server.site().isEmpty()) {
        voterIdsBySite.computeIfAbsent(server.site(), _ -> new HashSet<>()).add(memberId);
      }
    }
    voterIdsBySite.values().removeIf(ids -> 2 * ids.size() < voterIds.size());
    return List.copyOf(voterIdsBySite.keySet());
  }

  /**
   * Returns the error of a member that denies this command access, or null. Such a member is
   * running, and may be the primary.
   */
  @Nullable String findRefusal() {
    return servers.stream()
        .filter(server -> server.role().equals(REFUSED_ROLE) && server.memberId() != null)
        .flatMap(server -> Stream.ofNullable(server.error()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the error of a status without a {@link #primary}. */
  CommandException createMissingPrimaryError() {
    String refusal = findRefusal();
    return refusal == null
        ? new CommandException(ExitCode.UNAVAILABLE, describeMissingPrimary())
        : new CommandException(
            ExitCode.PERMISSION_DENIED,
            "The primary is unknown, because a running member refuses this command: " + refusal);
  }

  /** Says which voters the cluster waits for, and the safest remedy. */
  String describeMissingPrimary() {
    List<ServerStatus> statuses =
        servers.stream().flatMap(server -> Stream.ofNullable(server.status())).toList();
    List<Integer> voterIds =
        Collections.max(statuses, Comparator.comparingLong(ServerStatus::appliedIndex))
            .members()
            .stream()
            .filter(Member::voter)
            .map(Member::id)
            .toList();
    List<Integer> missingIds =
        voterIds.stream()
            .filter(id -> statuses.stream().noneMatch(status -> status.memberId() == id))
            .toList();
    if (missingIds.isEmpty()) {
      return "The cluster has no primary";
    }
    String message =
        "The cluster has no primary, and the voters %s do not answer. Start them"
            .formatted(missingIds);
    if (2 * missingIds.size() >= voterIds.size()) {
      return message + ". Only if their disks are lost for good, run 'tidemark member recover'";
    }
    if (statuses.stream()
        .allMatch(status -> status.verified() || !voterIds.contains(status.memberId()))) {
      return message;
    }
    return message
        + ". If one is gone for good, and 'member recover' has not replaced this cluster, start an"
        + " empty server with its configuration at its address. Only if that is impossible, run"
        + " 'tidemark member trust-disk' on the rejoining servers, which can lose commits";
  }

  private static Server describeServer(
      Answer answer, ServerStatus newest, Map<Integer, MemberLag> lagsByMemberId) {
    ServerStatus status = answer.status();
    if (status == null) {
      Integer memberId =
          newest.members().stream()
              .filter(member -> member.clientAddress().equals(answer.address()))
              .map(Member::id)
              .findFirst()
              .orElse(null);
      MemberLag lag = lagsByMemberId.get(memberId);
      return new Server(
          answer.address(),
          Objects.requireNonNull(answer.failure()).isAccessRefused() ? REFUSED_ROLE : "unreachable",
          memberId,
          lag == null ? "" : lag.site(),
          0,
          lag,
          null,
          describeFailure(answer));
    }
    if (newest.members().stream().noneMatch(member -> member.id() == status.memberId())) {
      return new Server(
          answer.address(), "removed", status.memberId(), status.site(), 0, null, status, null);
    }
    boolean voter =
        newest.members().stream()
            .anyMatch(member -> member.id() == status.memberId() && member.voter());
    String role =
        status.primary() && status.term() == newest.term()
            ? "primary"
            : voter ? "standby" : "replica";
    return new Server(
        answer.address(),
        role,
        status.memberId(),
        status.site(),
        newest.appliedIndex() - status.appliedIndex(),
        lagsByMemberId.get(status.memberId()),
        status,
        null);
  }

  private static String describeFailure(Answer answer) {
    return String.valueOf(Objects.requireNonNull(answer.failure()).getMessage());
  }

  private static List<ServerStatus> getStatuses(List<Answer> answers) {
    return answers.stream().flatMap(answer -> Stream.ofNullable(answer.status())).toList();
  }

  private static List<Answer> askServers(ConnectionOptions connection, List<String> addresses) {
    List<CompletableFuture<Answer>> answers =
        addresses.stream()
            .distinct()
            .map(
                address ->
                    CompletableFuture.supplyAsync(
                        () -> askServer(connection, address), Thread::startVirtualThread))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static Answer askServer(ConnectionOptions connection, String address) {
    try (ControlClient client = connection.connect(address)) {
      ServerStatus status = ServerStatus.fetch(client);
      return new Answer(address, status, fetchClients(client, address), null);
    } catch (ControlException failure) {
      return new Answer(address, null, List.of(), failure);
    }
  }

  /** Returns no clients if the certificate's role may not list them. */
  private static List<Client> fetchClients(ControlClient control, String server) {
    try {
      return Stream.of(
              Json.decode(
                  control.runCommand(ServerStatus.CLIENTS_COMMAND, new byte[0]),
                  ClientStatus[].class))
          .map(
              client ->
                  new Client(
                      client.name(),
                      client.version(),
                      client.site(),
                      client.address(),
                      server,
                      client.watermark(),
                      client.oldestSnapshotTid(),
                      client.lagMillis(),
                      measureMillis(client.oldestSnapshotTid(), client.watermark()),
                      client.rates()))
          .toList();
    } catch (ControlException failure) {
      if (failure.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw failure;
      }
      return List.of();
    }
  }

  private static long measureMillis(long earlierTid, long laterTid) {
    return earlierTid <= 0 || earlierTid >= laterTid
        ? 0
        : TimeUnit.MICROSECONDS.toMillis(laterTid - earlierTid);
  }
}
