package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.VoteCost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void largeVoteIsSentOnlyAfterItsPermit() {
    CompletableFuture<Long> commit = commitLargeObject();
    Request<Reserve> permit = server.expect(Reserve.class);
    assertThat(permit.message().uploadBytes()).isGreaterThan(VoteCost.MIN_ANNOUNCED_BYTES);
    server.expectNothing();
    server.reply(permit, GRANT);
    Request<Vote> vote = server.expect(Vote.class);
    invalidate(20, X);
    server.reply(vote, new Saved(20));

    assertThat(getResult(commit)).isEqualTo(20);
    expectRelease(permit.message().reservationId());
  }

  @Test
  void voteThatCanNeverFitIsNeverSent() {
    CompletableFuture<Long> commit = commitLargeObject();
    Request<Reserve> permit = server.expect(Reserve.class);
    server.reply(permit, new Refused(ErrorCode.INVALID_REQUEST, "the heap is too small"));

    assertThat(getFailure(commit))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("heap");
    expectRelease(permit.message().reservationId());
    server.expectNothing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chunkedVoteNeedsAPermitAfterALostConnection(boolean twoPhase) {
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, Envelope.encode(new byte[100_000], new long[0]));
    var _ = twoPhase ? transaction.vote() : transaction.commit();
    server.expect(Vote.class);

    reconnect();
    if (!twoPhase) {
      server.reply(server.expect(QueryOutcome.class), new Refused(ErrorCode.NOT_SAVED, "fenced"));
    }
    scheduler.advance(Duration.ofMillis(10));

    Request<Reserve> permit = server.expect(Reserve.class);
    assertThat(permit.message().uploadBytes()).isBetween(100_000L, 101_000L);
    server.expectNothing();
    server.reply(permit, GRANT);
    server.expect(Vote.class);
  }

  private CompletableFuture<Long> commitLargeObject() {
    WritableSnapshot transaction = begin();
    byte[] data = new byte[VoteCost.MIN_ANNOUNCED_BYTES];
    transaction.write(X, WritableSnapshot.AS_READ, Envelope.encode(data, new long[0]));
    return transaction.commit();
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
    assertThat(release.getOidCount() + release.uploadBytes()).isZero();
  }
}
