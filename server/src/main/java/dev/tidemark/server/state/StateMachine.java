package dev.tidemark.server.state;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.storage.ChangeAppender;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies log entries to the store, the change log and the {@link ReplicatedState}, then publishes
 * them. The log's apply thread owns it; any thread may read the published state.
 *
 * <p>Every decision depends on the replicated state and on the store at the previous TID. The store
 * and the change log may therefore be ahead of the checkpoint after a crash: replay skips what they
 * hold. For that, the store's horizon is never above a durable checkpoint's last TID.
 */
public final class StateMachine {
  /** Learns of each accepted entry after its commits are published. Must not block. */
  public interface Listener {
    /**
     * Reports an entry, with one result for each command: a saved commit's TID, an allocation's
     * first OID, or else 0.
     */
    void onEntryApplied(Entry entry, long[] results);
  }

  /** Learns the size of a commit before apply allocates heap for it. */
  public interface CommitGuard {
    /**
     * May be called several times for a commit, with growing sizes. After an exception, no further
     * entry may be applied.
     */
    void checkCommit(RequestSize size, ReplicatedState state);
  }

  private record Change(long tid, byte[] invalidation) {}

  private final StoreWriter store;
  private final ChangeAppender changeLog;
  private final CommitEvaluator evaluator;
  private final FormatGate formatGate;
  private final ChangeTail tail;
  private final ServerCounters counters;
  private final Listener listener;

  private final List<Change> unpublishedChanges = new ArrayList<>();
  private LongFunction<List<Mutation>> proposedWritesSource = _ -> List.of();
  private CommitGuard commitGuard = (_, _) -> {};
  private @Nullable WritesDecoder stagedWrites;
  private int entryWriteCount;
  private volatile ReplicatedState state;
  private volatile ReplicatedState checkpointableState;

  public StateMachine(
      ReplicatedState checkpoint,
      StoreWriter store,
      ChangeAppender changeLog,
      CommitEvaluator evaluator,
      FormatGate formatGate,
      int tailBytes,
      ServerCounters counters,
      Listener listener) {
    this.state = checkpoint;
    this.checkpointableState = checkpoint;
    this.store = store;
    this.changeLog = changeLog;
    this.evaluator = evaluator;
    this.formatGate = formatGate;
    this.tail = new ChangeTail(checkpoint.lastTid, tailBytes);
    this.counters = counters;
    this.listener = listener;
    if (store.getLastTid() < checkpoint.lastCommitTid
        || changeLog.getLastTid() < checkpoint.lastTid) {
      throw new DamagedRecordException(
          "The store ends at TID %s and the change log at %s, but the checkpoint needs %s and %s"
              .formatted(
                  store.getLastTid(),
                  changeLog.getLastTid(),
                  checkpoint.lastCommitTid,
                  checkpoint.lastTid));
    }
    store.setHorizon(checkpoint.horizonTid);
    evaluator.startAt(checkpoint.lastCommitTid);
    evaluator.setFormatLevel(checkpoint.formatLevel);
  }

  /**
   * Call it before the first entry. At the first part of each staged commit, {@code source} gets
   * the term, and returns the commit's writes if this server holds them, or else an empty list.
   */
  public void setProposedWritesSource(LongFunction<List<Mutation>> source) {
    proposedWritesSource = source;
  }

  /** Call it before the first entry. */
  public void setCommitGuard(CommitGuard guard) {
    commitGuard = guard;
  }

  /** Returns the latest state. It covers at least what {@link #getTail} has published. */
  public ReplicatedState getState() {
    return state;
  }

  /** Returns the latest state from which replay can resume: one with no commit half staged. */
  public ReplicatedState getCheckpointableState() {
    return checkpointableState;
  }

  public ChangeTail getTail() {
    return tail;
  }

  /**
   * Raises the horizon ahead of the log, toward a {@code horizonTid} that a committed tick has set.
   * No result of apply depends on the horizon, and the state equals that of the other members again
   * at that tick. Any thread may call it. Returns whether the horizon has risen.
   */
  public synchronized boolean raiseHorizon(long horizonTid) {
    if (Math.min(horizonTid, state.lastTid) <= state.horizonTid) {
      return false;
    }
    state = copyWithHorizon(state, horizonTid);
    checkpointableState = copyWithHorizon(checkpointableState, horizonTid);
    return true;
  }

  private static ReplicatedState copyWithHorizon(ReplicatedState source, long horizonTid) {
    ReplicatedState copy = source.copy();
    copy.horizonTid = Math.clamp(horizonTid, source.horizonTid, source.lastTid);
    return copy;
  }

  /** Checks, once this server is current, that it stores nothing that the log lacks. */
  public void checkReplayIsComplete() {
    Invariant.check(
        store.getLastTid() == state.lastCommitTid,
        "the store ends at the log's last commit",
        store.getLastTid(),
        state.lastCommitTid);
  }

  /** Applies one entry, and returns the number of objects that it wrote. */
  public int apply(LogPosition position, byte[] bytes) {
    Entry entry = EntryCodec.decode(bytes);
    ReplicatedState next = state.copy();
    next.position = position;
    // The primary validated this entry against all its earlier ones, and against nothing newer.
    long expectedSequence = entry.term() == next.term ? next.nextSequence : 0;
    if (entry.term() != position.term() || entry.sequence() != expectedSequence) {
      publish(next);
      return 0;
    }
    next.term = entry.term();
    next.nextSequence = expectedSequence + 1;
    entryWriteCount = 0;
    long[] results = new long[entry.commands().size()];
    Arrays.setAll(results, index -> applyCommand(next, entry.commands().get(index)));
    publish(next);
    listener.onEntryApplied(entry, results);
    return entryWriteCount;
  }

  private long applyCommand(ReplicatedState next, Command command) {
    switch (command) {
      case Command.StartEpoch(long minimumTid, UUID epochId, long restoredTid) -> {
        Invariant.check(
            restoredTid == next.getRestoredTid(),
            "the log builds on this server's initial state",
            restoredTid,
            next.getRestoredTid());
        startEpoch(next, epochId, Math.max(minimumTid, next.lastTid + 1));
      }
      case Command.StartCluster(UUID clusterId, UUID epochId, long startTid, long firstOid) -> {
        next.startCluster(clusterId, next.lastTid, startTid, new OidRange(next.nextOid, firstOid));
        startEpoch(next, epochId, startTid);
      }
      case Command.Commit commit -> {
        if (next.acceptsCommit(commit.commitId())) {
          applyCommit(next, commit);
          return commit.tid();
        }
      }
      case Command.Stage(byte[] part) -> {
        if (stagedWrites == null) {
          stagedWrites = new WritesDecoder(proposedWritesSource.apply(next.term));
        }
        stagedWrites.addPart(
            part,
            envelopeBytes ->
                commitGuard.checkCommit(new RequestSize(0, 0, envelopeBytes, 0, 0, 0), next));
      }
      case Command.CommitStaged staged -> {
        return applyCommand(next, takeStagedCommit(staged));
      }
      case Command.Fence(CommitId commitId) -> getMutableFences(next).add(commitId);
      case Command.LogLocks(LoggedLocks locks) -> {
        removeLoggedLocks(next, locks.id());
        next.loggedLocksByCommitId.put(locks.commitId(), locks);
      }
      case Command.ReleaseLocks(long id) -> removeLoggedLocks(next, id);
      case Command.IssueOids(long nextOid) -> next.nextOid = Math.max(next.nextOid, nextOid);
      case Command.AllocateOids(int count, long minimumOid) -> {
        long firstOid = Math.max(next.nextOid, minimumOid);
        if (firstOid + count <= Math.max(Limits.END_CLIENT_OID, next.nextOid)) {
          next.nextOid = firstOid + count;
          return firstOid;
        }
      }
      case Command.StartOidHistory(long nextOid) -> {
        next.nextOid = Math.max(next.nextOid, nextOid);
        next.oidHistory = OidHistory.createAt(next.nextOid);
      }
      case Command.Confirm _ -> {}
      case Command.RaiseFormatLevel(int level) -> {
        formatGate.enterLevel(level);
        if (next.formatLevel < ReplicatedState.COMMIT_COUNT_LEVEL) {
          next.commitCount = 0;
        }
        next.formatLevel = Math.max(next.formatLevel, level);
        evaluator.setFormatLevel(next.formatLevel);
      }
      case Command.RecordHeap(int memberId, long heapBytes) -> {
        next.heapBytesByMemberId = new TreeMap<>(next.heapBytesByMemberId);
        next.heapBytesByMemberId.put(memberId, heapBytes);
      }
      case Command.Tick(long elapsedMillis, long horizonTid, long commitFloorTid) -> {
        next.timeline = next.timeline.advance(elapsedMillis, next.lastTid);
        next.oidHistory = next.oidHistory.advance(elapsedMillis, next.nextOid);
        next.horizonTid = Math.clamp(horizonTid, next.horizonTid, next.lastTid);
        next.commitFloorTid = Math.max(next.commitFloorTid, commitFloorTid);
        getMutableFences(next).removeIf(fence -> fence.baseTid() < next.commitFloorTid);
      }
    }
    return 0;
  }

  private void startEpoch(ReplicatedState next, UUID epochId, long tid) {
    stagedWrites = null;
    next.epochs = new ArrayList<>(next.epochs);
    next.epochs.add(new Epoch(epochId, next.lastTid, tid));
    appendChange(
        next, tid, null, InvalidationRecords.encodeEpochStart(tid, epochId), CommitRecord.EMPTY);
  }

  private Set<CommitId> getMutableFences(ReplicatedState next) {
    @SuppressWarnings("ReferenceEquality") // Detects the set that the published state shares.
    boolean shared = next.fences == state.fences;
    if (shared) {
      next.fences = new HashSet<>(next.fences);
    }
    return next.fences;
  }

  /** Leaves {@code next} with a map of its own. */
  private static void removeLoggedLocks(ReplicatedState next, long id) {
    next.loggedLocksByCommitId = new LinkedHashMap<>(next.loggedLocksByCommitId);
    next.loggedLocksByCommitId.values().removeIf(locks -> locks.id() == id);
  }

  private Command.Commit takeStagedCommit(Command.CommitStaged staged) {
    WritesDecoder parts = Objects.requireNonNull(stagedWrites);
    stagedWrites = null;
    return new Command.Commit(
        staged.tid(),
        staged.commitId(),
        parts.getWrites(),
        parts.getRecord().withFields(staged.record()));
  }

  private void applyCommit(ReplicatedState next, Command.Commit commit) {
    long tid = commit.tid();
    RequestSize.Builder size = new RequestSize.Builder();
    commit.mutations().forEach(mutation -> size.addEnvelope(mutation.envelope()));
    commitGuard.checkCommit(size.build(), next);
    ChangeSet changes;
    try {
      changes =
          evaluator.evaluateCommit(
              PreparedCommit.prepareCommit(commit), next.lastTid, () -> next.nextOid++);
      if (isMissing(tid, store.getLastTid(), next.lastCommitTid)) {
        store.apply(changes);
      } else {
        store.replayStoredCommit(changes);
      }
    } finally {
      evaluator.releaseResult();
    }
    if (next.formatLevel >= FormatLevels.RELEASE_0_5) {
      next.clockHistory =
          next.clockHistory.addCommit(next.lastCommitTid, changes.record().getTime());
    }
    LoggedLocks locks = next.findLoggedLocks(commit.commitId());
    if (locks != null) {
      removeLoggedLocks(next, locks.id());
    }
    next.lastCommitTid = tid;
    next.commitCount++;
    appendChange(next, tid, commit.commitId(), changes.encodeInvalidation(), changes.record());
    int writeCount = changes.getVersionCount();
    entryWriteCount += writeCount;
    counters.appliedCommits.increment();
    counters.appliedWrites.add(writeCount);
  }

  private void appendChange(
      ReplicatedState next,
      long tid,
      @Nullable CommitId commitId,
      byte[] invalidation,
      CommitRecord record) {
    Invariant.check(tid > next.lastTid, "TIDs increase", next.lastTid, tid);
    if (isMissing(tid, changeLog.getLastTid(), next.lastTid)) {
      changeLog.append(tid, commitId, invalidation, record);
    }
    next.lastTid = tid;
    if (next.getTidResidue().alignTid(tid) != tid) {
      next.lastUnalignedTid = tid;
    }
    unpublishedChanges.add(new Change(tid, invalidation));
  }

  private static boolean isMissing(long tid, long storedTid, long previousTid) {
    if (tid <= storedTid) {
      return false;
    }
    Invariant.check(
        storedTid == previousTid, "stored data is a prefix of the log", storedTid, previousTid);
    return true;
  }

  /** The state goes first: loads check its horizon after reading, and cursors read its epochs. */
  private void publish(ReplicatedState next) {
    synchronized (this) {
      next.horizonTid = Math.max(next.horizonTid, state.horizonTid);
      state = next;
      if (stagedWrites == null) {
        checkpointableState = next;
      }
    }

    unpublishedChanges.forEach(change -> tail.append(change.tid(), change.invalidation()));
    unpublishedChanges.clear();
  }
}
