package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Mutation;
import java.util.List;
import java.util.UUID;

/** One change to the replicated state. A log entry holds several. */
public sealed interface Command {
  /**
   * The first command of every term. Its TID is the lowest unused one from {@code minimumTid}.
   * {@code restoredTid} names the state on which the log builds.
   */
  record StartEpoch(long minimumTid, UUID epochId, long restoredTid) implements Command {}

  /**
   * Replaces {@link StartEpoch} in the term that completes a {@link ClusterFork}. The cluster so
   * far becomes the last ancestor of {@code clusterId}, whose first epoch starts at {@code
   * startTid}.
   */
  record StartCluster(UUID clusterId, UUID epochId, long startTid, long firstOid)
      implements Command {}

  /** A commit; {@code mutations} are in ascending OID order. */
  record Commit(long tid, CommitId commitId, List<Mutation> mutations, CommitRecord record)
      implements Command {}

  /** The next part of the encoded writes and record of a commit that is too large for one entry. */
  record Stage(byte[] part) implements Command {}

  /**
   * A commit made of the parts staged since the last such command of this term. {@code record} has
   * the fields that were unknown while it was staged.
   */
  record CommitStaged(long tid, CommitId commitId, CommitRecord record) implements Command {}

  /** Prevents {@code commitId} from committing later. */
  record Fence(CommitId commitId) implements Command {}

  /**
   * Replaces the logged locks with the same ID. The commit of their vote removes them. It needs
   * {@link FormatLevels#RELEASE_0_5}, as does {@link ReleaseLocks}.
   */
  record LogLocks(LoggedLocks locks) implements Command {}

  /** Removes the logged locks {@code id}, if they exist. */
  record ReleaseLocks(long id) implements Command {}

  /** Marks the OIDs below {@code nextOid} as issued. Only logs of version 0.1 have it. */
  record IssueOids(long nextOid) implements Command {}

  /**
   * Issues the lowest {@code count} unissued OIDs from {@code minimumOid} on. Only apply can choose
   * them, because it also issues the OIDs of new nodes.
   */
  record AllocateOids(int count, long minimumOid) implements Command {}

  /**
   * Marks the OIDs below {@code nextOid} as issued, and starts a new {@link OidHistory}: before a
   * cluster's first allocation, and for an import.
   */
  record StartOidHistory(long nextOid) implements Command {}

  /** Changes nothing; tells the server that chose {@code nonce} that it is current. */
  record Confirm(int memberId, long nonce) implements Command {
    /** Names no server. Once applied, it proves that its proposer was still the primary. */
    public static final Confirm TERM_ONLY = new Confirm(-1, 0);
  }

  /** Records a member's heap size, which later primaries need while that member is down. */
  record RecordHeap(int memberId, long heapBytes) implements Command {}

  /** Allows the formats of {@code level} in later entries. A lower level changes nothing. */
  record RaiseFormatLevel(int level) implements Command {}

  /** Advances the database's age, and the floors that follow from it. */
  record Tick(long elapsedMillis, long horizonTid, long commitFloorTid) implements Command {}
}
