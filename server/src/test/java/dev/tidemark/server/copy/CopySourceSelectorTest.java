package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopySourceSelectorTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 3).mapToObj(id -> new Member(id, "a", "b", true)).toList();

  private final CopySourceSelector selector = new CopySourceSelector();
  private CopyPeers peers = new CopyPeers(MEMBERS, false, false, _ -> true);

  @Test
  void keepsThePrimaryUnlessItIsDamagedAndThenTriesEveryPeer() {
    selector.recordUnavailableExport(MEMBERS.get(0), false);
    assertThat(selectSourceId()).isEqualTo(0);
    selector.recordDamage(MEMBERS.get(0));
    assertThat(selectSourceId()).isEqualTo(1);
    selector.recordUnavailableExport(MEMBERS.get(1), false);
    assertThat(selectSourceId()).isEqualTo(2);
    selector.recordDamage(MEMBERS.get(2));
    assertThat(selectSourceId()).isEqualTo(0);
  }

  @Test
  void acceptsLongestIntactHistoryAfterTryingEverySource() {
    assertThat(acceptCopy(0, 30)).isFalse();
    assertThat(acceptCopy(1, 10)).isFalse();
    assertThat(acceptCopy(2, 20)).isFalse();
    assertThat(acceptCopy(1, 10)).isTrue();

    // The next copy starts without these results.
    assertThat(acceptCopy(0, 10)).isFalse();
    assertThat(acceptCopy(1, 0)).isTrue();
  }

  @Test
  void unverifiedReceiverWaitsForSilentVoter() {
    peers = new CopyPeers(MEMBERS.subList(0, 2), true, false, _ -> true);
    assertThat(acceptCopy(0, 10)).isFalse();
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(selectSourceId()).isEqualTo(1);
      selector.recordUnavailableExport(MEMBERS.get(1), false);
    }

    selector.recordUnavailableExport(MEMBERS.get(1), true);
    assertThat(acceptCopy(0, 10)).isTrue();
  }

  @Test
  void answerOfUnverifiedVoterDoesNotEndTheWaitForSilentVoter() {
    peers = new CopyPeers(MEMBERS, false, false, peer -> peer.id() != 2);
    assertThat(acceptCopy(0, 10)).isFalse();
    selector.recordUnavailableExport(MEMBERS.get(1), false);
    selector.recordUnavailableExport(MEMBERS.get(2), true);

    assertThat(selector.acceptCopy(MEMBERS.get(0), 10, peers)).isFalse();
    assertThat(acceptCopy(1, 0)).isTrue();
  }

  @Test
  void deadVoterDoesNotBlockItsReplacement() {
    assertThat(acceptCopy(0, 10)).isFalse();
    selector.recordUnavailableExport(MEMBERS.get(1), false);
    assertThat(acceptCopy(2, 10)).isTrue();
  }

  private boolean acceptCopy(int expectedSourceId, long damageTid) {
    assertThat(selectSourceId()).isEqualTo(expectedSourceId);
    return selector.acceptCopy(MEMBERS.get(expectedSourceId), damageTid, peers);
  }

  private int selectSourceId() {
    return selector.selectSource(peers).id();
  }
}
