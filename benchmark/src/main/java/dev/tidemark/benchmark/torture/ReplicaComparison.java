package dev.tidemark.benchmark.torture;

import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Compares the TID and checksum of every object between the servers of a cluster, each of which
 * also verifies the checksum against its stored bytes.
 *
 * @param objectCount the objects that all servers agree on
 * @param problems empty if the replicas are identical
 */
public record ReplicaComparison(long objectCount, List<String> problems) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Compares the snapshot at {@code tid}, and stops at the first difference. */
  static ReplicaComparison compareReplicas(LocalCluster cluster, long tid) {
    List<ControlClient> servers = new ArrayList<>();
    try {
      cluster.getServerIndexes().forEach(index -> servers.add(cluster.connect(index, TIMEOUT)));
      return compareRanges(
          firstOid -> {
            byte[] request =
                Json.encode(new RangeVerifier.Request(tid, firstOid, Long.MAX_VALUE, true));
            return servers.parallelStream()
                .map(
                    server ->
                        Json.decode(
                            server.runCommand(RangeVerifier.COMMAND, request),
                            RangeVerifier.Result.class))
                .toList();
          });
    } finally {
      servers.forEach(ControlClient::close);
    }
  }

  /** {@code readRange} returns each server's first objects from an OID on. */
  static ReplicaComparison compareRanges(LongFunction<List<RangeVerifier.Result>> readRange) {
    long objectCount = 0;
    for (long firstOid = 0; firstOid < Long.MAX_VALUE; ) {
      List<RangeVerifier.Result> results = readRange.apply(firstOid);
      long endOid = results.stream().mapToLong(RangeVerifier.Result::endOid).min().orElseThrow();
      // Servers reclaim the records of deletions at different times. A digest of 0 means damage.
      List<List<RangeVerifier.Entry>> replicas =
          results.stream()
              .map(
                  result ->
                      result.entries().stream()
                          .filter(
                              entry ->
                                  entry.oid() < endOid && (entry.exists() || entry.digest() == 0))
                          .toList())
              .distinct()
              .toList();
      if (replicas.size() > 1
          || !replicas.getFirst().stream().allMatch(RangeVerifier.Entry::exists)) {
        return new ReplicaComparison(
            objectCount,
            List.of(
                "the replicas differ or are damaged in the OIDs [%s, %s)"
                    .formatted(firstOid, endOid)));
      }
      objectCount += replicas.getFirst().size();
      firstOid = endOid;
    }
    return new ReplicaComparison(objectCount, List.of());
  }
}
