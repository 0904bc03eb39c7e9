package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.replication.LogPosition;
import java.util.List;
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
  final UUID databaseId;
  LogPosition position = LogPosition.START;

  /** The term of the last accepted entry, and the sequence number that its successor must have. */
  long term = -1;

  long nextSequence;
  long lastTid;
  long lastCommitTid;
  long nextOid = 1;
  long horizonTid;

  /** Commit IDs with a lower {@code baseTid} cannot commit, so they need no fence. */
  long commitFloorTid;

  List<Epoch> epochs = List.of();
  Set<CommitId> fences = Set.of();
  Timeline timeline = Timeline.EMPTY;

  ReplicatedState(UUID databaseId) {
    this.databaseId = databaseId;
  }

  /** Returns the state of a new database. */
  public static ReplicatedState createEmpty(UUID databaseId) {
    return new ReplicatedState(databaseId);
  }

  /**
   * Returns the state of a restored database, whose change log is created at {@code startTid}.
   *
   * @param lastCommitTid the restored store's last TID
   * @param startTid above {@code lastCommitTid} and at least the current time, so that it also
   *     exceeds the TIDs of the abandoned history
   */
  public static ReplicatedState createRestored(
      UUID databaseId, UUID epochId, long lastCommitTid, long startTid, long nextOid) {
    ReplicatedState state = new ReplicatedState(databaseId);
    state.epochs = List.of(new Epoch(epochId, lastCommitTid, startTid, true));
    // Above the start of a new log, so an empty member gets a store copy instead of a replay.
    state.position = new LogPosition(1, 1000);
    state.lastCommitTid = lastCommitTid;
    state.lastTid = startTid;
    state.horizonTid = startTid;
    state.nextOid = nextOid;
    return state;
  }

  ReplicatedState copy() {
    ReplicatedState copy = new ReplicatedState(databaseId);
    copy.position = position;
    copy.term = term;
    copy.nextSequence = nextSequence;
    copy.lastTid = lastTid;
    copy.lastCommitTid = lastCommitTid;
    copy.nextOid = nextOid;
    copy.horizonTid = horizonTid;
    copy.commitFloorTid = commitFloorTid;
    copy.epochs = epochs;
    copy.fences = fences;
    copy.timeline = timeline;
    return copy;
  }

  public UUID getDatabaseId() {
    return databaseId;
  }

  public LogPosition getPosition() {
    return position;
  }

  public long getLastTid() {
    return lastTid;
  }

  public long getNextOid() {
    return nextOid;
  }

  public long getHorizonTid() {
    return horizonTid;
  }

  /** Returns the TID at which this history was restored, or 0 if it began empty. */
  public long getRestoredTid() {
    return !epochs.isEmpty() && epochs.getFirst().restored() ? epochs.getFirst().startTid() : 0;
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
        return new HistoryPosition(databaseId, epoch.id(), tid);
      }
    }
    throw new IllegalArgumentException("TID " + tid + " precedes the first epoch");
  }

  /**
   * Decides whether a cache at {@code cache} belongs to this history. Only a state that is
   * confirmed to be current may decide it: a lagging one would condemn a valid cache.
   */
  public Verdict verifyCache(HistoryPosition cache) {
    if (!cache.databaseId().equals(databaseId)) {
      return Verdict.DIVERGED;
    }
    long epochLastTid = lastTid;
    for (Epoch epoch : epochs.reversed()) {
      if (epoch.id().equals(cache.epochId())) {
        boolean covered = epoch.startTid() <= cache.tid() && cache.tid() <= epochLastTid;
        return covered ? Verdict.RESUME : Verdict.DIVERGED;
      }
      epochLastTid = epoch.previousTid();
    }
    return cache.tid() < getRestoredTid() ? Verdict.RESTORED : Verdict.DIVERGED;
  }
}
