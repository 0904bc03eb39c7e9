package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.server.command.Table;
import dev.tidemark.testkit.checker.CheckResult;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The result of a scenario.
 *
 * @param violations wrong answers that the scenario's own checks found
 * @param check the check of the {@code vandel} histories, or null for another workload
 */
record ScenarioReport(List<Figure> figures, List<String> violations, @Nullable CheckResult check) {
  /** A measured value. {@code target} and {@code met} are null if it has no target. */
  record Figure(String name, double value, @Nullable String target, @Nullable Boolean met) {}

  /** Collects figures and violations. Thread-safe. */
  static final class Builder {
    private final List<Figure> figures = new CopyOnWriteArrayList<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();

    void addFigure(String name, double value) {
      figures.add(new Figure(name, value, null, null));
    }

    void addAtMost(String name, double value, double maximum) {
      figures.add(new Figure(name, value, "at most " + formatNumber(maximum), value <= maximum));
    }

    void addAtLeast(String name, double value, double minimum) {
      figures.add(new Figure(name, value, "at least " + formatNumber(minimum), value >= minimum));
    }

    /** Adds each limit of the workload, and the steal time, which can invalidate them. */
    void addLimits(String periodName, StepReport step) {
      step.limits()
          .forEach(
              limit ->
                  addAtMost(periodName + ": " + limit.name(), limit.measured(), limit.maximum()));
      addFigure(periodName + ": steal time, cores", step.stealCores());
    }

    void checkAnswer(boolean correct, String violation) {
      if (!correct) {
        violations.add(violation);
      }
    }

    ScenarioReport build(@Nullable CheckResult check) {
      return new ScenarioReport(List.copyOf(figures), List.copyOf(violations), check);
    }
  }

  boolean hasViolation() {
    return !violations.isEmpty() || (check != null && !check.isClean());
  }

  String formatText() {
    Table table = new Table("Figure", "Measured", "Target", "");
    for (Figure figure : figures) {
      String verdict = figure.met() == null ? "" : figure.met() ? "met" : "MISSED";
      table.addRow(figure.name(), formatNumber(figure.value()), figure.target(), verdict);
    }
    StringBuilder text = new StringBuilder(table.toString());
    if (check != null) {
      text.append("\nChecker: ").append(check.formatVerdict());
    }
    violations.forEach(violation -> text.append("\nVIOLATION: ").append(violation));
    return text.toString();
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, value == Math.rint(value) ? "%,.0f" : "%,.2f", value);
  }
}
