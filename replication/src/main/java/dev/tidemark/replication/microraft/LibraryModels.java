package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.DepositMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.*;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.StateFile;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.*;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/** Converts entries, messages and recovered state to MicroRaft's types. */
final class LibraryModels {
  static final String GROUP_ID = "log";
  private static final RaftModelFactory FACTORY = MicroRaftConsensus.MODEL_FACTORY;

  private LibraryModels() {}

  /**
   * The library's view of a command or barrier. The library keeps thousands of entries in memory,
   * so the payload moves on to the {@link DurableLog} when the entry is appended.
   */
  static final class Operation {
    private static final byte[] NO_BYTES = new byte[0];
    private final Entry.Kind kind;
    private byte[] payload;

    Operation(Entry.Kind kind, byte[] payload) {
      this.kind = kind;
      this.payload = payload;
    }

    static Operation createBarrier() {
      return new Operation(Entry.Kind.BARRIER, NO_BYTES);
    }
  }

  /**
   * Names no changed member. The library would use that only to stop a removed server, even one
   * that replays its removal after being added again.
   */
  static UpdateRaftGroupMembersOp createMembersOperation(List<Member> members) {
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(Endpoint.listAll(members))
        .setVotingMembers(Endpoint.listVoters(members))
        .setEndpoint(Endpoint.PLACEHOLDER)
        .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
        .build();
  }

  /** Moves the payload from the library's entry to the result. */
  static Entry takeEntry(LogEntry entry) {
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
      List<Member> members = update.getMembers().stream().map(Endpoint::getMember).toList();
      return Entry.createMembers(entry.getIndex(), entry.getTerm(), members);
    }
    Operation operation = (Operation) entry.getOperation();
    Entry result = new Entry(entry.getIndex(), entry.getTerm(), operation.kind, operation.payload);
    operation.payload = Operation.NO_BYTES;
    return result;
  }

  private static List<LogEntry> convertEntries(List<Entry> entries, boolean withPayloads) {
    List<LogEntry> converted = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      Object operation =
          entry.kind() == Entry.Kind.MEMBERS
              ? createMembersOperation(entry.decodeMembers())
              : new Operation(entry.kind(), withPayloads ? entry.payload() : Operation.NO_BYTES);
      converted.add(
          FACTORY
              .createLogEntryBuilder()
              .setIndex(entry.index())
              .setTerm(entry.term())
              .setOperation(operation)
              .build());
    }
    return converted;
  }

  static RaftMessage convertMessage(Endpoint sender, PeerMessage message) {
    return switch (message) {
      case Append(int term, long generation, _, _, _, Batch batch, _, _) ->
          FACTORY
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogIndex(batch.previousIndex())
              .setPreviousLogTerm(batch.previousTerm())
              .setCommitIndex(batch.commitIndex())
              .setLogEntries(convertEntries(batch.entries(), true))
              .setFlowControlSequenceNumber(generation)
              .build();
      case Manifest(int term, long generation, CommitPoint point) ->
          FACTORY
              .createInstallSnapshotRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSenderLeader(true)
              .setSnapshotIndex(point.index())
              .setSnapshotTerm(point.term())
              .setTotalSnapshotChunkCount(1)
              .setSnapshotChunk(createChunk(point))
              .setSnapshottedMembers(List.of(sender))
              .setGroupMembersView(createView(point))
              .setFlowControlSequenceNumber(generation)
              .build();
      case AppendReply reply when reply.accepted() ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(reply.term())
              .setLastLogIndex(reply.index())
              .build();
      case AppendReply reply ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(reply.term())
              .build();
      case VoteRequest request when request.preVote() ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(request.term())
              .setLastLogTerm(request.lastTerm())
              .setLastLogIndex(request.lastIndex())
              .build();
      case VoteRequest request ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(request.term())
              .setLastLogTerm(request.lastTerm())
              .setLastLogIndex(request.lastIndex())
              .setSticky(request.sticky())
              .build();
      case VoteReply reply when reply.preVote() ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(reply.term())
              .setGranted(reply.granted())
              .build();
      case VoteReply reply ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(reply.term())
              .setGranted(reply.granted())
              .build();
      case DepositMessage _ ->
          throw new IllegalArgumentException(message + " is not a message of Raft");
      case TimeoutNow(int term, int lastTerm, long lastIndex, _) ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(lastTerm)
              .setLastLogIndex(lastIndex)
              .build();
    };
  }

  /** Presents the commit point as the library's snapshot and the entries after it as its log. */
  static RestoredRaftState restoreState(Member self, DurableLog log) {
    CommitPoint point = log.getTail().getCommitPoint();
    Endpoint endpoint = new Endpoint(self);
    boolean voting = Endpoint.listVoters(point.members()).contains(endpoint);
    // The snapshot replaces these initial members, but must not change this server's role: the
    // library would persist that change before it has a store.
    List<RaftEndpoint> initialMembers = List.of(voting ? endpoint : Endpoint.PLACEHOLDER);
    int votedFor = log.getStateFile().getVotedFor();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(endpoint)
            .setVoting(voting)
            .build(),
        createView(0, initialMembers, initialMembers),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(log.getStateFile().getTerm())
            .setVotedFor(votedFor == StateFile.NO_VOTE ? null : Endpoint.forId(votedFor))
            .build(),
        point.index() == 0
            ? null
            : FACTORY
                .createSnapshotEntryBuilder()
                .setIndex(point.index())
                .setTerm(point.term())
                .setSnapshotChunks(List.of(createChunk(point)))
                .setGroupMembersView(createView(point))
                .build(),
        convertEntries(log.getTail().getUncommittedEntries(), false));
  }

  private static SnapshotChunk createChunk(CommitPoint point) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setIndex(point.index())
        .setTerm(point.term())
        .setOperation(point)
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(createView(point))
        .build();
  }

  private static RaftGroupMembersView createView(CommitPoint point) {
    return createView(
        point.membersIndex(),
        Endpoint.listAll(point.members()),
        Endpoint.listVoters(point.members()));
  }

  private static RaftGroupMembersView createView(
      long index, List<RaftEndpoint> members, List<RaftEndpoint> voters) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(members)
        .setVotingMembers(voters)
        .build();
  }
}
