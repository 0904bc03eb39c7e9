package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CacheFuzzerTest {
  @Test
  void randomDamageCostsHitsButNeverChangesAVersion() throws IOException {
    int intactHitCount = CacheFuzzer.countHitsAfterEdits(new byte[0]);
    IntSummaryStatistics hitCounts = new IntSummaryStatistics();
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      byte[] edits = new byte[8];
      random.nextBytes(edits);
      hitCounts.accept(CacheFuzzer.countHitsAfterEdits(edits));
    }
    assertThat(intactHitCount).isGreaterThan(30).isEqualTo(hitCounts.getMax());
    assertThat(hitCounts.getMin()).isZero();
  }
}
