package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AbandonedOidsTest {
  @Test
  void checkpointBelowLevel4KeepsTheOidsOfEachRestore() {
    ReplicatedState state =
        ReplicatedState.createEmpty(new UUID(1, 2))
            .withAbandonedOids(createFromOids(3, 4, 9))
            .withAbandonedOids(createFromOids(1, 4, 5));

    AbandonedOids decoded =
        CheckpointCodec.decode(CheckpointCodec.encode(state)).getAbandonedOids();

    assertThat(LongStream.range(0, 12).filter(decoded::containsOid))
        .containsExactly(1L, 3L, 4L, 5L, 9L);
  }

  @Test
  void scatteredOidsAreJoinedAcrossTheSmallestGaps() {
    long[] denseOids = new SplittableRandom(1).longs(100_000, 1000, 1 << 24).sorted().toArray();

    AbandonedOids oids =
        AbandonedOids.createFromOids(
            LongStream.concat(LongStream.of(denseOids), LongStream.of(1L << 30)).iterator());

    assertThat(oids.ranges()).hasSizeLessThanOrEqualTo(4096);
    assertThat(LongStream.of(denseOids)).allMatch(oids::containsOid);
    assertThat(LongStream.of(999, 1 << 29, 1 << 30).filter(oids::containsOid))
        .containsExactly(1L << 30);
  }

  private static AbandonedOids createFromOids(long... oids) {
    return AbandonedOids.createFromOids(LongStream.of(oids).iterator());
  }
}
