package dev.tidemark.base;

/**
 * Runs static initializers at a program's start instead of at their first use. The JVM never
 * repeats one that an {@link OutOfMemoryError} has interrupted. Thread-safe.
 */
public final class ClassInitializer {
  private ClassInitializer() {}

  /** Initializes the class {@code prefix + line} for each line, in the loader of {@code user}. */
  public static void initializeClasses(Class<?> user, String prefix, String classNames) {
    for (String className : classNames.lines().toList()) {
      try {
        Class.forName(prefix + className, /* initialize= */ true, user.getClassLoader());
      } catch (ClassNotFoundException _) {
        // A minimized jar, or another version of a library, lacks the class.
      }
    }
  }
}
