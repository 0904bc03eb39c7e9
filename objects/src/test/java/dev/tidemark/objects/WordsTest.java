package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;
import dev.tidemark.objects.codec.KeyWriter;
import dev.tidemark.objects.text.TokenizedText;
import dev.tidemark.objects.text.TokenizerVersion;
import dev.tidemark.objects.text.UnicodeWords;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordsTest {
  private static final UnicodeSet ASSIGNED_CHARACTERS = new UnicodeSet("[^[:Cn:][:Co:][:Cs:]]");

  @Test
  void foldingTableGivesTheKeysOfNormalization() {
    for (char first = 0; first < 0x800; first++) {
      for (int second = first % 13; second < 0x800; second += 13) {
        String word = new String(new char[] {first, (char) second, first});
        if (!UnicodeWords.foldWord(word).equals(UnicodeWords.normalizeWord(word))) {
          fail("U+%04x and U+%04x fold differently", (int) first, second);
        }
      }
    }
  }

  @Test
  void splitsAtEverythingButLettersDigitsAndMarks() {
    assertThat(Words.splitText(" It's 2GO,\r\nÉTÉ—हिन्दी😀x a_b 3.14 Tide™ ❤\ufe0f c\u200bd"))
        .containsExactly(
            "it", "s", "2go", "été", "हिन्दी", "x", "a", "b", "3", "14", "tide", "c", "d");
  }

  @Test
  void enclosingMarkIsPartOfAWord() {
    assertThat(Words.splitText("a1\u20e3b")).containsExactly("a1\u20e3b");
  }

  @ParameterizedTest
  @CsvSource({
    "Vie\u0323\u0302t, việt",
    "Vie\u0302\u0323t, VIỆT",
    "Win\u00adter\u00adfahr\u00adplan, Winterfahrplan",
    "می\u200cخواهم, میخواهم",
    "Straße, STRASSE",
    "İlan, ilan",
    "IŞIK, ışık",
    "ΛΌΓΟΣ, λόγος",
    "ﬁnal, FINAL",
    "Ｔｉｄｅ２, tide2",
    "ｶﾞﾗｽ, ガラス"
  })
  void equivalentSpellingsHaveOneKey(String spelling, String query) {
    assertThat(Words.splitText("(" + spelling + ")")).containsExactly(Words.createKey(query));
    assertThat(Words.createKey(spelling)).isEqualTo(Words.createKey(query));
  }

  @ParameterizedTest
  @CsvSource({
    "\u2f08\u2f1d調査, 人口調査",
    "ฉันท\u0e4d\u0e32งาน, ฉันท\u0e33งาน",
    "ຄ\u0ecd\u0eb2ຖາມ, ຄ\u0eb3ຖາມ",
    "كت\u0640\u0640اب, كتاب"
  })
  void equivalentSpellingsAreDividedAlike(String spelling, String query) {
    assertThat(listKeys(spelling)).isEqualTo(listKeys(query));
  }

  @Test
  void prefixThatEndsInASigmaMatches() {
    assertThat(Words.createKey("λογισμικό")).startsWith(Words.createKey("ΛΟΓΙΣ"));
  }

  @ParameterizedTest
  @CsvSource({
    "我们喜欢音乐, 我们 喜欢 音乐",
    "東京でiPhoneを買う, 東京 で iPhone を 買う",
    "ฉันทำงานที่บ้าน, ฉัน ทำงาน ที่ บ้าน",
    "iPhone을 샀다, iPhone 을 샀다"
  })
  void dictionaryDividesScriptsWithoutSpaces(String text, String expectedWords) {
    assertThat(Words.splitText(text))
        .containsExactlyElementsOf(
            List.of(expectedWords.split(" ", -1)).stream().map(Words::createKey).toList());
  }

  @Test
  void keysDoNotDependOnEarlierTexts() {
    List<String> keys = listKeys("ー東京");
    var _ = listKeys("〱〱あ");
    assertThat(listKeys("ー東京")).isEqualTo(keys);
  }

  @Test
  void longWordKeepsItsPrefixBeforeAHash() {
    String prefix = "a".repeat(Words.MAX_PREFIX_CHARS);
    assertThat(Words.splitText(prefix + " " + "A".repeat(65)))
        .containsExactly(prefix, prefix + "#635361c48bb9eab14198e76ea8ab7f1a");
    assertThat(Words.createKey(prefix + "b")).isNotEqualTo(Words.createKey(prefix + "c"));
    assertThat(Words.createKey(prefix.substring(1) + "𐐨x"))
        .startsWith(prefix.substring(1) + "𐐨#");
  }

  @Test
  void marksBeyondThirtyInARowAreIgnored() {
    String marks = "\u0301\u00ad\u0323";
    assertThat(Words.splitText("x" + marks.repeat(1000) + "y"))
        .containsExactly(Words.createKey("x" + marks.repeat(15) + "y"));
  }

  @Test
  void keysDoNotDependOnTheNormalizationFormOrCaseOfAnyCharacter() {
    List<String> differingTexts = new ArrayList<>();
    for (String character : new UnicodeSet("[[:NFD_QC=No:][:Changes_When_Casemapped:]]")) {
      for (String text : List.of(character, "x" + character + "y")) {
        List<String> keys = listKeys(text);
        // U+0345 is a mark, whose capital is a letter.
        boolean hasCapital = !text.equals("\u0345");
        if (!keys.equals(listKeys(Normalizer2.getNFDInstance().normalize(text)))
            || !keys.equals(listKeys(UCharacter.toLowerCase(ULocale.ROOT, text)))
            || (hasCapital && !keys.equals(listKeys(UCharacter.toUpperCase(ULocale.ROOT, text))))) {
          differingTexts.add(text);
        }
      }
    }
    assertThat(differingTexts).isEmpty();
  }

  /**
   * After a change of the checksum with the same ICU4J, increment the first part of the version.
   */
  @ParameterizedTest
  @CsvSource({"false, 3-icu79.1 1048865621", "true, 4-icu79.1-7c3cca54 729422881"})
  void versionIdentifiesTheKeysOfAllCharacters(boolean hasSearchKeys, String expected) {
    StringBuilder text = new StringBuilder();
    for (String character : ASSIGNED_CHARACTERS) {
      text.append(character).append(text.length() % 7 == 0 ? " " : "");
    }
    KeyWriter keys = new KeyWriter();
    new TokenizedText(text.toString(), hasSearchKeys).writeKeys(keys, () -> {});
    CRC32C checksum = new CRC32C();
    checksum.update(keys.getArray(), 0, keys.getSize());
    String version = hasSearchKeys ? Words.VERSION : TokenizerVersion.WORDS_ONLY;
    assertThat(version + " " + checksum.getValue()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void encodedKeysEqualThoseOfTheIterator(boolean hasSearchKeys) {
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
            "\u0301",
            "\u00ad",
            "\u200b",
            "東京",
            "x".repeat(63));
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      TokenizedText words =
          new TokenizedText(
              random
                  .ints(random.nextInt(12), 0, parts.size())
                  .mapToObj(parts::get)
                  .collect(Collectors.joining()),
              hasSearchKeys);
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

  private static List<String> listKeys(String text) {
    List<String> keys = new ArrayList<>();
    Words.splitText(text).forEach(keys::add);
    return keys;
  }
}
