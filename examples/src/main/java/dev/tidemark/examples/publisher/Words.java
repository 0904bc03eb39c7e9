package dev.tidemark.examples.publisher;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** The keys of the word index. A change of these rules needs an index with a new name. */
public final class Words {
  private static final int MAX_WORD_CHARS = 64;
  private static final int ESTIMATED_WORD_CHARS = 4;

  private Words() {}

  /** Returns the key of each run of letters and digits in {@code text}, repetitions included. */
  public static List<String> splitText(String text) {
    List<String> words = new ArrayList<>(text.length() / ESTIMATED_WORD_CHARS);
    int start = 0;
    for (int end = 0; end <= text.length(); ) {
      int character = end < text.length() ? text.codePointAt(end) : ' ';
      int next = end + Character.charCount(character);
      if (!Character.isLetterOrDigit(character)) {
        if (end > start) {
          words.add(createKey(text.substring(start, end)));
        }
        start = next;
      }
      end = next;
    }
    return words;
  }

  /** Returns {@code word} in lower case, or its hash if it is too long for an index key. */
  public static String createKey(String word) {
    String key = word.toLowerCase(Locale.ROOT);
    return key.length() <= MAX_WORD_CHARS
        ? key
        : UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString();
  }
}
