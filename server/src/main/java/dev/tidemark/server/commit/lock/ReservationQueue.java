package dev.tidemark.server.commit.lock;

import dev.tidemark.server.commit.admission.ServiceClock;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Orders reservations before they enter the {@link LockTable}. The commit scheduler owns it.
 *
 * <p>A request in the lock table delays every later one that shares a lock with it. A queue of
 * reservations for one contended object would therefore stall the writers of all their other
 * objects. So a reservation is admitted to the table only when no admitted one has one of its
 * exclusive locks. Smaller and later reservations can overtake it meanwhile. None starves, because
 * the oldest is admitted regardless once it has been overtaken {@link #MAX_OVERTAKES} times
 * (journal/reservations.md).
 *
 * <p>A waiter queues at one lock that an admitted reservation has. A hand-over looks only at the
 * heads of the freed locks' queues, so its cost does not grow with their length.
 */
public final class ReservationQueue<R> {
  private static final int MAX_OVERTAKES = 4;
  private static final int MAX_SMALL_LOCKS = 8;

  private final class Entry {
    final R reservation;
    final long arrivalIndex = arrivalCount++;
    final long[] lockIds;

    /** The lock at which it queues, while it is not admitted. */
    long awaitedId;

    /** Its wait, less the clock of its current queue while it is in one. */
    long serviceWaitNanos;

    boolean admitted;
    int overtakeCount;

    Entry(R reservation, long[] lockIds) {
      this.reservation = reservation;
      this.lockIds = lockIds;
    }
  }

  /** The waiters at one lock, with a clock that runs while the lock changes hands. */
  private final class LockQueue {
    final NavigableSet<Entry> waiters = new TreeSet<>(admissionOrder);
    final ServiceClock clock = new ServiceClock(clockNanos.getAsLong());
  }

  /** Small transactions go first, since they hold their locks only briefly. */
  private final Comparator<Entry> admissionOrder =
      Comparator.<Entry, Boolean>comparing(waiter -> waiter.lockIds.length > MAX_SMALL_LOCKS)
          .thenComparingLong(waiter -> waiter.arrivalIndex);

  private final SequencedMap<R, Entry> entries = new LinkedHashMap<>();

  /** The latest admitted reservation of each lock. */
  private final Long2ObjectOpenHashMap<Entry> admittedById = new Long2ObjectOpenHashMap<>();

  /** No queue is empty, and the lock of each is in {@link #admittedById}. */
  private final Long2ObjectOpenHashMap<LockQueue> waitersById = new Long2ObjectOpenHashMap<>();

  private final Consumer<R> onAdmitted;
  private final LongSupplier clockNanos;
  private long arrivalCount;

  public ReservationQueue(LongSupplier clockNanos, Consumer<R> onAdmitted) {
    this.clockNanos = clockNanos;
    this.onAdmitted = onAdmitted;
  }

  public void add(R reservation, long[] exclusiveIds) {
    Entry entry = new Entry(reservation, exclusiveIds);
    entries.put(reservation, entry);
    admitOrQueue(entry);
  }

  public void remove(R reservation) {
    Entry entry = Objects.requireNonNull(entries.remove(reservation));
    if (entry.admitted) {
      handOver(entry);
    } else {
      dequeue(entry);
    }
  }

  /** Returns the reservations that queue behind {@code reservation}. */
  public List<R> listWaiters(R reservation) {
    Entry blocker = entries.get(reservation);
    return blocker == null
        ? List.of()
        : Arrays.stream(blocker.lockIds)
            .filter(id -> waitersById.containsKey(id) && blocker.equals(admittedById.get(id)))
            .distinct()
            .mapToObj(waitersById::get)
            .flatMap(queue -> queue.waiters.stream())
            .map(waiter -> waiter.reservation)
            .toList();
  }

  /** Returns whether an admitted reservation has the exclusive lock {@code lockId}. */
  public boolean isReserved(long lockId) {
    return admittedById.containsKey(lockId);
  }

  /** Returns the lock at which a reservation queues that is not admitted. */
  public long getAwaitedId(R reservation) {
    return Objects.requireNonNull(entries.get(reservation)).awaitedId;
  }

  public boolean hasWaiters() {
    return !waitersById.isEmpty();
  }

  /**
   * Returns how long {@code reservation} has waited while others had turns; 0 once it is admitted.
   */
  public long getServiceWaitNanos(R reservation) {
    Entry entry = entries.get(reservation);
    return entry == null || entry.admitted
        ? 0
        : entry.serviceWaitNanos + waitersById.get(entry.awaitedId).clock.getElapsedNanos();
  }

  private void handOver(Entry ended) {
    NavigableSet<Entry> candidates = new TreeSet<>(admissionOrder);
    for (long id : ended.lockIds) {
      if (admittedById.remove(id, ended) && waitersById.containsKey(id)) {
        waitersById.get(id).clock.recordService(clockNanos.getAsLong());
        addFirstWaiter(id, candidates);
      }
    }
    if (candidates.isEmpty()) {
      return;
    }
    // The oldest has its turn even if its lock is taken again, so that overtakes are counted.
    Entry oldest = entries.firstEntry().getValue();
    if (!oldest.admitted && !admittedById.containsKey(oldest.awaitedId)) {
      candidates.add(oldest);
    }
    for (Entry waiter; (waiter = candidates.pollFirst()) != null; ) {
      long id = waiter.awaitedId;
      if (waiter.equals(oldest) || !admittedById.containsKey(id)) {
        dequeue(waiter);
        admitOrQueue(waiter);
        if (!admittedById.containsKey(id)) {
          addFirstWaiter(id, candidates);
        }
      }
    }
  }

  private void addFirstWaiter(long id, Set<Entry> candidates) {
    LockQueue queue = waitersById.get(id);
    if (queue != null) {
      candidates.add(queue.waiters.first());
    }
  }

  private void dequeue(Entry waiter) {
    LockQueue queue = waitersById.get(waiter.awaitedId);
    queue.waiters.remove(waiter);
    waiter.serviceWaitNanos += queue.clock.getElapsedNanos();
    if (queue.waiters.isEmpty()) {
      waitersById.remove(waiter.awaitedId);
    }
  }

  private void admitOrQueue(Entry entry) {
    for (long id : entry.lockIds) {
      Entry blocker = admittedById.get(id);
      if (blocker == null) {
        continue;
      }
      if (isStarving(entry, blocker)) {
        break;
      }
      entry.awaitedId = id;
      LockQueue queue = waitersById.computeIfAbsent(id, _ -> new LockQueue());
      queue.waiters.add(entry);
      entry.serviceWaitNanos -= queue.clock.getElapsedNanos();
      return;
    }
    for (long id : entry.lockIds) {
      admittedById.put(id, entry);
    }
    entry.admitted = true;
    onAdmitted.accept(entry.reservation);
  }

  private boolean isStarving(Entry entry, Entry blocker) {
    return blocker.arrivalIndex > entry.arrivalIndex
        && ++entry.overtakeCount >= MAX_OVERTAKES
        && entry.equals(entries.firstEntry().getValue());
  }
}
