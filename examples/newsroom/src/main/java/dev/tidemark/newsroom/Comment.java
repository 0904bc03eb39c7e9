package dev.tidemark.newsroom;

import dev.tidemark.objects.Index;
import dev.tidemark.objects.StoredType;
import java.time.Instant;

/** A reader's comment on the article with {@code slug}. */
@StoredType(name = "newsroom.Comment")
public record Comment(String slug, Instant postedAt, String text) {
  static final Index<Comment, String, Void> BY_ARTICLE =
      Index.declareNonUnique("byArticle", Comment.class, String.class, Comment::slug)
          .orderedBy(Instant.class, Comment::postedAt);
}
