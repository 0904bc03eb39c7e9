package dev.tidemark.operations.inspect;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.ServerChannel;
import dev.tidemark.protocol.OidGaps;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.replication.Member;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.status.ServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link RangeComparison} of every range of OIDs. */
@Command(
    name = "verify",
    description = "Check every server's checksums, their agreement, and all references.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class VerifyCommand implements Callable<Integer> {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A range should take at most this fraction of {@code --timeout}. */
  private static final int RANGE_TIME_DIVISOR = 10;

  record Result(
      long snapshotTid,
      int serverCount,
      long objectCount,
      long sizeBytes,
      long problemCount,
      List<String> problems) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Save the progress in this file, and resume from it. It is deleted at the end.")
  private @Nullable Path stateFile;

  @Override
  public Integer call() throws IOException {
    SequencedMap<Integer, ServerChannel> channelsById = new TreeMap<>();
    try (Cluster cluster = new Cluster(connection, "verify")) {
      for (Member member : cluster.callAnyServer(ServerStatus::fetch).members()) {
        channelsById.put(member.id(), cluster.openChannel(member.clientAddress()));
      }
      VerifyState state;
      boolean isImportUnfinished;
      try (ReadTransaction snapshot = cluster.pinLatest()) {
        long tid = snapshot.getSnapshotTid();
        long nextOid = cluster.locate(null, tid).nextOid();
        isImportUnfinished = RangeComparison.isImportUnfinished(snapshot, nextOid);
        state =
            new VerifyState(
                cluster.getClient().getClusterIdentity().clusterId(),
                List.copyOf(channelsById.keySet()),
                tid,
                nextOid,
                Findings.createEmpty(0));
      }
      state =
          verifyRanges(
              cluster, channelsById, stateFile == null ? state : state.resumeFrom(stateFile));
      Result result = createResult(state, isImportUnfinished);
      output.printResult(result, () -> formatResult(result));
      if (stateFile != null) {
        Files.delete(stateFile);
      }
      return (result.problemCount() == 0 ? ExitCode.SUCCESS : ExitCode.CORRUPTION).getCode();
    } finally {
      channelsById.values().forEach(ServerChannel::close);
    }
  }

  private VerifyState verifyRanges(
      Cluster cluster, SequencedMap<Integer, ServerChannel> channelsById, VerifyState initialState)
      throws IOException {
    VerifyState state = initialState;
    long nextOid = state.nextOid();
    saveState(state);
    OidGaps gaps = cluster.getClient().getOidGaps();
    Progress progress = new Progress("Verifying", gaps.countIssuedOids(0, nextOid));
    progress.skipWork(gaps.countIssuedOids(0, state.findings().endOid()));
    RangeComparison comparison = new RangeComparison(cluster.getClient(), channelsById);
    RequestWindow window = new RequestWindow(connection.getTimeout().dividedBy(RANGE_TIME_DIVISOR));
    Iterator<Findings> ranges =
        Parallel.map(
                streamRanges(
                    channelsById.firstEntry().getValue(), state.findings().endOid(), nextOid),
                2 * RequestWindow.MAX_REQUEST_COUNT,
                range ->
                    window.runRequest(
                        () ->
                            comparison.compareRange(
                                range.firstOid(), range.endOidExclusive(), nextOid)))
            .iterator();
    for (long savedNanos = System.nanoTime(); ranges.hasNext(); ) {
      Findings findings = ranges.next();
      progress.advance(
          gaps.countIssuedOids(state.findings().endOid(), findings.endOid()), findings.sizeBytes());
      state = state.appendRange(findings);
      if (System.nanoTime() - savedNanos >= SAVE_INTERVAL_NANOS) {
        saveState(state);
        savedNanos = System.nanoTime();
      }
    }
    return state;
  }

  /** Divides {@code [firstOid, endOid)} lazily, by one server's index. */
  private static Stream<OidRange> streamRanges(ServerChannel channel, long firstOid, long endOid) {
    Deque<Long> plannedEndOids = new ArrayDeque<>();
    LongFunction<OidRange> planner =
        oid -> {
          if (plannedEndOids.isEmpty() && oid < endOid) {
            byte[] request = Json.encode(new RangeVerifier.PlanRequest(oid, endOid));
            byte[] reply =
                channel.callServer(
                    server -> server.runCommand(RangeVerifier.PLAN_COMMAND, request));
            plannedEndOids.addAll(List.of(Json.decode(reply, Long[].class)));
          }
          return new OidRange(oid, oid < endOid ? plannedEndOids.remove() : oid + 1);
        };
    return Stream.iterate(
        planner.apply(firstOid),
        range -> range.firstOid() < endOid,
        range -> planner.apply(range.endOidExclusive()));
  }

  private void saveState(VerifyState state) throws IOException {
    if (stateFile != null) {
      state.writeTo(stateFile);
    }
  }

  private static Result createResult(VerifyState state, boolean isImportUnfinished) {
    Findings findings = state.findings();
    if (isImportUnfinished) {
      String problem = "An import is unfinished; if it has stopped, repeat its command";
      findings = new Findings(0, 0, 0, 1, List.of(problem)).appendRange(findings);
    }
    return new Result(
        state.snapshotTid(),
        state.memberIds().size(),
        findings.objectCount(),
        findings.sizeBytes(),
        findings.problemCount(),
        findings.problems());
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
