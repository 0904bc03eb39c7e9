package dev.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OidGapsTest {
  @Test
  void countsOnlyTheOidsOutsideGaps() {
    OidGaps gaps = new OidGaps(List.of(new OidRange(10, 1000), new OidRange(1005, 2000)));

    assertThat(gaps.countIssuedOids(0, 2003)).isEqualTo(18);
    assertThat(gaps.countIssuedOids(500, 1002)).isEqualTo(2);
    assertThat(gaps.countIssuedOids(10, 1000)).isZero();
  }
}
