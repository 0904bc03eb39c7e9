package dev.tidemark.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapShareTest {
  @ParameterizedTest
  @ValueSource(longs = {220, 256, 2_048, 6_000, 16_384, 1 << 20})
  void sharesFitTheHeapAndLeaveTheNodeCacheItsMinimum(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;

    assertThat(
            Arrays.stream(HeapShare.values()).mapToLong(share -> share.getBytes(heapBytes)).sum())
        .isLessThanOrEqualTo(heapBytes / 100 * 99);
    assertThat(HeapShare.NODE_CACHE.getBytes(heapBytes))
        .isBetween(heapBytes / 100 * 4, heapBytes / 4);
  }
}
