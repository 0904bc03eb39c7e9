package dev.tidemark.objects;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * The words of a text, as the keys of a {@linkplain Index#declareMultiValued multi-valued index}. A
 * word is a run of letters, digits and combining marks other than enclosing ones, and its key is
 * {@link #createKey}. An index whose function returns this class encodes the keys without a string
 * for each. Immutable.
 *
 * <p>Stored indexes depend on these rules, so they never change. An enclosing mark ends a word.
 */
public final class Words implements Iterable<String> {
  private static final int MAX_WORD_CHARS = 64;
  private static final int ESTIMATED_WORD_CHARS = 6;
  private static final int ASCII_END = 0x80;

  /** The lower case of each ASCII letter and digit, and 0 for a separator. */
  private static final byte[] ASCII_KEYS = createAsciiKeys();

  private final String text;

  private Words(String text) {
    this.text = text;
  }

  /** Returns the key of each word of {@code text}, in order and with repetitions. */
  public static Words splitText(String text) {
    return new Words(text);
  }

  /**
   * Returns the key under which to look up {@code word}: its lower case, or a hash of that if it
   * has more than 64 characters. So a very long word can be found, but not by a prefix.
   */
  public static String createKey(String word) {
    String key = word.toLowerCase(Locale.ROOT);
    return key.length() <= MAX_WORD_CHARS
        ? key
        : "#" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public Iterator<String> iterator() {
    List<String> keys = new ArrayList<>();
    for (int start = 0; start < text.length(); ) {
      int end = findWordEnd(start);
      if (end > start) {
        keys.add(createKey(text.substring(start, end)));
      }
      start = skipSeparator(end);
    }
    return keys.iterator();
  }

  int estimateCount() {
    return text.length() / ESTIMATED_WORD_CHARS;
  }

  /** Writes the same keys as {@link #iterator} gives, and runs {@code afterKey} after each. */
  void writeKeys(KeyWriter output, Runnable afterKey) {
    int length = text.length();
    for (int start = 0; start < length; ) {
      byte[] bytes = output.reserveBytes(MAX_WORD_CHARS + 1);
      int size = output.getSize();
      int end = start;
      for (int limit = Math.min(length, start + MAX_WORD_CHARS); end < limit; end++) {
        char unit = text.charAt(end);
        if (unit >= ASCII_END || ASCII_KEYS[unit] == 0) {
          break;
        }
        bytes[size++] = ASCII_KEYS[unit];
      }
      if (end < length && isWordCharacter(text.codePointAt(end))) {
        end = findWordEnd(end);
        output.writeString(createKey(text.substring(start, end)));
        afterKey.run();
      } else if (end > start) {
        bytes[size] = 0;
        output.setSize(size + 1);
        afterKey.run();
      }
      start = skipSeparator(end);
    }
  }

  private int findWordEnd(int start) {
    int end = start;
    while (end < text.length() && isWordCharacter(text.codePointAt(end))) {
      end += Character.charCount(text.codePointAt(end));
    }
    return end;
  }

  private int skipSeparator(int offset) {
    return offset < text.length() ? offset + Character.charCount(text.codePointAt(offset)) : offset;
  }

  private static boolean isWordCharacter(int codePoint) {
    if (codePoint < ASCII_END) {
      return ASCII_KEYS[codePoint] != 0;
    }
    int type = Character.getType(codePoint);
    return Character.isLetterOrDigit(codePoint)
        || type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK;
  }

  private static byte[] createAsciiKeys() {
    byte[] keys = new byte[ASCII_END];
    for (int unit = 0; unit < keys.length; unit++) {
      keys[unit] = (byte) (Character.isLetterOrDigit(unit) ? Character.toLowerCase(unit) : 0);
    }
    return keys;
  }
}
