package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.store.Entry;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Raft's decisions: elections, log matching, the commit index and the membership. It counts only
 * the votes and acknowledgments that its caller passes on. It has no I/O, clock or randomness of
 * its own, and belongs to the Raft thread.
 */
interface Consensus {
  enum Role {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
  }

  /** Starts the timers. */
  void start();

  /** Handles a request, a vote that may be counted, or a reply of a later term. */
  void handleMessage(Member sender, PeerMessage message);

  /** Handles the grant {@code reply} as the vote of {@code voterId}. */
  void countVote(int voterId, PeerMessage.VoteReply reply);

  /** On the leader, appends an entry, or returns false if that must be tried again later. */
  boolean tryAppend(Entry.Kind kind, byte[] payload);

  /** On a follower, commits the entries through {@code index}, which a majority holds. */
  void advanceCommitIndex(long index);

  /** On the leader, reports that a voter which counts durably holds {@code index}. */
  void reportMatch(int memberId, long index);

  /** On a leader of an even number of voters, forgets the followers' uncommitted matches. */
  void discardMatches();

  /** On the leader, counts {@code memberId} as reachable now. */
  void reportContact(int memberId);

  /** Makes the leader's heartbeat overdue. */
  void reportLeaderLost();

  /** Becomes a follower in {@code term}. */
  void stepDown(int term);

  void startPreVote();

  boolean isRunning();

  Role getRole();

  int getTerm();

  /** Returns the leader as it has announced itself, or null while none is known. */
  @Nullable Member findLeader();

  /** Returns the member that has this server's vote in the current term, or null. */
  @Nullable Integer findVotedId();

  long getCommitIndex();

  long getLastIndex();

  /** Returns whether the log has an entry of {@code term} at {@code index}. */
  boolean hasEntry(long index, int term);

  /** Returns the index of the newest membership, committed or not, which the rest describe. */
  long getMembersIndex();

  List<Member> listPeers();

  Set<Integer> listVoterIds();

  boolean isMember(int memberId);

  boolean isVoter(int memberId);

  int getVoterCount();
}
