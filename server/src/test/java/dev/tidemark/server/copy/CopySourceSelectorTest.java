package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopySourceSelectorTest {
  @Test
  void keepsThePrimaryUnlessItIsDamagedAndThenTriesEveryPeer() {
    List<Member> members =
        IntStream.range(0, 3).mapToObj(id -> new Member(id, "a", "b", true)).toList();
    CopySourceSelector selector = new CopySourceSelector();

    selector.recordUnavailableExport(members.get(0));
    assertThat(selector.selectSource(members).id()).isEqualTo(0);
    selector.recordDamage(members.get(0));
    assertThat(selector.selectSource(members).id()).isEqualTo(1);
    selector.recordUnavailableExport(members.get(1));
    assertThat(selector.selectSource(members).id()).isEqualTo(2);
    selector.recordDamage(members.get(2));
    assertThat(selector.selectSource(members).id()).isEqualTo(0);
  }
}
