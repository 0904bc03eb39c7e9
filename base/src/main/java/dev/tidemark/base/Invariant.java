package dev.tidemark.base;

/** Checks that stay enabled in production. A failed check stops the component that made it. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean condition, String description) {
    if (!condition) {
      throw new IllegalStateException("Broken invariant: " + description);
    }
  }

  /** Checks a relation of two values without allocating; the error message includes both. */
  public static void check(boolean condition, String description, long first, long second) {
    if (!condition) {
      check(false, description + " (" + first + ", " + second + ")");
    }
  }
}
