package dev.tidemark.benchmark.publishing;

import java.util.List;
import java.util.Locale;

/**
 * The result of checking a run of the {@code publishing} workload.
 *
 * @param snapshotCheckCount articles whose index entries were checked while the load ran
 * @param violations the descriptions of the first violations
 */
public record PublishingVerdict(
    long answerCount,
    long snapshotCheckCount,
    long articleCount,
    long indexEntryCount,
    long violationCount,
    List<String> violations) {
  public boolean isClean() {
    return violationCount == 0;
  }

  public String formatVerdict() {
    return isClean()
        ? String.format(
            Locale.ROOT,
            "no violations in %,d answers, %,d concurrent index checks, and %,d articles with %,d index entries",
            answerCount,
            snapshotCheckCount,
            articleCount,
            indexEntryCount)
        : violationCount + " VIOLATIONS\n  " + String.join("\n  ", violations);
  }
}
