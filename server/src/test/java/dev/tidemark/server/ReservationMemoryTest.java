package dev.tidemark.server;

import static dev.tidemark.server.CommitAdmissionTest.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The budget for granted reservations, with a heap of 16 MiB and so pools of 512 KiB. */
class ReservationMemoryTest {
  private static final int MIB = 1 << 20;
  private static final int LARGE_OID_COUNT = 10_000;

  private final ScriptedServer server = new ScriptedServer(16 * MIB, MIB);
  private final ScriptedServer.Client client = server.connect();

  @BeforeEach
  void allocateOids() {
    client.call(new AllocateOids(300_000, 0));
  }

  @ParameterizedTest
  @CsvSource({"1000, 8", "10000, 1"})
  void reservationsAboveTheBudgetExpireAndTheirVotesCommit(int oidCount, int expectedHeldCount) {
    LongStream.rangeClosed(1, 20).forEach(id -> reserveObjects(id, oidCount));

    assertThat(LongStream.rangeClosed(1, 20).filter(this::isHeld)).hasSize(expectedHeldCount);
    assertThat(client.commit(createObject(getFirstOid(19), 1))).isPositive();
    commitWithReservation(20);
  }

  @Test
  void smallReservationIsHeldBesideALargeOne() {
    reserveObjects(1, LARGE_OID_COUNT);
    reserveObjects(2, 10);

    assertThat(isHeld(1)).isTrue();
    assertThat(isHeld(2)).isTrue();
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
