package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a client holds before it votes: locks, so that its transaction cannot lose again, or the
 * memory for a large upload. They affect progress only: the vote is validated like any other. The
 * commit scheduler owns it.
 *
 * <p>A grant lasts one period, so a client that is gone delays others by no more. A live one renews
 * it, up to {@link Limits#MAX_RESERVATION_DURATION}. A reservation that waits in the {@link
 * LockTable} delays others too, and also lasts only while it is renewed.
 *
 * <p>The {@link RequestAdmission} counts a reservation only until its grant. From then on its locks
 * are charged to the budget for reservations. If they do not fit, the grant expires at once: after
 * a refusal the client would repeat the upload or fail, whereas now it runs its attempt.
 */
final class Reservations {
  /**
   * A queue behind this many expiries is refused, since it may consist of clients that are gone.
   */
  private static final int MAX_AWAITED_EXPIRIES = 2;

  /**
   * Added to a period for each lock. The holder's own vote stalls its renewals while a server
   * decodes it, which takes over a second for the largest.
   */
  private static final long GRACE_NANOS_PER_LOCK = 2_000;

  /** A reservation up to this size may use the part of the budget that larger ones leave. */
  private static final long MAX_SMALL_RESERVATION_BYTES = 32 << 10;

  private static final Refused ENDED =
      new Refused(ErrorCode.VOTE_EXPIRED, "The reservation has expired or was consumed");

  /**
   * A reservation that a vote consumes.
   *
   * @param locks which the vote must replace or release
   * @param keyPin null if it was not granted; otherwise the vote must release it
   */
  record Consumed(LockTable.Request locks, RecentKeys.@Nullable Pin keyPin) {}

  private final class Reservation {
    final long sequence = ++reservationCount;
    final long id;
    final LockSet lockSet;
    final long heapBytes;

    /** Null once it is granted or refused, since no budget counts it from then on. */
    @Nullable Reserve request;

    /** Null until it leaves the {@link ReservationQueue}. */
    LockTable.@Nullable Request locks;

    UploadPermits.@Nullable Permit uploadPermit;
    RecentKeys.@Nullable Pin keyPin;

    /** Null once it is granted or refused. */
    @Nullable Consumer<PrimaryReply> reply;

    long expiryNanos;
    long maxExpiryNanos;
    int awaitedExpiryCount;
    long chargedBytes;

    Reservation(Reserve request, LockSet lockSet, long heapBytes, Consumer<PrimaryReply> reply) {
      this.id = request.reservationId();
      this.request = request;
      this.lockSet = lockSet;
      this.heapBytes = heapBytes;
      this.reply = reply;
    }

    void acquireLocks() {
      LockTable.Request acquired = new LockTable.Request(lockSet, true, this::grantLocks, () -> {});
      locks = acquired;
      lockTable.acquire(acquired);
      if (reply != null) {
        expiryNanos = scheduler.getNanos() + getWaitTimeoutNanos();
        scheduleWaitExpiry(id, sequence, getWaitTimeoutNanos());
      }
    }

    private void grantLocks() {
      if (reply == null) {
        // A vote has consumed it and is about to replace its locks. Nothing would release a pin.
        return;
      }
      long grantTid = lastTid.getAsLong();
      keyPin = recentKeys.pinAfter(grantTid);
      long limitBytes =
          heapBytes <= MAX_SMALL_RESERVATION_BYTES
              ? memory.getReservationBytes()
              : memory.getLargeReservationBytes();
      boolean fitsBudget = grantedBytes + heapBytes <= limitBytes;
      if (fitsBudget) {
        chargedBytes = heapBytes;
        grantedBytes += chargedBytes;
      }
      grant(grantTid);
      if (!fitsBudget) {
        expiryNanos = scheduler.getNanos();
        maxExpiryNanos = expiryNanos;
        // The timer defers the release until the lock table's callback has returned.
        scheduleExpiry(id, 0);
      }
    }

    void grant(long requiredTid) {
      long nowNanos = scheduler.getNanos();
      expiryNanos = nowNanos + getTimeoutNanos();
      maxExpiryNanos =
          nowNanos + Math.max(getTimeoutNanos(), Limits.MAX_RESERVATION_DURATION.toNanos());
      scheduleExpiry(id, periodNanos);
      if (request != null) {
        answer(
            new Reserved(
                TimeUnit.NANOSECONDS.toMillis(periodNanos), listChangedOids(request), requiredTid));
      }
    }

    long getTimeoutNanos() {
      return periodNanos + GRACE_NANOS_PER_LOCK * lockSet.countLocks();
    }

    long getWaitTimeoutNanos() {
      return Math.max(getTimeoutNanos(), Limits.MIN_LOCK_WAIT_TIMEOUT.toNanos());
    }

    void answer(PrimaryReply answer) {
      Consumer<PrimaryReply> pending = reply;
      reply = null;
      request = null;
      if (pending != null) {
        pending.accept(answer);
      }
    }
  }

  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();
  private final ReservationQueue<Reservation> queue =
      new ReservationQueue<>(Reservation::acquireLocks);
  private final LockTable lockTable;
  private final RecentKeys recentKeys;
  private final UploadPermits uploadPermits;
  private final CommitMemory memory;
  private final Scheduler scheduler;
  private final long periodNanos;
  private final LongSupplier lastTid;
  private final LongUnaryOperator currentTids;
  private long reservationCount;
  private long grantedBytes;

  Reservations(
      LockTable lockTable,
      RecentKeys recentKeys,
      CommitMemory memory,
      Scheduler scheduler,
      Duration period,
      LongSupplier lastTid,
      LongUnaryOperator currentTids) {
    this.lockTable = lockTable;
    this.recentKeys = recentKeys;
    this.uploadPermits = new UploadPermits(memory);
    this.memory = memory;
    this.scheduler = scheduler;
    this.periodNanos = period.toNanos();
    this.lastTid = lastTid;
    this.currentTids = currentTids;
  }

  /** A replacement queues behind the waiters, so that it cannot starve them. */
  void reserve(Reserve request, ReservedLocks requestedLocks, Consumer<PrimaryReply> reply) {
    release(request.reservationId());
    ReservedLocks locks = compactIfBudgetIsLow(requestedLocks);
    LockSet lockSet = locks.lockSet();
    if (lockSet.isEmpty() && request.uploadBytes() == 0) {
      reply.accept(new Done(0));
      return;
    }
    Reservation reservation = new Reservation(request, lockSet, locks.heapBytes(), reply);
    reservations.put(request.reservationId(), reservation);
    if (request.uploadBytes() == 0) {
      queue.add(reservation, listQueueIds(reservation));
    } else {
      reservation.uploadPermit =
          uploadPermits.acquire(
              request.uploadBytes(), request.holdsLocks(), () -> reservation.grant(0));
    }
  }

  /** Keeps a few reservations in the lock table's form from filling the budget. */
  private ReservedLocks compactIfBudgetIsLow(ReservedLocks locks) {
    if (locks.heapBytes() <= MAX_SMALL_RESERVATION_BYTES) {
      return locks;
    }
    long budgetBytes = memory.getReservationBytes();
    long otherBytes = reservations.values().stream().mapToLong(other -> other.heapBytes).sum();
    return otherBytes > Math.max(budgetBytes / 16, budgetBytes / 2 - locks.heapBytes())
        ? locks.createCompactCopy()
        : locks;
  }

  /**
   * Returns the locks at which {@code reservation} queues. The queue's table would take several
   * times the memory of {@link SortedLocks}, so one ID represents all of those, and a reservation
   * also queues at the IDs of the earlier ones that it overlaps.
   */
  private long[] listQueueIds(Reservation reservation) {
    SortedLocks locks = reservation.lockSet.sortedLocks();
    if (locks == null) {
      return reservation.lockSet.exclusiveIds();
    }
    LongArrayList queueIds = new LongArrayList();
    for (Reservation other : reservations.values()) {
      SortedLocks otherLocks = other.lockSet.sortedLocks();
      if (otherLocks != null && locks.sharesExclusiveLock(otherLocks)) {
        queueIds.add(Long.MAX_VALUE - other.sequence);
      }
    }
    return queueIds.toLongArray();
  }

  /**
   * Restarts the timeout of a granted or waiting reservation. Only a granted one gets {@link Done}.
   */
  void renew(long reservationId, Consumer<PrimaryReply> reply) {
    Reservation reservation = reservations.get(reservationId);
    if (reservation == null) {
      reply.accept(ENDED);
      return;
    }
    long nowNanos = scheduler.getNanos();
    if (reservation.reply != null) {
      reservation.expiryNanos = nowNanos + reservation.getWaitTimeoutNanos();
      reply.accept(ENDED);
      return;
    }
    reservation.expiryNanos =
        nowNanos + Math.min(reservation.getTimeoutNanos(), reservation.maxExpiryNanos - nowNanos);
    reply.accept(new Done(0));
  }

  /** Ends a reservation. Returns null if it had expired or was not in the lock table yet. */
  @Nullable Consumed consume(long reservationId) {
    Reservation reservation = reservations.remove(reservationId);
    if (reservation == null) {
      return null;
    }
    grantedBytes -= reservation.chargedBytes;
    reservation.answer(ENDED);
    if (reservation.uploadPermit != null) {
      uploadPermits.release(reservation.uploadPermit);
      return null;
    }
    queue.remove(reservation);
    return reservation.locks == null ? null : new Consumed(reservation.locks, reservation.keyPin);
  }

  boolean isReservedUploadWaiting() {
    return uploadPermits.isReservedUploadWaiting();
  }

  boolean hasReservedUploadBehind(long uploadBytes) {
    return uploadPermits.hasReservedUploadBehind(uploadBytes);
  }

  void close(Refused refusal) {
    reservations.values().forEach(reservation -> reservation.answer(refusal));
    reservations.clear();
  }

  private void release(long reservationId) {
    Consumed ended = consume(reservationId);
    if (ended != null) {
      recentKeys.unpin(ended.keyPin());
      lockTable.release(ended.locks());
    }
  }

  /** The timer holds only the ID, so that an ended reservation's memory is freed at once. */
  private void scheduleExpiry(long reservationId, long delayNanos) {
    scheduler.schedule(delayNanos, () -> expireIfDue(reservationId));
  }

  /** {@code sequence} distinguishes the reservation from a later one with the same ID. */
  private void scheduleWaitExpiry(long reservationId, long sequence, long delayNanos) {
    scheduler.schedule(
        delayNanos,
        () -> {
          Reservation waiter = reservations.get(reservationId);
          if (waiter == null || waiter.sequence != sequence || waiter.reply == null) {
            return;
          }
          long remainingNanos = waiter.expiryNanos - scheduler.getNanos();
          if (remainingNanos > 0) {
            scheduleWaitExpiry(reservationId, sequence, remainingNanos);
          } else {
            release(reservationId);
          }
        });
  }

  private void expireIfDue(long reservationId) {
    Reservation reservation = reservations.get(reservationId);
    if (reservation == null || reservation.reply != null) {
      return;
    }
    long remainingNanos = reservation.expiryNanos - scheduler.getNanos();
    if (remainingNanos > 0) {
      scheduleExpiry(reservationId, remainingNanos);
      return;
    }
    for (Reservation waiter : queue.listWaiters(reservation)) {
      if (++waiter.awaitedExpiryCount >= MAX_AWAITED_EXPIRIES) {
        waiter.answer(
            new Refused(
                ErrorCode.OVERLOADED,
                "The reservation waited for " + MAX_AWAITED_EXPIRIES + " others that expired"));
        release(waiter.id);
      }
    }
    release(reservationId);
  }

  private long[] listChangedOids(Reserve request) {
    LongArrayList changedOids = new LongArrayList(0);
    for (long[] oids : List.of(request.writtenOids(), request.checkedOids())) {
      for (int index = 0;
          index < oids.length && changedOids.size() < Limits.MAX_REQUEST_OIDS;
          index++) {
        if (Math.abs(currentTids.applyAsLong(oids[index])) > request.snapshotTid()) {
          changedOids.add(oids[index]);
        }
      }
    }
    return changedOids.toLongArray();
  }
}
