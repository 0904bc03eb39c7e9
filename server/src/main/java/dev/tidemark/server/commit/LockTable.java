package dev.tidemark.server.commit;

import dev.tidemark.protocol.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Per-object locks, granted all at once. A request that waits holds nothing and waits only for
 * holders and lower tickets, so there is no deadlock. The commit scheduler owns it.
 *
 * <p>A waiting vote does not delay later writers. It waits for a writer and so will probably
 * conflict, and making others queue behind it would turn one contended object into a convoy over
 * all the objects of all waiters. It cannot starve either: a writer that passes it makes it fail.
 * Only {@link Request#reserving reserving} requests keep later writers out while they wait.
 */
final class LockTable {
  /** A request for exclusive and shared locks. */
  static final class Request {
    private final long ticket;
    private final long[] exclusiveOids;
    private final long[] sharedOids;
    private final Runnable onGranted;
    private final Runnable onBlocked;

    /** Whether this is a reservation, or the vote that consumes one. */
    private final boolean reserving;

    private final Claim[] claims;
    private State state = State.BLOCKED;

    /** Where the last check stopped, so that only a release of that object repeats the check. */
    private int blockedIndex;

    /**
     * The arrays hold OIDs or other lock IDs. The callbacks may call the table. {@code onBlocked}
     * follows each check that finds a lock taken.
     */
    Request(
        long ticket,
        boolean reserving,
        long[] exclusiveOids,
        long[] sharedOids,
        Runnable onGranted,
        Runnable onBlocked) {
      this.reserving = reserving;
      this.onBlocked = onBlocked;
      this.ticket = ticket;
      this.exclusiveOids = exclusiveOids;
      this.sharedOids = sharedOids;
      this.onGranted = onGranted;
      this.claims = new Claim[getCount()];
      Arrays.setAll(claims, index -> new Claim(this, isExclusive(index)));
    }

    long getTicket() {
      return ticket;
    }

    private int getCount() {
      return exclusiveOids.length + sharedOids.length;
    }

    private long getOid(int index) {
      return isExclusive(index) ? exclusiveOids[index] : sharedOids[index - exclusiveOids.length];
    }

    private boolean isExclusive(int index) {
      return index < exclusiveOids.length;
    }
  }

  private enum State {
    BLOCKED,
    CANDIDATE,
    GRANTED,
    RELEASED
  }

  /**
   * A node of one object's queue, which holds its granted and waiting requests. Exclusive claims
   * come first, so a shared lock costs the same however many others share it.
   */
  private static final class Claim {
    final Request request;
    final boolean exclusive;
    @Nullable Claim previous;
    @Nullable Claim next;

    Claim(Request request, boolean exclusive) {
      this.request = request;
      this.exclusive = exclusive;
    }
  }

  private final Long2ObjectOpenHashMap<Claim> queues = new Long2ObjectOpenHashMap<>();
  private final PriorityQueue<Request> candidates =
      new PriorityQueue<>(Comparator.comparingLong(Request::getTicket));
  private long lastTicket;
  private boolean granting;

  long issueTicket() {
    return ++lastTicket;
  }

  void acquire(Request request) {
    enqueue(request);
    grantCandidates();
  }

  /** Releases a granted request or withdraws a waiting one. */
  void release(Request request) {
    dequeue(request);
    grantCandidates();
  }

  /** Swaps a reservation for its vote, with no grant to anyone in between. */
  void replace(Request released, Request acquired) {
    dequeue(released);
    acquire(acquired);
  }

  private void enqueue(Request request) {
    for (int index = 0; index < request.getCount(); index++) {
      insertClaim(request.getOid(index), request.claims[index]);
    }
    addCandidate(request);
  }

  private void insertClaim(long oid, Claim claim) {
    Claim next = queues.putIfAbsent(oid, claim);
    if (next == null) {
      return;
    }
    for (; next != null && next.exclusive && !claim.exclusive; next = next.next) {
      claim.previous = next;
    }
    linkClaims(oid, claim.previous, claim);
    linkClaims(oid, claim, next);
  }

  private void dequeue(Request request) {
    Invariant.check(request.state != State.RELEASED, "a lock request is released once");
    request.state = State.RELEASED;
    for (int index = 0; index < request.getCount(); index++) {
      long oid = request.getOid(index);
      Claim released = request.claims[index];
      if (released.previous == null && released.next == null) {
        queues.remove(oid);
        continue;
      }
      linkClaims(oid, released.previous, released.next);
      for (Claim claim = queues.get(oid);
          claim != null && (released.exclusive || claim.exclusive);
          claim = claim.next) {
        Request other = claim.request;
        if (other.state == State.BLOCKED && other.getOid(other.blockedIndex) == oid) {
          addCandidate(other);
        }
      }
    }
  }

  /** Makes {@code second} follow {@code first}, or head the queue if that is null. */
  private void linkClaims(long oid, @Nullable Claim first, @Nullable Claim second) {
    if (first == null) {
      queues.put(oid, second);
    } else {
      first.next = second;
    }
    if (second != null) {
      second.previous = first;
    }
  }

  private void addCandidate(Request request) {
    request.state = State.CANDIDATE;
    candidates.add(request);
  }

  private void grantCandidates() {
    if (granting) {
      return;
    }
    granting = true;
    for (Request request; (request = candidates.poll()) != null; ) {
      if (request.state != State.CANDIDATE) {
        continue;
      }
      if (isGrantable(request)) {
        request.state = State.GRANTED;
        request.onGranted.run();
      } else {
        request.state = State.BLOCKED;
        request.onBlocked.run();
      }
    }
    granting = false;
  }

  private boolean isGrantable(Request request) {
    int count = request.getCount();
    for (int step = 0; step < count; step++) {
      int index = (request.blockedIndex + step) % count;
      boolean exclusive = request.isExclusive(index);
      for (Claim claim = queues.get(request.getOid(index));
          claim != null && (exclusive || claim.exclusive);
          claim = claim.next) {
        Request other = claim.request;
        boolean ahead =
            other.state == State.GRANTED
                || (other.ticket < request.ticket && (other.reserving || !exclusive));
        if (ahead) {
          request.blockedIndex = index;
          return false;
        }
      }
    }
    return true;
  }
}
