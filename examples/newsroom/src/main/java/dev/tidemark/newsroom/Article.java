package dev.tidemark.newsroom;

import dev.tidemark.objects.Index;
import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.Words;
import java.time.Instant;

/** Its three lists have one sort order, so that a query can intersect them. */
@StoredType(name = "newsroom.Article")
public record Article(
    String slug, String section, String author, Instant publishedAt, String title, String body) {
  /** What a list shows. The indexes hold it, so a list loads no article. */
  @StoredType(name = "newsroom.Teaser")
  public record Teaser(String slug, String title) {}

  static final Index<Article, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Article.class, String.class, Article::slug);
  static final Index<Article, String, Teaser> BY_SECTION =
      Index.declareNonUnique("bySection", Article.class, String.class, Article::section)
          .orderedBy(Instant.class, Article::publishedAt)
          .including(Teaser.class, article -> new Teaser(article.slug(), article.title()))
          .counted();
  static final Index<Article, String, Void> BY_AUTHOR =
      Index.declareNonUnique("byAuthor", Article.class, String.class, Article::author)
          .orderedBy(Instant.class, Article::publishedAt);
  static final Index<Article, String, Void> BY_WORD =
      Index.declareMultiValued(
              "byWord", Article.class, String.class, article -> Words.splitText(article.body()))
          .orderedBy(Instant.class, Article::publishedAt);

  Article withTitle(String newTitle) {
    return new Article(slug, section, author, publishedAt, newTitle, body);
  }
}
