package dev.tidemark.benchmark.report;

import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.testkit.checker.CheckResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark.
 *
 * @param check the checker's result, or null if the histories were not checked
 * @param score the highest scale within all limits, or 0 if there is none or a promise was broken
 */
public record BenchmarkReport(List<StepReport> steps, @Nullable CheckResult check, double score) {
  public static BenchmarkReport of(List<Measurement> measurements, @Nullable CheckResult check) {
    List<StepReport> steps = measurements.stream().map(StepReport::of).toList();
    double score =
        steps.stream()
            .filter(StepReport::withinLimits)
            .mapToDouble(StepReport::scale)
            .max()
            .orElse(0);
    return new BenchmarkReport(steps, check, check == null || check.isClean() ? score : 0);
  }

  public boolean hasViolation() {
    return check != null && !check.isClean();
  }

  public String formatText() {
    StringBuilder text = new StringBuilder();
    steps.forEach(
        step -> text.append(step.formatFigures()).append(step.formatLimits()).append('\n'));
    text.append("Checker: ").append(check == null ? "not run" : check.formatVerdict());
    if (!steps.isEmpty()) {
      text.append("\nHighest scale within all limits: ")
          .append(score > 0 ? Double.toString(score) : "none");
    }
    return text.toString();
  }
}
