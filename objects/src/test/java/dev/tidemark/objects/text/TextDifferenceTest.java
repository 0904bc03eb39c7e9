package dev.tidemark.objects.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextDifferenceTest {
  private static final List<String> PIECES =
      List.of(
          " ",
          " ",
          " ",
          " ",
          ", ",
          "\n",
          "-",
          "’",
          "\u00ad",
          "\u0301",
          "\u200b",
          "\ud801",
          "\udc00",
          "😀",
          "tide",
          "Tide",
          "TIDE",
          "ﬁsh",
          "fish",
          "Straße",
          "strasse",
          "\u212a",
          "k",
          "K",
          "é",
          "e",
          "東京都",
          "パッケージ",
          "x".repeat(63),
          "x",
          "7",
          "\u0017");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsTheDifferenceOfTheSplitTexts(boolean hasSearchKeys) {
    Random random = new Random(1);
    int computedCount = 0;
    for (int round = 0; round < 5000; round++) {
      String previous = createText(random, random.nextInt(round % 10 == 0 ? 2000 : 200));
      StringBuilder edited = new StringBuilder(previous);
      for (int count = random.nextInt(5); count > 0; count--) {
        int start = random.nextInt(edited.length() + 1);
        edited.replace(
            start,
            start + random.nextInt(12),
            createText(random, random.nextInt(round % 10 == 0 ? 60 : 3)));
      }
      String current = edited.toString();

      TextDifference difference = TextDifference.compute(previous, current, hasSearchKeys);

      if (difference != null) {
        computedCount++;
        assertThat(difference)
            .as("%s -> %s", previous, current)
            .isEqualTo(
                new TextDifference(
                    subtractKeys(previous, current, hasSearchKeys),
                    subtractKeys(current, previous, hasSearchKeys)));
      }
    }
    assertThat(computedCount).isGreaterThan(2500);
  }

  @Test
  void searchKeyThatTheTextStillHasIsNotRemoved() {
    String common = " the common part of both texts ";
    assertThat(TextDifference.compute("CO₂" + common + "co2", "CO₂" + common, true))
        .isEqualTo(new TextDifference(Set.of(), Set.of()));
    assertThat(TextDifference.compute("co2" + common + "CO₂", "co2" + common, true))
        .isEqualTo(new TextDifference(Set.of("co"), Set.of()));
  }

  @Test
  void declinesAReplacedText() {
    Random random = new Random(2);
    assertThat(TextDifference.compute(createText(random, 500), createText(random, 500), true))
        .isNull();
  }

  private static String createText(Random random, int pieceCount) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < pieceCount; index++) {
      text.append(
          random.nextBoolean()
              ? PIECES.get(random.nextInt(PIECES.size()))
              : " w" + random.nextInt(100) + " ");
    }
    return text.toString();
  }

  private static Set<String> subtractKeys(String text, String other, boolean hasSearchKeys) {
    Set<String> keys = new HashSet<>();
    new TokenizedText(text, hasSearchKeys).forEach(keys::add);
    new TokenizedText(other, hasSearchKeys).forEach(keys::remove);
    return keys;
  }
}
