package dev.tidemark.benchmark.catalog;

import java.util.List;
import java.util.Locale;

/** The result of checking a catalog, the answers under load and the acknowledged writes. */
public record CatalogVerdict(
    int articleCount, long indexEntryCount, long nodeCount, List<String> violations) {
  public boolean isClean() {
    return violations.isEmpty();
  }

  public String formatVerdict() {
    return isClean()
        ? String.format(
            Locale.ROOT,
            "no violations; %,d tree nodes are sound, %,d index entries agree with %,d articles, and every acknowledged write is present once",
            nodeCount,
            indexEntryCount,
            articleCount)
        : "VIOLATIONS\n  " + String.join("\n  ", violations);
  }
}
