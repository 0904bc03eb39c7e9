package dev.tidemark.server;

import static dev.tidemark.server.CommitAdmissionTest.createObject;
import static dev.tidemark.server.CommitAdmissionTest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.TreeEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reservations and their votes on a heap of 16 MiB, of which the spool gets 500 KB. Whatever their
 * size, they lock exactly what they name, make progress, and stay within their shares.
 */
class ReservationMemoryTest {
  private static final int MIB = 1 << 20;
  private static final int LARGE_OID_COUNT = 40_000;
  private static final long[] NO_OIDS = {};

  private final ScriptedServer server = new ScriptedServer(16 * MIB, MIB);
  private final ScriptedServer.Client client = server.connect();

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @BeforeEach
  void allocateOids() {
    client.call(new AllocateOids(900_000, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 10_000, 40_000})
  void reservationsBeyondTheHeapAreAllHeld(int oidCount) {
    LongStream.rangeClosed(1, 20).forEach(id -> reserveObjects(id, oidCount));

    assertThat(LongStream.rangeClosed(1, 20)).allMatch(this::isHeld);
    assertThat(isDelayed(createObject(getFirstOid(20) + oidCount - 1, 1))).isTrue();
    assertThat(isDelayed(createObject(getFirstOid(20) + oidCount, 1))).isFalse();
    LongStream.rangeClosed(1, 20).forEach(this::commitWithReservation);
  }

  @ParameterizedTest
  @ValueSource(ints = {350, 1_000})
  void packedReservationLocksOnlyItsKeys(int keyCount) {
    createMaps(3);
    reserveObjects(2, LARGE_OID_COUNT);
    reserveMaps(createPuts(1, 0, keyCount), createPutAndCheck(2, toKey(10), toKey(20)));

    assertThat(isDelayed(createPuts(1, keyCount - 1, keyCount))).isTrue();
    assertThat(isDelayed(createPuts(1, keyCount, keyCount + 1))).isFalse();
    assertThat(isDelayed(createKeyCheck(1))).isTrue();
    assertThat(isDelayed(createKeyCheck(1, keyCount - 1))).isTrue();
    assertThat(isDelayed(createKeyCheck(1, keyCount))).isFalse();
    assertThat(IntStream.range(0, 30).filter(key -> isDelayed(createPuts(2, key, key + 1))))
        .containsExactly(10, 20);
    assertThat(isDelayed(createWrite(2, 4096, map -> map.reset(MapWrite.Action.CLEAR)))).isTrue();
    assertThat(isDelayed(createPuts(3, 0, 1))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {350, 1_000})
  void packedReservationDelaysOnlyTheWritersOfACheckedKey(int keyCount) {
    createMaps(2);
    reserveObjects(2, LARGE_OID_COUNT);
    reserveMaps(createPuts(1, 0, keyCount), createKeyCheck(2));

    assertThat(isDelayed(createPuts(2, 0, 1))).isTrue();
    assertThat(isDelayed(createKeyCheck(2))).isFalse();
  }

  @Test
  void packedReservationsOfDisjointRangesAreHeldTogether() {
    createMaps(2);
    reserveObjects(2, LARGE_OID_COUNT);
    for (int id = 3; id <= 5; id++) {
      byte[] longKey = Arrays.copyOf(toKey(id), 100);
      List<Write> writes =
          List.of(
              createPuts(1, id * 1_000, id * 1_000 + 1_000),
              createPutAndCheck(2, longKey, longKey));
      client.call(new Reserve(id, 0, NO_OIDS, NO_OIDS, NO_OIDS, writes, 0, false));
      assertThat(isDelayed(createPutAndCheck(2, toKey(0), longKey))).isTrue();
    }
    server.scheduler.runFor(Duration.ofMillis(1));

    assertThat(LongStream.rangeClosed(3, 5)).allMatch(this::isHeld);
  }

  @Test
  void smallReservationIsHeldBesideALargeOne() {
    reserveObjects(1, 72_800);
    reserveObjects(3, 10);

    assertThat(isHeld(1)).isTrue();
    assertThat(isHeld(3)).isTrue();
  }

  @Test
  void reservationsFollowEachOtherAfterAVoteAReleaseAndAnExpiry() {
    reserveObjects(1, LARGE_OID_COUNT);
    commitWithReservation(1);
    reserveObjects(2, LARGE_OID_COUNT);
    assertThat(isHeld(2)).isTrue();

    client.call(Reserve.createRelease(2));
    reserveObjects(3, LARGE_OID_COUNT);
    assertThat(isHeld(3)).isTrue();

    server.scheduler.runFor(Duration.ofSeconds(1));
    reserveObjects(4, LARGE_OID_COUNT);
    assertThat(isHeld(4)).isTrue();
  }

  @Test
  void waitingReservationIsGrantedAfterItsPredecessorsVote() {
    reserveObjects(1, LARGE_OID_COUNT);
    long requestId = client.submit(new Reserve(2, listOids(1, LARGE_OID_COUNT)));
    assertThat(client.getReply(requestId)).isNull();

    commitWithReservation(1);
    server.scheduler.runFor(Duration.ofMillis(1));

    assertThat(isHeld(2)).isTrue();
  }

  @Test
  void largeReservationIsHeldBesideAnother() {
    reserveObjects(1, LARGE_OID_COUNT);
    client.submit(new Reserve(2, listOids(2, LARGE_OID_COUNT)));
    server.scheduler.runFor(Duration.ofMillis(1));
    commitWithReservation(1);

    assertThat(isHeld(2)).isTrue();
  }

  @Test
  void largeReservationDelaysOnlyIncompatibleVotes() {
    createMaps(3);
    reserveMaps(
        createPuts(1, 0, 5_000),
        createWrite(2, 4096, map -> map.add(toKey(0), 1)),
        createKeyCheck(3));
    reserveObjects(2, 5_000);
    client.call(new Reserve(3, 0, NO_OIDS, listOids(3, 5_000), NO_OIDS, List.of(), 0, false));

    assertThat(isDelayed(createPuts(1, 4_999, 5_001))).isTrue();
    assertThat(isDelayed(createPuts(1, 5_000, 5_001))).isFalse();
    assertThat(isDelayed(createWrite(1, 4096, map -> map.reset(MapWrite.Action.CLEAR)))).isTrue();
    assertThat(isDelayed(createPuts(2, 0, 1))).isTrue();
    assertThat(isDelayed(createWrite(2, 4096, map -> map.add(toKey(0), 1)))).isFalse();
    assertThat(isDelayed(createPuts(3, 0, 1))).isTrue();
    assertThat(isDelayed(createPuts(3, 1, 2))).isFalse();
    assertThat(isDelayed(createObject(getFirstOid(2) + 4_999, 1))).isTrue();
    assertThat(isDelayed(createObject(getFirstOid(2) + 5_000, 1))).isFalse();
    assertThat(isDelayed(createObject(getFirstOid(3), 1))).isTrue();
    assertThat(isDelayed(client.createVote(false, 0, listOids(2, 1)))).isTrue();
    assertThat(isDelayed(client.createVote(false, 0, listOids(3, 1)))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 40_000})
  void largeReservationDelaysChecksOfItsKeys(int keyCount) {
    createMaps(3);
    reserveMaps(createPuts(1, 0, keyCount), createPuts(2, 0, 5_000));

    assertThat(isDelayed(createKeyCheck(1))).isTrue();
    assertThat(isDelayed(createKeyCheck(1, keyCount))).isFalse();
    assertThat(isDelayed(createPuts(1, keyCount, keyCount + 1))).isFalse();
    assertThat(isDelayed(createKeyCheck(3))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 40_000})
  void largeReservationWaitsForAGrantedCheckOfItsKeys(int keyCount) {
    createMaps(2);
    Vote vote = client.createVote(false, 0, NO_OIDS, createKeyCheck(1));
    client.call(vote);
    List<Write> writes = List.of(createPuts(1, 0, keyCount), createPuts(2, 0, 5_000));
    long requestId = client.submit(new Reserve(1, 0, NO_OIDS, NO_OIDS, NO_OIDS, writes, 0, false));
    server.scheduler.runFor(Duration.ofMillis(1));
    assertThat(client.getReply(requestId)).isNull();

    client.call(new Abort(vote.commitId()));

    assertThat(client.getReply(requestId)).isInstanceOf(Reserved.class);
  }

  /** The first {@code rootCount} checked OIDs are roots. Map 1 is not checked. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 5000", "100, 100", "640, 640", "2000, 2000"})
  void reservedRootCheckDelaysOnlyTheWritersOfItsMap(int rootCount, int checkedOidCount) {
    createMaps(rootCount + 1);
    long[] checkedOids = LongStream.range(2, 2 + checkedOidCount).toArray();
    client.call(new Reserve(1, 0, NO_OIDS, checkedOids, NO_OIDS, List.of(), 0, false));
    server.scheduler.runFor(Duration.ofMillis(1));

    assertThat(isDelayed(createPuts(2, 0, 1))).isTrue();
    assertThat(isDelayed(createPuts(rootCount + 1, 0, 1))).isTrue();
    assertThat(isDelayed(createPuts(1, 0, 1))).isFalse();
    assertThat(isDelayed(createKeyCheck(2))).isFalse();
    assertThat(client.call(client.createVote(true, 1, new long[] {2}, createPuts(2, 1, 2))))
        .isInstanceOf(Saved.class);
    assertThat(isDelayed(createPuts(2, 0, 1))).isFalse();
  }

  @Test
  void rangesOfManyMapsAreReservedExactly() {
    createMaps(2_001);
    reserveMaps(
        LongStream.rangeClosed(1, 2_000)
            .mapToObj(ReservationMemoryTest::createKeyCheck)
            .toArray(Write[]::new));

    assertThat(isDelayed(createPuts(1, 1, 2))).isFalse();
    assertThat(isDelayed(createPuts(2_000, 0, 1))).isTrue();
    assertThat(isDelayed(createPuts(2_000, 1, 2))).isFalse();
    assertThat(isDelayed(createPuts(2_001, 0, 1))).isFalse();
    assertThat(isDelayed(createKeyCheck(2_000))).isFalse();
  }

  @Test
  void manyKeysOfOneMapAreReservedExactly() {
    createMaps(2);
    reserveMaps(createPuts(1, 0, 78_000));

    assertThat(isDelayed(createPuts(1, 77_999, 78_000))).isTrue();
    assertThat(isDelayed(createPuts(1, 78_000, 78_001))).isFalse();
    assertThat(isDelayed(createPuts(2, 0, 1))).isFalse();
  }

  @Test
  void largeReservationWaitsForAGrantedVote() {
    Vote vote = client.createVote(false, 0, NO_OIDS, createObject(getFirstOid(1), 1));
    client.call(vote);
    long requestId = client.submit(new Reserve(1, listOids(1, 5_000)));
    assertThat(client.getReply(requestId)).isNull();

    client.call(new Abort(vote.commitId()));

    assertThat(client.getReply(requestId)).isInstanceOf(Reserved.class);
  }

  @Test
  void queuedLargeReservationDoesNotDelayTheWritersOfItsOtherObjects() {
    client.call(new Reserve(1, LongStream.rangeClosed(1, 1_000).toArray()));
    long requestId = client.submit(new Reserve(2, LongStream.rangeClosed(1_000, 2_000).toArray()));
    assertThat(client.getReply(requestId)).isNull();
    assertThat(isDelayed(createObject(2_000, 1))).isFalse();

    client.call(Reserve.createRelease(1));

    assertThat(isDelayed(createObject(2_000, 1))).isTrue();
  }

  @Test
  void voteWhoseReservationHasExpiredIsSavedBesideAGrantedLargeVote() {
    reserveObjects(1, 1);
    server.scheduler.runFor(Duration.ofSeconds(1));
    Vote granted = grantVote(createObject(2, 2 * MIB));

    assertThat(client.call(createReservedVote(1))).isInstanceOf(Saved.class);
    assertThat(client.call(new Finish(granted.commitId(), 0))).isInstanceOf(Saved.class);
  }

  @Test
  void reservedVoteIsSavedBeforeTheLargeVotesThatWaitForIt() {
    reserveObjects(1, 1);
    long[] waiterIds =
        LongStream.range(0, 10)
            .map(_ -> client.submit(client.createCommit(createObject(getFirstOid(1), 2 * MIB))))
            .toArray();
    assertThat(server.core.getCounters().admission.poolBytes).hasValue(0);

    assertThat(client.call(createReservedVote(1))).isInstanceOf(Saved.class);

    assertThat(LongStream.of(waiterIds)).allMatch(id -> client.getReply(id) instanceof Conflict);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holderOfALockIsSavedWhileALargeReservedVoteWaitsForIt(boolean reservationIsHeld) {
    if (reservationIsHeld) {
      reserveObjects(1, 1);
    }
    reserveObjects(2, 2);
    long waiterId = client.submit(createReservedVote(1, createObject(getFirstOid(2) + 1, 1)));

    assertThat(client.call(createReservedVote(2))).isInstanceOf(Saved.class);
    assertThat(client.getReply(waiterId)).isInstanceOf(Saved.class);
  }

  @Test
  void reservedVoteKeepsItsLocksBehindAReservationWhileAnUnrelatedLargeVoteIsSaved() {
    reserveObjects(1, 1);
    reserveObjects(2, 1);
    long waiterId = client.submit(createReservedVote(1, createObject(getFirstOid(2), 1)));
    reserveObjects(5, 1);
    assertThat(client.call(createReservedVote(5))).isInstanceOf(Saved.class);
    renewReservationsFor(Duration.ofMillis(1_500), 2);
    assertThat(isDelayed(createObject(getFirstOid(1), 1))).isTrue();

    client.call(Reserve.createRelease(2));

    assertThat(client.getReply(waiterId)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedVoteBehindAGrantedVoteDelaysNoUnrelatedLargeVote(boolean locksRange) {
    createMaps(1);
    Write objectWrite = createObject(getFirstOid(2), 1);
    Write rangeCheck =
        createWrite(1, 4096, map -> map.checkCurrent(new KeyInterval(toKey(0), null)));
    Vote blocker = grantVote(locksRange ? rangeCheck : objectWrite);
    reserveObjects(1, 1);
    long waiterId =
        client.submit(createReservedVote(1, locksRange ? createPuts(1, 0, 1) : objectWrite));
    reserveObjects(5, 1);
    assertThat(client.call(createReservedVote(5))).isInstanceOf(Saved.class);
    server.scheduler.runFor(Duration.ofMillis(1_500));

    client.call(new Abort(blocker.commitId()));

    assertThat(client.getReply(waiterId)).isInstanceOf(Saved.class);
  }

  @Test
  void chainOfLargeReservedVotesBehindAReservationIsSaved() {
    reserveObjects(5, 1);
    reserveObjects(1, 1);
    reserveObjects(2, 2);
    long[] checkedOids = {getFirstOid(1) + 1};
    Write[] writes = {createObject(getFirstOid(2) + 1, 1), createObject(getFirstOid(5), 2 * MIB)};
    long firstId = client.submit(client.createVote(true, 5, checkedOids, writes));
    long secondId = client.submit(createReservedVote(1, createObject(checkedOids[0], 1)));
    renewReservationsFor(Duration.ofMillis(1_500), 2);

    assertThat(client.call(createReservedVote(2))).isInstanceOf(Saved.class);

    assertThat(client.getReply(firstId)).isInstanceOf(Saved.class);
    assertThat(client.getReply(secondId)).isInstanceOf(Saved.class);
  }

  @Test
  void reservedVoteIsAdmittedBesideAWaitingVoteOfManyMaps() {
    createMaps(500);
    List<Write> writes = new ArrayList<>();
    LongStream.rangeClosed(1, 500).forEach(rootOid -> writes.add(createPuts(rootOid, 0, 1)));
    writes.add(createObject(getFirstOid(2), 430_000));
    reserveObjects(2, 1);
    long waiterId =
        client.submit(client.createVote(true, 1, NO_OIDS, writes.toArray(Write[]::new)));
    renewReservationsFor(Duration.ofMillis(1_500), 2);
    assertThat(client.getReply(waiterId)).isNull();

    assertThat(client.call(createReservedVote(2))).isInstanceOf(Saved.class);
    assertThat(client.getReply(waiterId)).isInstanceOf(Conflict.class);
  }

  @Test
  void reservationThatIsConsumedWhileItWaitsKeepsItsPositionForItsVote() {
    Vote blocker = grantVote(createObject(getFirstOid(1), 1));
    long reserveId = client.submit(new Reserve(1, listOids(1, LARGE_OID_COUNT)));
    long voteId = client.submit(createReservedVote(1));
    assertThat(client.getReply(reserveId)).isInstanceOf(Refused.class);

    client.call(new Abort(blocker.commitId()));

    assertThat(client.getReply(voteId)).isInstanceOf(Saved.class);
  }

  private Vote grantVote(Write write) {
    Vote vote = client.createVote(false, 0, NO_OIDS, write);
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    return vote;
  }

  /** The vote takes most of the pool, and writes the first object of its reservation. */
  private Vote createReservedVote(long reservationId, Write... unreservedWrites) {
    List<Write> writes = new ArrayList<>(List.of(unreservedWrites));
    writes.add(createObject(getFirstOid(reservationId), 2 * MIB));
    writes.sort(Comparator.comparingLong(Write::oid));
    return client.createVote(true, reservationId, NO_OIDS, writes.toArray(Write[]::new));
  }

  private void renewReservationsFor(Duration duration, long... reservationIds) {
    Duration interval = Duration.ofMillis(100);
    for (long step = 0; step < duration.dividedBy(interval); step++) {
      server.scheduler.runFor(interval);
      assertThat(LongStream.of(reservationIds)).allMatch(this::isHeld);
    }
  }

  private void createMaps(int mapCount) {
    client.commit(
        LongStream.rangeClosed(1, mapCount)
            .mapToObj(oid -> createWrite(oid, 4096, map -> map.reset(MapWrite.Action.CREATE)))
            .toArray(Write[]::new));
  }

  private void reserveMaps(Write... writes) {
    assertThat(client.call(new Reserve(1, 0, NO_OIDS, NO_OIDS, NO_OIDS, List.of(writes), 0, false)))
        .isInstanceOf(Reserved.class);
    server.scheduler.runFor(Duration.ofMillis(1));
  }

  private boolean isDelayed(Write write) {
    return isDelayed(client.createVote(false, 0, NO_OIDS, write));
  }

  private boolean isDelayed(Vote vote) {
    Message reply = client.call(vote);
    client.call(new Abort(vote.commitId()));
    if (reply != null) {
      assertThat(reply).isInstanceOf(Voted.class);
    }
    return reply == null;
  }

  private static Write createPuts(long rootOid, int startKey, int endKey) {
    return createWrite(
        rootOid,
        4096,
        map ->
            IntStream.range(startKey, endKey).forEach(key -> map.put(TreeEntry.ofKey(toKey(key)))));
  }

  private static Write createKeyCheck(long rootOid) {
    return createKeyCheck(rootOid, 0);
  }

  private static Write createKeyCheck(long rootOid, int key) {
    return createWrite(rootOid, 4096, map -> map.checkCurrent(KeyInterval.ofKey(toKey(key))));
  }

  private static Write createPutAndCheck(long rootOid, byte[] writtenKey, byte[] checkedKey) {
    return createWrite(
        rootOid,
        4096,
        map -> {
          map.put(TreeEntry.ofKey(writtenKey));
          map.checkCurrent(KeyInterval.ofKey(checkedKey));
        });
  }

  private static byte[] toKey(int key) {
    return new byte[] {(byte) (key >> 16), (byte) (key >> 8), (byte) key};
  }

  private void reserveObjects(long reservationId, int oidCount) {
    assertThat(client.call(new Reserve(reservationId, listOids(reservationId, oidCount))))
        .isInstanceOf(Reserved.class);
    server.scheduler.runFor(Duration.ofMillis(1));
  }

  private void commitWithReservation(long reservationId) {
    var write = createObject(getFirstOid(reservationId), 1);
    assertThat(client.call(client.createVote(true, reservationId, new long[0], write)))
        .isInstanceOf(Saved.class);
  }

  private boolean isHeld(long reservationId) {
    return client.call(new RenewReservation(reservationId)) instanceof Done;
  }

  private static long[] listOids(long reservationId, int oidCount) {
    long firstOid = getFirstOid(reservationId);
    return LongStream.range(firstOid, firstOid + oidCount).toArray();
  }

  private static long getFirstOid(long reservationId) {
    return reservationId * LARGE_OID_COUNT;
  }
}
