package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WordsTest {
  @Test
  void splitsAtEverythingButLettersDigitsAndMarks() {
    assertThat(Words.splitText(" It's 2GO,\r\nÉTÉ—हिन्दी😀x"))
        .containsExactly("it", "s", "2go", "été", "हिन्दी", "x");
    assertThat(Words.splitText("A".repeat(64) + " " + "a".repeat(65)))
        .containsExactly("a".repeat(64), Words.createKey("A".repeat(65)));
    assertThat(Words.createKey("a".repeat(65)))
        .hasSize(37)
        .isNotEqualTo(Words.createKey("a".repeat(66)));
  }

  /** The expected checksum is the result of the same calls in release 0.2.0. */
  @Test
  void entriesWithEnclosingMarksEqualThoseOfEarlierReleases() {
    Index<String, String, Void> index =
        Index.declareMultiValued("byWord", String.class, String.class, Words::splitText);
    String text = "a1\u20e3b 1\ufe0f\u20e3 \u0430\u0488x";
    assertThat(MemberEntries.computeEntries(index, 1, text).getChecksum()).isEqualTo(1201635222);
  }

  @Test
  @ExpectedFailure(bug = 76, message = "[\"a1\", \"b\"]")
  void enclosingMarkIsPartOfAWord() {
    String word = "a1" + Character.toString(0x20e3) + "b";
    List<String> keys = new ArrayList<>();
    Words.splitText(word).forEach(keys::add);
    assertThat(keys).containsExactly(word);
  }

  @Test
  void encodedKeysEqualThoseOfTheIterator() {
    List<String> parts =
        List.of(
            "a",
            "Z",
            "7",
            " ",
            " ",
            "\0",
            "é",
            "İ",
            "Σ",
            "𐐀",
            "😀",
            "\ud800",
            "—",
            "x".repeat(63));
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      Words words =
          Words.splitText(
              random
                  .ints(random.nextInt(12), 0, parts.size())
                  .mapToObj(parts::get)
                  .collect(Collectors.joining()));
      KeyWriter expected = new KeyWriter();
      List<Integer> expectedEnds = new ArrayList<>();
      for (String key : words) {
        expected.writeString(key);
        expectedEnds.add(expected.getSize());
      }
      KeyWriter actual = new KeyWriter(0);
      List<Integer> actualEnds = new ArrayList<>();
      words.writeKeys(actual, () -> actualEnds.add(actual.getSize()));
      assertThat(actual.toEncoded().data()).isEqualTo(expected.toEncoded().data());
      assertThat(actualEnds).isEqualTo(expectedEnds);
    }
  }
}
