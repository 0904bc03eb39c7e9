package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.commit.HeldReservation;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Vote;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Reservations of locks and of memory, from the client's side. */
class HeldReservationTest extends ScriptedSession {
  private static final Reserved GRANT = new Reserved(400, new long[0], 0);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(100);

  @Test
  void renewsUntilItIsReleased() {
    HeldReservation reservation = reserveAfterConflict();
    Request<Reserve> request = server.expect(Reserve.class);
    assertThat(request.message().writtenOids()).containsExactly(X);
    assertThat(request.message().checkedOids()).containsExactly(Y);
    server.reply(request, GRANT);
    for (int count = 0; count < 10; count++) {
      scheduler.advance(RENEWAL_INTERVAL);
      server.answerLastPing();
      Request<RenewReservation> renewal = server.expect(RenewReservation.class);
      assertThat(renewal.message().reservationId()).isEqualTo(reservation.getId());
      server.reply(renewal, new Done(0));
    }

    reservation.end(false);
    expectRelease(reservation.getId());
    scheduler.advance(RENEWAL_INTERVAL.multipliedBy(4));
    server.expectNothing();
  }

  @Test
  void grantThatArrivesAfterTheEndIsReleased() {
    HeldReservation reservation = reserveAfterConflict();
    Request<Reserve> request = server.expect(Reserve.class);
    reservation.end(false);
    expectRelease(request.message().reservationId());
    server.reply(request, GRANT);
    expectRelease(request.message().reservationId());
  }

  private HeldReservation reserveAfterConflict() {
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    transaction.checkCurrent(Y, WritableSnapshot.AS_READ);
    var _ = transaction.commit();
    Request<Vote> vote = server.expect(Vote.class);
    invalidate(20, X);
    server.reply(vote, new Conflict(new long[] {X}, new long[] {20}, false, 20));
    ReservationPlan plan = new ReservationPlan();
    plan.addAttempt(transaction, new long[] {X});
    return plan.startReservation();
  }

  private void expectRelease(long reservationId) {
    Reserve release = server.expect(Reserve.class).message();
    assertThat(release.reservationId()).isEqualTo(reservationId);
    assertThat(release.getOidCount()).isZero();
  }
}
