package dev.tidemark.objects;

import dev.tidemark.objects.text.TokenizedText;
import java.util.Iterator;

/**
 * The words of a text, as the keys of a {@linkplain Index#declareMultiValued multi-valued index}. A
 * word is a run of letters and digits with their combining marks; a dictionary divides the runs of
 * scripts without spaces. Its key is {@link #createKey}. Time is linear in the length of the text.
 * Immutable.
 */
public final class Words implements Iterable<String> {
  /** Identifies the rules and the Unicode data. Equal versions give equal keys for every text. */
  public static final String VERSION = TokenizedText.VERSION;

  /** The length of the longest key prefix that finds every word that starts with it. */
  public static final int MAX_PREFIX_CHARS = TokenizedText.MAX_PREFIX_CHARS;

  private final TokenizedText text;

  private Words(TokenizedText text) {
    this.text = text;
  }

  /** Returns the key of each word of {@code text}, in order and with repetitions. */
  public static Words splitText(String text) {
    return new Words(new TokenizedText(text));
  }

  /**
   * Returns the key of one {@code word}, or of the start of one. It does not depend on letter case,
   * normalization form, ligatures or invisible characters. Of a longer key, {@link
   * #MAX_PREFIX_CHARS} characters remain, before {@code #} and a hash of the whole.
   */
  public static String createKey(String word) {
    return TokenizedText.createKey(word);
  }

  @Override
  public Iterator<String> iterator() {
    return text.iterator();
  }
}
