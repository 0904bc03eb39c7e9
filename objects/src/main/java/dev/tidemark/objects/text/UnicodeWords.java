package dev.tidemark.objects.text;

import com.ibm.icu.text.BreakIterator;
import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;
import java.util.function.Consumer;

/**
 * The rules of {@link TokenizedText} outside ASCII. All character data comes from ICU4J and none
 * from the JDK, so that {@link TokenizerVersion} determines the result. Thread-safe.
 */
public final class UnicodeWords {
  /**
   * Normalization sorts consecutive marks in quadratic time, so further ones are ignored. This is
   * the limit of the stream-safe format of UAX #15.
   */
  private static final int MAX_CONSECUTIVE_MARKS = 30;

  private static final int ZERO_WIDTH_SPACE = 0x200b;

  /** Soft hyphens, joiners, direction marks, variation selectors, and the Arabic tatweel. */
  private static final UnicodeSet IGNORABLES = parseSet("[[:Default_Ignorable_Code_Point:]\u0640]");

  /** Symbols that look like Han characters, and replace them in text from PDF files. */
  private static final UnicodeSet RADICALS = parseSet("[[:Radical:]&[:NFKC_QC=No:]]");

  private static final UnicodeSet MARKS = parseSet("[[:M:][:Grapheme_Extend:]]");

  private static final UnicodeSet RUN_STARTS =
      new UnicodeSet("[[:L:][:Nd:][:Nl:]]")
          .addAll(RADICALS)
          .removeAll(MARKS)
          .removeAll(IGNORABLES)
          .freeze();

  private static final UnicodeSet RUN_PARTS =
      new UnicodeSet(RUN_STARTS).addAll(MARKS).addAll(IGNORABLES).remove(ZERO_WIDTH_SPACE).freeze();

  /** A run without these has no word boundary inside. */
  private static final UnicodeSet UNSPACED_SCRIPTS =
      parseSet(
          "[[:Line_Break=Complex_Context:][:Ideographic:][:Han:][:Hiragana:][:Katakana:][:Hangul:]]");

  private static final Normalizer2 NFC = Normalizer2.getNFCInstance();
  private static final Normalizer2 NFD = Normalizer2.getNFDInstance();
  private static final Normalizer2 RADICALS_TO_HAN =
      new FilteredNormalizer2(Normalizer2.getNFKCInstance(), RADICALS);
  private static final Normalizer2 NFKC_CASEFOLD = Normalizer2.getNFKCCasefoldInstance();

  /** The table covers the Latin, Greek, Cyrillic, Armenian, Hebrew and Arabic alphabets. */
  private static final int FOLDING_TABLE_END = 0x700;

  /** The key of each letter that folds to one, whatever letter precedes it; otherwise 0. */
  private static final char[] FOLDED_UNITS = createFoldedUnits();

  static {
    // Once any BreakIterator of the process has met U+3031, ICU4J no longer passes a range that
    // starts with U+30FC to its dictionary. Without this call, keys would depend on earlier texts.
    splitRun("\u3031\u3031\u3042", _ -> {});
  }

  private UnicodeWords() {}

  static boolean startsRun(int codePoint) {
    return RUN_STARTS.contains(codePoint);
  }

  static boolean continuesRun(int codePoint) {
    return RUN_PARTS.contains(codePoint);
  }

  /** Passes the words of {@code run}, by the rules of UAX #29, to {@code wordConsumer}. */
  static void splitRun(String run, Consumer<String> wordConsumer) {
    if (UNSPACED_SCRIPTS.containsNone(run)) {
      wordConsumer.accept(run);
      return;
    }
    // The dictionaries have unfolded words: folding decomposes the vowels U+0E33 and U+0EB3.
    String normalized =
        NFC.normalize(RADICALS_TO_HAN.normalize(removeIgnorables(run)))
            .replace("\u0e4d\u0e32", "\u0e33")
            .replace("\u0ecd\u0eb2", "\u0eb3");
    BreakIterator boundaries = BreakIterator.getWordInstance(ULocale.ROOT);
    boundaries.setText(normalized);
    int start = 0;
    for (int end = boundaries.next(); end != BreakIterator.DONE; end = boundaries.next()) {
      wordConsumer.accept(normalized.substring(start, end));
      start = end;
    }
  }

  /**
   * Applies Unicode's identifier caseless matching (definition D147). The language is unknown, so
   * the dotted and dotless i of Turkish, whose capitals differ from those of other languages, both
   * become i.
   */
  public static String foldWord(String word) {
    char[] folded = new char[word.length()];
    for (int index = 0; index < folded.length; index++) {
      char unit = word.charAt(index);
      if (unit >= FOLDED_UNITS.length || FOLDED_UNITS[unit] == 0) {
        return normalizeWord(word);
      }
      folded[index] = FOLDED_UNITS[unit];
    }
    return new String(folded);
  }

  private static char[] createFoldedUnits() {
    char[] units = new char[FOLDING_TABLE_END];
    for (char unit = 0; unit < units.length; unit++) {
      if (startsRun(unit) && NFD.hasBoundaryBefore(unit) && NFKC_CASEFOLD.hasBoundaryBefore(unit)) {
        String folded = normalizeWord(String.valueOf(unit));
        units[unit] = folded.length() == 1 ? folded.charAt(0) : 0;
      }
    }
    return units;
  }

  /** Gives the result of {@link #foldWord} without its table. */
  public static String normalizeWord(String word) {
    String folded = NFKC_CASEFOLD.normalize(NFD.normalize(removeIgnorables(word)));
    String merged = folded.replace('\u0131', 'i').replace("i\u0307", "i");
    return merged.equals(folded) ? folded : NFC.normalize(merged);
  }

  /** Also removes the marks beyond {@link #MAX_CONSECUTIVE_MARKS}. */
  private static String removeIgnorables(String text) {
    StringBuilder result = new StringBuilder(text.length());
    int markCount = 0;
    for (int offset = 0; offset < text.length(); ) {
      int codePoint = text.codePointAt(offset);
      offset += Character.charCount(codePoint);
      if (!IGNORABLES.contains(codePoint)) {
        markCount = MARKS.contains(codePoint) ? markCount + 1 : 0;
        if (markCount <= MAX_CONSECUTIVE_MARKS) {
          result.appendCodePoint(codePoint);
        }
      }
    }
    return result.toString();
  }

  private static UnicodeSet parseSet(String pattern) {
    return new UnicodeSet(pattern).freeze();
  }
}
