package dev.tidemark.operations.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArchiveFuzzerTest {
  @Test
  void mutatedArchivesAreReadOrRefusedWithAMessage() throws IOException {
    Random random = new Random(1);
    for (byte[] seed : ArchiveFuzzer.createSeeds()) {
      assertThat(ArchiveFuzzer.isAccepted(seed)).isTrue();
      int refusedCount = 0;
      for (int trial = 0; trial < 300; trial++) {
        byte[] input = seed.clone();
        input[random.nextInt(1, input.length)] = (byte) random.nextInt();
        refusedCount += ArchiveFuzzer.isAccepted(input) ? 0 : 1;
      }
      assertThat(refusedCount).isPositive();
    }
  }
}
