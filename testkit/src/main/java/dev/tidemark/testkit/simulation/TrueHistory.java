package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.tree.NodeCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The oracle: every version of every object in one history. It learns the order of commits from the
 * first store that applies each, and their contents from the applications. It shares no logic with
 * the product. The rollback of a single server forks it.
 */
final class TrueHistory {
  /** The {@code forkTid} of a history that continues none. */
  static final long UNRELATED = -1;

  private record Commit(Attempt attempt, long savedNanos) {}

  final MapHistory maps;
  final GarbageOracle garbage;

  private final Simulator simulator;
  private final List<Attempt> attempts;
  private final NavigableMap<Long, Commit> commits = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, Attempt>> writersByOid = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, WholeVersion>> storedVersionsByOid = new HashMap<>();
  private final Map<Integer, Long> tidsByAttemptId = new HashMap<>();

  /** Snapshots of the previous history up to this TID are also snapshots of this one. */
  private final long forkTid;

  private long highestSnapshotTid;

  TrueHistory(Simulator simulator) {
    this(simulator, new ArrayList<>(), UNRELATED);
  }

  private TrueHistory(Simulator simulator, List<Attempt> attempts, long forkTid) {
    this.simulator = simulator;
    this.attempts = attempts;
    this.forkTid = forkTid;
    this.maps = new MapHistory(simulator);
    this.garbage = new GarbageOracle(simulator, this);
  }

  /** Returns a history with the commits up to {@code lastKeptTid}. */
  TrueHistory fork(long lastKeptTid) {
    TrueHistory fork = new TrueHistory(simulator, attempts, lastKeptTid);
    commits.headMap(lastKeptTid, true).forEach(fork::addCommit);
    fork.maps.handoverTids.addAll(maps.handoverTids.headSet(lastKeptTid, true));
    storedVersionsByOid.forEach(
        (oid, versions) ->
            fork.storedVersionsByOid.put(oid, new TreeMap<>(versions.headMap(lastKeptTid, true))));
    return fork;
  }

  /** Records what a server has stored, for {@link #findStoredVersion}. */
  void recordStoredVersions(long tid, List<WholeVersion> writes) {
    for (WholeVersion write : writes) {
      storedVersionsByOid
          .computeIfAbsent(write.oid(), _ -> new TreeMap<>())
          .putIfAbsent(tid, write);
    }
  }

  /** Answers like a peer that has every version. */
  Version findStoredVersion(long oid, long tid) {
    NavigableMap<Long, WholeVersion> versions =
        storedVersionsByOid.getOrDefault(oid, new TreeMap<>());
    Map.Entry<Long, WholeVersion> found = versions.floorEntry(tid);
    long endTid = Objects.requireNonNullElse(versions.higherKey(tid), Version.OPEN);
    return found == null
        ? new Version(oid, 0, endTid, null)
        : new Version(oid, found.getKey(), endTid, found.getValue().envelope());
  }

  /** Returns whether snapshot {@code tid} of {@code origin} is also a snapshot of this history. */
  boolean containsSnapshot(TrueHistory origin, long tid) {
    return equals(origin) || tid <= forkTid;
  }

  Attempt createAttempt(long snapshotTid) {
    attempts.add(new Attempt(attempts.size(), this, snapshotTid));
    return attempts.getLast();
  }

  /** Returns the TID with which {@code attempt} was saved, or 0. */
  long findSavedTid(Attempt attempt) {
    return tidsByAttemptId.getOrDefault(attempt.id, 0L);
  }

  /** Returns the last commit that was saved before the simulator's time {@code nanos}, or 0. */
  long findLastTidBefore(long nanos) {
    for (Map.Entry<Long, Commit> commit : commits.reversed().entrySet()) {
      if (commit.getValue().savedNanos() < nanos) {
        return commit.getKey();
      }
    }
    return 0;
  }

  @Nullable Attempt findAttempt(long tid) {
    Commit commit = commits.get(tid);
    return commit == null ? null : commit.attempt();
  }

  List<Attempt> listAttemptsAfter(long tid) {
    return commits.tailMap(tid, false).values().stream().map(Commit::attempt).toList();
  }

  long getLastTid() {
    return Math.max(commits.isEmpty() ? 0 : commits.lastKey(), maps.handoverTids.last());
  }

  /** Returns the saved attempts up to {@code maxTid}, by TID. */
  NavigableMap<Long, Attempt> listCommits(long maxTid) {
    NavigableMap<Long, Attempt> attemptsByTid = new TreeMap<>();
    commits
        .headMap(maxTid, true)
        .forEach((tid, commit) -> attemptsByTid.put(tid, commit.attempt()));
    return attemptsByTid;
  }

  Set<Long> getOids() {
    return writersByOid.keySet();
  }

  void recordSnapshot(long tid) {
    highestSnapshotTid = Math.max(highestSnapshotTid, tid);
  }

  /** Returns the TID of the last change of {@code oid} up to {@code snapshotTid}, or 0. */
  long findStartTid(long oid, long snapshotTid) {
    NavigableMap<Long, Attempt> writers = writersByOid.get(oid);
    Long startTid = writers == null ? null : writers.floorKey(snapshotTid);
    return startTid == null ? 0 : startTid;
  }

  boolean isDeleted(long oid, long snapshotTid) {
    Commit commit = commits.get(findStartTid(oid, snapshotTid));
    return commit != null && commit.attempt().writes.get(oid) == null;
  }

  boolean hasChangeAfterSnapshot(Attempt attempt) {
    return attempt
        .streamContendedOids()
        .anyMatch(oid -> findStartTid(oid, Long.MAX_VALUE) > attempt.snapshotTid);
  }

  boolean isPresent(long oid, long snapshotTid) {
    return findStartTid(oid, snapshotTid) != 0 && !isDeleted(oid, snapshotTid);
  }

  List<Long> findReferences(long oid, long snapshotTid) {
    Commit commit = commits.get(findStartTid(oid, snapshotTid));
    return commit == null ? List.of() : commit.attempt().getReferences(oid);
  }

  /** Returns whether {@code attempt} adds a reference to an object that it leaves absent. */
  boolean addsDanglingReference(Attempt attempt, long tid) {
    return streamAbsentTargets(attempt, tid).anyMatch(oid -> addsReference(attempt, oid));
  }

  /**
   * Returns whether a concurrent commit deleted one of the attempt's targets, or lists an object
   * that it deletes. The latter includes references that are not new, which a client may declare.
   */
  boolean hasReferenceRace(Attempt attempt) {
    return streamLaterAttempts(attempt)
        .anyMatch(
            later ->
                attempt.streamTargets().anyMatch(later::deletesObject)
                    || later.streamTargets().anyMatch(attempt::deletesObject));
  }

  private Stream<Long> streamAbsentTargets(Attempt attempt, long tid) {
    return attempt
        .streamTargets()
        .filter(
            oid ->
                attempt.writes.containsKey(oid)
                    ? attempt.deletesObject(oid)
                    : !isPresent(oid, tid));
  }

  private Stream<Attempt> streamLaterAttempts(Attempt attempt) {
    return listAttemptsAfter(attempt.snapshotTid).stream();
  }

  /** A reference that only moves between the attempt's objects is not added. */
  boolean addsReference(Attempt attempt, long targetOid) {
    int countChange = 0;
    boolean hasNewSource = false;
    for (long oid : attempt.writes.keySet()) {
      int before = Collections.frequency(findReferences(oid, attempt.snapshotTid), targetOid);
      int after = Collections.frequency(attempt.getReferences(oid), targetOid);
      countChange += after - before;
      hasNewSource |= before == 0 && after > 0;
    }
    return hasNewSource && countChange > 0;
  }

  private boolean deletesNewlyReferencedObject(Attempt attempt) {
    return streamLaterAttempts(attempt)
        .anyMatch(
            later ->
                later
                    .streamTargets()
                    .anyMatch(oid -> attempt.deletesObject(oid) && addsReference(later, oid)));
  }

  void checkRead(String reader, long oid, long snapshotTid, Version version) {
    simulator.count(Coverage.CHECKED_READ);
    long expectedTid = findStartTid(oid, snapshotTid);
    Commit commit = commits.get(expectedTid);
    byte[] expectedEnvelope = commit == null ? null : commit.attempt().writes.get(oid);
    simulator.check(
        version.oid() == oid
            && version.startTid() == expectedTid
            && Arrays.equals(expandEnvelope(version.envelope()), expectedEnvelope),
        () ->
            "P2: %s read %s for object %s at snapshot %s; expected the version of TID %s"
                .formatted(reader, Traces.describeValue(version), oid, snapshotTid, expectedTid));
  }

  static byte @Nullable [] expandEnvelope(byte @Nullable [] envelope) {
    return envelope == null ? null : Compression.expand(envelope);
  }

  /**
   * Checks a commit that some server applies, for the first time or again.
   *
   * @return the OIDs of the nodes of maps among {@code versions}
   */
  List<Long> recordCommit(long tid, List<WholeVersion> versions) {
    byte[] envelope =
        versions.stream()
            .map(WholeVersion::envelope)
            .filter(TrueHistory::isAttemptEnvelope)
            .max(Comparator.comparingInt(Attempt::getAttemptId))
            .orElse(null);
    if (envelope == null) {
      simulator.count(Coverage.MAP_HANDOVER);
      maps.handoverTids.add(tid);
      return versions.stream().map(WholeVersion::oid).toList();
    }
    Attempt attempt = attempts.get(Attempt.getAttemptId(envelope));
    List<Long> nodeOids =
        versions.stream()
            .map(WholeVersion::oid)
            .filter(oid -> !attempt.maps.isEmpty() && !attempt.writes.containsKey(oid))
            .toList();
    recordAttempt(
        tid, attempt, versions.stream().filter(write -> !nodeOids.contains(write.oid())).toList());
    return nodeOids;
  }

  /** Records a commit of the garbage collector as an attempt that creates no object. */
  void recordCollectorCommit(long tid, List<WholeVersion> versions) {
    if (!commits.containsKey(tid)) {
      Attempt attempt = createAttempt(tid - 1);
      versions.forEach(write -> attempt.writes.put(write.oid(), expandEnvelope(write.envelope())));
      simulator.trace(() -> "the collector's " + attempt + " is saved at " + tid);
      garbage.checkCollectorCommit(tid, attempt);
      addCommit(tid, new Commit(attempt, simulator.getNanos()));
    }
  }

  private static boolean isAttemptEnvelope(byte @Nullable [] envelope) {
    return envelope != null
        && Envelope.getKind(envelope).isObject()
        && !NodeCodec.isNode(Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope))));
  }

  private void recordAttempt(long tid, Attempt attempt, List<WholeVersion> writes) {
    simulator.check(
        writes.size() == attempt.writes.size()
            && writes.stream()
                .allMatch(
                    write ->
                        attempt.writes.containsKey(write.oid())
                            && Arrays.equals(
                                expandEnvelope(write.envelope()), attempt.writes.get(write.oid()))),
        () -> "P1: TID %s does not hold exactly the writes of %s".formatted(tid, attempt));
    if (findSavedTid(attempt) == tid) {
      return;
    }
    simulator.trace(() -> attempt + " is saved at " + tid);
    garbage.checkApplicationCommit(tid, attempt);
    String violation = findViolation(tid, attempt);
    if (violation != null) {
      simulator.reportViolation(violation + ": " + attempt + " at TID " + tid);
    }
    if (attempt.streamTargets().anyMatch(oid -> addsReference(attempt, oid))) {
      simulator.count(Coverage.ADDED_REFERENCE);
    }
    if (!attempt.undoneTids.isEmpty()) {
      simulator.count(attempt.maps.isEmpty() ? Coverage.UNDO : Coverage.UNDO_OF_KEYS);
    }
    if (attempt.writes.keySet().stream().anyMatch(oid -> isDeleted(oid, tid))) {
      simulator.count(Coverage.RESTORED_OBJECT);
    }
    if (streamAbsentTargets(attempt, tid).findAny().isPresent()) {
      simulator.count(Coverage.KEPT_DANGLING_REFERENCE);
    }
    addCommit(tid, new Commit(attempt, simulator.getNanos()));
  }

  private @Nullable String findViolation(long tid, Attempt attempt) {
    if (findSavedTid(attempt) != 0) {
      return "P7: a commit is applied twice";
    } else if (attempt.reportedNotSaved || !attempt.finishRequested) {
      return "P7: a commit is applied although its application knows it as not saved";
    } else if (tid <= getLastTid()) {
      return "P1: servers disagree on the order of commits";
    } else if (tid <= highestSnapshotTid) {
      return "P2: a commit is applied below the existing snapshot " + highestSnapshotTid;
    } else if (!containsSnapshot(attempt.history, attempt.snapshotTid)) {
      return "P2: a commit's snapshot belongs to a lost history";
    } else if (hasChangeAfterSnapshot(attempt)) {
      return "P4: a commit is saved although one of its objects changed after its snapshot";
    } else if (maps.hasKeyConflict(attempt)) {
      return "M1: a commit is saved although one of its keys was written after its snapshot";
    } else if (addsDanglingReference(attempt, tid)) {
      return "References: a commit adds a reference to an absent object";
    } else if (deletesNewlyReferencedObject(attempt)) {
      return "References: a commit deletes an object that gained a reference after its snapshot";
    }
    return attempt.undoneTids.isEmpty()
        ? null
        : new UndoOracle(this, attempt.undoneTids).findViolation(attempt);
  }

  private void addCommit(long tid, Commit commit) {
    commits.put(tid, commit);
    maps.addCommit(tid, commit.attempt());
    tidsByAttemptId.put(commit.attempt().id, tid);
    for (long oid : commit.attempt().writes.keySet()) {
      writersByOid.computeIfAbsent(oid, _ -> new TreeMap<>()).put(tid, commit.attempt());
    }
  }
}
