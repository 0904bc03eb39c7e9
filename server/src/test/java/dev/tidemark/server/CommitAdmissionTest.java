package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.Member;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the primary charges commits and allocations, and what it refuses. */
class CommitAdmissionTest {
  private static final int MIB = 1 << 20;
  private static final long ROOT_OID = 1;
  private static final long[] NO_OIDS = {};

  private ScriptedServer server = new ScriptedServer(16 * MIB, MIB);
  private final ScriptedServer.Client client = server.connect();

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @BeforeEach
  void allocateOids() {
    client.call(new AllocateOids(100_000, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 256})
  void storedLeavesAreChargedWhateverNodeSizeTheHandleHas(int handleNodeBytes) {
    createMap(200_000, MapWrite.Action.CREATE_WITHOUT_LIMIT);

    Refused refusal =
        assertRefused(
            ErrorCode.INVALID_REQUEST, createPuts(handleNodeBytes, streamKeys(200_000, 50)));

    assertThat(refusal.reason()).contains("-Xmx");
  }

  @Test
  void leavesOfAFifthOfTheHeapAreAdmitted() {
    createMap(70_000);

    assertThat(client.commit(createPuts(4096, streamKeys(70_000, 50)))).isPositive();
  }

  @Test
  void operationsOfASeventhAndLeavesOfAFifthOfTheHeapAreAdmittedTogether() {
    int heapBytes = 64 * MIB;
    ScriptedServer.Client writer = new ScriptedServer(heapBytes, MIB).connect();
    writer.call(new AllocateOids(1, 0));
    writer.commit(createWrite(ROOT_OID, 4096, map -> map.reset(MapWrite.Action.CREATE)));
    // An entry has 10 bytes, and a bulk of puts fills leaves to three quarters.
    int storedCount = heapBytes / 5 * 3 / 4 / 10;
    for (int start = 0; start < storedCount; start += 100_000) {
      IntStream keys = IntStream.range(start, Math.min(storedCount, start + 100_000));
      writer.commit(createKeyPuts(keys.map(index -> 2 * index)));
    }
    // An operation has 11 bytes, which count three times.
    int putCount = heapBytes / 7 / 33 - 10;
    IntStream keys =
        IntStream.range(0, putCount).map(index -> 2 * (int) (1L * index * storedCount / putCount));

    assertThat(writer.call(writer.createCommit(createKeyPuts(keys.map(key -> key + 1)))))
        .isInstanceOf(Saved.class);
  }

  @Test
  void fixedCostOfMapsIsNotLimitedToASeventhOfTheHeap() {
    assertThat(client.call(client.createCommit(createMaps(1, 13_000)))).isInstanceOf(Saved.class);
  }

  @Test
  void newCountersWithinTheLimitsOfVersion02AreAdmitted() {
    int counterCount = 209_000;
    ScriptedServer.Client writer = new ScriptedServer(256 * MIB, MIB).connect();
    writer.call(new AllocateOids(counterCount, 0));
    Write[] counters = createAdditions(counterCount, MapWrite.Action.CREATE);

    assertThat(writer.call(writer.createCommit(counters))).isInstanceOf(Saved.class);
  }

  @Test
  void countersOfAnAdmittedCommitCanBeReserved() {
    client.commit(createAdditions(9_000, MapWrite.Action.CREATE));
    Write[] additions = createAdditions(9_000, MapWrite.Action.UPDATE);
    long tid = client.commit(additions);

    assertThat(
            client.call(
                new Message.Reserve(
                    7, tid, NO_OIDS, NO_OIDS, NO_OIDS, List.of(additions), 0, false)))
        .isInstanceOf(Message.Reserved.class);
    server.scheduler.runFor(Duration.ofMillis(1));
    long removalRequestId =
        client.submit(client.createCommit(createWrite(9_000, 256, map -> map.remove(new byte[0]))));
    assertThat(client.getReply(removalRequestId)).isNull();
    assertThat(client.call(client.createVote(true, 7, NO_OIDS, additions)))
        .isInstanceOf(Saved.class);
  }

  private static Write[] createAdditions(int counterCount, MapWrite.Action action) {
    Consumer<MapChanges> reset = map -> map.reset(action);
    return IntStream.rangeClosed(1, counterCount)
        .mapToObj(oid -> createWrite(oid, 256, reset.andThen(map -> map.add(new byte[0], 1))))
        .toArray(Write[]::new);
  }

  @Test
  void largestVoteIsSavedBesideAGrantedOne() {
    assertThat(client.call(client.createVote(false, 0, NO_OIDS, createMaps(1, 13_000))))
        .isInstanceOf(Voted.class);
    client.call(new Message.Reserve(7, new long[] {20_000}));

    assertThat(client.call(client.createVote(true, 7, NO_OIDS, createMaps(20_000, 13_000))))
        .isInstanceOf(Saved.class);
  }

  private static Write createKeyPuts(IntStream keys) {
    return createWrite(
        ROOT_OID, 4096, map -> keys.forEach(key -> map.put(TreeEntry.ofKey(toKey(key)))));
  }

  private static Write[] createMaps(int firstOid, int mapCount) {
    return IntStream.range(firstOid, firstOid + mapCount)
        .mapToObj(oid -> createWrite(oid, 256, map -> map.reset(MapWrite.Action.CREATE)))
        .toArray(Write[]::new);
  }

  @Test
  void largeCommitsTakeTheHeapInTurnsWhileSmallOnesPass() {
    createMap(70_000);
    ScriptedServer.Client other = server.connect();
    server.setCommitting(false);
    List<Long> requestIds =
        List.of(
            client.submit(client.createCommit(createObject(2, 2 * MIB))),
            client.submit(client.createCommit(createPuts(4096, streamKeys(70_000, 50)))),
            client.submit(client.createCommit(createObject(3, 2 * MIB))));
    long smallId = other.submit(other.createCommit(createObject(4, 100)));

    server.commitUntil(() -> other.getReply(smallId) != null);
    assertThat(client.getReply(requestIds.getLast())).isNull();
    server.setCommitting(true);
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(other.getReply(smallId)).isInstanceOf(Saved.class);
    assertThat(requestIds).allMatch(id -> client.getReply(id) instanceof Saved);
  }

  @Test
  void applyAllocatesAtMostTwoCopiesOfAStagedCommit() {
    // The files in memory would count as allocations of apply.
    ObjectStore discardingStore =
        new ForwardingObjectStore(TestStores.openStore()) {
          @Override
          public void apply(ChangeSet changes) {
            store.apply(changes.tid(), List.of());
          }
        };
    ScriptedServer server = new ScriptedServer(16 * MIB, MIB, discardingStore);
    ScriptedServer.Client client = server.connect();
    client.call(new AllocateOids(3, 0));

    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Write[] writes = {createObject(1, 525_000), createObject(2, 100), createObject(3, 525_000)};
    server.setCommitting(false);
    long requestId = client.submit(client.createCommit(writes));

    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    server.setCommitting(true);

    assertThat(client.getReply(requestId)).isInstanceOf(Saved.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .as("bytes that apply allocates: two copies of the parts, but no envelopes")
        .isLessThan(5 * 525_000);
    server.checkCommitMemory();
  }

  @Test
  void waitingAndGrantedVotesHoldNoPooledHeap() {
    client.call(new Message.Reserve(7, new long[] {2}));
    long waitingId = client.submit(client.createCommit(createObject(2, 2 * MIB)));
    assertThat(client.getReply(waitingId)).isNull();

    assertThat(client.call(client.createVote(false, 7, NO_OIDS, createObject(2, 2 * MIB))))
        .isInstanceOf(Voted.class);
    assertThat(client.getReply(waitingId)).isNull();
    assertThat(server.core.getCounters().admission.poolBytes).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeWriteLocksExactlyItsKeys(boolean largeIsFirst) {
    ScriptedServer.Client writer = new ScriptedServer(1024 * MIB, MIB).connect();
    writer.call(new AllocateOids(1, 0));
    writer.commit(createWrite(ROOT_OID, 4096, map -> map.reset(MapWrite.Action.CREATE)));
    Write large =
        createWrite(
            ROOT_OID, 4096, map -> streamKeys(280_000, 2).forEach(key -> map.add(toKey(key), 1)));
    Write sameKey = createPuts(4096, IntStream.of(1, 279_998));
    Write otherKeys = createPuts(4096, IntStream.of(1, 279_999));
    Write addition = createWrite(ROOT_OID, 4096, map -> map.add(toKey(2), 1));

    for (Write small : List.of(otherKeys, addition, sameKey)) {
      Vote first = writer.createVote(false, 0, NO_OIDS, largeIsFirst ? large : small);
      Vote second = writer.createVote(false, 0, NO_OIDS, largeIsFirst ? small : large);
      writer.call(first);
      long secondId = writer.submit(second);
      assertThat(writer.getReply(secondId) == null).isEqualTo(small.equals(sameKey));
      writer.call(new Message.Abort(first.commitId()));
      assertThat(writer.getReply(secondId)).isInstanceOf(Voted.class);
      writer.call(new Message.Abort(second.commitId()));
    }
  }

  @Test
  void eachNewMapIsCharged() {
    Write[] creates =
        IntStream.rangeClosed(1, 20_000)
            .mapToObj(oid -> createWrite(oid, 4096, map -> map.reset(MapWrite.Action.CREATE)))
            .toArray(Write[]::new);

    assertThat(assertRefused(ErrorCode.INVALID_REQUEST, creates).reason()).contains("-Xmx");
  }

  @Test
  void newPrimaryKnowsTheHeapOfAMemberThatIsDown() {
    ScriptedServer first = new ScriptedServer();
    first.members.add(new Member(1, "client-1", "peer-1", false));
    first.submitBarrier(
        new Barrier(1, 1, Long.MAX_VALUE, Long.MAX_VALUE / 2, 7 * MIB, 0, 0, 0, false));
    ScriptedServer second = first.createNextPrimary();
    ScriptedServer.Client writer = second.connect();
    writer.call(new AllocateOids(1, 0));

    assertThat(writer.call(writer.createCommit(createObject(1, 2 * MIB))))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.reason()).contains("a heap of 7MiB"));
  }

  @Test
  void rewrittenLeavesAreChargedToTheDisk() {
    createMap(70_000);
    setAvailableDiskBytes(MIB);

    assertRefused(ErrorCode.DISK_FULL, createPuts(4096, streamKeys(70_000, 50)));
    assertThat(client.commit(createPuts(4096, streamKeys(1_400, 1)))).isPositive();
  }

  @Test
  void objectsAreChargedForTheLogAndTheStore() {
    setAvailableDiskBytes(MIB);

    assertRefused(ErrorCode.DISK_FULL, createObject(1, MIB / 2));
    assertThat(client.commit(createObject(1, MIB / 2 - 100))).isPositive();
  }

  @Test
  void burstIsChargedTheRootsThatItStores() {
    createMap(80);
    setAvailableDiskBytes(MIB);

    // Each commit stores the whole root of 3,520 bytes.
    assertThat(countSavedPuts(1_000)).isBetween(MIB / 4_096L, MIB / 3_520L);
  }

  @Test
  void burstOfPatchesIsNotChargedWholeLeaves() {
    createMap(1_000);
    setAvailableDiskBytes(MIB);

    assertThat(countSavedPuts(1_000)).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 41})
  void treeAboveLevel40IsNotTakenOver(int rootLevel) {
    client.commit(
        IntStream.rangeClosed(0, rootLevel)
            .mapToObj(
                depth -> {
                  TreeNode node = createChainNode(rootLevel - depth, ROOT_OID + depth + 1);
                  byte[] envelope = Envelope.encode(NodeCodec.encode(node), NO_OIDS);
                  return new Write(ROOT_OID + depth, Write.CREATE, envelope);
                })
            .toArray(Write[]::new));

    assertThat(client.call(client.createCommit(createPuts(256, IntStream.of(1)))))
        .isInstanceOf(rootLevel == 40 ? Saved.class : Refused.class);
  }

  @Test
  void rootOfLevel65ThatVersion02StoredIsReadable() {
    ByteBuffer stored = ByteBuffer.wrap(NodeCodec.encode(createChainNode(65, 2)));

    assertThat(NodeCodec.decode(stored).level()).isEqualTo(65);
  }

  @Test
  void unusedAllocationsAreLimitedWhileOthersCreateObjects() {
    AllocateOids large = new AllocateOids(1_000_000, 0);
    assertThat(IntStream.range(0, 300).filter(_ -> client.call(large) instanceof OidBlock))
        .hasSize(268);
    assertThat(((Refused) client.call(large)).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(server.connect().call(new AllocateOids(8192, 0))).isInstanceOf(OidBlock.class);

    for (int firstOid = 1; firstOid < 60_000; firstOid += 10_000) {
      client.commit(
          IntStream.range(firstOid, firstOid + 10_000)
              .mapToObj(oid -> createObject(oid, 1))
              .toArray(Write[]::new));
    }
    assertThat(client.call(large)).isInstanceOf(OidBlock.class);
    assertThat(client.call(large)).isInstanceOf(Refused.class);
    server.scheduler.runFor(Duration.ofSeconds(62));
    assertThat(server.connect().call(large)).isInstanceOf(OidBlock.class);
  }

  @Test
  void grantedVotesBeyondTheHeapAreAllFinished() {
    List<Vote> votes = new ArrayList<>();
    for (long oid = 1; oid <= 12; oid++) {
      votes.add(client.createVote(false, 0, NO_OIDS, createObject(oid, 2 * MIB)));
      assertThat(client.call(votes.getLast())).isInstanceOf(Voted.class);
    }
    assertThat(vote(createObject(20, 100))).isInstanceOf(Voted.class);

    List<Long> finishIds =
        votes.stream().map(vote -> client.submit(new Message.Finish(vote.commitId(), 0))).toList();
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(finishIds).allMatch(id -> client.getReply(id) instanceof Saved);
  }

  @Test
  void waitingVotesLeaveRoomForUnrelatedCommits() {
    vote(createObject(1, 1));
    for (int count = 0; count < 20; count++) {
      client.submit(client.createCommit(createObject(1, 50_000)));
    }

    assertThat(client.call(client.createCommit(createObject(2, 100)))).isInstanceOf(Saved.class);
  }

  @Test
  void danglingReferenceMayMoveToAnotherKeyButNotMultiply() {
    long[] targetOids = {2};
    createMap(0);
    client.commit(createObject(2, 1));
    client.commit(createWrite(ROOT_OID, 4096, map -> map.put(createLink(1, targetOids))));
    client.commit(new Write(2, Write.BLIND, null));
    Consumer<MapChanges> copy = map -> map.put(createLink(2, targetOids));
    Consumer<MapChanges> move = copy.andThen(map -> map.remove(new byte[] {1}));

    Message copied =
        client.call(
            client.createVote(
                true, 0, NO_OIDS, targetOids, List.of(createWrite(ROOT_OID, 4096, copy))));
    Message moved =
        client.call(
            client.createVote(
                true, 0, NO_OIDS, targetOids, List.of(createWrite(ROOT_OID, 4096, move))));

    assertThat(((Refused) copied).code()).isEqualTo(ErrorCode.DANGLING_REFERENCE);
    assertThat(moved).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CLEAR", "DELETE"})
  void danglingReferenceMayMoveOutOfARemovedMapButNotMultiply(MapWrite.Action action) {
    long[] targetOids = {2};
    createMap(5_000);
    client.commit(createObject(2, 1));
    client.commit(createWrite(ROOT_OID, 4096, map -> map.put(createLink(1, targetOids))));
    client.commit(new Write(2, Write.BLIND, null));
    client.commit(createWrite(3, 4096, map -> map.reset(MapWrite.Action.CREATE)));
    Consumer<MapChanges> reset = map -> map.reset(action);
    Consumer<MapChanges> put = map -> map.put(createLink(1, targetOids));
    Write removal = createWrite(ROOT_OID, 4096, reset);
    Write copy = createWrite(3, 4096, put);
    List<Write> duplication =
        action == MapWrite.Action.CLEAR
            ? List.of(createWrite(ROOT_OID, 4096, reset.andThen(put)), copy)
            : List.of(
                removal,
                createWrite(3, 4096, put.andThen(map -> map.put(createLink(2, targetOids)))));

    Message duplicated = client.call(client.createVote(true, 0, NO_OIDS, targetOids, duplication));
    Message moved =
        client.call(client.createVote(true, 0, NO_OIDS, targetOids, List.of(removal, copy)));

    assertThat(((Refused) duplicated).code()).isEqualTo(ErrorCode.DANGLING_REFERENCE);
    assertThat(moved).isInstanceOf(Saved.class);
  }

  @Test
  void additionsDoNotConflictAcrossAFailover() {
    createMap(0);
    Write addition = createWrite(ROOT_OID, 4096, map -> map.add(new byte[0], 1));
    Vote earlier = client.createCommit(addition);
    client.commit(addition);
    server.startNextTerm();

    Message reply = client.call(earlier);

    assertThat(reply)
        .as("an addition from before the failover")
        .isNotInstanceOf(Message.Conflict.class);
    assertThat(reply).isInstanceOf(Saved.class);
  }

  @Test
  void additionsDoNotConflictAcrossARestartOfThePrimary() {
    createMap(0);
    Write addition = createWrite(ROOT_OID, 4096, map -> map.add(new byte[0], 1));
    Vote earlier = client.createCommit(addition);
    client.commit(addition);

    server = server.createRestarted();
    Message reply = server.connect().call(earlier);

    assertThat(reply)
        .as("an addition from before the restart")
        .isNotInstanceOf(Message.Conflict.class);
    assertThat(reply).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void additionConflictsWithAClearAcrossARestart(boolean keepsChangeLog) {
    createMap(0);
    Vote earlier = client.createCommit(createWrite(ROOT_OID, 4096, map -> map.add(new byte[0], 1)));
    client.commit(createWrite(ROOT_OID, 4096, map -> map.reset(MapWrite.Action.CLEAR)));

    server = keepsChangeLog ? server.createRestarted() : server.createRestartedWithoutChangeLog();

    assertThat(server.connect().call(earlier)).isInstanceOf(Message.Conflict.class);
  }

  @Test
  void additionConflictsWithAPutOrAClearAcrossAFailover() {
    createMap(0);
    byte[] key = {};
    Write addition = createWrite(ROOT_OID, 4096, map -> map.add(key, 1));
    Write put =
        createWrite(ROOT_OID, 4096, map -> map.put(new TreeEntry(key, new byte[8], NO_OIDS)));
    Write clear = createWrite(ROOT_OID, 4096, map -> map.reset(MapWrite.Action.CLEAR));

    for (Write overwrite : List.of(put, clear)) {
      assertConflictAcrossFailover(addition, overwrite);
      assertConflictAcrossFailover(overwrite, addition);
    }
  }

  @Test
  void checkOfARootCoversEveryKeyAcrossAFailover() {
    createMap(5_000);
    for (boolean changed : List.of(false, true)) {
      Vote check =
          client.createVote(true, 0, new long[] {ROOT_OID}, createObject(changed ? 2 : 3, 1));
      if (changed) {
        client.commit(createPuts(4096, IntStream.of(7)));
      }
      server.startNextTerm();

      assertThat(client.call(check)).isInstanceOf(changed ? Message.Conflict.class : Saved.class);
    }
  }

  private void assertConflictAcrossFailover(Write winner, Write loser) {
    client.commit(createWrite(ROOT_OID, 4096, map -> map.add(new byte[0], 1)));
    Vote earlier = client.createCommit(loser);
    client.commit(winner);
    server.startNextTerm();

    assertThat(client.call(earlier)).isInstanceOf(Message.Conflict.class);
  }

  @Test
  void handleWithAnotherNodeSizeIsRefused() {
    Consumer<MapChanges> clear = map -> map.reset(MapWrite.Action.CLEAR);
    client.commit(createWrite(ROOT_OID, 512, map -> map.reset(MapWrite.Action.CREATE)));

    // The root keeps its limit when it splits, and when the map is cleared.
    for (Write write :
        List.of(
            createPuts(512, IntStream.range(0, 500)),
            createWrite(ROOT_OID, 512, clear),
            createPuts(512, IntStream.of(1)))) {
      for (int otherBytes : new int[] {256, 4096}) {
        assertThat(
                assertRefused(
                        ErrorCode.INVALID_REQUEST, createPuts(otherBytes, IntStream.range(0, 50)))
                    .reason())
            .contains("maxNodeBytes=512", "maxNodeBytes=" + otherBytes);
        assertRefused(ErrorCode.INVALID_REQUEST, createWrite(ROOT_OID, otherBytes, clear));
      }
      client.commit(write);
    }
  }

  private static TreeEntry createLink(int key, long[] targetOids) {
    return new TreeEntry(new byte[] {(byte) key}, new byte[0], targetOids);
  }

  private Message vote(Write write) {
    return client.call(client.createVote(false, 0, NO_OIDS, write));
  }

  private Refused assertRefused(ErrorCode expectedCode, Write... writes) {
    Message reply = client.call(client.createCommit(writes));
    assertThat(reply)
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
    return (Refused) reply;
  }

  private long countSavedPuts(int commitCount) {
    return IntStream.range(0, commitCount)
        .mapToObj(_ -> client.call(client.createCommit(createPuts(4096, IntStream.of(0)))))
        .filter(Saved.class::isInstance)
        .count();
  }

  private void setAvailableDiskBytes(long availableBytes) {
    server.freeBytes = ServerSettings.DEFAULTS.minFreeBytes() + availableBytes;
    server.startNextTerm();
  }

  /** Creates a map of entries of 44 bytes. */
  private void createMap(int keyCount) {
    createMap(keyCount, MapWrite.Action.CREATE);
  }

  private void createMap(int keyCount, MapWrite.Action creation) {
    client.commit(createWrite(ROOT_OID, 4096, map -> map.reset(creation)));
    for (int start = 0; start < keyCount; start += 10_000) {
      client.commit(createPuts(4096, IntStream.range(start, Math.min(keyCount, start + 10_000))));
    }
  }

  private static byte[] toKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }

  private static IntStream streamKeys(int endKey, int step) {
    return IntStream.range(0, endKey / step).map(index -> index * step);
  }

  private static Write createPuts(int maxNodeBytes, IntStream keys) {
    return createWrite(
        ROOT_OID,
        maxNodeBytes,
        map ->
            keys.mapToObj(CommitAdmissionTest::toKey)
                .forEach(key -> map.put(new TreeEntry(key, new byte[34], NO_OIDS))));
  }

  static Write createWrite(long rootOid, int maxNodeBytes, Consumer<MapChanges> body) {
    MapChanges changes = new MapChanges(maxNodeBytes);
    body.accept(changes);
    byte[] data = changes.createWrite(false).encode();
    return new Write(
        rootOid, Write.BLIND, Envelope.encode(ObjectKind.MAP_WRITE, data, NO_OIDS, true));
  }

  static Write createObject(long oid, int sizeBytes) {
    return new Write(oid, Write.BLIND, Envelope.encode(new byte[sizeBytes], NO_OIDS));
  }

  /** Returns an empty leaf, or an inner node with one child. */
  private static TreeNode createChainNode(int level, long childOid) {
    TreeEntry child = new TreeEntry(new byte[0], new byte[0], new long[] {childOid});
    KeyOperations put =
        KeyOperations.of(List.of(new KeyOperations.Operation(KeyOperations.Kind.PUT, child)));
    return new TreeNode(level, new byte[0], null, new byte[0], new int[1], 0)
        .applyOperations(put, 0, Math.min(level, 1));
  }
}
