package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.codec.InstantText;
import dev.tidemark.objects.value.KeyCodec;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ComponentTypesTest {
  @StoredType(name = "Numbers")
  record Narrow(byte tiny, short small, float ratio, char letter) {}

  @StoredType(name = "Numbers")
  record Wide(int tiny, long small, double ratio, String letter) {}

  record Times(LocalTime time, LocalDateTime local, OffsetDateTime offset, ZonedDateTime zoned) {}

  record Link(URI uri, Locale locale) {}

  record Pair<A, B>(A first, B second) {}

  record Tree<T>(T value, List<Tree<T>> children) {}

  record Generic(Pair<String, Optional<Ref<Link>>> pair, Tree<Pair<Integer, Byte>> tree) {}

  record Nest<T>(Optional<Nest<List<T>>> inner) {}

  record Infinite(Nest<String> nest) {}

  record ToGeneric(Ref<Pair<String, String>> pair) {}

  record Billing(@StoredField(converter = MonthConverter.class) List<YearMonth> months) {}

  /** It is exact only for years from 0. */
  static final class MonthConverter implements ValueConverter<YearMonth, Integer> {
    @Override
    public Integer convertToStored(YearMonth value) {
      return Math.abs(value.getYear()) * 100 + value.getMonthValue();
    }

    @Override
    public YearMonth convertFromStored(Integer stored) {
      return YearMonth.of(stored / 100, stored % 100);
    }
  }

  static Stream<Object> listValues() {
    ZonedDateTime repeatedHour =
        LocalDateTime.of(2020, 10, 25, 2, 30)
            .atZone(ZoneId.of("Europe/Berlin"))
            .withLaterOffsetAtOverlap();
    return Stream.of(
        new Narrow(Byte.MIN_VALUE, Short.MAX_VALUE, 0.1f, '\0'),
        new Narrow((byte) 1, (short) -1, Float.NaN, 'é'),
        new Narrow((byte) 0, (short) 0, -0.0f, Character.MAX_VALUE),
        new Times(LocalTime.MAX, LocalDateTime.MIN, OffsetDateTime.MAX, repeatedHour),
        new Link(URI.create("../a%20b?c#d"), Locale.TRADITIONAL_CHINESE),
        new Link(null, Locale.ROOT),
        new Generic(
            new Pair<>("a", Optional.of(new Ref<>(7))),
            new Tree<>(new Pair<>(1, (byte) 2), List.of(new Tree<>(null, List.of())))),
        new Billing(List.of(YearMonth.of(2026, 3))));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void valueReadsBackEqual(Object value) {
    assertThat(convertValue(value, value.getClass())).isEqualTo(value);
  }

  @Test
  void narrowingIsExactOrRefused() {
    assertThat(convertValue(new Wide(-128, 300, 0.5, "a"), Narrow.class))
        .isEqualTo(new Narrow((byte) -128, (short) 300, 0.5f, 'a'));
    for (Wide wide :
        List.of(
            new Wide(128, 0, 0, "a"),
            new Wide(0, 40_000, 0, "a"),
            new Wide(0, 0, 0.1, "a"),
            new Wide(0, 0, 0, "ab"))) {
      assertThatThrownBy(() -> convertValue(wide, Narrow.class))
          .isInstanceOf(SchemaException.class);
    }
  }

  @Test
  void inexactWriteIsRefused() {
    for (Object value :
        List.of(
            new Link(null, Locale.of("not a language")),
            new Narrow((byte) 0, (short) 0, 0, Character.MIN_HIGH_SURROGATE),
            new Billing(List.of(YearMonth.of(-5, 1))))) {
      ObjectCodec codec = new ObjectCodec(List.of(value.getClass()));
      assertThatThrownBy(() -> codec.encodeObject(value, null)).isInstanceOf(SchemaException.class);
    }
  }

  @Test
  void textOfAnyLengthIsExactOrRefused() {
    record Note(String text) {}
    ObjectCodec codec = new ObjectCodec(List.of(Note.class));
    for (int length : new int[] {1, 128, 5000, 20_000}) {
      for (String unit : List.of("a", "?", "é", "語", "😀")) {
        Note note = new Note(unit.repeat(length));
        assertThat(codec.decodeObject(1, codec.encodeObject(note, null).data()).value())
            .isEqualTo(note);
      }
      Note unpaired = new Note("a".repeat(length) + Character.MIN_HIGH_SURROGATE + "a");
      assertThatThrownBy(() -> codec.encodeObject(unpaired, null))
          .isInstanceOf(SchemaException.class);
    }
  }

  @Test
  void genericRecordRegistersItsTargetsAndIsNoWholeObject() {
    ObjectCodec codec = new ObjectCodec(List.of(Generic.class));
    assertThat(codec.encodeObject(new Link(null, null), null).data()).isNotEmpty();
    for (Class<?> type : List.of(Pair.class, ToGeneric.class, Infinite.class)) {
      assertThatThrownBy(() -> new ObjectCodec(List.of(type))).isInstanceOf(SchemaException.class);
    }
  }

  @Test
  void localDateTimeKeysKeepTheirOrder() {
    KeyCodec codec = KeyCodec.create(LocalDateTime.class);
    LocalDateTime time = LocalDateTime.of(1969, 12, 31, 23, 59, 59, 5);
    List<LocalDateTime> keys =
        List.of(LocalDateTime.MIN, time, time.plusSeconds(1), LocalDateTime.MAX);
    assertThat(
            keys.reversed().stream()
                .map(key -> codec.encode(key).data())
                .sorted(Arrays::compareUnsigned)
                .map(codec::decode))
        .isEqualTo(keys);
  }

  @Test
  void instantTextParsesExactlyTheCanonicalTexts() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      long unitNanos = List.of(1, 1000, 1_000_000, 1_000_000_000).get(random.nextInt(4));
      Instant instant =
          Instant.ofEpochSecond(
              random.nextLong(-60_000_000_000L, 250_000_000_000L),
              unitNanos * random.nextInt(1 << 30));
      assertThat(InstantText.parseCanonical(instant.toString())).isEqualTo(instant);
      StringBuilder text = new StringBuilder(instant.toString());
      int start = random.nextInt(text.length());
      text.replace(
          start,
          start + random.nextInt(4),
          List.of("", "0", "000", "24", "60", "+", "z").get(random.nextInt(7)));
      Instant parsed = InstantText.parseCanonical(text.toString());
      if (parsed != null) {
        assertThat(parsed).hasToString(text.toString());
      }
    }
  }

  private static Object convertValue(Object value, Class<?> readType) {
    byte[] data = new ObjectCodec(List.of(value.getClass())).encodeObject(value, null).data();
    return new ObjectCodec(List.of(readType)).decodeObject(1, data).value();
  }
}
