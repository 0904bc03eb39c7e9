package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Limits;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares what collections and undos delete with the reachability in all versions, on random
 * histories. An object's bytes are its true targets, which its list may omit until a correction.
 */
final class ReachabilityTest {
  private static final int STEP_COUNT = 150;

  /** {@code targetsByOid} is the whole database after the commit. */
  private record Commit(long tid, Set<Long> writtenOids, Map<Long, List<Long>> targetsByOid) {}

  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient client = server.createClientBuilder().connect();
  private final List<Commit> commits = new ArrayList<>();
  private Map<Long, List<Long>> targetsByOid = Map.of();
  private Random random;
  private int collectedCount;
  private int undoCount;

  /** The last commit that replaced a version without a list. No run can know what that kept. */
  private long lastUnlistedEndTid;

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void onlyGarbageIsDeleted(long seed) {
    random = new Random(seed);
    storeObjects(Map.of(0L, List.of()), "");
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(10)) {
        case 0, 1 -> collectGarbage();
        case 2, 3 -> undoCommit();
        case 4 -> linkWithoutList(random.nextBoolean());
        default -> editGraph();
      }
      assertThat(targetsByOid.values().stream().flatMap(List::stream))
          .as("the targets of all references after step %s", step)
          .allMatch(targetsByOid::containsKey);
    }
    assertThat(List.of(collectedCount, undoCount)).doesNotContain(0);
  }

  /** Creates, links, unlinks and moves, also among garbage. */
  private void editGraph() {
    Map<Long, List<Long>> writes = new HashMap<>();
    List<Long> movedOids = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      long oid = random.nextInt(3) == 0 ? 0 : chooseObject();
      List<Long> targets = new ArrayList<>(movedOids);
      targetsByOid
          .get(oid)
          .forEach(target -> (random.nextInt(3) == 0 ? movedOids : targets).add(target));
      if (random.nextBoolean()) {
        long createdOid = client.allocateOids(1);
        writes.put(createdOid, random.nextBoolean() ? List.of() : List.of(chooseObject()));
        targets.add(createdOid);
      } else if (random.nextBoolean()) {
        targets.add(chooseObject());
      }
      writes.put(oid, targets);
    }
    // An application's label proves nothing.
    storeObjects(writes, random.nextInt(5) == 0 ? GarbageOptions.REFERENCES_LABEL : "");
  }

  /** Links an object in a version without a list, and unlinks it again. */
  private void linkWithoutList(boolean isCorrected) {
    long oid = chooseObject();
    List<Long> previousTargets = targetsByOid.get(oid);
    List<Long> targets = List.of(chooseObject());
    long tid = client.begin().store(oid, encodeOids(targets), References.UNKNOWN).commit();
    recordCommit(tid, Set.of(oid));
    if (isCorrected) {
      client.begin().replaceReferences(oid, tid, encodeOids(targets), createList(targets)).commit();
    }
    storeObjects(Map.of(oid, previousTargets), "");
    lastUnlistedEndTid = isCorrected ? lastUnlistedEndTid : commits.getLast().tid();
    if (random.nextBoolean()) {
      Commit unlink = commits.getLast();
      collectGarbageAt(commits.get(commits.size() - 3));
      tryUndo(unlink);
    }
  }

  private void collectGarbage() {
    collectGarbageAt(chooseRecentCommit());
  }

  private void collectGarbageAt(Commit snapshot) {
    List<Commit> keptCommits = commits.subList(commits.indexOf(snapshot), commits.size());
    Set<Long> rootOids = new TreeSet<>(Set.of(0L));
    keptCommits.stream().skip(1).forEach(commit -> rootOids.addAll(commit.writtenOids()));
    Set<Long> garbageOids = new TreeSet<>(targetsByOid.keySet());
    garbageOids.removeAll(
        computeClosure(
            rootOids,
            oid ->
                keptCommits.stream()
                    .flatMap(
                        commit -> commit.targetsByOid().getOrDefault(oid, List.of()).stream())));
    try {
      client.collectGarbage(GarbageOptions.DEFAULT.withSnapshotTid(snapshot.tid()), _ -> {});
    } catch (RefusedException refusal) {
      assertThat(refusal).hasMessageContaining("does not state its references");
      assertThat(snapshot.tid()).isLessThan(lastUnlistedEndTid);
      return;
    }
    Set<Long> deletedOids = new TreeSet<>(targetsByOid.keySet());
    recordCommit(client.getLastTid(), Set.of());
    deletedOids.removeAll(targetsByOid.keySet());
    if (snapshot.tid() >= lastUnlistedEndTid) {
      assertThat(deletedOids).isEqualTo(garbageOids);
    } else {
      assertThat(deletedOids).containsAll(garbageOids);
    }
    collectedCount += deletedOids.size();
  }

  private void undoCommit() {
    Commit undone = chooseRecentCommit();
    if (undone.tid() != commits.getFirst().tid() && !undone.writtenOids().isEmpty()) {
      tryUndo(undone);
    }
  }

  private void tryUndo(Commit undone) {
    try (Transaction undo = client.beginLatest()) {
      undo.undoCommits(undone.tid());
      recordCommit(undo.commit(), undone.writtenOids());
      undoCount++;
    } catch (UndoRefusedException _) {
      return;
    }
    assertThat(targetsByOid.values().stream().flatMap(List::stream))
        .as("the targets of all references after the undo of %s", undone)
        .allMatch(targetsByOid::containsKey);
    // The undo may have restored a version without a list, at which every later run would refuse.
    try (Transaction latest = client.beginLatest()) {
      for (long writtenOid : undone.writtenOids()) {
        if (latest.exists(writtenOid) && !latest.loadVersion(writtenOid).referencesComplete()) {
          storeObjects(Map.of(writtenOid, targetsByOid.get(writtenOid)), "");
          lastUnlistedEndTid = commits.getLast().tid();
        }
      }
    }
  }

  private void storeObjects(Map<Long, List<Long>> writes, String label) {
    try (Transaction writer = client.beginLatest()) {
      writer.setLabel(label).setMetadata(new byte[1]);
      writes.forEach(
          (oid, targets) -> {
            // With the previous version, the client declares only the references that are new.
            if (writer.exists(oid)) {
              writer.load(oid);
            }
            writer.store(oid, encodeOids(targets), createList(targets));
          });
      recordCommit(writer.commit(), writes.keySet());
    }
  }

  private void recordCommit(long tid, Set<Long> writtenOids) {
    targetsByOid = new TreeMap<>();
    try (Transaction latest = client.beginLatest()) {
      long[] oids = client.listOids(latest.getSnapshotTid(), 0, Limits.END_CLIENT_OID).toArray();
      for (long oid : oids) {
        List<Long> targets = new ArrayList<>();
        for (ByteBuffer data = ByteBuffer.wrap(latest.load(oid)); data.hasRemaining(); ) {
          targets.add(data.getLong());
        }
        targetsByOid.put(oid, targets);
      }
    }
    commits.add(new Commit(tid, Set.copyOf(writtenOids), targetsByOid));
  }

  private long chooseObject() {
    return List.copyOf(targetsByOid.keySet()).get(random.nextInt(targetsByOid.size()));
  }

  private Commit chooseRecentCommit() {
    return commits.get(Math.max(0, commits.size() - 1 - random.nextInt(6)));
  }

  private static Set<Long> computeClosure(
      Collection<Long> rootOids, Function<Long, Stream<Long>> targets) {
    Set<Long> reachedOids = new TreeSet<>(rootOids);
    for (Queue<Long> queue = new ArrayDeque<>(reachedOids); !queue.isEmpty(); ) {
      targets.apply(queue.remove()).filter(reachedOids::add).forEach(queue::add);
    }
    return reachedOids;
  }

  private static References createList(List<Long> oids) {
    return References.of(oids.stream().mapToLong(Long::longValue).toArray());
  }

  private static byte[] encodeOids(List<Long> oids) {
    ByteBuffer data = ByteBuffer.allocate(oids.size() * Long.BYTES);
    oids.forEach(data::putLong);
    return data.array();
  }
}
