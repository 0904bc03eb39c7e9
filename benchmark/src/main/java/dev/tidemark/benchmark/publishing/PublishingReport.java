package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.report.BenchmarkReport;
import dev.tidemark.benchmark.report.StepReport;
import java.util.List;

/**
 * The result of the {@code publishing} benchmark.
 *
 * @param score the highest scale within all limits, or 0 if there is none or an answer was wrong
 */
public record PublishingReport(List<StepReport> steps, PublishingVerdict check, double score) {
  static PublishingReport of(List<StepReport> steps, PublishingVerdict check) {
    return new PublishingReport(
        steps, check, check.isClean() ? BenchmarkReport.computeScore(steps) : 0);
  }

  public String formatText() {
    return BenchmarkReport.formatText(steps, check.formatVerdict(), score);
  }
}
