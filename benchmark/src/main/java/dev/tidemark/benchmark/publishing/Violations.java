package dev.tidemark.benchmark.publishing;

import java.util.ArrayList;
import java.util.List;

/** Counts violations, and keeps the descriptions of the first. Thread-safe. */
final class Violations {
  private static final int MAX_DESCRIPTIONS = 20;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  synchronized void addViolation(String description) {
    if (++count <= MAX_DESCRIPTIONS) {
      descriptions.add(description);
    }
  }

  synchronized long getCount() {
    return count;
  }

  synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
