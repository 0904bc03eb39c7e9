package dev.tidemark.testing;

import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
public final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
    runTest(Objects.requireNonNull(expected), invocation::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void runTest(ExpectedFailure expected, Executable test) throws Throwable {
    if (expected.message().isBlank()) {
      throw new IllegalArgumentException("The message of bug " + expected.bug() + " is blank");
    }
    try {
      test.execute();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause.toString().contains(expected.message())) {
          throw new TestAbortedException("Expected failure: bug " + expected.bug(), failure);
        }
      }
      throw failure;
    }
    if (!expected.race()) {
      throw new AssertionError(
          "The test of bug " + expected.bug() + " passed: remove @ExpectedFailure if it is fixed");
    }
  }
}
