package dev.tidemark.operations.inspect;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.protocol.transport.ControlClient;
import dev.tidemark.replication.Member;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.node.ServerStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Compares every member's copy of one snapshot. */
@Command(
    name = "verify",
    description = "Check every server's checksums, their agreement, and all references.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class VerifyCommand implements Callable<Integer> {
  private static final int MAX_LISTED_PROBLEMS = 100;

  record Result(
      long snapshotTid,
      int serverCount,
      long objectCount,
      long problemCount,
      List<String> problems) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  private final List<String> problems = new ArrayList<>();
  private long problemCount;
  private long objectCount;

  @Override
  public Integer call() {
    Map<Integer, ControlClient> servers = new LinkedHashMap<>();
    try (Cluster cluster = new Cluster(connection, "verify");
        ReadTransaction pin = cluster.pinLatest()) {
      for (Member member : cluster.callAnyServer(ServerStatus::fetch).members()) {
        servers.put(member.id(), cluster.connect(member.clientAddress()));
      }
      long tid = pin.getSnapshotTid();
      long nextOid = cluster.locate(null, tid).nextOid();
      Progress progress = new Progress("Verifying", nextOid);
      for (long oid = 0; oid < nextOid; oid += RangeVerifier.MAX_OID_COUNT) {
        long endOid = Math.min(oid + RangeVerifier.MAX_OID_COUNT, nextOid);
        verifyRange(servers, new RangeVerifier.Request(tid, oid, endOid));
        progress.advance(endOid - oid);
      }
      Result result = new Result(tid, servers.size(), objectCount, problemCount, problems);
      output.printResult(result, () -> formatResult(result));
    } finally {
      servers.values().forEach(ControlClient::close);
    }
    return (problemCount == 0 ? ExitCode.SUCCESS : ExitCode.CORRUPTION).getCode();
  }

  private void verifyRange(Map<Integer, ControlClient> servers, RangeVerifier.Request request) {
    List<Integer> memberIds = List.copyOf(servers.keySet());
    List<RangeVerifier.Result> results =
        Parallel.map(
                servers.values().stream(),
                servers.size(),
                server ->
                    Json.decode(
                        server.runCommand(RangeVerifier.COMMAND, Json.encode(request)),
                        RangeVerifier.Result.class))
            .toList();
    objectCount += results.stream().mapToLong(RangeVerifier.Result::objectCount).max().orElse(0);
    for (int index = 0; index < request.endOid() - request.firstOid(); index++) {
      long oid = request.firstOid() + index;
      Set<Long> digests = new HashSet<>();
      for (int server = 0; server < results.size(); server++) {
        long digest = results.get(server).digests()[index];
        if (digest == 0) {
          addProblem("Object " + oid + " is damaged on server " + memberIds.get(server));
        } else {
          digests.add(digest);
        }
      }
      if (digests.size() > 1) {
        addProblem("The servers disagree about object " + oid);
      }
    }
    results.stream()
        .flatMap(result -> result.danglingReferences().stream())
        .distinct()
        .forEach(
            reference ->
                addProblem(
                    "Object %s refers to object %s, which does not exist"
                        .formatted(reference.oid(), reference.targetOid())));
  }

  private void addProblem(String description) {
    if (++problemCount <= MAX_LISTED_PROBLEMS) {
      problems.add(description);
    }
  }

  private static String formatResult(Result result) {
    List<String> lines = new ArrayList<>(result.problems());
    lines.add(
        "Verified %s objects on %s servers at TID %s: %s problems."
            .formatted(
                result.objectCount(),
                result.serverCount(),
                result.snapshotTid(),
                result.problemCount()));
    return String.join("\n", lines);
  }
}
