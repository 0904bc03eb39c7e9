package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage.TimeoutNow;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * What the adapter assumes about MicroRaft: first what it relies on, then what it works around. If
 * an upgrade fails a test, the class that its comment names must change.
 */
class MicroRaftContractTest {
  private final LibraryNode library = new LibraryNode(3, 0);
  private final RaftState state = library.node.state();

  /** {@link LibraryStore}, {@link DiskFence}. */
  @Test
  void storesAVoteBeforeItLeaves() {
    library.calls.clear();
    library.receive(1, new VoteRequest(1, false, true, 0, 0));
    assertThat(library.calls).endsWith("vote", "send");
    assertThat(findLastVote(1)).isTrue();
  }

  /** {@link DiskFence} takes a candidate's nonce as at least as recent. */
  @Test
  void refusesAVoteForAShorterLog() {
    library.receiveEntries(2, 0);
    library.receive(2, new VoteRequest(2, false, false, 1, 1));
    assertThat(findLastVote(2)).isFalse();
  }

  /** {@link LeadershipTransfer}, and {@link ScaledClock#skipTimeout}. */
  @Test
  void whileItsLeaderIsAliveGrantsOnlyTheVoteOfATransfer() {
    library.receiveEntries(1, 0);
    library.receive(2, new VoteRequest(2, true, true, 1, 1));
    assertThat(library.listSent(2, PreVoteResponse.class).getLast().isGranted()).isFalse();
    library.receive(2, new VoteRequest(2, false, true, 1, 1));
    assertThat(findLastVote(2)).isFalse();
    library.receive(2, new VoteRequest(2, false, false, 1, 1));
    assertThat(findLastVote(2)).isTrue();
  }

  /** {@link LeadershipTransfer}. */
  @Test
  void startsTheElectionOfATransferOnlyWithTheWholeLog() {
    library.receiveEntries(1, 0);
    library.receive(1, new TimeoutNow(1, 1, 2, Map.of()));
    assertThat(state.role()).isEqualTo(RaftRole.FOLLOWER);
    library.receive(1, new TimeoutNow(1, 1, 1, Map.of()));
    assertThat(
            library.listSent(2, io.microraft.model.message.VoteRequest.class).getLast().isSticky())
        .isFalse();
  }

  /** {@link FollowerStream#EMPTY_BATCH}. */
  @Test
  void emptyBatchIsAHeartbeatThatAcknowledgesOnlyCommittedEntries() {
    library.receiveEntries(2, 1);
    library.passLeaderTimeout();
    library.receiveBatch(1, FollowerStream.EMPTY_BATCH);
    assertThat(library.node.isLeaderHeartbeatTimeoutElapsed()).isFalse();
    assertThat(state.log().lastLogOrSnapshotIndex()).isEqualTo(2);
    assertThat(state.commitIndex()).isEqualTo(1);
    assertThat(library.listSent(1, AppendEntriesSuccessResponse.class).getLast().getLastLogIndex())
        .isEqualTo(1);
  }

  /** {@link LibraryStore#flush} must not block, and {@link Acknowledger} waits instead. */
  @Test
  void truncatesAppendsAndFlushesOnItsOwnThreadBeforeItAcknowledges() {
    library.receiveEntries(2, 0);
    library.calls.clear();
    library.receiveBatch(
        2, new Batch(1, 1, 0, List.of(new Entry(2, 2, Entry.Kind.COMMAND, new byte[0]))));
    assertThat(library.calls).containsSubsequence("term", "truncate", "append", "flush", "send");
  }

  /** {@link MicroRaftConsensus} drops that task, and reports the durable index itself. */
  @Test
  void leaderCountsItselfOnlyThroughItsFlushTask() {
    library.becomeLeader();
    library.receiveAcknowledgment(1, 1);
    assertThat(state.commitIndex()).isZero();
    library.runSubmitted(FlushTask.class);
    assertThat(state.commitIndex()).isEqualTo(1);
  }

  /** {@link DurableLog#getApplicableIndex}. */
  @Test
  void commitsOnTheFollowersAlone() {
    library.becomeLeader();
    library.receiveAcknowledgment(1, 1);
    library.receiveAcknowledgment(2, 1);
    assertThat(state.commitIndex()).isEqualTo(1);
  }

  /** {@link Leadership#onReply} may pass on any index that a follower holds. */
  @Test
  void commitsNoEntryOfAnEarlierTermByCounting() {
    library.receiveEntries(2, 0);
    library.becomeLeader();
    library.receiveAcknowledgment(1, 2);
    library.receiveAcknowledgment(2, 2);
    assertThat(state.role()).isEqualTo(RaftRole.LEADER);
    assertThat(state.commitIndex()).isZero();
  }

  /** {@link LibraryStore#flush} blocks on a standalone server. */
  @Test
  void soleVoterCommitsItsElectionWithoutTheFlushTask() {
    LibraryNode sole = new LibraryNode(1, 0);
    assertThat(sole.node.state().commitIndex()).isEqualTo(1);
    assertThat(sole.calls).containsSubsequence("append", "flush");
  }

  /** {@link FollowerStream} pipelines. */
  @Test
  void keepsOneRequestInFlight() {
    library.becomeLeader();
    int requestCount = library.listSent(1, AppendEntriesRequest.class).size();
    var _ = library.node.replicate(LibraryModels.Operation.createBarrier());
    assertThat(library.listSent(1, AppendEntriesRequest.class)).hasSize(requestCount);
  }

  /** {@link Acknowledger#sendRejection} gives a hint. */
  @Test
  void searchesBackwardOneEntryAtATime() {
    library.receiveEntries(10, 0);
    library.becomeLeader();
    FollowerState follower = state.leaderState().getFollowerState(Endpoint.forId(1));
    long nextIndex = follower.nextIndex();
    library.node.handle(
        MicroRaftConsensus.MODEL_FACTORY
            .createAppendEntriesFailureResponseBuilder()
            .setGroupId(LibraryModels.GROUP_ID)
            .setSender(Endpoint.forId(1))
            .setTerm(state.term())
            .setExpectedNextIndex(nextIndex)
            .build());
    assertThat(follower.nextIndex()).isEqualTo(nextIndex - 1);
  }

  /** {@link Elections#onRequest}. */
  @Test
  void repeatsAVoteWithoutComparingTheLogs() {
    library.receiveEntries(2, 0);
    library.receive(2, new VoteRequest(2, false, false, 1, 2));
    library.receive(2, new VoteRequest(2, false, false, 0, 0));
    assertThat(library.listSent(2, VoteResponse.class))
        .extracting(VoteResponse::isGranted)
        .containsExactly(true, true);
  }

  /** {@link Elections#onReply}. */
  @Test
  void ignoresTheTermOfARefusedPreVote() {
    library.receive(1, new VoteReply(9, true, false, 0, 0, false, 0));
    assertThat(state.preCandidateState()).isNotNull();
    assertThat(state.term()).isZero();
  }

  /** {@link Elections#onCandidacyTimeout}. */
  @Test
  void candidateRaisesItsTermAgainWithoutAPreVote() {
    library.becomeCandidate();
    int term = state.term();
    library.runScheduled(LeaderElectionTimeoutTask.class);
    assertThat(state.term()).isEqualTo(term + 1);
  }

  /** {@link Elections#sendRequest} pauses after a vote. */
  @Test
  void startsAPreVoteRightAfterGrantingAVote() {
    library.receive(1, new VoteRequest(1, false, true, 0, 0));
    library.sent.clear();
    library.runScheduled(HeartbeatTask.class);
    assertThat(library.listSent(2, PreVoteRequest.class)).isNotEmpty();
  }

  /** {@link MicroRaftConsensus} adds jitter of its own. */
  @Test
  void electionTimeoutsDifferByAtMost100Milliseconds() {
    library.becomeCandidate();
    for (int count = 0; count < 50; count++) {
      library.runScheduled(LeaderElectionTimeoutTask.class);
    }
    long timeoutMillis = LibraryNode.CONFIG.getLeaderElectionTimeoutMillis();
    assertThat(library.electionTimeoutsMillis)
        .hasSize(51)
        .allMatch(millis -> millis >= timeoutMillis && millis <= timeoutMillis + 100);
  }

  /** {@link Leadership#onReply} passes on no reply of a read replica. */
  @Test
  void readReplicasKeepAnIsolatedLeaderInItsRole() {
    LibraryNode leader = new LibraryNode(3, 2);
    leader.becomeLeader();
    leader.passLeaderTimeout();
    leader.receiveAcknowledgment(3, 1);
    leader.receiveAcknowledgment(4, 1);
    leader.runScheduled(HeartbeatTask.class);
    assertThat(leader.node.state().role()).isEqualTo(RaftRole.LEADER);
    leader.passLeaderTimeout();
    leader.runScheduled(HeartbeatTask.class);
    assertThat(leader.node.state().role()).isEqualTo(RaftRole.FOLLOWER);
  }

  /** {@link MicroRaftConsensus} passes on only what a majority holds. */
  @Test
  void commitsOnHalfOfAnEvenNumberOfVoters() {
    LibraryNode leader = new LibraryNode(4, 0);
    leader.becomeLeader();
    leader.runSubmitted(FlushTask.class);
    leader.receiveAcknowledgment(1, 1);
    assertThat(leader.node.state().commitIndex()).isEqualTo(1);
  }

  /** {@link LibraryModels#createMembersOperation}. */
  @Test
  void survivesItsRemovalByAnEntryThatNamesNoMember() {
    List<Member> others = LibraryNode.createMembers(4, 0).subList(1, 4);
    library.receiveBatch(1, new Batch(0, 0, 1, List.of(Entry.createMembers(1, 1, others))));
    assertThat(state.commitIndex()).isEqualTo(1);
    assertThat(library.node.getStatus()).isNotEqualTo(RaftNodeStatus.TERMINATED);
  }

  /** {@link RejoinGate} counts only voters. */
  @Test
  void removedServerCountsItsOwnVote() {
    List<Member> others = LibraryNode.createMembers(4, 0).subList(1, 4);
    library.receiveBatch(1, new Batch(0, 0, 0, List.of(Entry.createMembers(1, 1, others))));
    library.receive(1, new TimeoutNow(1, 1, 1, Map.of()));
    library.receive(2, new VoteReply(2, false, true, 0, 0, false, 0));
    assertThat(state.role()).isEqualTo(RaftRole.LEADER);
  }

  /** {@link MicroRaftConsensus#tryAppend} proposes the entry directly. */
  @Test
  void onlyItsOwnMembershipCallLimitsTheReadReplicas() {
    LibraryNode leader = new LibraryNode(3, 2);
    leader.becomeLeader();
    leader.receiveAcknowledgment(1, 1);
    leader.receiveAcknowledgment(2, 1);
    assertThat(leader.node.changeMembership(Endpoint.forId(5), MembershipChangeMode.ADD_LEARNER, 0))
        .isCompletedExceptionally();
    var _ =
        leader.node.replicate(
            LibraryModels.createMembersOperation(LibraryNode.createMembers(3, 3)));
    assertThat(leader.node.state().memberCount()).isEqualTo(6);
  }

  /** {@link RaftDriver} stops a server whose committed entries contradict the leader's. */
  @Test
  void acknowledgesARequestBelowItsCommitIndexUnchecked() {
    library.receiveEntries(3, 3);
    library.sent.clear();
    library.receiveBatch(5, new Batch(2, 4, 3, List.of()));
    assertThat(library.listSent(1, AppendEntriesSuccessResponse.class)).hasSize(1);
  }

  private boolean findLastVote(int candidateId) {
    return library.listSent(candidateId, VoteResponse.class).getLast().isGranted();
  }
}
