package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ByteDeltaTest {
  private final Random random = new Random(1);

  @Test
  void anyMixOfCopiesAndLiteralsIsRestoredOrDeclined() {
    int encodedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      // Few distinct bytes give matches at wrong offsets.
      byte[] base = createBytes(random.nextInt(400), trial % 2 == 0 ? 2 : 256);
      ByteArrayOutputStream target = new ByteArrayOutputStream();
      for (int count = random.nextInt(5); count > 0; count--) {
        int start = random.nextInt(base.length + 1);
        target.write(base, start, random.nextInt(base.length - start + 1));
        target.writeBytes(createBytes(random.nextInt(3) * random.nextInt(20), 2));
      }
      byte[] delta = ByteDelta.encodeDelta(base, target.toByteArray(), random.nextInt(200));
      if (delta != null) {
        encodedCount++;
        assertThat(ByteDelta.applyDeltas(base, List.of(ByteBuffer.wrap(delta))))
            .isEqualTo(target.toByteArray());
      }
    }
    assertThat(encodedCount).isBetween(10_000, 19_000);
  }

  @Test
  void aChainOfInsertionsRemovalsAndMovesGivesItsLastVersion() {
    for (int trial = 0; trial < 3000; trial++) {
      byte[] base = createBytes(random.nextInt(1000), trial % 2 == 0 ? 2 : 256);
      byte[] version = base;
      List<ByteBuffer> deltas = new ArrayList<>();
      for (int deltaCount = 1 + random.nextInt(12); deltaCount > 0; deltaCount--) {
        ByteArrayOutputStream target = new ByteArrayOutputStream();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
          int start = random.nextInt(version.length / 2 + 1);
          target.writeBytes(createBytes(random.nextInt(2) * random.nextInt(100), 256));
          target.write(version, start, Math.min(random.nextInt(600), version.length - start));
        }
        deltas.add(ByteBuffer.wrap(ByteDelta.encodeDelta(version, target.toByteArray(), 5000)));
        version = target.toByteArray();
      }
      assertThat(ByteDelta.applyDeltas(base, deltas)).isEqualTo(version);
    }
  }

  @Test
  void aDeltaThatCopiesFromBeyondItsPredecessorIsRefused() {
    byte[] base = createBytes(200, 256);
    byte[] shortening = ByteDelta.encodeDelta(base, Arrays.copyOf(base, 100), 100);
    byte[] identity = ByteDelta.encodeDelta(base, base, 100);
    assertThatThrownBy(
            () ->
                ByteDelta.applyDeltas(
                    base, List.of(ByteBuffer.wrap(shortening), ByteBuffer.wrap(identity))))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void insertionsCostTheirOwnBytes() {
    byte[] base = createBytes(10_000, 256);
    ByteArrayOutputStream target = new ByteArrayOutputStream();
    for (int start = 0; start < base.length; start += 2000) {
      target.writeBytes(createBytes(7, 256));
      target.write(base, start, 2000);
    }
    assertThat(ByteDelta.encodeDelta(base, target.toByteArray(), 1000)).hasSizeLessThan(5 * 15);
  }

  @Test
  void longInsertionOfAnyAlignmentCostsItsOwnBytes() {
    byte[] base = createBytes(2000, 256);
    for (int length = 100; length < 400; length++) {
      ByteArrayOutputStream target = new ByteArrayOutputStream();
      target.write(base, 0, 700);
      target.writeBytes(createBytes(length, 256));
      target.write(base, 700, 1300);
      assertThat(ByteDelta.encodeDelta(base, target.toByteArray(), 1000))
          .hasSizeLessThanOrEqualTo(length + 15);
    }
  }

  private byte[] createBytes(int length, int valueCount) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) random.nextInt(valueCount);
    }
    return bytes;
  }
}
