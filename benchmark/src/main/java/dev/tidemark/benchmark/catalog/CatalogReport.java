package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.report.StepReport;
import java.util.List;
import java.util.Locale;

/** The figures of each multiple of the {@code catalog} workload, and the verdict on all. */
public record CatalogReport(List<StepReport> steps, CatalogVerdict check) {
  public static final int MAX_REINDEX_ATTEMPTS = 5;

  public String formatText() {
    StringBuilder text = new StringBuilder();
    for (StepReport step : steps) {
      long attemptCount = (long) step.reindexAttempts().max();
      text.append(step.formatFigures())
          .append(step.formatLimits())
          .append(
              String.format(
                  Locale.ROOT,
                  "  %-8s re-index attempts: %d (limit %d)\n\n",
                  attemptCount <= MAX_REINDEX_ATTEMPTS ? "held" : "EXCEEDED",
                  attemptCount,
                  MAX_REINDEX_ATTEMPTS));
    }
    return text.append("Checker: ").append(check.formatVerdict()).toString();
  }
}
