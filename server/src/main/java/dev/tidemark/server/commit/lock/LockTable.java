package dev.tidemark.server.commit.lock;

import dev.tidemark.base.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Locks on objects, keys and key ranges, granted all at once. A request that waits holds nothing
 * and waits only for holders and lower tickets, so there is no deadlock. The commit scheduler owns
 * it.
 *
 * <p>A waiting vote does not delay later writers. It waits for a writer and so will probably
 * conflict, and making others queue behind it would turn one contended object into a convoy over
 * all the objects of all waiters. It cannot starve either: a writer that passes it makes it fail.
 * Only {@link Request#reserving reserving} requests keep later writers out while they wait.
 *
 * <p>A reservation does not wait for a {@linkplain #markLogged logged} commit, since its grant can
 * travel while that commit is replicated. Its vote does wait, so no two votes ever hold a lock.
 *
 * <p>A lock that only one request names costs one insertion and one removal, and no allocation.
 * {@link PackedLocks} are not inserted, but compared with each other request.
 */
public final class LockTable {
  /** The table never shrinks below this, or it would be rebuilt for each commit of many keys. */
  private static final int MIN_CAPACITY = 4096;

  /** Set in the ticket of a granted request, so that its replacement precedes every waiter. */
  private static final long HOLDER_TICKET_BIT = Long.MIN_VALUE;

  private static final LockSet NO_LOCKS = new LockSet(new long[0], new long[0], List.of());

  /** A request for the locks of one vote or reservation. */
  public static final class Request {
    /** What it has in the table's indexes: all its locks, or none if they are packed. */
    private final LockSet locks;

    private final boolean isPacked;

    /** Of an indexed request, this is made for its first comparison with a packed one. */
    private @Nullable PackedLocks packedLocks;

    private final Runnable onGranted;
    private final Runnable onBlocked;

    /** Each stands in the table for all the locks of its mode that no other request names. */
    private final Claim soleExclusive = new Claim(this, true, 0);

    private final Claim soleShared = new Claim(this, false, 0);

    /** The claims on locks that another request has named too. */
    private final List<Claim> queuedClaims = new ArrayList<>(0);

    /** The requests that wait for it because of {@link RangeLocks} or {@link PackedLocks}. */
    private final List<Request> rangeWaiters = new ArrayList<>(0);

    /** The request in whose {@link #rangeWaiters} it is. */
    private @Nullable Request rangeBlocker;

    private long ticket;

    /** The ticket of the request that blocked it at its last check. */
    private long blockerTicket;

    /** Whether this is a reservation, or the vote that consumes one. */
    private boolean reserving;

    private final boolean isReservation;

    /** The TID of its commit once that is logged, and otherwise 0. */
    private long loggedTid;

    /**
     * Whether it still waits after a commit on one of its locks. Such a vote may never fail early,
     * as when it adds to a counter or is not decoded, so reservations stop passing it.
     */
    private boolean hasOutlastedCommit;

    private State state = State.BLOCKED;

    /** Where the last check stopped, so that only a release of that lock repeats the check. */
    private int blockedIndex;

    /**
     * The callbacks may call the table. {@code onBlocked} follows each check that finds a lock
     * taken.
     */
    public Request(Locks locks, boolean reserving, Runnable onGranted, Runnable onBlocked) {
      this.locks = locks instanceof LockSet indexed ? indexed : NO_LOCKS;
      this.packedLocks = locks instanceof PackedLocks packed ? packed : null;
      this.isPacked = packedLocks != null;

      this.reserving = reserving;
      this.isReservation = reserving;
      this.onGranted = onGranted;
      this.onBlocked = onBlocked;
    }

    /** Returns a number that changes when a blocked request starts to wait for another one. */
    public long getBlockerTicket() {
      return blockerTicket;
    }

    List<MapFootprint> getMaps() {
      return locks.maps();
    }

    private PackedLocks getPackedLocks() {
      if (packedLocks == null) {
        packedLocks = locks.toPackedLocks();
      }
      return packedLocks;
    }

    /** Leaves the previous blocker's list, which would otherwise retain an ended request. */
    private void setRangeBlocker(@Nullable Request blocker) {
      if (rangeBlocker != null) {
        rangeBlocker.rangeWaiters.remove(this);
      }
      rangeBlocker = blocker;
      if (blocker != null) {
        blockerTicket = blocker.ticket;
        blocker.rangeWaiters.add(this);
      }
    }

    boolean passes(Request other) {
      return isReservation && other.loggedTid != 0;
    }

    /** Returns whether it delays {@code other}, whose lock is incompatible with one of its own. */
    boolean precedes(Request other, boolean otherIsExclusive) {
      return state == State.GRANTED || (ticket < other.ticket && (reserving || !otherIsExclusive));
    }
  }

  /** Gets one lock of the logged commit {@code tid}. */
  public interface PassedCommitVisitor {
    void visitCommit(long tid, long lockId, boolean isExclusive);
  }

  private enum State {
    BLOCKED,
    CANDIDATE,
    GRANTED,
    RELEASED
  }

  /**
   * A node of one lock's queue, which holds its granted and waiting requests. Exclusive claims come
   * first, so a shared lock costs the same however many others share it.
   */
  private static final class Claim {
    final Request request;
    final boolean exclusive;
    final long lockId;
    @Nullable Claim previous;
    @Nullable Claim next;

    Claim(Request request, boolean exclusive, long lockId) {
      this.request = request;
      this.exclusive = exclusive;
      this.lockId = lockId;
    }

    /** Returns whether its request waits, and its last check stopped at this lock. */
    boolean isBlocking() {
      return request.state == State.BLOCKED
          && equals(request.queuedClaims.get(request.blockedIndex));
    }

    boolean isSole() {
      return equals(exclusive ? request.soleExclusive : request.soleShared);
    }
  }

  private final Long2ObjectOpenHashMap<Claim> queues = new Long2ObjectOpenHashMap<>(MIN_CAPACITY);
  private final RangeLocks rangeLocks = new RangeLocks();
  private final SequencedSet<Request> requests = new LinkedHashSet<>();
  private final SequencedSet<Request> packedRequests = new LinkedHashSet<>();
  private final PriorityQueue<Request> candidates =
      new PriorityQueue<>(Comparator.comparingLong(request -> request.ticket));

  /** A release checks all waiters of a lock, which would each search its queue for this claim. */
  private @Nullable Claim lastBlocker;

  private long lastTicket;
  private boolean granting;

  public void acquire(Request request) {
    request.ticket = ++lastTicket;
    enqueue(request);
    grantCandidates();
  }

  /** Releases a granted request or withdraws a waiting one. */
  public void release(Request request) {
    dequeue(request);
    grantCandidates();
  }

  /** Lets reservations pass a granted vote, whose commit has entered the log as {@code tid}. */
  public void markLogged(Request vote, long tid) {
    vote.loggedTid = tid;
    for (Claim held : vote.queuedClaims) {
      for (Claim claim = queues.get(held.lockId);
          claim != null && (held.exclusive || claim.exclusive);
          claim = claim.next) {
        if (claim.request.isReservation && claim.isBlocking()) {
          addCandidate(claim.request);
        }
      }
    }
    grantCandidates();
  }

  /**
   * Reports the logged commits that hold an incompatible lock beside a granted {@code reservation}.
   */
  public void visitPassedCommits(Request reservation, PassedCommitVisitor visitor) {
    for (Claim own : reservation.queuedClaims) {
      for (Claim claim = queues.get(own.lockId);
          claim != null && (own.exclusive || claim.exclusive);
          claim = claim.next) {
        if (claim.request.loggedTid != 0) {
          visitor.visitCommit(claim.request.loggedTid, own.lockId, claim.exclusive);
        }
      }
    }
  }

  /** Swaps two requests, such as a reservation and its vote, with no other grant in between. */
  public void replace(Request previous, Request next) {
    next.reserving = true;
    next.ticket = previous.ticket | (previous.state == State.GRANTED ? HOLDER_TICKET_BIT : 0);
    dequeue(previous);
    enqueue(next);
    grantCandidates();
  }

  private void enqueue(Request request) {
    insertClaims(request.locks.exclusiveIds(), request.soleExclusive);
    insertClaims(request.locks.sharedIds(), request.soleShared);
    rangeLocks.addRequest(request);
    requests.add(request);
    if (request.isPacked) {
      packedRequests.add(request);
    }
    addCandidate(request);
  }

  private void insertClaims(long[] lockIds, Claim sole) {
    for (long lockId : lockIds) {
      Claim next = queues.putIfAbsent(lockId, sole);
      if (next == null) {
        continue;
      }
      next = next.isSole() ? createQueuedClaim(next, lockId) : next;
      queues.put(lockId, next);
      Claim claim = createQueuedClaim(sole, lockId);
      for (; next != null && next.exclusive && !claim.exclusive; next = next.next) {
        claim.previous = next;
      }
      linkClaims(lockId, claim.previous, claim);
      linkClaims(lockId, claim, next);
    }
  }

  private static Claim createQueuedClaim(Claim sole, long lockId) {
    Claim claim = new Claim(sole.request, sole.exclusive, lockId);
    sole.request.queuedClaims.add(claim);
    return claim;
  }

  private void dequeue(Request request) {
    Invariant.check(request.state != State.RELEASED, "a lock request is released once");
    request.state = State.RELEASED;
    if (lastBlocker != null && lastBlocker.request.equals(request)) {
      lastBlocker = null;
    }
    for (long lockId : request.locks.exclusiveIds()) {
      queues.remove(lockId, request.soleExclusive);
    }
    for (long lockId : request.locks.sharedIds()) {
      queues.remove(lockId, request.soleShared);
    }
    request.queuedClaims.forEach(this::removeQueuedClaim);
    rangeLocks.removeRequest(request);
    requests.remove(request);
    packedRequests.remove(request);
    request.setRangeBlocker(null);
    for (Request waiter : request.rangeWaiters) {
      waiter.rangeBlocker = null;
      if (waiter.state == State.BLOCKED) {
        addCandidate(waiter);
      }
    }
    request.rangeWaiters.clear();
  }

  private void removeQueuedClaim(Claim released) {
    if (released.previous == null && released.next == null) {
      queues.remove(released.lockId);
      return;
    }
    linkClaims(released.lockId, released.previous, released.next);
    for (Claim claim = queues.get(released.lockId);
        claim != null && (released.exclusive || claim.exclusive);
        claim = claim.next) {
      claim.request.hasOutlastedCommit |= released.request.loggedTid != 0;
      if (claim.isBlocking()) {
        addCandidate(claim.request);
      }
    }
  }

  /** Makes {@code second} follow {@code first}, or head the queue if that is null. */
  private void linkClaims(long lockId, @Nullable Claim first, @Nullable Claim second) {
    if (first == null) {
      queues.put(lockId, second);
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
      if (areClaimsGrantable(request) && areRangesGrantable(request)) {
        request.state = State.GRANTED;
        request.onGranted.run();
      } else {
        request.state = State.BLOCKED;
        request.onBlocked.run();
      }
    }
    granting = false;
  }

  private boolean areClaimsGrantable(Request request) {
    int count = request.queuedClaims.size();
    for (int step = 0; step < count; step++) {
      int index = (request.blockedIndex + step) % count;
      Request blocker = findClaimBlocker(request, index);
      if (blocker != null) {
        request.blockerTicket = blocker.ticket;
        request.blockedIndex = index;
        return false;
      }
    }
    return true;
  }

  private @Nullable Request findClaimBlocker(Request request, int claimIndex) {
    Claim own = request.queuedClaims.get(claimIndex);
    if (lastBlocker != null
        && lastBlocker.lockId == own.lockId
        && !request.passes(lastBlocker.request)
        && (own.exclusive || lastBlocker.exclusive)
        && lastBlocker.request.precedes(request, own.exclusive)) {
      return lastBlocker.request;
    }
    Request passedCommit = null;
    boolean hasStarvingWaiter = false;
    for (Claim claim = queues.get(own.lockId);
        claim != null && (own.exclusive || claim.exclusive);
        claim = claim.next) {
      Request other = claim.request;
      if (request.passes(other)) {
        passedCommit = other;
      } else if (other.precedes(request, own.exclusive)) {
        lastBlocker = claim;
        return other;
      } else {
        hasStarvingWaiter |= other.hasOutlastedCommit && other.ticket < request.ticket;
      }
    }
    return hasStarvingWaiter ? passedCommit : null;
  }

  private boolean areRangesGrantable(Request request) {
    Request blocker = rangeLocks.findBlocker(request);
    request.setRangeBlocker(blocker != null ? blocker : findPackedBlocker(request));
    return request.rangeBlocker == null;
  }

  /** Like {@link RangeLocks#findBlocker}, for the pairs in which one has {@link PackedLocks}. */
  private @Nullable Request findPackedBlocker(Request request) {
    if (packedRequests.isEmpty()) {
      return null;
    }
    for (Request other : (request.isPacked ? requests : packedRequests).reversed()) {
      if (other.precedes(request, false)) {
        PackedLocks ownLocks = request.getPackedLocks();
        PackedLocks otherLocks = other.getPackedLocks();
        if (ownLocks.dependsOn(otherLocks)
            || (other.precedes(request, true)
                && (ownLocks.sharesExclusiveLock(otherLocks) || otherLocks.dependsOn(ownLocks)))) {
          return other;
        }
      }
    }
    return null;
  }
}
