package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.report.StepReport;
import java.util.List;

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
              "  %-8s re-index attempts: %d (limit %d)\n\n"
                  .formatted(
                      attemptCount <= MAX_REINDEX_ATTEMPTS ? "held" : "EXCEEDED",
                      attemptCount,
                      MAX_REINDEX_ATTEMPTS));
    }
    return text.append("Checker: ").append(check.formatVerdict()).toString();
  }
}
