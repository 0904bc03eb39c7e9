package dev.tidemark.benchmark.catalog;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.examples.publisher.Article;
import dev.tidemark.protocol.CommitId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * What the clients were told, to compare with the final catalog: each saved write of a slug counts
 * once, and nothing else counts. Thread-safe.
 */
final class CatalogOutcomes {
  private static final int MAX_VIOLATIONS = 20;

  private record UnknownOutcome(String slug, CommitId commitId) {}

  /** The publication and the edits of each article. */
  private final Map<String, Integer> savedWriteCounts = new ConcurrentHashMap<>();

  private final Queue<UnknownOutcome> unknownOutcomes = new ConcurrentLinkedQueue<>();
  private final List<String> violations = new ArrayList<>();

  void recordSaved(String slug) {
    savedWriteCounts.merge(slug, 1, Integer::sum);
  }

  void recordUnknown(String slug, CommitId commitId) {
    unknownOutcomes.add(new UnknownOutcome(slug, commitId));
  }

  synchronized void recordViolation(String description) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(description);
    }
  }

  void resolveOutcomes(TidemarkClient client) {
    for (UnknownOutcome unknown; (unknown = unknownOutcomes.poll()) != null; ) {
      if (client.resolveCommit(unknown.commitId()).isPresent()) {
        recordSaved(unknown.slug());
      }
    }
  }

  void compareWithArticles(List<Article> articles) {
    Map<String, Integer> remaining = new HashMap<>(savedWriteCounts);
    for (Article article : articles) {
      int savedCount = Objects.requireNonNullElse(remaining.remove(article.slug()), 0);
      if (article.revision() + 1 != savedCount) {
        recordViolation(
            "%s holds %s writes, but %s were acknowledged"
                .formatted(article.slug(), article.revision() + 1, savedCount));
      }
    }
    remaining.keySet().forEach(slug -> recordViolation(slug + " was acknowledged, but is absent"));
  }

  synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }
}
