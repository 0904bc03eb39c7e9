package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.transport.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Locks that a client holds before it reads, so that its large transaction cannot lose again. They
 * affect progress only: the vote is validated like any other. The commit scheduler owns it.
 */
final class Reservations {
  private final class Reservation {
    final long id;
    final LockTable.Request locks;
    @Nullable Consumer<PrimaryReply> reply;

    Reservation(Reserve request, long ticket, Consumer<PrimaryReply> reply) {
      this.id = request.reservationId();
      this.reply = reply;
      long[] oids = Arrays.stream(request.oids()).sorted().distinct().toArray();
      this.locks = new LockTable.Request(ticket, oids, new long[0], this::onGranted);
    }

    private void onGranted() {
      answer(new Done(lastTid.getAsLong()));
      scheduler.schedule(
          timeoutNanos,
          () -> {
            if (reservations.remove(id, this)) {
              lockTable.release(locks);
            }
          });
    }

    void answer(PrimaryReply answer) {
      if (reply != null) {
        reply.accept(answer);
        reply = null;
      }
    }
  }

  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();
  private final LockTable lockTable;
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final LongSupplier lastTid;

  Reservations(LockTable lockTable, Scheduler scheduler, Duration timeout, LongSupplier lastTid) {
    this.lockTable = lockTable;
    this.scheduler = scheduler;
    this.timeoutNanos = timeout.toNanos();
    this.lastTid = lastTid;
  }

  /** A replacement queues behind the waiters, so that renewing cannot starve them. */
  void reserve(Reserve request, Consumer<PrimaryReply> reply) {
    LockTable.Request previous = take(request.reservationId());
    if (previous != null) {
      lockTable.release(previous);
    }
    if (request.oids().length == 0) {
      reply.accept(new Done(0));
      return;
    }
    Reservation reservation = new Reservation(request, lockTable.issueTicket(), reply);
    reservations.put(reservation.id, reservation);
    lockTable.acquire(reservation.locks);
  }

  /** Ends a reservation and hands its lock request to the caller; returns null if it expired. */
  LockTable.@Nullable Request take(long reservationId) {
    Reservation reservation = reservations.remove(reservationId);
    if (reservation == null) {
      return null;
    }
    reservation.answer(new Done(0));
    return reservation.locks;
  }

  void close(Refused refusal) {
    reservations.values().forEach(reservation -> reservation.answer(refusal));
    reservations.clear();
  }
}
