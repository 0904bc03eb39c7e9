package dev.tidemark.examples.publisher;

import dev.tidemark.objects.Ref;
import java.time.Instant;

/**
 * A published article.
 *
 * @param revision the number of edits so far
 */
public record Article(
    String slug,
    String section,
    Ref<Author> author,
    Instant publishedAt,
    String title,
    String body,
    int revision) {
  /** Returns the next revision. */
  public Article withBody(String newBody) {
    return new Article(slug, section, author, publishedAt, title, newBody, revision + 1);
  }
}
