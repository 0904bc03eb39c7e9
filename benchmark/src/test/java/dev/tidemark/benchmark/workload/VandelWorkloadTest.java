package dev.tidemark.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

/** Compares the generated workload with its definition. */
final class VandelWorkloadTest {
  private final Dataset dataset = new Dataset(1, 2_000_000, 1);
  private final Workload workload =
      new VandelWorkload(dataset, 1, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void offersDefinedRates() {
    int seconds = 100;
    double loads = 0;
    double writes = 0;
    double creates = 0;
    double updatedIndexNodes = 0;
    for (TransactionType type : TransactionType.values()) {
      for (int index = 0; index < seconds * type.getRate(1); index++) {
        TransactionPlan plan = workload.createPlan(type, index % 400, random);
        loads += plan.getLoadCount();
        writes += plan.getWriteCount();
        creates += plan.createdSizes().length;
        updatedIndexNodes +=
            Arrays.stream(plan.updatedOids())
                .filter(oid -> dataset.getKind(oid) == ObjectKind.INDEX_NODE)
                .count();
      }
    }
    assertThat(loads / seconds).isCloseTo(80_000, withinPercentage(1));
    assertThat(writes / seconds).isCloseTo(9_100, withinPercentage(2));
    assertThat(creates / writes).isCloseTo(0.05, withinPercentage(3));
    assertThat(updatedIndexNodes / (writes - creates)).isCloseTo(0.9, withinPercentage(1));
  }

  @Test
  void workingSetsShareNoLeafAndShiftsReplaceThePopularOnes() {
    AtomicLong shiftCount = new AtomicLong();
    Workload divided = new VandelWorkload(dataset, 1, 2, 0, new ReadPattern(4, 2, shiftCount::get));

    Set<Long> firstLeaves = sampleLeaves(divided, 0);

    assertThat(sampleLeaves(divided, 1)).containsAnyElementsOf(firstLeaves);
    assertThat(sampleLeaves(divided, 2)).doesNotContainAnyElementsOf(firstLeaves);
    shiftCount.incrementAndGet();
    assertThat(sampleLeaves(divided, 0)).isNotEmpty().doesNotContainAnyElementsOf(firstLeaves);
  }

  private Set<Long> sampleLeaves(Workload source, int clientIndex) {
    return IntStream.range(0, 100)
        .mapToObj(_ -> source.createPlan(TransactionType.RENDER, clientIndex, random).readOids())
        .flatMapToLong(Arrays::stream)
        .filter(oid -> oid != dataset.getHotNodeOid())
        .filter(oid -> oid < dataset.getIndexNodeOid(dataset.getLeafCount()))
        .boxed()
        .collect(Collectors.toSet());
  }

  @Test
  void drawsRenderLengthsWithDefinedTail() {
    int[] lengths = IntStream.range(0, 100_000).map(_ -> planRender(0).length).sorted().toArray();
    assertThat(lengths[99_000]).isBetween(76, 84);
  }

  @Test
  void letsThreeQuartersOfClientsReadHotNode() {
    assertThat(
            IntStream.range(0, 400)
                .filter(client -> planRender(client)[0] == dataset.getHotNodeOid()))
        .hasSize(300);
    assertThat(IntStream.range(0, 400).mapToDouble(Workload::getClientWeight).sum())
        .isCloseTo(400, withinPercentage(0.001));
  }

  @Test
  void walksFourIndexLevelsToContent() {
    for (int leaf : new int[] {0, dataset.getLeafCount() - 1}) {
      LongArrayList walk = new LongArrayList();
      dataset.appendWalk(leaf, walk);
      assertThat(walk.longStream().mapToObj(oid -> dataset.getKind(oid) == ObjectKind.INDEX_NODE))
          .containsExactly(true, true, true, true, false);
      assertThat(walk.toLongArray()).doesNotHaveDuplicates();
    }
  }

  @Test
  void drawsDefinedMeanSizes() {
    double expected = 2e6 * (0.7 * 1_500 + 0.299 * 11_000 + 0.001 * 600_000);
    assertThat((double) dataset.computeTotalBytes()).isCloseTo(expected, withinPercentage(1));
  }

  @Test
  void permutesEveryIndex() {
    for (int size : new int[] {1, 2, 255, 256, 1000}) {
      Permutation permutation = new Permutation(size, 7);
      assertThat(IntStream.range(0, size).map(permutation::get).sorted().toArray())
          .isEqualTo(IntStream.range(0, size).toArray());
    }
  }

  @Test
  void generatesHalfCompressiblePayloads() {
    byte[] payload = Payloads.create(5, 9, 11_000, random);
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(payload);
      deflater.finish();
      assertThat(deflater.deflate(new byte[payload.length])).isBetween(5_400, 6_200);
    }
  }

  @Test
  void rejectsDamagedOrMisplacedPayload() {
    byte[] payload = Payloads.update(Payloads.create(5, 8, 1_500, random), 5, 9, random);
    assertThat(Payloads.verify(ByteBuffer.wrap(payload), 5)).isEqualTo(9);
    assertThat(Payloads.verify(ByteBuffer.wrap(payload), 6)).isEqualTo(Payloads.CORRUPT);
    payload[700] ^= 1;
    assertThat(Payloads.verify(ByteBuffer.wrap(payload), 5)).isEqualTo(Payloads.CORRUPT);
  }

  private long[] planRender(int clientIndex) {
    return workload.createPlan(TransactionType.RENDER, clientIndex, random).readOids();
  }
}
