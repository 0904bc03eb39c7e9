package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.schema.RecordShape;
import dev.tidemark.objects.value.KeyCodec;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCodecTest {
  record Key(
      String text,
      long number,
      double fraction,
      Instant time,
      UUID id,
      Bytes bytes,
      boolean flag,
      int small,
      LocalDate date) {}

  record RecursiveKey(RecursiveKey next) {}

  record ListKey(List<String> parts) {}

  private static final Comparator<Key> ORDER =
      Comparator.comparing(Key::text)
          .thenComparingLong(Key::number)
          .thenComparingDouble(Key::fraction)
          .thenComparing(Key::time)
          .thenComparing(Key::id)
          .thenComparing(Key::bytes)
          .thenComparing(Key::flag)
          .thenComparingInt(Key::small)
          .thenComparing(Key::date);
  private static final String UNITS = "\0\1\2a\177\200\u07ff\u0800\ud83d\ude00\ue000\uffff";
  private static final double[] FRACTIONS = {
    Double.NEGATIVE_INFINITY,
    -1.5,
    -Double.MIN_VALUE,
    -0.0,
    0.0,
    2.5,
    Double.POSITIVE_INFINITY,
    Double.NaN
  };

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void byteOrderEqualsNaturalOrder(long seed) {
    Random random = new Random(seed);
    KeyCodec codec = KeyCodec.create(Key.class);
    RecordShape shape = RecordShape.getInstance(Key.class);
    for (int round = 0; round < 20_000; round++) {
      Key first = createKey(random);
      Key other = createKey(random);
      int sharedCount = random.nextInt(shape.components.size() + 1);
      Key second =
          (Key)
              shape.createInstance(
                  IntStream.range(0, shape.components.size())
                      .mapToObj(index -> shape.getField(index < sharedCount ? first : other, index))
                      .toArray());
      byte[] encoded = codec.encode(first).data();
      assertThat(codec.decode(encoded)).isEqualTo(first);
      assertThat(Integer.signum(Arrays.compareUnsigned(encoded, codec.encode(second).data())))
          .as("%s against %s", first, second)
          .isEqualTo(Integer.signum(ORDER.compare(first, second)));
    }
  }

  @Test
  void refusesUnsupportedKeys() {
    assertThatThrownBy(() -> KeyCodec.create(RecursiveKey.class))
        .hasMessageContaining("RecursiveKey cannot be a key");
    assertThatThrownBy(() -> KeyCodec.create(ListKey.class))
        .hasMessageContaining("java.util.List cannot be a key");
    assertThatThrownBy(() -> KeyCodec.create(Key.class).encodePrefix(new Object[] {"a", 1}))
        .hasMessageContaining("java.lang.Long, found java.lang.Integer");
  }

  private static Key createKey(Random random) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(4), 0, UNITS.length())
        .forEach(index -> text.append(UNITS.charAt(index)));
    byte[] bytes = new byte[random.nextInt(3)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) random.nextInt(-2, 3);
    }
    return new Key(
        text.toString(),
        random.nextLong() >> random.nextInt(64),
        FRACTIONS[random.nextInt(FRACTIONS.length)],
        Instant.ofEpochSecond(random.nextInt(-2, 2), random.nextInt(1_000_000_000)),
        new UUID(random.nextInt(-1, 2), random.nextLong()),
        Bytes.copyOf(bytes),
        random.nextBoolean(),
        random.nextInt() >> random.nextInt(32),
        LocalDate.ofEpochDay(random.nextInt(-1000, 1000)));
  }
}
