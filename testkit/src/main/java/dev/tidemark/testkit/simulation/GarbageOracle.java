package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageOptions;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Checks each commit of one history against the rules of garbage collection, before it is added. It
 * computes the garbage from all versions, and shares no logic with the collector.
 */
final class GarbageOracle {
  private static final int PAGE_OIDS = 1 << 17;

  private final Simulator simulator;
  private final TrueHistory history;
  private Set<Long> retiredOids = Set.of();
  private long retiredElectionCount;

  GarbageOracle(Simulator simulator, TrueHistory history) {
    this.simulator = simulator;
    this.history = history;
  }

  static boolean isRetiredSet(long oid) {
    return oid >= GarbageOptions.FIRST_RETIRED_SET_OID;
  }

  /** Returns the existing objects that the root reaches at {@code tid}. */
  Set<Long> findReachedOids(long tid) {
    Set<Long> oids = computeClosure(List.of(0L), oid -> history.findReferences(oid, tid).stream());
    oids.removeIf(oid -> !history.isPresent(oid, tid));
    return oids;
  }

  void checkApplicationCommit(long tid, Attempt attempt) {
    simulator.check(
        Stream.concat(attempt.writes.keySet().stream(), attempt.streamTargets())
            .noneMatch(retiredOids::contains),
        () -> "G2: %s at TID %s uses one of the retired %s".formatted(attempt, tid, retiredOids));
  }

  void checkCollectorCommit(long tid, Attempt commit) {
    if (!commit.writes.containsKey(GarbageOptions.FIRST_RETIRED_SET_OID)) {
      simulator.check(
          commit.writes.keySet().stream()
              .allMatch(oid -> commit.deletesObject(oid) && retiredOids.contains(oid)),
          () -> "G3: TID %s sweeps %s, but retired are %s".formatted(tid, commit, retiredOids));
    } else if (commit.deletesObject(GarbageOptions.FIRST_RETIRED_SET_OID)) {
      simulator.check(
          retiredOids.stream().noneMatch(oid -> history.isPresent(oid, tid)),
          () -> "G3: TID %s drops the set %s before its sweep ends".formatted(tid, retiredOids));
      retiredOids = Set.of();
      if (simulator.getCount(Coverage.ELECTION) > retiredElectionCount) {
        simulator.count(Coverage.RESUMED_SWEEP);
      }
    } else {
      checkRetirement(tid, commit);
    }
  }

  private void checkRetirement(long tid, Attempt commit) {
    simulator.count(Coverage.RETIRED_GARBAGE);
    simulator.check(
        retiredOids.isEmpty(), () -> "G3: TID %s replaces the set %s".formatted(tid, retiredOids));
    List<ByteBuffer> parts =
        commit.writes.values().stream()
            .map(envelope -> Envelope.getData(Compression.expand(Objects.requireNonNull(envelope))))
            .map(ByteBuffer::wrap)
            .toList();
    long snapshotTid = parts.getFirst().getLong(1 + Long.BYTES);
    retiredOids = new TreeSet<>();
    retiredElectionCount = simulator.getCount(Coverage.ELECTION);
    for (ByteBuffer part : parts.subList(1, parts.size())) {
      while (part.hasRemaining()) {
        long firstOid = part.getLong() * PAGE_OIDS;
        BitSet bits = BitSet.valueOf(part.asLongBuffer().limit(PAGE_OIDS / Long.SIZE));
        bits.stream().forEach(index -> retiredOids.add(firstOid + index));
        part.position(part.position() + PAGE_OIDS / Byte.SIZE);
      }
    }
    Set<Long> garbageOids = computeGarbage(snapshotTid, tid);
    simulator.check(
        retiredOids.equals(garbageOids),
        () ->
            "G1: TID %s retires %s, but the garbage since TID %s is %s"
                .formatted(tid, retiredOids, snapshotTid, garbageOids));
  }

  /** The roots are object 0 and what applications wrote later; every version since counts. */
  private Set<Long> computeGarbage(long snapshotTid, long tid) {
    List<Attempt> laterAttempts =
        history.listAttemptsAfter(snapshotTid).stream()
            .filter(attempt -> attempt.createdOid >= 0)
            .toList();
    List<Long> rootOids =
        Stream.concat(
                Stream.of(0L),
                laterAttempts.stream()
                    .flatMap(
                        attempt ->
                            Stream.concat(
                                attempt.writes.keySet().stream(), attempt.streamTargets())))
            .toList();
    Set<Long> garbageOids = new TreeSet<>(history.getOids());
    garbageOids.removeIf(oid -> isRetiredSet(oid) || !history.isPresent(oid, tid));
    garbageOids.removeAll(
        computeClosure(rootOids, oid -> history.findReferences(oid, snapshotTid).stream()));
    return garbageOids;
  }

  private static Set<Long> computeClosure(
      Collection<Long> rootOids, LongFunction<Stream<Long>> targets) {
    Set<Long> reachedOids = new TreeSet<>(rootOids);
    for (Queue<Long> queue = new ArrayDeque<>(reachedOids); !queue.isEmpty(); ) {
      targets.apply(queue.remove()).filter(reachedOids::add).forEach(queue::add);
    }
    return reachedOids;
  }
}
