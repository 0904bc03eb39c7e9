package dev.tidemark.server.commit.validation;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.concurrent.SerialExecutor;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.server.commit.lock.LockTable;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.run.UnappliedWrites;
import dev.tidemark.tree.MalformedTreeException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one term's votes may commit. The commit scheduler owns it.
 *
 * <p>A vote locks its {@link Footprint}, is validated, and is recorded before it unlocks. So
 * whatever a validation reads under the locks stays true until the commit is applied.
 *
 * <p>{@link VoteValidation} uses only memory: the store's index, and {@link RecentCommits} above
 * their floor. What that leaves open or would take long, {@link DiskValidation} decides on another
 * thread while the vote keeps its locks (journal/reference-checks.md).
 */
public final class ConflictIndex {
  /** The result of a validation, with the cost of a vote that is not rejected. */
  public record Verdict(@Nullable PrimaryReply rejection, CommitCost cost) {}

  /** The memory of keys, in change log tails. It should outlast nearly every transaction. */
  private static final int KEY_MEMORY_RATIO = 8;

  /** So 32 load threads hold at most a 32nd of the heap in replaced versions. */
  private static final int HEAP_BYTES_PER_VERSION_BYTE = 1024;

  private final LockTable lockTable = new LockTable();
  private final GarbageGuard garbageGuard = new GarbageGuard();
  private final ValidationContext context;
  private final ObjectStore store;
  private final RecentCommits recentCommits;
  private final RecentKeys recentKeys;
  private final RunWrites runWrites;
  private final long maxVersionBytes;

  /** Runs the validations that read larger versions, one at a time. No thread waits for it. */
  private final Executor largeReadExecutor;

  public ConflictIndex(ValidationContext context, long heapBytes, int changeTailBytes) {
    this.maxVersionBytes = heapBytes / HEAP_BYTES_PER_VERSION_BYTE;
    Executor loadExecutor = context.loadExecutor();
    Executor serialExecutor = new SerialExecutor(1, loadExecutor);
    this.largeReadExecutor = task -> loadExecutor.execute(() -> serialExecutor.execute(task));
    this.context = context;
    this.store = context.store();
    this.runWrites = new RunWrites(context.store().getRuns());

    // Both hold the end of the change log, so one setting sizes them.
    long maxReferenceBytes = Long.highestOneBit(HeapShare.RECENT_REFERENCES.getBytes(heapBytes));
    this.recentCommits = new RecentCommits((int) Math.min(changeTailBytes, maxReferenceBytes));
    long maxKeyBytes = HeapShare.RECENT_KEYS.getBytes(heapBytes);
    long keyBytes = (long) KEY_MEMORY_RATIO * changeTailBytes;
    this.recentKeys = new RecentKeys(Math.min(keyBytes, maxKeyBytes / 2), maxKeyBytes);
  }

  /** Starts to record. The commits up to {@code epochTid} were validated in other terms. */
  public void startAfter(long epochTid) {
    recentCommits.raiseFloor(epochTid);
    recentKeys.raiseFloor(epochTid);
  }

  /** Returns the table in which votes and reservations take their locks. */
  public LockTable getLockTable() {
    return lockTable;
  }

  /** Returns the memory of keys, which reservations pin. */
  public RecentKeys getRecentKeys() {
    return recentKeys;
  }

  /** Returns the sums to which a vote adds its writes before {@link #validate}. */
  public RunWrites getRunWrites() {
    return runWrites;
  }

  public GarbageGuard getGarbageGuard() {
    return garbageGuard;
  }

  /** Returns a rejection that is final with or without the locks, or null. It reads no disk. */
  public @Nullable PrimaryReply findEarlyRejection(Footprint footprint) {
    if (garbageGuard.isExempt(footprint.vote())) {
      return null;
    }
    PrimaryReply rejection =
        VoteValidation.findRejection(
            footprint, store, recentCommits, recentKeys, context.state().get());
    return rejection != null ? rejection : garbageGuard.findRejection(footprint);
  }

  /**
   * Validates a vote that holds its locks. Calls {@code verdict} on the commit scheduler: before
   * returning, unless the disk must be read.
   *
   * @param countsNodes whether the nodes of the vote's maps must be added to {@code cost}
   */
  public void validate(
      Footprint footprint, CommitCost cost, boolean countsNodes, Consumer<Verdict> verdict) {
    PrimaryReply rejection = findEarlyRejection(footprint);
    if (rejection != null) {
      verdict.accept(new Verdict(rejection, cost));
      return;
    }
    LongSet absentTargets = findAbsentTargets(footprint);
    long floorTid = recentCommits.getFloorTid();
    boolean belowFloor =
        footprint.deletedOids().length > 0 && footprint.vote().snapshotTid() < floorTid;
    boolean belowKeyFloor = footprint.vote().snapshotTid() < recentKeys.getFloorTid();
    boolean defersKeys =
        footprint.maps().stream().anyMatch(RecentKeys::isLarge)
            && !garbageGuard.isExempt(footprint.vote());
    Map<Long, UnappliedWrites> unreadRunMaps =
        runWrites.selectUnreadMaps(footprint, context.scheduler().getNanos());
    if (absentTargets.isEmpty()
        && unreadRunMaps.isEmpty()
        && !defersKeys
        && !belowFloor
        && (!belowKeyFloor || footprint.maps().isEmpty())
        && !CheckedRoots.needsNodes(footprint.vote(), store, recentKeys.getFloorTid())
        && footprint.readsVerified()
        && !GrantValidation.isNeeded(footprint.vote(), context.accessPolicies())
        && !countsNodes) {
      verdict.accept(new Verdict(null, cost));
      return;
    }
    DiskValidation validation =
        new DiskValidation(
            context,
            footprint,
            absentTargets,
            floorTid,
            belowKeyFloor,
            defersKeys ? recentKeys.copyDeferredWrites() : null,
            unreadRunMaps);
    boolean readsChangeLog =
        belowFloor
            || (belowKeyFloor && footprint.maps().stream().anyMatch(MapFootprint::hasAddition));
    Executor executor = readsChangeLog ? context.catchUpExecutor() : context.loadExecutor();
    LongFunction<Verdict> computation =
        maxBytes ->
            validation.computeVerdict(cost, countsNodes, new ReplacedVersions(store, maxBytes));

    CompletableFuture<Verdict> result =
        CompletableFuture.supplyAsync(() -> computation.apply(maxVersionBytes), executor)
            .exceptionallyCompose(
                failure ->
                    failure.getCause() instanceof ReplacedVersions.LimitExceededException
                        ? CompletableFuture.supplyAsync(
                            () -> computation.apply(ReplacedVersions.UNLIMITED), largeReadExecutor)
                        : CompletableFuture.failedFuture(failure));
    deliverVerdict(result, verdict);
  }

  /**
   * Adds the nodes of a granted vote's maps, as they are now, to {@code requestCost}. Calls {@code
   * verdict} on the commit scheduler.
   */
  public void recountNodes(Footprint footprint, CommitCost requestCost, Consumer<Verdict> verdict) {
    deliverVerdict(
        CompletableFuture.supplyAsync(
            () -> countNodes(footprint, requestCost), context.loadExecutor()),
        verdict);
  }

  private Verdict countNodes(Footprint footprint, CommitCost requestCost) {
    while (true) {
      ReplicatedState state = context.state().get();
      try {
        return new Verdict(null, requestCost.addNodes(footprint.maps(), context.store(), state));
      } catch (MalformedTreeException | DamagedRecordException e) {
        // The reads are arbitrary if the horizon has passed their TID.
        if (context.state().get().findSnapshotError(state.getLastTid()) == null) {
          return new Verdict(new Refused(ErrorCode.DAMAGED_RECORD, e.toString()), requestCost);
        }
      }
    }
  }

  private void deliverVerdict(CompletableFuture<Verdict> result, Consumer<Verdict> verdict) {
    // A failed read is rethrown on the commit scheduler, which stops the server.
    var _ =
        result.whenComplete(
            (_, _) -> context.scheduler().execute(() -> verdict.accept(result.join())));
  }

  /** Records an applied commit, which still holds its locks. */
  public void recordCommit(Footprint footprint, long tid) {
    recentCommits.recordReferences(tid, footprint.vote().addedReferences());
    footprint.maps().forEach(map -> recentKeys.recordWrite(tid, map));
  }

  /** Records that clients wrote the nodes of a map directly, at {@code newestTid} or before. */
  public void recordHandover(long rootOid, long newestTid) {
    recentKeys.recordEveryKey(newestTid, rootOid);
  }

  /**
   * Returns the declared targets that would not exist after the commit. Where that is allowed, it
   * returns those that were deleted after the snapshot, since the client may have seen them exist.
   */
  private LongSet findAbsentTargets(Footprint footprint) {
    Vote vote = footprint.vote();
    if (vote.addedReferences().length == 0) {
      return LongSets.EMPTY_SET;
    }
    LongSet absentTargets = new LongOpenHashSet(0);
    for (long oid : vote.addedReferences()) {
      long currentTid = store.getCurrentTid(oid);
      if (vote.danglingAllowed()
          ? -currentTid > vote.snapshotTid()
          : currentTid <= 0 || footprint.deletesObject(oid)) {
        absentTargets.add(oid);
      }
    }
    return absentTargets;
  }
}
