package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.transport.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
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
 *
 * <p>A waiter queues at one object that an admitted reservation has. A hand-over looks only at the
 * heads of the freed objects' queues, so its cost does not grow with their length.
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

    /** The object at which it queues, while it is not admitted. */
    long awaitedOid;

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
      for (Reservation waiter : listWaiters(this)) {
        if (++waiter.awaitedExpiryCount >= MAX_AWAITED_EXPIRIES) {
          waiter.answer(
              new Refused(
                  ErrorCode.OVERLOADED,
                  "The reservation waited for " + MAX_AWAITED_EXPIRIES + " others that expired"));
          release(waiter.id);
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

  private final SequencedMap<Long, Reservation> reservations = new LinkedHashMap<>();

  /** The latest admitted reservation of each object. */
  private final Long2ObjectOpenHashMap<Reservation> admittedByOid = new Long2ObjectOpenHashMap<>();

  /** No queue is empty, and the object of each is in {@link #admittedByOid}. */
  private final Long2ObjectOpenHashMap<NavigableSet<Reservation>> waitersByOid =
      new Long2ObjectOpenHashMap<>();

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
    if (reservation.locks == null) {
      dequeue(reservation);
    } else {
      handOver(reservation);
    }
    return reservation.locks;
  }

  void close(Refused refusal) {
    reservations.values().forEach(reservation -> reservation.answer(refusal));
    reservations.clear();
    admittedByOid.clear();
    waitersByOid.clear();
  }

  private void release(long reservationId) {
    LockTable.Request locks = take(reservationId);
    if (locks != null) {
      lockTable.release(locks);
    }
  }

  private void handOver(Reservation ended) {
    NavigableSet<Reservation> candidates = new TreeSet<>(ADMISSION_ORDER);
    for (long oid : ended.oids) {
      if (admittedByOid.remove(oid, ended)) {
        addFirstWaiter(oid, candidates);
      }
    }
    if (candidates.isEmpty()) {
      return;
    }
    // The oldest has its turn even if its object is taken again, so that overtakes are counted.
    Reservation oldest = reservations.firstEntry().getValue();
    if (oldest.locks == null && !admittedByOid.containsKey(oldest.awaitedOid)) {
      candidates.add(oldest);
    }
    for (Reservation waiter; (waiter = candidates.pollFirst()) != null; ) {
      long oid = waiter.awaitedOid;
      if (waiter.equals(oldest) || !admittedByOid.containsKey(oid)) {
        dequeue(waiter);
        admitOrQueue(waiter);
        if (!admittedByOid.containsKey(oid)) {
          addFirstWaiter(oid, candidates);
        }
      }
    }
  }

  private void addFirstWaiter(long oid, Set<Reservation> candidates) {
    NavigableSet<Reservation> waiters = waitersByOid.get(oid);
    if (waiters != null) {
      candidates.add(waiters.first());
    }
  }

  private List<Reservation> listWaiters(Reservation blocker) {
    return Arrays.stream(blocker.oids)
        .filter(oid -> waitersByOid.containsKey(oid) && blocker.equals(admittedByOid.get(oid)))
        .mapToObj(waitersByOid::get)
        .flatMap(Set::stream)
        .toList();
  }

  private void dequeue(Reservation waiter) {
    NavigableSet<Reservation> waiters = waitersByOid.get(waiter.awaitedOid);
    waiters.remove(waiter);
    if (waiters.isEmpty()) {
      waitersByOid.remove(waiter.awaitedOid);
    }
  }

  private void admitOrQueue(Reservation reservation) {
    for (long oid : reservation.oids) {
      Reservation blocker = admittedByOid.get(oid);
      if (blocker == null) {
        continue;
      }
      if (isStarving(reservation, blocker)) {
        break;
      }
      reservation.awaitedOid = oid;
      waitersByOid.computeIfAbsent(oid, _ -> new TreeSet<>(ADMISSION_ORDER)).add(reservation);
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
        && reservation.equals(reservations.firstEntry().getValue());
  }
}
