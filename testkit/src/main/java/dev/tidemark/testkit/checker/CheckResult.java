package dev.tidemark.testkit.checker;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What the checker examined and found.
 *
 * @param indeterminateCount attempts without a recorded outcome, whose outcome the reads imply
 * @param skippedReadCount reads that cannot be judged because of an indeterminate deletion
 * @param disconnectionCount the intervals that were checked against P5
 * @param examples the first few violations of each kind
 */
public record CheckResult(
    long transactionCount,
    long readCount,
    long savedCount,
    long notSavedCount,
    long indeterminateCount,
    long finalReadCount,
    long skippedReadCount,
    long disconnectionCount,
    Map<Violation.Kind, Long> violationCounts,
    List<Violation> examples) {

  public boolean isClean() {
    return violationCounts.isEmpty();
  }

  /** Returns the verdict on one line, followed by one line for each example. */
  public String formatVerdict() {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%s in %,d loads and %,d commits (%,d attempts not saved, %,d indeterminate, %,d"
                    + " objects read back)",
                isClean() ? "no violation" : "VIOLATIONS " + violationCounts,
                readCount,
                savedCount,
                notSavedCount,
                indeterminateCount,
                finalReadCount));
    examples.forEach(example -> text.append("\n  ").append(example));
    return text.toString();
  }
}
