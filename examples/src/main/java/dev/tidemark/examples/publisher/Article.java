package dev.tidemark.examples.publisher;

import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;

/**
 * A published article.
 *
 * @param revision the number of edits so far
 * @param keywords the body's distinct words at the last re-index, separated by spaces. One string
 *     decodes much faster than a set, and every render decodes it.
 */
public record Article(
    String slug,
    String section,
    String author,
    Instant publishedAt,
    String title,
    String body,
    int revision,
    String keywords) {
  private static final int MAX_WORD_CHARS = 64;

  /** Returns an article that has been neither edited nor re-indexed. */
  public static Article createDraft(
      String slug, String section, String author, Instant publishedAt, String title, String body) {
    return new Article(slug, section, author, publishedAt, title, body, 0, "");
  }

  public Article withText(String newTitle, String newBody) {
    return new Article(
        slug, section, author, publishedAt, newTitle, newBody, revision + 1, keywords);
  }

  public Article withCurrentKeywords() {
    return new Article(
        slug,
        section,
        author,
        publishedAt,
        title,
        body,
        revision,
        String.join(" ", extractWords(body)));
  }

  /** Returns the words under which the word index lists this article. */
  public Set<String> collectIndexedWords() {
    return extractWords(title + " " + keywords);
  }

  /** Returns whether {@link #collectIndexedWords} contains {@code word}. */
  public boolean isIndexedUnder(String word) {
    return (" " + keywords + " ").contains(" " + word + " ") || extractWords(title).contains(word);
  }

  private static Set<String> extractWords(String mixedCaseText) {
    String text = mixedCaseText.toLowerCase(Locale.ROOT);
    Set<String> words = new LinkedHashSet<>();
    int start = 0;
    for (int end = 0; end <= text.length(); end++) {
      if (end == text.length() || !Character.isLetterOrDigit(text.charAt(end))) {
        if (end > start && end - start <= MAX_WORD_CHARS) {
          words.add(text.substring(start, end));
        }
        start = end + 1;
      }
    }
    return words;
  }
}
