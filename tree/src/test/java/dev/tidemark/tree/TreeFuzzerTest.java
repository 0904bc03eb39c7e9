package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TreeFuzzerTest {
  @Test
  void damagedNodesAndOperationsAreRefusedOrHarmless() {
    Random random = new Random(1);
    for (byte[] seed : TreeFuzzer.createSeeds()) {
      assertThat(TreeFuzzer.tryInput(seed)).isTrue();
      int acceptedCount = 0;
      for (int trial = 0; trial < 3000; trial++) {
        byte[] input = Arrays.copyOf(seed, seed.length - (trial % 10 == 0 ? trial % 7 : 0));
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
          input[random.nextInt(input.length)] = (byte) random.nextInt();
        }
        acceptedCount += TreeFuzzer.tryInput(input) ? 1 : 0;
      }
      assertThat(acceptedCount).isBetween(1, 2900);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void intersectionEndsInALeafWithUnorderedKeys() {
    String leaf =
        """
        2dn3gwFxdGlkZW1hcmsuVHJlZU5vZGW/ZWxldmVsAGNsb3dAZGhpZ2hBDmdlbnRyaWVzWLQAAQAEAAEA
        AAAAAAAAAQAEAAEBAAAAAGQAAQAEAAIiAAAAAMgBAAEABAACAwAAAACsAgABAAQAAgQBAAAAAGQAAQAE
        AAIiAAAAAMgBAAEABAACAwAAAACsAgAEAAEAAgQAAAAAkAMAAQAEAAIFAAAAAPQDAAEABAACJgAAAADY
        BAABAAQAAgAABwAAvAUAAQAEAAJIDQAAAAAAAAEABAACCQAAAACEBwABAAQAAgoAAAAA6Ar/
        """;
    assertThat(TreeFuzzer.tryInput(Base64.getMimeDecoder().decode(leaf))).isFalse();
  }

  @Test
  void keyThatIsShorterThanItsPrefixShowsAMalformedNode() {
    KeyIntersection intersection = new KeyIntersection(new byte[] {3}, new byte[] {30});
    assertThatThrownBy(() -> intersection.toOtherKey(new byte[0]))
        .isInstanceOf(MalformedTreeException.class);
  }
}
