package dev.tidemark.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior and fails because of an open bug. The test runs,
 * and counts as skipped if it fails with {@link #message}. Any other failure fails the build. So
 * does a pass, unless the bug is a {@link #race}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's number in the README's known issues. */
  int bug();

  /**
   * Text that only this bug's failure or its causes contain, such as an assertion's description.
   */
  String message();

  /** Whether the bug depends on timing, so that the test sometimes passes. */
  boolean race() default false;
}
