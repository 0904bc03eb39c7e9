package dev.tidemark.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class VarintsTest {
  @Test
  void everyLengthRoundTripsWithAnyNumberOfFollowingBytes() {
    for (int bitIndex = 0; bitIndex < Long.SIZE; bitIndex++) {
      for (long value : new long[] {1L << bitIndex, (1L << bitIndex) - 1, -1L >>> bitIndex}) {
        for (int followingCount = 0; followingCount <= Long.BYTES; followingCount++) {
          byte[] bytes = new byte[1 + Varints.MAX_BYTES + Long.BYTES];
          Arrays.fill(bytes, (byte) (followingCount % 2 == 0 ? 0xff : 0x7f));
          ByteBuffer buffer = ByteBuffer.wrap(bytes).position(1);
          Varints.put(buffer, value);
          buffer.limit(buffer.position() + followingCount).position(1);

          assertThat(Varints.get(buffer)).isEqualTo(value);
          assertThat(buffer.remaining()).isEqualTo(followingCount);
        }
      }
    }
  }

  @Test
  void truncatedOrOverlongInputIsRefused() {
    byte[] bytes = new byte[Varints.MAX_BYTES + 1];
    Arrays.fill(bytes, (byte) 0x80);

    assertThatThrownBy(() -> Varints.get(ByteBuffer.wrap(bytes, 0, Long.BYTES)))
        .isInstanceOf(BufferUnderflowException.class);
    assertThatThrownBy(() -> Varints.get(ByteBuffer.wrap(bytes)))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
