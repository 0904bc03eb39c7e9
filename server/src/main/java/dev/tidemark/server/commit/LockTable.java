package dev.tidemark.server.commit;

import dev.tidemark.protocol.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Per-object locks, granted all at once in ticket order. A request that waits holds nothing and
 * waits only for holders and lower tickets, so there is no deadlock and no starvation. The commit
 * scheduler owns it.
 */
final class LockTable {
  /** A request for exclusive and shared locks. */
  static final class Request {
    private final long ticket;
    private final long[] exclusiveOids;
    private final long[] sharedOids;
    private final Runnable onGranted;
    private State state = State.BLOCKED;

    /** Where the last check stopped, so that only a release of that object repeats the check. */
    private int blockedIndex;

    /** Both arrays are sorted, and disjoint. {@code onGranted} may call the table. */
    Request(long ticket, long[] exclusiveOids, long[] sharedOids, Runnable onGranted) {
      this.ticket = ticket;
      this.exclusiveOids = exclusiveOids;
      this.sharedOids = sharedOids;
      this.onGranted = onGranted;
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

  /** A node of one object's queue, which holds its granted and waiting requests. */
  private static final class Claim {
    final Request request;
    final boolean exclusive;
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
      Claim claim = new Claim(request, request.isExclusive(index));
      claim.next = queues.put(request.getOid(index), claim);
    }
    addCandidate(request);
  }

  private void dequeue(Request request) {
    Invariant.check(request.state != State.RELEASED, "a lock request is released once");
    request.state = State.RELEASED;
    for (int index = 0; index < request.getCount(); index++) {
      long oid = request.getOid(index);
      Claim remaining = null;
      for (Claim claim = queues.remove(oid), next; claim != null; claim = next) {
        next = claim.next;
        Request other = claim.request;
        if (other.state != State.RELEASED) {
          claim.next = remaining;
          remaining = claim;
          if (other.state == State.BLOCKED && other.getOid(other.blockedIndex) == oid) {
            addCandidate(other);
          }
        }
      }
      if (remaining != null) {
        queues.put(oid, remaining);
      }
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
      }
    }
    granting = false;
  }

  private boolean isGrantable(Request request) {
    int count = request.getCount();
    for (int step = 0; step < count; step++) {
      int index = (request.blockedIndex + step) % count;
      for (Claim claim = queues.get(request.getOid(index)); claim != null; claim = claim.next) {
        Request other = claim.request;
        boolean ahead = other.state == State.GRANTED || other.ticket < request.ticket;
        if (ahead && (claim.exclusive || request.isExclusive(index))) {
          request.blockedIndex = index;
          return false;
        }
      }
    }
    return true;
  }
}
