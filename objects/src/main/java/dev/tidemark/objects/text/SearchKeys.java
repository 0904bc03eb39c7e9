package dev.tidemark.objects.text;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The keys that a word index has beside the words of a text, so that a search depends neither on a
 * word's context nor on compatibility characters. No key crosses an ASCII separator. Thread-safe.
 *
 * <ul>
 *   <li>The words of the <i>expanded</i> text, in which {@code CO₂} is {@code CO2}.
 *   <li>Each Chinese or Japanese character, and each pair of adjacent ones. A dictionary divides a
 *       name differently in each sentence, but every sentence has its pairs.
 * </ul>
 */
public final class SearchKeys {
  private static final Normalizer2 NFKC = Normalizer2.getNFKCInstance();

  /** The characters whose compatibility form has other word boundaries, or has a tatweel. */
  private static final UnicodeSet EXPANDED = findExpandedCharacters();

  private static final UnicodeSet PAIRED =
      new UnicodeSet("[[:Han:][:Hiragana:][:Katakana:]\u3006\u30fc\uff70]").freeze();

  private static final UnicodeSet WITH_SEARCH_KEYS =
      new UnicodeSet(EXPANDED).addAll(PAIRED).freeze();

  private SearchKeys() {}

  /** Returns the keys that every text with the words of {@code query} has, without repetitions. */
  public static List<String> listQueryKeys(String query) {
    Set<String> keys = new LinkedHashSet<>();
    for (String word : new TokenizedText(expandText(query))) {
      int[] codePoints = word.codePoints().toArray();
      if (codePoints.length > 2 && PAIRED.containsAll(word)) {
        for (int index = 0; index + 1 < codePoints.length; index++) {
          keys.add(new String(codePoints, index, 2));
        }
      } else {
        keys.add(word);
      }
    }
    return List.copyOf(keys);
  }

  /** Passes the search keys of {@code part}, which divides no word, to {@code keyConsumer}. */
  static void visitKeys(String part, Consumer<String> keyConsumer) {
    if (WITH_SEARCH_KEYS.containsNone(part)) {
      return;
    }
    String expanded = expandText(part);
    if (!expanded.equals(part)) {
      new TokenizedText(expanded).forEach(keyConsumer);
    }
    if (PAIRED.containsNone(expanded)) {
      return;
    }
    String folded = UnicodeWords.normalizeWord(expanded);
    int pairStart = -1;
    for (int start = 0, end; start < folded.length(); start = end) {
      int codePoint = folded.codePointAt(start);
      end = start + Character.charCount(codePoint);
      if (!PAIRED.contains(codePoint)) {
        pairStart = -1;
        continue;
      }
      keyConsumer.accept(folded.substring(start, end));
      if (pairStart >= 0) {
        keyConsumer.accept(folded.substring(pairStart, end));
      }
      pairStart = start;
    }
  }

  private static String expandText(String text) {
    if (EXPANDED.containsNone(text)) {
      return text;
    }
    StringBuilder expanded = new StringBuilder();
    text.codePoints()
        .mapToObj(Character::toString)
        .forEach(each -> expanded.append(EXPANDED.contains(each) ? NFKC.normalize(each) : each));
    return expanded.toString();
  }

  /** Trade marks and fractions only separate: {@code 1½} has no word {@code 11}. */
  private static UnicodeSet findExpandedCharacters() {
    UnicodeSet characters = new UnicodeSet();
    for (String character :
        new UnicodeSet(
            "[[:NFKC_QC=No:]-[:Decomposition_Type=Fraction:]-[\u2120\u2122\\U0001F16A-\\U0001F16C]]")) {
      int codePoint = character.codePointAt(0);
      String form = NFKC.normalize(character);
      if (UnicodeWords.continuesRun(codePoint)
          ? !form.codePoints().allMatch(UnicodeWords::continuesRun)
              || !UnicodeWords.foldWord(form).equals(UnicodeWords.foldWord(character))
          : form.codePoints().anyMatch(UnicodeWords::startsRun)) {
        characters.add(codePoint);
      }
    }
    return characters.freeze();
  }
}
