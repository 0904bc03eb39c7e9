package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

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
}
