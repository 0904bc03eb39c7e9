package dev.tidemark.benchmark.publishing;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.run.RunMapShape;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Prints figures on the sorted runs of all indexed collections, for bin/check-endurance. */
final class RunCensus {
  private final ReadTransaction snapshot;
  private final Set<Long> visitedOids = new HashSet<>();

  private RunCensus(ReadTransaction snapshot) {
    this.snapshot = snapshot;
  }

  /** The arguments are the servers' addresses and the directory of the certificates. */
  static void main(String[] arguments) {
    try (TidemarkClient client =
        TidemarkClient.builder()
            .servers(arguments[0])
            .certificates(Path.of(arguments[1]))
            .inMemoryCache()
            .connect()) {
      RunMapShape shape = measureRuns(client);
      // Each removal cancels one older addition.
      long entryCount = Math.max(1, shape.operationCount() - 2 * shape.removalCount());
      IO.println("runs " + shape.runCount());
      IO.println("max_runs_on_path " + shape.maxPathRunCount());
      IO.println("runs_per_billion_entries " + shape.runCount() * 1_000_000_000 / entryCount);
      IO.println("removals " + shape.removalCount());
    }
  }

  private static RunMapShape measureRuns(TidemarkClient client) {
    try (ReadTransaction snapshot = client.beginRead()) {
      return new RunCensus(snapshot).measureReachableMaps(0);
    }
  }

  /** Follows no reference out of a map. */
  private RunMapShape measureReachableMaps(long oid) {
    if (!visitedOids.add(oid)) {
      return RunMapShape.EMPTY;
    }
    ObjectVersion version = snapshot.loadVersion(oid);
    if (version.kind() == ObjectKind.RUN_ROOT) {
      return RunMapShape.measureMap(oid, this::loadEnvelope);
    }
    return Arrays.stream(version.kind().isRoot() ? new long[0] : version.referencedOids())
        .mapToObj(this::measureReachableMaps)
        .reduce(RunMapShape.EMPTY, RunMapShape::addShape);
  }

  private byte[] loadEnvelope(long oid) {
    return Envelope.encode(Objects.requireNonNull(snapshot.loadVersion(oid).data()), new long[0]);
  }
}
