package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.microraft.peer.PeerMessage.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.microraft.peer.PeerMessage.Admission;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RejoinGateTest {
  private static final Set<Integer> THREE_VOTERS = Set.of(0, 1, 2);
  private static final Set<Integer> FIVE_VOTERS = Set.of(0, 1, 2, 3, 4);
  private static final long ASSIGNED_NONCE = 55;

  @Test
  void releasesVotesOnlyWithVerifiedMajority() {
    RejoinGate gate = new RejoinGate(0, VERIFIED, _ -> false);
    gate.onPreVoteGranted(1, 71, FIVE_VOTERS);
    gate.startCandidacy(ASSIGNED_NONCE);
    assertThat(gate.onVoteGranted(1, 71, FIVE_VOTERS)).isEmpty();
    assertThat(gate.onVoteGranted(2, VERIFIED, FIVE_VOTERS)).isEmpty();
    assertThat(gate.onVoteGranted(9, VERIFIED, FIVE_VOTERS)).isEmpty();
    assertThat(gate.onVoteGranted(3, VERIFIED, FIVE_VOTERS)).contains(2, 3);
    assertThat(gate.isExempt(1)).isFalse();
  }

  @Test
  void unverifiedCandidateNeedsEveryVoter() {
    RejoinGate gate = new RejoinGate(0, 70, _ -> false);
    for (int id = 1; id <= 4; id++) {
      assertThat(gate.onPreVoteGranted(id, VERIFIED, FIVE_VOTERS)).hasSize(id == 4 ? 4 : 0);
    }
    gate.startCandidacy(ASSIGNED_NONCE);
    assertThat(gate.getAssignedNonce()).isEqualTo(ASSIGNED_NONCE);
    for (int id = 1; id <= 3; id++) {
      assertThat(gate.onVoteGranted(id, ASSIGNED_NONCE, FIVE_VOTERS)).isEmpty();
    }
    assertThat(gate.isVerified()).isFalse();
    assertThat(gate.onVoteGranted(4, ASSIGNED_NONCE, FIVE_VOTERS)).hasSize(4);
    assertThat(gate.isVerified()).isTrue();
    assertThat(gate.getUnloggedNonces()).containsOnlyKeys(FIVE_VOTERS);
  }

  @Test
  void voteOfAVerifiedProcessThatStartedAfterThePreVoteDoesNotCount() {
    long preVoteProcessId = 12;
    RejoinGate gate = new RejoinGate(0, 70, _ -> false);
    gate.onPreVoteGranted(1, 71, THREE_VOTERS);
    gate.onPreVoteGranted(2, VERIFIED, THREE_VOTERS);
    gate.startCandidacy(ASSIGNED_NONCE);
    gate.onVoteGranted(1, 71, THREE_VOTERS);
    VoteRequest request =
        new VoteRequest(2, false, true, 1, 1)
            .withNonces(0, gate.getAssignedNonce(), preVoteProcessId);

    long restartedNonce = DiskFence.selectVoteNonce(request, preVoteProcessId + 2, 9001);
    assertThat(gate.onVoteGranted(2, restartedNonce, THREE_VOTERS)).isEmpty();
    long runningNonce = DiskFence.selectVoteNonce(request, preVoteProcessId, 9002);
    assertThat(gate.onVoteGranted(2, runningNonce, THREE_VOTERS)).containsOnly(1, 2);
  }

  @Test
  void electionByVerifiedMajorityAssignsNoNonceAndExemptsNobody() {
    RejoinGate gate = new RejoinGate(0, VERIFIED, _ -> false);
    gate.onPreVoteGranted(1, 71, THREE_VOTERS);
    gate.onPreVoteGranted(2, VERIFIED, THREE_VOTERS);
    gate.startCandidacy(ASSIGNED_NONCE);
    assertThat(gate.getAssignedNonce()).isEqualTo(VERIFIED);
    gate.onVoteGranted(1, 71, THREE_VOTERS);
    assertThat(gate.onVoteGranted(2, VERIFIED, THREE_VOTERS)).contains(2);
    assertThat(gate.isExempt(1)).isFalse();
  }

  @Test
  void ignoresVoterThatRestartedDuringCandidacy() {
    RejoinGate gate = startCandidacyWithUnverifiedVoters();
    assertThat(gate.onVoteGranted(1, 71, THREE_VOTERS)).isEmpty();
    assertThat(gate.onVoteGranted(2, 99, THREE_VOTERS)).isEmpty();
  }

  @Test
  void bindsExemptionToTheNonceThatVoted() {
    RejoinGate gate = startCandidacyWithUnverifiedVoters();
    gate.onVoteGranted(1, 71, THREE_VOTERS);
    assertThat(gate.onVoteGranted(2, 72, THREE_VOTERS)).containsOnly(1, 2);
    assertThat(gate.getAdmission(1, 9, 9)).isEqualTo(Admission.NONE);
    gate.onBarrierAppended(10);
    gate.onFollowerReply(1, 71);
    assertThat(gate.getUnloggedNonces()).isEmpty();
    assertThat(gate.getAdmission(1, 0, 9)).isEqualTo(Admission.NONE);
    assertThat(gate.getAdmission(1, 0, 10)).isEqualTo(new Admission(71, 10));

    gate.onFollowerReply(2, 99);
    assertThat(gate.getUnloggedNonces()).containsOnlyKeys(2);
    gate.onBarrierAppended(11);
    assertThat(gate.getAdmission(2, 10, 11)).isEqualTo(Admission.NONE);
    assertThat(gate.getAdmission(2, 11, 11)).isEqualTo(new Admission(99, 11));
  }

  @Test
  void formerVoterWinsNoElection() {
    RejoinGate gate = new RejoinGate(7, VERIFIED, _ -> false);
    for (int id : THREE_VOTERS) {
      assertThat(gate.onPreVoteGranted(id, VERIFIED, THREE_VOTERS)).isEmpty();
    }
  }

  @Test
  void verifiesFollowerOnlyByItsOwnDurableBarrier() {
    RejoinGate gate = new RejoinGate(1, 71, _ -> false);
    gate.onAdmission(3, new Admission(70, 5));
    gate.onDurableMatch(3, 9);
    gate.onAdmission(3, new Admission(71, 10));
    gate.onDurableMatch(3, 9);
    gate.onDurableMatch(4, 10);
    assertThat(gate.isVerified()).isFalse();
    gate.onAdmission(4, new Admission(71, 11));
    gate.onDurableMatch(4, 11);
    assertThat(gate.isVerified()).isTrue();
  }

  private static RejoinGate startCandidacyWithUnverifiedVoters() {
    RejoinGate gate = new RejoinGate(0, VERIFIED, _ -> false);
    assertThat(gate.onPreVoteGranted(1, 71, THREE_VOTERS)).isEmpty();
    assertThat(gate.onPreVoteGranted(2, 72, THREE_VOTERS)).containsOnly(1, 2);
    gate.startCandidacy(ASSIGNED_NONCE);
    return gate;
  }
}
