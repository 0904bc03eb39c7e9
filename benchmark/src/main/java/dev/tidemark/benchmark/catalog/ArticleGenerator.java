package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.workload.Ranking;
import dev.tidemark.examples.publisher.Article;
import java.time.Instant;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates articles whose words, sections and authors follow Zipf laws. Thread-safe. */
final class ArticleGenerator {
  private static final int VOCABULARY_SIZE = 50_000;
  private static final int SECTION_COUNT = 40;
  private static final int AUTHOR_COUNT = 1000;
  private static final int TITLE_WORD_COUNT = 8;

  /** Replacing a body of this length changes about 300 entries of the word index. */
  private static final int BODY_WORD_COUNT = 165;

  private static final Instant ARCHIVE_START = Instant.parse("2000-01-01T00:00:00Z");

  private final Ranking words;
  private final Ranking sections;
  private final Ranking authors;

  ArticleGenerator(RandomGenerator seeds) {
    words = new Ranking(VOCABULARY_SIZE, 0.8, seeds);
    sections = new Ranking(SECTION_COUNT, 0.6, seeds);
    authors = new Ranking(AUTHOR_COUNT, 0.6, seeds);
  }

  static String getArchivedSlug(int index) {
    return "archive-" + index;
  }

  Article createArchivedArticle(int index, RandomGenerator random) {
    return createArticle(getArchivedSlug(index), ARCHIVE_START.plusSeconds(index), random)
        .withCurrentKeywords();
  }

  Article createArticle(String slug, Instant publishedAt, RandomGenerator random) {
    return Article.createDraft(
        slug,
        "section-" + sections.sampleIndex(random),
        "author-" + authors.sampleIndex(random),
        publishedAt,
        createText(TITLE_WORD_COUNT, random),
        createBody(random));
  }

  String createBody(RandomGenerator random) {
    return createText(BODY_WORD_COUNT, random);
  }

  String createWord(RandomGenerator random) {
    return "w" + Integer.toString(words.sampleIndex(random), Character.MAX_RADIX);
  }

  private String createText(int wordCount, RandomGenerator random) {
    return Stream.generate(() -> createWord(random))
        .limit(wordCount)
        .collect(Collectors.joining(" "));
  }
}
