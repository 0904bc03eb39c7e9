package dev.tidemark.objects;

import dev.tidemark.objects.text.SearchKeys;
import dev.tidemark.objects.text.TokenizedText;
import dev.tidemark.objects.text.TokenizerVersion;
import dev.tidemark.tree.MapQuery;
import java.util.Iterator;
import java.util.List;

/**
 * The words of a text, as the keys of a {@linkplain Index#declareMultiValued multi-valued index}. A
 * word is a run of letters and digits with their combining marks; a dictionary divides the runs of
 * scripts without spaces. Its key is {@link #createKey}. Time is linear in the length of the text.
 * Immutable.
 *
 * <p>An index also has the words of the text's compatibility form, and each Chinese or Japanese
 * character and pair of them. Pass an instance to {@link IndexQuery#withAllKeys} to search those.
 */
public final class Words implements Iterable<String> {
  /** Identifies the rules and the Unicode data. Equal versions give equal keys for every text. */
  public static final String VERSION = TokenizerVersion.CURRENT;

  /** The length of the longest key prefix that finds every word that starts with it. */
  public static final int MAX_PREFIX_CHARS = TokenizedText.MAX_PREFIX_CHARS;

  private final String text;

  private Words(String text) {
    this.text = text;
  }

  /** Returns the key of each word of {@code text}, in order and with repetitions. */
  public static Words splitText(String text) {
    return new Words(text);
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
    return new TokenizedText(text).iterator();
  }

  /** Returns what {@link IndexQuery#withAllKeys} looks up in an index of this {@link #VERSION}. */
  Iterable<String> getQueryKeys() {
    List<String> keys = SearchKeys.listQueryKeys(text);
    return keys.isEmpty() || keys.size() > MapQuery.MAX_TERM_COUNT ? this : keys;
  }
}
