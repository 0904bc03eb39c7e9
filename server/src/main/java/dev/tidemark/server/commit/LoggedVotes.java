package dev.tidemark.server.commit;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.LockTable;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.LoggedLocks;
import dev.tidemark.storage.StoreReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the locks of the votes with a {@code loggedLocksId} when those votes are lost, with their
 * client or their primary (journal/logged-votes.md). The locks affect progress only: a repeated
 * vote is validated like any other. The commit scheduler owns it.
 *
 * <pre>
 * held by a vote --lost--&gt; orphaned --timeout or abort--&gt; released
 *       ^-------repeated-------'
 * </pre>
 */
final class LoggedVotes {
  /** A vote's locks fit into one log entry beside a commit. */
  private static final int MAX_VOTE_LOCKS = 1 << 14;

  /** Above this, the search for uncontended locks would stall the commit scheduler. */
  private static final int MAX_FILTERED_LOCKS = 1 << 18;

  /** Every checkpoint has all logged locks, and no budget of the heap counts the orphaned ones. */
  private static final int MAX_TOTAL_LOCKS = 1 << 16;

  /** What a vote counts at least, since each change copies the map of all votes. */
  private static final int MIN_COUNTED_LOCKS = 16;

  private static final class Entry {
    final LoggedLocks locks;

    /** The last vote that has held the locks. */
    CommitId holderId;

    /** Null while that vote holds them. */
    LockTable.@Nullable Request orphanRequest;

    boolean isApplied;
    long expiryNanos;
    long maxExpiryNanos;

    Entry(LoggedLocks locks) {
      this.locks = locks;
      this.holderId = locks.commitId();
    }
  }

  private final Map<Long, Entry> entriesById = new LinkedHashMap<>();

  /** For each ID, the last vote that has entered the lock table, until it ends. */
  private final Map<Long, CommitId> latestVoteIds = new LinkedHashMap<>();

  private final CommitContext context;
  private final Proposer proposer;
  private final LockTable lockTable;
  private int totalLockCount;

  LoggedVotes(CommitContext context, Proposer proposer, LockTable lockTable) {
    this.context = context;
    this.proposer = proposer;
    this.lockTable = lockTable;
  }

  /** Takes the locks that earlier terms have logged. Call it before the term's first vote. */
  void restoreLocks() {
    for (LoggedLocks locks : context.state().get().listLoggedLocks()) {
      Entry entry = addEntry(locks);
      entry.isApplied = true;
      lockTable.acquire(orphanLocks(entry));
    }
  }

  /** Returns whether others may be waiting for locks that {@code vote} can take over. */
  boolean hasLocks(Vote vote) {
    return vote.loggedLocksId() != 0 && entriesById.containsKey(vote.loggedLocksId());
  }

  /**
   * Returns the orphaned locks that {@code vote} must replace in the lock table, or null. Before
   * that, {@code canceller} gets any earlier vote with the same {@code loggedLocksId}.
   */
  LockTable.@Nullable Request takeOverLocks(Vote vote, Consumer<CommitId> canceller) {
    if (vote.loggedLocksId() == 0) {
      return null;
    }
    CommitId earlierId = latestVoteIds.get(vote.loggedLocksId());
    if (earlierId != null) {
      canceller.accept(earlierId);
    }
    latestVoteIds.put(vote.loggedLocksId(), vote.commitId());
    Entry entry = entriesById.get(vote.loggedLocksId());
    if (entry == null || entry.orphanRequest == null) {
      return null;
    }
    LockTable.Request orphanRequest = entry.orphanRequest;
    entry.orphanRequest = null;
    entry.holderId = vote.commitId();
    return orphanRequest;
  }

  /** Returns what to log before the active {@code vote} is granted, or null. */
  @Nullable LoggedLocks selectLocks(Vote vote, Admission admission) {
    if (vote.loggedLocksId() == 0
        || !vote.commitId().equals(latestVoteIds.get(vote.loggedLocksId()))
        || context.state().get().getFormatLevel() < FormatLevels.RELEASE_0_5
        || admission.getLocks().countLocks() > MAX_FILTERED_LOCKS) {
      return null;
    }
    LockSet locks = admission.getFootprint().createLocks(context.validation());
    if (!locks.maps().isEmpty()) {
      return null;
    }
    int maxLockCount = Math.min(MAX_VOTE_LOCKS, MAX_TOTAL_LOCKS - totalLockCount);
    if (locks.countLocks() > maxLockCount) {
      locks = omitUncontendedLocks(locks);
    }
    return locks.countLocks() <= maxLockCount
        ? new LoggedLocks(
            vote.loggedLocksId(), vote.commitId(), locks.exclusiveIds(), locks.sharedIds())
        : null;
  }

  /** No other client knows the OIDs of a vote's new objects, its uploads and their chunks. */
  private LockSet omitUncontendedLocks(LockSet locks) {
    StoreReader store = context.validation().store();
    return locks.withoutObjects(
        oid -> store.getCurrentTid(oid) == 0 || store.getCurrentKind(oid) == ObjectKind.BLOB_UPLOAD,
        oid -> store.getCurrentKind(oid) == ObjectKind.BLOB_CHUNK);
  }

  /** Calls {@code onApplied} once every later primary has {@code locks}, unless the term ends. */
  void logLocks(LoggedLocks locks, Runnable onApplied) {
    Entry replaced = removeEntry(locks.id());
    Entry entry = addEntry(locks);
    Runnable completion =
        () -> {
          entry.isApplied = true;
          onApplied.run();
        };
    proposer.propose(
        new Command.LogLocks(locks), CommitCoordinator.whenApplied(completion, _ -> {}));
    if (replaced != null && replaced.orphanRequest != null) {
      lockTable.release(replaced.orphanRequest);
    }
  }

  /** Takes {@code request} of an ended {@code vote} out of the lock table. */
  void endVote(Vote vote, LockTable.Request request, boolean mayBeRepeated) {
    long id = vote.loggedLocksId();
    // A later vote with that ID would wait for the orphaned locks.
    boolean isLatest = id != 0 && latestVoteIds.remove(id, vote.commitId());
    Entry entry = id == 0 ? null : entriesById.get(id);
    if (entry == null || entry.orphanRequest != null || !entry.holderId.equals(vote.commitId())) {
      lockTable.release(request);
    } else if (mayBeRepeated && isLatest) {
      lockTable.replace(request, orphanLocks(entry));
    } else {
      releaseLocks(entry, request);
    }
  }

  /** Releases the orphaned locks that the vote {@code commitId} has held, if any. */
  void abortLostVote(CommitId commitId) {
    Entry entry = findOrphanedEntry(commitId);
    if (entry != null) {
      releaseLocks(entry, Objects.requireNonNull(entry.orphanRequest));
    }
  }

  /** Restarts the timeout of the orphaned locks that the vote {@code commitId} has held, if any. */
  void renewLostVote(CommitId commitId) {
    Entry entry = findOrphanedEntry(commitId);
    if (entry != null) {
      restartTimeout(entry);
    }
  }

  private @Nullable Entry findOrphanedEntry(CommitId holderId) {
    for (Entry entry : entriesById.values()) {
      if (entry.orphanRequest != null && entry.holderId.equals(holderId)) {
        return entry;
      }
    }
    return null;
  }

  /** Leaves the logged locks to the next primary. */
  void close() {
    entriesById.clear();
  }

  private LockTable.Request orphanLocks(Entry entry) {
    LockSet locks = new LockSet(entry.locks.exclusiveIds(), entry.locks.sharedIds(), List.of());
    LockTable.Request request = new LockTable.Request(locks, false, () -> {}, () -> {});
    entry.orphanRequest = request;
    entry.maxExpiryNanos = context.scheduler().getNanos() + Limits.MAX_VOTE_DURATION.toNanos();
    restartTimeout(entry);
    return request;
  }

  private void restartTimeout(Entry entry) {
    long nowNanos = context.scheduler().getNanos();
    long timeoutNanos =
        Math.clamp(entry.maxExpiryNanos - nowNanos, 0, Limits.LOST_VOTE_TIMEOUT.toNanos());
    entry.expiryNanos = nowNanos + timeoutNanos;
    long id = entry.locks.id();
    context.scheduler().schedule(timeoutNanos, () -> expireIfDue(id));
  }

  private void expireIfDue(long id) {
    Entry entry = entriesById.get(id);
    if (entry != null
        && entry.orphanRequest != null
        && context.scheduler().getNanos() - entry.expiryNanos >= 0) {
      releaseLocks(entry, entry.orphanRequest);
    }
  }

  /** The release enters the log before the locks of the next holder. */
  private void releaseLocks(Entry entry, LockTable.Request request) {
    removeEntry(entry.locks.id());
    if (!entry.isApplied || context.state().get().findLoggedLocks(entry.locks.commitId()) != null) {
      proposer.propose(new Command.ReleaseLocks(entry.locks.id()), null);
    }
    lockTable.release(request);
  }

  private Entry addEntry(LoggedLocks locks) {
    Entry entry = new Entry(locks);
    entriesById.put(locks.id(), entry);
    totalLockCount += Math.max(MIN_COUNTED_LOCKS, locks.countLocks());
    return entry;
  }

  private @Nullable Entry removeEntry(long id) {
    Entry entry = entriesById.remove(id);
    totalLockCount -= entry == null ? 0 : Math.max(MIN_COUNTED_LOCKS, entry.locks.countLocks());
    return entry;
  }
}
