package dev.tidemark.testkit.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts violations and keeps the first few of each kind. Thread-safe. */
final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final Map<Violation.Kind, Long> counts = new EnumMap<>(Violation.Kind.class);
  private final List<Violation> examples = new ArrayList<>();

  @SuppressWarnings("AnnotateFormatMethod")
  void report(Violation.Kind kind, String format, Object... arguments) {
    add(new Violation(kind, String.format(Locale.ROOT, format, arguments)));
  }

  synchronized void add(Violation violation) {
    if (counts.merge(violation.kind(), 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(violation);
    }
  }

  synchronized Map<Violation.Kind, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  synchronized List<Violation> getExamples() {
    return List.copyOf(examples);
  }
}
