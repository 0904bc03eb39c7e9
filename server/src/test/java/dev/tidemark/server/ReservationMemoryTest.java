package dev.tidemark.server;

import static dev.tidemark.server.CommitAdmissionTest.createObject;
import static dev.tidemark.server.CommitAdmissionTest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.VoteCost;
import dev.tidemark.protocol.Write;
import dev.tidemark.testing.ExpectedFailure;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The budget for granted reservations, which is 655 KiB with a heap of 16 MiB. */
class ReservationMemoryTest {
  private static final int MIB = 1 << 20;
  private static final int LARGE_OID_COUNT = 40_000;
  private static final long[] NO_OIDS = {};

  private final ScriptedServer server = new ScriptedServer(16 * MIB, MIB);
  private final ScriptedServer.Client client = server.connect();

  @BeforeEach
  void allocateOids() {
    client.call(new AllocateOids(900_000, 0));
  }

  @ParameterizedTest
  @CsvSource({"10000, 6", "40000, 1"})
  void reservationsAboveTheBudgetExpireAndTheirVotesCommit(int oidCount, int expectedHeldCount) {
    LongStream.rangeClosed(1, 20).forEach(id -> reserveObjects(id, oidCount));

    assertThat(LongStream.rangeClosed(1, 20).filter(this::isHeld)).hasSize(expectedHeldCount);
    assertThat(client.commit(createObject(getFirstOid(19), 1))).isPositive();
    commitWithReservation(20);
  }

  @Test
  void mediumReservationsAreCompactedInsteadOfExpiring() {
    LongStream.rangeClosed(1, 20).forEach(id -> reserveObjects(id, 600));

    assertThat(LongStream.rangeClosed(1, 20).filter(this::isHeld)).hasSize(20);
    assertThat(isDelayed(createObject(getFirstOid(20) + 599, 1))).isTrue();
    assertThat(isDelayed(createObject(getFirstOid(20) + 600, 1))).isFalse();
    commitWithReservation(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {350, 1_000})
  void compactedReservationLocksOnlyWithinItsKeyBounds(int keyCount) {
    createMaps(3);
    reserveObjects(2, LARGE_OID_COUNT);
    reserveMaps(createPuts(1, 0, keyCount), createPutAndCheck(2, toKey(10), toKey(20)));

    assertThat(isDelayed(createPuts(1, keyCount - 1, keyCount))).isTrue();
    assertThat(isDelayed(createPuts(1, keyCount, keyCount + 1))).isFalse();
    assertThat(isDelayed(createKeyCheck(1))).isTrue();
    assertThat(isDelayed(createKeyCheck(1, keyCount - 1))).isTrue();
    assertThat(isDelayed(createKeyCheck(1, keyCount))).isFalse();
    assertThat(IntStream.range(0, 30).filter(key -> isDelayed(createPuts(2, key, key + 1))))
        .containsExactlyElementsOf(IntStream.rangeClosed(10, 20).boxed().toList());
    assertThat(isDelayed(createWrite(2, 4096, map -> map.reset(MapWrite.Action.CLEAR)))).isTrue();
    assertThat(isDelayed(createPuts(3, 0, 1))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {350, 1_000})
  void compactedReservationDelaysOnlyTheWritersOfACheckedKey(int keyCount) {
    createMaps(2);
    reserveObjects(2, LARGE_OID_COUNT);
    reserveMaps(createPuts(1, 0, keyCount), createKeyCheck(2));

    assertThat(isDelayed(createPuts(2, 0, 1))).isTrue();
    assertThat(isDelayed(createKeyCheck(2))).isFalse();
  }

  @Test
  void compactedReservationsOfDisjointRangesAreHeldTogether() {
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
  void voteReleaseAndExpiryFreeTheBudget() {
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
  void waitingReservationIsChargedOnlyAtItsGrant() {
    reserveObjects(1, LARGE_OID_COUNT);
    long requestId = client.submit(new Reserve(2, listOids(1, LARGE_OID_COUNT)));
    assertThat(client.getReply(requestId)).isNull();

    commitWithReservation(1);
    server.scheduler.runFor(Duration.ofMillis(1));

    assertThat(isHeld(2)).isTrue();
  }

  @Test
  @ExpectedFailure(bug = 156, message = "reservation that found the budget full")
  void reservationGetsTheBudgetWhenItsHolderCommits() {
    reserveObjects(1, LARGE_OID_COUNT);
    client.submit(new Reserve(2, listOids(2, LARGE_OID_COUNT)));
    server.scheduler.runFor(Duration.ofMillis(1));
    commitWithReservation(1);

    assertThat(isHeld(2)).as("reservation that found the budget full").isTrue();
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
  @CsvSource({"1, false", "100, false", "40000, true"})
  void largeReservationDelaysChecksOfItsKeys(int keyCount, boolean delaysEveryCheck) {
    createMaps(3);
    reserveMaps(createPuts(1, 0, keyCount), createPuts(2, 0, 5_000));

    assertThat(isDelayed(createKeyCheck(1))).isTrue();
    assertThat(isDelayed(createKeyCheck(1, keyCount))).isEqualTo(delaysEveryCheck);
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
  void mapsWhoseRangesDoNotFitAreReservedWhole() {
    createMaps(2_001);
    reserveMaps(
        LongStream.rangeClosed(1, 2_000)
            .mapToObj(ReservationMemoryTest::createKeyCheck)
            .toArray(Write[]::new));

    assertThat(isDelayed(createPuts(1, 1, 2))).isFalse();
    assertThat(isDelayed(createPuts(2_000, 0, 1))).isTrue();
    assertThat(isDelayed(createPuts(2_001, 0, 1))).isFalse();
    assertThat(isDelayed(createKeyCheck(2_000))).isFalse();
  }

  @Test
  void mapWhoseKeysDoNotFitIsReservedWhole() {
    createMaps(2);
    reserveMaps(createPuts(1, 0, 78_000));

    assertThat(isDelayed(createPuts(1, 78_000, 78_001))).isTrue();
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
  void voteWhoseReservationHasExpiredMustFitTheBudgetForCommits() {
    reserveObjects(1, 1);
    server.scheduler.runFor(Duration.ofSeconds(1));
    client.call(client.createVote(false, 0, NO_OIDS, createObject(2, 2 * MIB)));

    assertThat(
            client.call(client.createVote(true, 1, NO_OIDS, createObject(getFirstOid(1), 2 * MIB))))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedUploadGetsTheMemoryOfALargeVoteThatWaitsForIt(boolean voteArrivesFirst) {
    reserveObjects(1, 1);
    client.call(Reserve.createUpload(2, 2 * MIB, false));
    long queuedRequestId = client.submit(Reserve.createUpload(3, 2 * MIB, false));
    Vote vote = client.createCommit(createObject(getFirstOid(1), 2 * MIB));
    Reserve reservedUpload = Reserve.createUpload(4, 2 * MIB, true);

    long firstRequestId = client.submit(voteArrivesFirst ? vote : reservedUpload);
    long secondRequestId = client.submit(voteArrivesFirst ? reservedUpload : vote);

    assertThat(isHeld(4)).isFalse();
    assertThat(client.getReply(voteArrivesFirst ? firstRequestId : secondRequestId))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
    client.call(Reserve.createRelease(2));
    assertThat(isHeld(4)).isTrue();
    assertThat(client.getReply(queuedRequestId)).isNull();
    client.call(Reserve.createRelease(4));
    assertThat(client.getReply(queuedRequestId)).isInstanceOf(Reserved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedVoteThatWaitsForLocksYieldsItsUploadPermit(boolean reservationIsHeld) {
    long voteRequestId = submitBlockedReservedVote(reservationIsHeld);
    long permitRequestId = client.submit(Reserve.createUpload(4, 2 * MIB, true));
    renewReservationsFor(Duration.ofMillis(900), 2, 3);
    assertThat(client.getReply(voteRequestId)).isNull();

    renewReservationsFor(Duration.ofMillis(200), 2, 3);

    assertThat(client.getReply(voteRequestId))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
    client.call(Reserve.createRelease(3));
    assertThat(client.getReply(permitRequestId)).isInstanceOf(Reserved.class);
    assertThat(isHeld(2)).isTrue();
  }

  @Test
  void reservedVoteKeepsAnUploadPermitThatNoOtherUploadNeeds() {
    long voteRequestId = submitBlockedReservedVote(true);
    client.call(Reserve.createUpload(4, MIB / 2, true));
    assertThat(client.call(Reserve.createUpload(5, MIB / 2, true))).isNull();
    renewReservationsFor(Duration.ofMillis(1_500), 2, 3, 4);

    client.call(Reserve.createRelease(2));

    assertThat(client.getReply(voteRequestId)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedVoteKeepsItsUploadPermitBehindAGrantedVote(boolean locksRange) {
    createMaps(1);
    Write objectWrite = createObject(getFirstOid(2), 1);
    Write rangeCheck =
        createWrite(1, 4096, map -> map.checkCurrent(new KeyInterval(toKey(0), null)));
    Vote blocker = grantVote(locksRange ? rangeCheck : objectWrite);
    reserveObjects(1, 1);
    long voteRequestId =
        client.submit(prepareReservedVote(locksRange ? createPuts(1, 0, 1) : objectWrite));
    assertThat(client.call(Reserve.createUpload(4, 2 * MIB, true))).isNull();
    renewReservationsFor(Duration.ofMillis(1_500), 3);

    client.call(new Abort(blocker.commitId()));

    assertThat(client.getReply(voteRequestId)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedVoteBehindAWaitingVoteYieldsOnlyToAReservation(boolean holderIsReservation) {
    Write heldWrite = createObject(getFirstOid(2), 1);
    Write sharedWrite = createObject(getFirstOid(6), 1);
    reserveObjects(5, 1);
    reserveObjects(1, 1);
    if (holderIsReservation) {
      reserveObjects(2, 1);
    } else {
      grantVote(heldWrite);
    }
    assertThat(client.call(client.createVote(true, 5, NO_OIDS, heldWrite, sharedWrite))).isNull();
    long voteRequestId = client.submit(prepareReservedVote(sharedWrite));
    assertThat(client.call(Reserve.createUpload(4, 2 * MIB, true))).isNull();

    renewReservationsFor(
        Duration.ofMillis(1_500), holderIsReservation ? new long[] {2, 3} : new long[] {3});

    if (holderIsReservation) {
      assertOverloaded(voteRequestId);
    } else {
      assertThat(client.getReply(voteRequestId)).isNull();
    }
  }

  @Test
  void reservedVoteYieldsToAReservationAfterAGrantedVoteEnds() {
    Write grantedWrite = createObject(getFirstOid(2) - 1, 1);
    Vote blocker = grantVote(grantedWrite);
    reserveObjects(1, 1);
    reserveObjects(2, 1);
    Vote vote = prepareReservedVote(grantedWrite, createObject(getFirstOid(2), 1));
    long voteRequestId = client.submit(vote);
    assertThat(client.call(Reserve.createUpload(4, 2 * MIB, true))).isNull();
    renewReservationsFor(Duration.ofMillis(1_500), 2, 3);
    assertThat(client.getReply(voteRequestId)).isNull();

    client.call(new Abort(blocker.commitId()));
    client.call(new RenewVote(vote.commitId()));
    renewReservationsFor(Duration.ofMillis(600), 2, 3);

    assertOverloaded(voteRequestId);
  }

  @Test
  @ExpectedFailure(bug = 220, message = "vote behind a reservation that needs no upload permit")
  void reservedVoteKeepsItsUploadPermitBehindASmallReservedCommit() {
    long voteRequestId = submitBlockedReservedVote(true);
    reserveObjects(5, 1);
    assertThat(client.call(Reserve.createUpload(4, 2 * MIB, true))).isNull();
    renewReservationsFor(Duration.ofMillis(1_500), 2, 3, 5);

    client.call(Reserve.createRelease(2));

    assertThat(client.getReply(voteRequestId))
        .as("vote behind a reservation that needs no upload permit")
        .isInstanceOf(Saved.class);
  }

  @Test
  @ExpectedFailure(bug = 221, message = "vote of the reservation's holder")
  void reservedVoteIsAdmittedBesideAWaitingVoteOfManyMaps() {
    int poolBytes = MIB / 2;
    createMaps(500);
    List<Write> writes = new ArrayList<>();
    LongStream.rangeClosed(1, 500).forEach(rootOid -> writes.add(createPuts(rootOid, 0, 1)));
    int objectBytes = poolBytes - (int) VoteCost.computeLimitedBytes(writes, 0) - 4096;
    writes.add(createObject(getFirstOid(2), objectBytes));
    long uploadBytes = VoteCost.computeLimitedBytes(writes, 0);
    assertThat((long) poolBytes).isStrictlyBetween(uploadBytes, VoteCost.computeBytes(writes, 0));
    reserveObjects(2, 1);
    client.call(Reserve.createUpload(3, uploadBytes, true));
    assertThat(client.call(client.createVote(true, 1, NO_OIDS, writes.toArray(Write[]::new))))
        .isNull();
    assertThat(client.call(Reserve.createUpload(4, 2 * MIB, true))).isInstanceOf(Reserved.class);
    renewReservationsFor(Duration.ofMillis(1_500), 2, 3, 4);

    assertThat(
            client.call(client.createVote(true, 2, NO_OIDS, createObject(getFirstOid(2), 2 * MIB))))
        .as("vote of the reservation's holder")
        .isInstanceOf(Saved.class);
  }

  private Vote grantVote(Write write) {
    Vote vote = client.createVote(false, 0, NO_OIDS, write);
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    return vote;
  }

  private void assertOverloaded(long requestId) {
    assertThat(client.getReply(requestId))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  /** The vote names reservation 1, holds upload permit 3, and waits for reservation 2. */
  private long submitBlockedReservedVote(boolean reservationIsHeld) {
    if (reservationIsHeld) {
      reserveObjects(1, 1);
    }
    reserveObjects(2, 1);
    return client.submit(prepareReservedVote(createObject(getFirstOid(2), 1)));
  }

  /** The vote names reservation 1 and holds upload permit 3. */
  private Vote prepareReservedVote(Write... unreservedWrites) {
    client.call(Reserve.createUpload(3, 2 * MIB, true));
    List<Write> writes = new ArrayList<>(List.of(unreservedWrites));
    writes.add(createObject(getFirstOid(1), 2 * MIB));
    writes.sort(Comparator.comparingLong(Write::oid));
    return client.createVote(true, 1, NO_OIDS, writes.toArray(Write[]::new));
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
