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
    return new BenchmarkReport(
        steps, check, check == null || check.isClean() ? computeScore(steps) : 0);
  }

  /** Returns the highest scale within all limits, or 0 if there is none. */
  public static double computeScore(List<StepReport> steps) {
    return steps.stream()
        .filter(StepReport::withinLimits)
        .mapToDouble(StepReport::scale)
        .max()
        .orElse(0);
  }

  public boolean hasViolation() {
    return check != null && !check.isClean();
  }

  public String formatText() {
    return formatText(steps, check == null ? "not run" : check.formatVerdict(), score);
  }

  public static String formatText(List<StepReport> steps, String verdict, double score) {
    StringBuilder text = new StringBuilder();
    steps.forEach(
        step -> text.append(step.formatFigures()).append(step.formatLimits()).append('\n'));
    text.append("Checker: ").append(verdict);
    if (!steps.isEmpty()) {
      text.append("\nHighest scale within all limits: ")
          .append(score > 0 ? Double.toString(score) : "none");
    }
    return text.toString();
  }
}
