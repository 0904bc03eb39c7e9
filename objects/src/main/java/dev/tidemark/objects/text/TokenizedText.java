package dev.tidemark.objects.text;

import dev.tidemark.objects.codec.KeyWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The implementation of {@code Words}, with the fast paths of index maintenance. Immutable. */
public final class TokenizedText implements Iterable<String> {
  public static final int MAX_PREFIX_CHARS = 64;

  private static final int HASH_BYTES = 16;

  /** The encoded size of the longest key: three bytes for each character, the hash, two marks. */
  public static final int MAX_KEY_BYTES = 3 * (MAX_PREFIX_CHARS + 1) + 2 * HASH_BYTES + 2;

  private static final int ESTIMATED_WORD_CHARS = 6;
  private static final int ASCII_END = 0x80;
  private static final int LOWER_CASE_BIT = 0x20;
  private static final int NON_ASCII = ASCII_END | LOWER_CASE_BIT;

  /** Each search may read the whole text, so more keys are compared with each word instead. */
  private static final int MAX_SEARCHED_KEYS = 32;

  /** The lower case of each ASCII letter and digit, and 0 for a separator. */
  private static final byte[] ASCII_KEYS = createAsciiKeys();

  private final String text;

  /** Whether its keys include the {@link SearchKeys}, after those of the words. */
  private final boolean hasSearchKeys;

  public TokenizedText(String text) {
    this(text, false);
  }

  public TokenizedText(String text, boolean hasSearchKeys) {
    this.text = text;
    this.hasSearchKeys = hasSearchKeys;
  }

  /** Returns the folded form of {@code word}, or its prefix and its hash if that is long. */
  public static String createKey(String word) {
    String key = isAscii(word) ? word.toLowerCase(Locale.ROOT) : UnicodeWords.foldWord(word);
    if (key.length() <= MAX_PREFIX_CHARS) {
      return key;
    }
    int prefixEnd = key.offsetByCodePoints(MAX_PREFIX_CHARS - 1, 1);
    return key.substring(0, prefixEnd) + "#" + hashKey(key);
  }

  @Override
  public Iterator<String> iterator() {
    List<String> keys = new ArrayList<>();
    for (int offset = 0; offset < text.length(); ) {
      offset = splitRun(offset, keys::add);
    }
    visitSearchKeys(0, text.length(), keys::add);
    return keys.iterator();
  }

  static boolean isAsciiSeparator(char unit) {
    return unit < ASCII_END && ASCII_KEYS[unit] == 0;
  }

  /** See {@link TextDifference#compute}. */
  public @Nullable TextDifference computeDifference(TokenizedText current) {
    return TextDifference.compute(text, current.text, hasSearchKeys);
  }

  /**
   * Removes from {@code keys} those of the words within {@code bounds}, which has the start and the
   * end of parts that divide no word.
   */
  void removeOccurringKeys(Set<String> keys, IntList bounds) {
    // String.indexOf is vectorized, and so far faster than a loop that finds each word.
    String folded = keys.isEmpty() || keys.size() > MAX_SEARCHED_KEYS ? null : foldAscii();
    for (int index = 0; index < bounds.size() && !keys.isEmpty(); index += 2) {
      int start = bounds.getInt(index);
      int end = bounds.getInt(index + 1);
      if (folded == null) {
        removeKeysOfPart(keys, start, end);
        continue;
      }
      removeKeysOfNonAsciiWords(keys, folded, start, end);
      for (String key : keys.toArray(String[]::new)) {
        removeKeyOfAsciiWord(keys, key, folded, start, end);
      }
    }
  }

  /** Returns the text with ASCII letters in lower case, and {@link #NON_ASCII} for other units. */
  private String foldAscii() {
    byte[] folded = new byte[text.length()];
    for (int index = 0; index < folded.length; index++) {
      folded[index] = (byte) (Math.min(text.charAt(index), ASCII_END) | LOWER_CASE_BIT);
    }
    return new String(folded, StandardCharsets.ISO_8859_1);
  }

  private void removeKeysOfNonAsciiWords(Set<String> keys, String folded, int start, int end) {
    for (int offset = start; (offset = folded.indexOf(NON_ASCII, offset, end)) >= 0; ) {
      int wordStart = findPartStart(offset, start);
      offset = findPartEnd(offset, end);
      removeKeysOfPart(keys, wordStart, offset);
    }
  }

  private void removeKeyOfAsciiWord(
      Set<String> keys, String key, String folded, int start, int end) {
    boolean isLong = key.length() > MAX_PREFIX_CHARS;
    String prefix = isLong ? key.substring(0, MAX_PREFIX_CHARS) : key;
    for (int offset = start;
        offset < end && (offset = folded.indexOf(prefix, offset, end)) >= 0;
        offset++) {
      int prefixEnd = offset + prefix.length();
      if ((offset == start || isAsciiSeparator(text.charAt(offset - 1)))
          && (isLong || prefixEnd == end || isAsciiSeparator(text.charAt(prefixEnd)))) {
        var _ = splitRun(offset, keys::remove);
        if (!keys.contains(key)) {
          return;
        }
      }
    }
  }

  private void removeKeysOfPart(Set<String> keys, int start, int end) {
    for (int offset = start; offset < end; ) {
      offset = splitRun(offset, keys::remove);
    }
    visitSearchKeys(start, end, keys::remove);
  }

  /** Visits the search keys of {@code [start, end)}, which divides no word. ASCII has none. */
  private void visitSearchKeys(int start, int end, Consumer<String> keyConsumer) {
    for (int offset = start; hasSearchKeys && offset < end; offset++) {
      if (text.charAt(offset) >= ASCII_END) {
        int partStart = findPartStart(offset, start);
        offset = findPartEnd(offset, end);
        SearchKeys.visitKeys(text.substring(partStart, offset), keyConsumer);
      }
    }
  }

  /** Returns the offset after the last ASCII separator before {@code offset}, or {@code start}. */
  private int findPartStart(int offset, int start) {
    while (offset > start && !isAsciiSeparator(text.charAt(offset - 1))) {
      offset--;
    }
    return offset;
  }

  /** Returns the offset of the first ASCII separator from {@code offset} on, or {@code end}. */
  private int findPartEnd(int offset, int end) {
    while (offset < end && !isAsciiSeparator(text.charAt(offset))) {
      offset++;
    }
    return offset;
  }

  public int estimateCount() {
    return text.length() / ESTIMATED_WORD_CHARS;
  }

  /**
   * Writes the same keys as {@link #iterator} gives, and runs {@code afterKey} after each. A short
   * ASCII word needs no string.
   */
  public void writeKeys(KeyWriter output, Runnable afterKey) {
    Consumer<String> keyWriter =
        key -> {
          output.writeString(key);
          afterKey.run();
        };
    int length = text.length();
    for (int start = 0; start < length; ) {
      byte[] bytes = output.reserveBytes(MAX_PREFIX_CHARS + 1);
      int size = output.getSize();
      int end = start;
      for (int limit = Math.min(length, start + MAX_PREFIX_CHARS); end < limit; end++) {
        char unit = text.charAt(end);
        if (unit >= ASCII_END || ASCII_KEYS[unit] == 0) {
          break;
        }
        bytes[size++] = ASCII_KEYS[unit];
      }
      if (end < length && continuesRun(text.codePointAt(end))) {
        start = splitRun(start, keyWriter);
        continue;
      }
      if (end > start) {
        bytes[size] = 0;
        output.setSize(size + 1);
        afterKey.run();
      }
      start = end < length ? end + Character.charCount(text.codePointAt(end)) : end;
    }
    visitSearchKeys(0, length, keyWriter);
  }

  /**
   * Passes the keys of the run at {@code start} to {@code keyConsumer}. Returns the offset after
   * that run, or after the code point at {@code start} if it starts none.
   */
  private int splitRun(int start, Consumer<String> keyConsumer) {
    int first = text.codePointAt(start);
    int end = start + Character.charCount(first);
    if (first < ASCII_END ? ASCII_KEYS[first] == 0 : !UnicodeWords.startsRun(first)) {
      return end;
    }
    while (end < text.length() && continuesRun(text.codePointAt(end))) {
      end += Character.charCount(text.codePointAt(end));
    }
    String run = text.substring(start, end);
    if (isAscii(run)) {
      keyConsumer.accept(createKey(run));
    } else {
      UnicodeWords.splitRun(run, word -> keyConsumer.accept(createKey(word)));
    }
    return end;
  }

  private static boolean continuesRun(int codePoint) {
    return codePoint < ASCII_END
        ? ASCII_KEYS[codePoint] != 0
        : UnicodeWords.continuesRun(codePoint);
  }

  private static boolean isAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= ASCII_END) {
        return false;
      }
    }
    return true;
  }

  private static String hashKey(String key) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(key.getBytes(StandardCharsets.UTF_8));
      return HexFormat.of().formatHex(hash, 0, HASH_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform must provide SHA-256", e);
    }
  }

  private static byte[] createAsciiKeys() {
    byte[] keys = new byte[ASCII_END];
    for (int unit = 0; unit < keys.length; unit++) {
      keys[unit] = (byte) (Character.isLetterOrDigit(unit) ? Character.toLowerCase(unit) : 0);
    }
    return keys;
  }
}
