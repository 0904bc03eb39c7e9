package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.server.commit.admission.AdmissionQueue;
import dev.tidemark.server.commit.admission.LoadShedding;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.LockTable;
import dev.tidemark.server.commit.lock.Locks;
import dev.tidemark.server.commit.lock.PackedLocks;
import dev.tidemark.server.commit.lock.ReservationQueue;
import dev.tidemark.server.commit.validation.ConflictIndex;
import dev.tidemark.server.commit.validation.RecentKeys;
import dev.tidemark.storage.ObjectStore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks that a client holds before it votes, so that its transaction cannot lose again. They
 * affect progress only: the vote is validated like any other. The commit scheduler owns it.
 *
 * <p>A grant lasts one period, so a client that is gone delays others by no more. A live one renews
 * it, up to {@link Limits#MAX_RESERVATION_DURATION}. A reservation that waits in the {@link
 * LockTable} delays others too, and also lasts only while it is renewed.
 *
 * <p>A reservation needs pooled heap only while it is decoded. From then on its locks are in the
 * spool (F1).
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

  /** The work of a reserved transaction for each of its locks, by which a batch may wait longer. */
  private static final int WORK_PER_LOCK = 8;

  private static final Refused ENDED =
      new Refused(ErrorCode.VOTE_EXPIRED, "The reservation has expired or was consumed");

  /**
   * A reservation that a vote consumes.
   *
   * @param locks which the vote must replace or release
   * @param keyPin null if it was not granted; otherwise the vote must release it
   * @param spoolReleaser frees the bytes of {@code locks}, once they have left the lock table
   */
  record Consumed(
      LockTable.Request locks, RecentKeys.@Nullable Pin keyPin, Runnable spoolReleaser) {}

  private final class Reservation implements Admission.Owner {
    final long sequence = ++reservationCount;
    final long id;
    final long snapshotTid;
    final Admission admission;

    /** Whether it has been decoded, and has entered the {@link ReservationQueue}. */
    boolean hasLocks;

    /** Null until it leaves the {@link ReservationQueue}. */
    LockTable.@Nullable Request lockRequest;

    RecentKeys.@Nullable Pin keyPin;

    /** Null once it is granted or refused. */
    @Nullable Consumer<PrimaryReply> reply;

    long expiryNanos;
    long maxExpiryNanos;
    int awaitedExpiryCount;

    Reservation(Reserve header, ReceivedRequest request, Consumer<PrimaryReply> reply) {
      this.id = header.reservationId();
      this.snapshotTid = header.snapshotTid();
      this.admission =
          new Admission(context, admissionQueue, request, header.clientId(), header.batch(), this);
      this.reply = reply;
    }

    @Override
    public void onActive() {
      admission.keepOnlyLocks();
      Refused refusal = admission.findWaitRefusal();
      if (refusal != null) {
        onRefused(refusal);
        return;
      }
      hasLocks = true;
      queue.add(this, listQueueIds(admission.getLocks()));
      scheduleOverloadCheck();
      if (reply != null) {
        refusal =
            admission.findLockWaitRefusal(
                lockRequest == null ? ~queue.getAwaitedId(this) : lockRequest.getBlockerTicket());
        if (refusal != null) {
          onRefused(refusal);
        }
      }
    }

    @Override
    public void onRefused(Refused refusal) {
      answer(refusal);
      release(id);
    }

    void acquireLocks() {
      LockTable.Request acquired =
          new LockTable.Request(admission.getLocks(), true, this::grantLocks, () -> {});
      lockRequest = acquired;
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
      admission.endLockWait();
      long appliedTid = context.state().get().getLastTid();
      keyPin = recentKeys.pinAfter(appliedTid);
      long[] grantTid = {appliedTid};
      LongSet loggedIds = new LongOpenHashSet(0);
      lockTable.visitPassedCommits(
          Objects.requireNonNull(lockRequest),
          (tid, lockId, isExclusive) -> {
            grantTid[0] = Math.max(grantTid[0], tid);
            if (isExclusive) {
              loggedIds.add(lockId);
            }
          });
      long nowNanos = scheduler.getNanos();
      expiryNanos = nowNanos + getTimeoutNanos();
      maxExpiryNanos =
          nowNanos + Math.max(getTimeoutNanos(), Limits.MAX_RESERVATION_DURATION.toNanos());
      scheduleExpiry(id, periodNanos);
      answer(
          new Reserved(
              TimeUnit.NANOSECONDS.toMillis(periodNanos),
              listChangedOids(this, loggedIds),
              grantTid[0]));
    }

    long getTimeoutNanos() {
      return periodNanos
          + (hasLocks ? GRACE_NANOS_PER_LOCK * admission.getLocks().countLocks() : 0);
    }

    long getWaitTimeoutNanos() {
      return Math.max(getTimeoutNanos(), Limits.MIN_LOCK_WAIT_TIMEOUT.toNanos());
    }

    void answer(PrimaryReply answer) {
      Consumer<PrimaryReply> pending = reply;
      reply = null;

      if (pending != null) {
        pending.accept(answer);
      }
    }
  }

  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();
  private final ReservationQueue<Reservation> queue;
  private final CommitContext context;
  private final AdmissionQueue admissionQueue;
  private final LockTable lockTable;
  private final RecentKeys recentKeys;
  private final Scheduler scheduler;
  private final long periodNanos;
  private long reservationCount;
  private boolean overloadCheckScheduled;

  Reservations(CommitContext context, AdmissionQueue admissionQueue, ConflictIndex conflictIndex) {
    this.context = context;
    this.admissionQueue = admissionQueue;
    this.lockTable = conflictIndex.getLockTable();
    this.recentKeys = conflictIndex.getRecentKeys();
    this.scheduler = context.scheduler();
    this.queue = new ReservationQueue<>(scheduler::getNanos, Reservation::acquireLocks);
    this.periodNanos = context.settings().reservationTimeout().toNanos();
  }

  /**
   * Takes over {@code request}. A replacement queues behind the waiters, so that it cannot starve
   * them.
   */
  void reserve(Reserve header, ReceivedRequest request, Consumer<PrimaryReply> reply) {
    release(header.reservationId());
    if (request.size().equals(RequestSize.EMPTY)) {
      request.release();
      reply.accept(new Done(0));
      return;
    }
    Reservation reservation = new Reservation(header, request, reply);
    reservations.put(header.reservationId(), reservation);
    reservation.admission.resume();
  }

  boolean isGranted(long reservationId) {
    Reservation reservation = reservationId == 0 ? null : reservations.get(reservationId);
    return reservation != null && reservation.keyPin != null;
  }

  /** Returns whether a reservation holds or awaits the lock for writing one of {@code oids}. */
  boolean reservesAny(long[] oids) {
    return Arrays.stream(oids).anyMatch(queue::isReserved);
  }

  /**
   * Returns the locks at which a reservation of {@code locks} queues. The queue's table would take
   * several times the memory of {@link PackedLocks}, so one ID represents all of those, and a
   * reservation also queues at the IDs of the earlier ones that it overlaps.
   */
  private long[] listQueueIds(Locks locks) {
    if (locks instanceof LockSet indexed) {
      return indexed.exclusiveIds();
    }
    PackedLocks packed = locks.toPackedLocks();
    LongArrayList queueIds = new LongArrayList();
    for (Reservation other : reservations.values()) {
      if (other.hasLocks
          && other.admission.getLocks() instanceof PackedLocks otherLocks
          && packed.sharesExclusiveLock(otherLocks)) {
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
    Reservation reservation = reservations.isEmpty() ? null : reservations.remove(reservationId);
    if (reservation == null) {
      return null;
    }
    reservation.answer(ENDED);
    if (reservation.hasLocks) {
      queue.remove(reservation);
    }
    if (reservation.lockRequest == null) {
      reservation.admission.release();
      return null;
    }
    return new Consumed(
        reservation.lockRequest, reservation.keyPin, reservation.admission::release);
  }

  void close(Refused refusal) {
    for (Reservation reservation : reservations.values()) {
      reservation.answer(refusal);
      reservation.admission.release();
    }
    reservations.clear();
  }

  private void release(long reservationId) {
    Consumed ended = consume(reservationId);
    if (ended != null) {
      recentKeys.unpin(ended.keyPin());
      lockTable.release(ended.locks());
      ended.spoolReleaser().run();
    }
  }

  private void scheduleOverloadCheck() {
    if (!overloadCheckScheduled && queue.hasWaiters() && !reservations.isEmpty()) {
      overloadCheckScheduled = true;
      scheduler.schedule(
          LoadShedding.CHECK_INTERVAL_NANOS,
          () -> {
            overloadCheckScheduled = false;
            shedOverdueWaiters();
            scheduleOverloadCheck();
          });
    }
  }

  /**
   * A contended object is overloaded long before the servers are (F4). A client's only waiting
   * reservation keeps its position, since clients that wait for each result cannot build a backlog.
   * That ends once many clients have several, or hundreds of clients would queue for seconds.
   */
  private void shedOverdueWaiters() {
    List<Reservation> delayed =
        reservations.values().stream()
            .filter(waiter -> waiter.admission.getFlow().isSheddable())
            .filter(waiter -> LoadShedding.isDelayed(queue.getServiceWaitNanos(waiter)))
            .toList();
    long clientCount =
        delayed.stream()
            .mapToLong(waiter -> waiter.admission.getFlow().clientId())
            .distinct()
            .count();
    if (!LoadShedding.isOverloaded(clientCount)) {
      return;
    }
    Long2IntOpenHashMap waiterCountsByClient = new Long2IntOpenHashMap();
    reservations.values().stream()
        .filter(waiter -> waiter.reply != null)
        .forEach(waiter -> waiterCountsByClient.addTo(waiter.admission.getFlow().clientId(), 1));
    boolean shedsAll =
        LoadShedding.isOverloaded(
            waiterCountsByClient.values().intStream().filter(count -> count > 1).count());
    for (Reservation waiter : delayed) {
      long waitNanos = queue.getServiceWaitNanos(waiter);
      if ((shedsAll || waiterCountsByClient.get(waiter.admission.getFlow().clientId()) > 1)
          && LoadShedding.isOverdue(
              waitNanos, WORK_PER_LOCK * waiter.admission.getLocks().countLocks())) {
        context.counters().admission.shedCount.incrementAndGet();
        waiter.onRefused(LoadShedding.createRefusal("contended objects", clientCount));
      }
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

  /**
   * Includes {@code loggedIds}, which commits that are not applied yet write. The IDs of other
   * locks than those of objects lie outside the range of OIDs.
   */
  private long[] listChangedOids(Reservation reservation, LongSet loggedIds) {
    ObjectStore store = context.environment().store();
    return reservation
        .admission
        .getLocks()
        .streamIds()
        .filter(id -> id >= 0 && id <= Limits.MAX_OID)
        .filter(
            oid ->
                loggedIds.contains(oid)
                    || Math.abs(store.getCurrentTid(oid)) > reservation.snapshotTid)
        .limit(Limits.MAX_REQUEST_OIDS)
        .toArray();
  }
}
