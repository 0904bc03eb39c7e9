package dev.tidemark.server.state;

import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.OidGaps;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.replication.LogPosition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What every server derives from the log, apart from the objects and the change log. Stored with
 * its log position, it is the checkpoint.
 *
 * <p>The {@link StateMachine} changes only a fresh {@link #copy}, and replaces collections instead
 * of modifying them, so a published instance is immutable.
 */
public final class ReplicatedState {
  /** Earlier checkpoints have no {@link #commitCount}, so all members restart it at this level. */
  static final int COMMIT_COUNT_LEVEL = 3;

  ClusterIdentity identity;
  LogPosition position = LogPosition.START;

  /** The term of the last accepted entry, and the sequence number that its successor must have. */
  long term = -1;

  int formatLevel = FormatLevels.INITIAL;
  long nextSequence;
  long lastTid;
  long lastCommitTid;
  long commitCount;
  long nextOid = 1;
  long horizonTid;

  /** Commit IDs with a lower {@code baseTid} cannot commit, so they need no fence. */
  long commitFloorTid;

  /** Every higher TID has this cluster's {@link TidResidue}. Primaries of 0.2 issue any TID. */
  long lastUnalignedTid;

  List<Epoch> epochs = List.of();
  Set<CommitId> fences = Set.of();
  Timeline timeline = Timeline.EMPTY;
  OidHistory oidHistory = OidHistory.NOT_STARTED;

  /** It stays empty below {@link FormatLevels#RELEASE_0_5}. */
  ClockHistory clockHistory = ClockHistory.EMPTY;

  Map<Integer, Long> heapBytesByMemberId = Map.of();
  Map<CommitId, LoggedLocks> loggedLocksByCommitId = Map.of();
  AbandonedOids abandonedOids = AbandonedOids.NONE;

  ReplicatedState(ClusterIdentity identity) {
    this.identity = identity;
  }

  /** Returns the state of a new database. */
  public static ReplicatedState createEmpty(UUID databaseId) {
    return new ReplicatedState(ClusterIdentity.createInitial(databaseId));
  }

  /**
   * Returns the first state of a new cluster that is made from this cluster's data: by a restore, a
   * conversion or a forced recovery. Its change log must be created at its last TID.
   *
   * @param clusterId random; also the ID of the new cluster's first epoch
   */
  public ReplicatedState createSuccessor(DataEnd end, UUID clusterId, Instant now) {
    long startTid = end.computeStartTid(identity, now);
    ReplicatedState successor = copy();
    successor.startCluster(
        clusterId,
        end.lastSharedTid(),
        startTid,
        new OidRange(end.nextOid(), end.computeFirstOid(now)));
    successor.epochs = List.of(new Epoch(clusterId, end.lastSharedTid(), startTid));
    // Above the start of a new log, so an empty member gets a store copy instead of a replay.
    successor.position = new LogPosition(1, 1000);
    successor.term = -1;
    successor.nextSequence = 0;
    successor.lastCommitTid = end.lastCommitTid();
    successor.lastTid = startTid;
    successor.horizonTid = startTid;
    successor.commitFloorTid = startTid;
    successor.fences = Set.of();
    successor.loggedLocksByCommitId = Map.of();
    successor.timeline = Timeline.EMPTY;
    successor.clockHistory = ClockHistory.EMPTY;
    return successor;
  }

  /** Makes this state's cluster the last ancestor of the cluster {@code clusterId}. */
  void startCluster(UUID clusterId, long lastSharedTid, long startTid, OidRange skippedOids) {
    List<Ancestor> ancestors = new ArrayList<>(identity.ancestors());
    ancestors.add(new Ancestor(identity.clusterId(), lastSharedTid, startTid, skippedOids));
    identity = new ClusterIdentity(getDatabaseId(), clusterId, List.copyOf(ancestors));
    nextOid = skippedOids.endOidExclusive();
    lastUnalignedTid = startTid;
    oidHistory = OidHistory.NOT_STARTED;
    heapBytesByMemberId = Map.of();
  }

  ReplicatedState copy() {
    ReplicatedState copy = new ReplicatedState(identity);
    copy.position = position;
    copy.term = term;
    copy.formatLevel = formatLevel;
    copy.nextSequence = nextSequence;
    copy.lastTid = lastTid;
    copy.lastCommitTid = lastCommitTid;
    copy.commitCount = commitCount;
    copy.nextOid = nextOid;
    copy.horizonTid = horizonTid;
    copy.commitFloorTid = commitFloorTid;
    copy.lastUnalignedTid = lastUnalignedTid;
    copy.epochs = epochs;
    copy.fences = fences;
    copy.timeline = timeline;
    copy.oidHistory = oidHistory;
    copy.clockHistory = clockHistory;
    copy.heapBytesByMemberId = heapBytesByMemberId;
    copy.loggedLocksByCommitId = loggedLocksByCommitId;
    copy.abandonedOids = abandonedOids;
    return copy;
  }

  /** Returns this state with {@code addedOids} abandoned too, for a restore's successor. */
  public ReplicatedState withAbandonedOids(AbandonedOids addedOids) {
    ReplicatedState copy = copy();
    copy.abandonedOids = abandonedOids.addOids(addedOids);
    return copy;
  }

  public AbandonedOids getAbandonedOids() {
    return abandonedOids;
  }

  public Collection<LoggedLocks> listLoggedLocks() {
    return loggedLocksByCommitId.values();
  }

  public @Nullable LoggedLocks findLoggedLocks(CommitId commitId) {
    return loggedLocksByCommitId.get(commitId);
  }

  /** Returns the heap size that each present or former member reported last. */
  public Map<Integer, Long> getHeapBytesByMemberId() {
    return heapBytesByMemberId;
  }

  public int getFormatLevel() {
    return formatLevel;
  }

  public UUID getDatabaseId() {
    return identity.databaseId();
  }

  /** Returns the cluster's identity. A state without an epoch only assumes the initial one. */
  public ClusterIdentity getClusterIdentity() {
    return identity;
  }

  /** Returns null while this state has no epoch, as on an empty member. */
  public @Nullable UUID findClusterId() {
    return epochs.isEmpty() ? null : identity.clusterId();
  }

  public boolean isOidIssued(long oid) {
    if (oid >= nextOid) {
      return oid == Limits.CLIENT_STATE_OID;
    }
    for (Ancestor ancestor : identity.ancestors()) {
      if (ancestor.skippedOids().containsOid(oid)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the lowest TID from {@code tid} on that lies in none of the ranges in which only an
   * ancestor can have committed: from the end of its data to its successor's start, and between two
   * epochs of a successor.
   */
  public long skipAbandonedTids(long tid) {
    if (identity.ancestors().isEmpty()) {
      return tid;
    }
    for (Ancestor ancestor : identity.ancestors()) {
      if (ancestor.lastSharedTid() < tid && tid < ancestor.successorStartTid()) {
        return ancestor.successorStartTid();
      }
    }
    for (Epoch epoch : epochs) {
      if (epoch.previousTid() < tid && tid < epoch.startTid()) {
        return epoch.startTid();
      }
    }
    return tid;
  }

  /** Returns the lowest TID from {@code tid} on that this history can have, by its residue. */
  public long skipForeignResidues(long tid) {
    return lastUnalignedTid < tid && tid <= lastTid ? getTidResidue().alignTid(tid) : tid;
  }

  public TidResidue getTidResidue() {
    return TidResidue.fromRestoredTid(getRestoredTid());
  }

  public OidGaps getOidGaps() {
    return identity.listOidGaps();
  }

  public LogPosition getPosition() {
    return position;
  }

  /** Returns whether a commit with {@code commitId} would be saved, if it were applied next. */
  public boolean acceptsCommit(CommitId commitId) {
    return commitId.baseTid() >= commitFloorTid && !fences.contains(commitId);
  }

  public int getFenceCount() {
    return fences.size();
  }

  /** Returns the lowest commit floor that leaves at most {@code maxCount} fences. */
  public long computeFloorRetainingFences(int maxCount) {
    if (fences.size() <= maxCount) {
      return 0;
    }
    long[] baseTids = fences.stream().mapToLong(CommitId::baseTid).sorted().toArray();
    // Release 0.4 logged a fence for any baseTid, so the sum must not overflow.
    return Math.min(baseTids[baseTids.length - maxCount - 1], lastTid) + 1;
  }

  public long getLastTid() {
    return lastTid;
  }

  /** Returns the TID at which the store ends in this state. */
  public long getLastCommitTid() {
    return lastCommitTid;
  }

  /** Returns a counter of commits, which is equal on all members at one log position. */
  public long getCommitCount() {
    return commitCount;
  }

  /** Returns the TID at which the first change log of this history began, or 0 without an epoch. */
  public long getFirstTid() {
    return epochs.isEmpty() || epochs.getFirst().previousTid() == 0
        ? 0
        : epochs.getFirst().startTid();
  }

  public long getNextOid() {
    return nextOid;
  }

  public long getHorizonTid() {
    return horizonTid;
  }

  /** Returns the TID at which this cluster was made from existing data, or 0 if it began empty. */
  public long getRestoredTid() {
    return identity.ancestors().isEmpty() ? 0 : identity.ancestors().getLast().successorStartTid();
  }

  public OidHistory getOidHistory() {
    return oidHistory;
  }

  public List<BackwardStep> listBackwardSteps() {
    return clockHistory.listSteps(lastCommitTid);
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Returns the refusal of a load or vote at {@code snapshotTid}, or null if it is readable. */
  public @Nullable Refused findSnapshotError(long snapshotTid) {
    return snapshotTid >= horizonTid
        ? null
        : new Refused(
            ErrorCode.SNAPSHOT_TOO_OLD,
            "Snapshot " + snapshotTid + " is below the horizon " + horizonTid);
  }

  /** Returns {@code tid} as a position in this history. */
  public HistoryPosition getHistoryPosition(long tid) {
    for (Epoch epoch : epochs.reversed()) {
      if (epoch.startTid() <= tid) {
        return new HistoryPosition(getDatabaseId(), epoch.id(), tid);
      }
    }
    throw new IllegalArgumentException("TID " + tid + " precedes the first epoch");
  }

  /** Returns whether this state has every commit of {@code earlier}, which has a lower index. */
  public boolean continuesState(ReplicatedState earlier) {
    return earlier.epochs.isEmpty()
        || verifyCache(earlier.getHistoryPosition(earlier.lastTid)) == Verdict.RESUME;
  }

  /**
   * Decides whether a cache at {@code cache} belongs to this history. Only a state that is
   * confirmed to be current may decide it: a lagging one would condemn a valid cache.
   */
  public Verdict verifyCache(HistoryPosition cache) {
    return cache.databaseId().equals(getDatabaseId())
            && cache.epochId().equals(findEpochId(cache.tid()))
        ? Verdict.RESUME
        : Verdict.DIVERGED;
  }

  /** Returns the epoch that contains {@code tid}; null before, between and after the epochs. */
  public @Nullable UUID findEpochId(long tid) {
    long epochLastTid = lastTid;
    for (Epoch epoch : epochs.reversed()) {
      if (epoch.startTid() <= tid) {
        return tid <= epochLastTid ? epoch.id() : null;
      }
      epochLastTid = epoch.previousTid();
    }
    return null;
  }
}
