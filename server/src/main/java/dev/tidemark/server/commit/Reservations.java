package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.transport.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Locks that a client holds before it reads, so that its large transaction cannot lose again. They
 * affect progress only: the vote is validated like any other. The commit scheduler owns it.
 *
 * <p>A request in the lock table delays every later one that shares an object with it. A queue of
 * reservations for one contended object would therefore stall the writers of all their other
 * objects. So a reservation is admitted to the table only when no admitted one overlaps it. Smaller
 * and later reservations can overtake it meanwhile. None starves, because the oldest is admitted
 * regardless once it has been overtaken {@link #MAX_OVERTAKES} times (journal/reservations.md).
 */
final class Reservations {
  private static final int MAX_OVERTAKES = 4;
  private static final int MAX_SMALL_OIDS = 8;

  /**
   * A queue behind this many expiries is refused, since it may consist of clients that are gone.
   */
  private static final int MAX_AWAITED_EXPIRIES = 2;

  /** Small transactions go first, since they hold their objects only briefly. */
  private static final Comparator<Reservation> ADMISSION_ORDER =
      Comparator.<Reservation, Boolean>comparing(waiter -> waiter.oids.length > MAX_SMALL_OIDS)
          .thenComparingLong(waiter -> waiter.arrivalIndex);

  private final class Reservation {
    final long id;
    final long arrivalIndex = arrivalCount++;
    final long[] oids;

    /** The reservations that wait outside the lock table for this one to end. */
    final List<Reservation> waiters = new ArrayList<>();

    /** Null until it is admitted. */
    LockTable.@Nullable Request locks;

    @Nullable Consumer<PrimaryReply> reply;
    int overtakeCount;
    int awaitedExpiryCount;

    Reservation(Reserve request, Consumer<PrimaryReply> reply) {
      this.id = request.reservationId();
      this.reply = reply;
      this.oids = Arrays.stream(request.oids()).sorted().distinct().toArray();
    }

    boolean isPending() {
      return equals(reservations.get(id));
    }

    private void onGranted() {
      answer(new Done(lastTid.getAsLong()));
      scheduler.schedule(
          timeoutNanos,
          () -> {
            if (isPending()) {
              expire();
            }
          });
    }

    private void expire() {
      for (Reservation waiter : waiters) {
        if (waiter.isPending() && ++waiter.awaitedExpiryCount >= MAX_AWAITED_EXPIRIES) {
          reservations.remove(waiter.id);
          waiter.answer(
              new Refused(
                  ErrorCode.OVERLOADED,
                  "The reservation waited for " + MAX_AWAITED_EXPIRIES + " others that expired"));
        }
      }
      release(id);
    }

    void answer(PrimaryReply answer) {
      if (reply != null) {
        reply.accept(answer);
        reply = null;
      }
    }
  }

  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();

  /** The latest admitted reservation of each object. */
  private final Long2ObjectOpenHashMap<Reservation> admittedByOid = new Long2ObjectOpenHashMap<>();

  private final LockTable lockTable;
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final LongSupplier lastTid;
  private long arrivalCount;

  Reservations(LockTable lockTable, Scheduler scheduler, Duration timeout, LongSupplier lastTid) {
    this.lockTable = lockTable;
    this.scheduler = scheduler;
    this.timeoutNanos = timeout.toNanos();
    this.lastTid = lastTid;
  }

  /** A replacement queues behind the waiters, so that renewing cannot starve them. */
  void reserve(Reserve request, Consumer<PrimaryReply> reply) {
    release(request.reservationId());
    if (request.oids().length == 0) {
      reply.accept(new Done(0));
      return;
    }
    Reservation reservation = new Reservation(request, reply);
    reservations.put(reservation.id, reservation);
    admitOrQueue(reservation);
  }

  /**
   * Ends a reservation and hands its lock request to the caller, who must replace or release it.
   * Returns null if it expired or was not admitted yet.
   */
  LockTable.@Nullable Request take(long reservationId) {
    Reservation reservation = reservations.remove(reservationId);
    if (reservation == null) {
      return null;
    }
    reservation.answer(new Done(0));
    for (long oid : reservation.oids) {
      admittedByOid.remove(oid, reservation);
    }
    reservation.waiters.sort(ADMISSION_ORDER);
    for (Reservation waiter : reservation.waiters) {
      if (waiter.isPending()) {
        admitOrQueue(waiter);
      }
    }
    reservation.waiters.clear();
    return reservation.locks;
  }

  void close(Refused refusal) {
    reservations.values().forEach(reservation -> reservation.answer(refusal));
    reservations.clear();
    admittedByOid.clear();
  }

  private void release(long reservationId) {
    LockTable.Request locks = take(reservationId);
    if (locks != null) {
      lockTable.release(locks);
    }
  }

  private void admitOrQueue(Reservation reservation) {
    Reservation blocker = findBlocker(reservation);
    if (blocker != null && !isStarving(reservation, blocker)) {
      blocker.waiters.add(reservation);
      return;
    }
    for (long oid : reservation.oids) {
      admittedByOid.put(oid, reservation);
    }
    LockTable.Request locks =
        new LockTable.Request(
            lockTable.issueTicket(),
            true,
            reservation.oids,
            new long[0],
            reservation::onGranted,
            () -> {});
    reservation.locks = locks;
    lockTable.acquire(locks);
  }

  private boolean isStarving(Reservation reservation, Reservation blocker) {
    return blocker.arrivalIndex > reservation.arrivalIndex
        && ++reservation.overtakeCount >= MAX_OVERTAKES
        && reservation.equals(reservations.values().iterator().next());
  }

  private @Nullable Reservation findBlocker(Reservation reservation) {
    for (long oid : reservation.oids) {
      Reservation admitted = admittedByOid.get(oid);
      if (admitted != null) {
        return admitted;
      }
    }
    return null;
  }
}
