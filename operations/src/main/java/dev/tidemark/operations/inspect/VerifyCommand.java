package dev.tidemark.operations.inspect;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.replication.Member;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.admin.RangeVerifier.Entry;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.commit.collection.RetiredSet;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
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
      boolean isImportUnfinished =
          nextOid <= ImportMarker.OID && pin.loadVersion(ImportMarker.OID).exists();
      // Only the marker can be loaded during an import, which excludes a collection.
      LongPredicate isRetired = isImportUnfinished ? _ -> false : loadRetiredOids(pin);
      Progress progress = new Progress("Verifying", nextOid);
      for (long oid = 0; oid < nextOid; ) {
        long endOid =
            verifyPrefix(servers, new RangeVerifier.Request(tid, oid, nextOid), isRetired);
        progress.advance(endOid - oid);
        oid = endOid;
      }
      if (isImportUnfinished) {
        addProblem("An import is unfinished; if it has stopped, repeat its command");
      }
      Result result = new Result(tid, servers.size(), objectCount, problemCount, problems);
      output.printResult(result, () -> formatResult(result));
    } finally {
      servers.values().forEach(ControlClient::close);
    }
    return (problemCount == 0 ? ExitCode.SUCCESS : ExitCode.CORRUPTION).getCode();
  }

  /** A sweep deletes retired objects in any order (G3), so their references may dangle. */
  private static LongPredicate loadRetiredOids(ReadTransaction snapshot) {
    if (!snapshot.exists(GarbageOptions.FIRST_RETIRED_SET_OID)) {
      return _ -> false;
    }
    return RetiredSet.decodeObjects(
            oid -> snapshot.exists(oid) ? ByteBuffer.wrap(snapshot.load(oid)) : null)
        ::containsOid;
  }

  /** Verifies the part of the range that every server has answered, and returns its end. */
  private long verifyPrefix(
      Map<Integer, ControlClient> servers, RangeVerifier.Request request, LongPredicate isRetired) {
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
    long endOid = results.stream().mapToLong(RangeVerifier.Result::endOid).min().orElseThrow();
    Map<Long, List<Entry>> entriesByOid = new TreeMap<>();
    for (int server = 0; server < results.size(); server++) {
      for (Entry entry : results.get(server).entries()) {
        if (entry.oid() < endOid) {
          entriesByOid.computeIfAbsent(entry.oid(), _ -> new ArrayList<>()).add(entry);
          if (entry.digest() == 0) {
            addProblem("Object " + entry.oid() + " is damaged on server " + memberIds.get(server));
          }
        }
      }
    }
    entriesByOid.values().forEach(entries -> compareEntries(entries, results.size()));
    results.stream()
        .flatMap(result -> result.danglingReferences().stream())
        .filter(reference -> reference.oid() < endOid && !isRetired.test(reference.oid()))
        .distinct()
        .forEach(
            reference ->
                addProblem(
                    "Object %s refers to object %s, which does not exist"
                        .formatted(reference.oid(), reference.targetOid())));
    return endOid;
  }

  /** {@code entries} are of one OID, from the servers that have it. */
  private void compareEntries(List<Entry> entries, int serverCount) {
    objectCount += entries.stream().anyMatch(Entry::exists) ? 1 : 0;
    long digestCount =
        entries.stream().mapToLong(Entry::digest).filter(digest -> digest != 0).distinct().count();
    if (digestCount + (entries.size() < serverCount ? 1 : 0) > 1) {
      addProblem("The servers disagree about object " + entries.getFirst().oid());
    }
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
