package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  interface Samples {
    @ExpectedFailure(bug = 0, message = "stale value")
    void showBug();

    @ExpectedFailure(bug = 0, message = "stale value", race = true)
    void showRace();
  }

  @Test
  void toleratesOnlyTheDeclaredFailure() {
    Throwable declared = new IllegalStateException("wrapper", new AssertionError("stale value 3"));
    Throwable other = new AssertionError("timeout");
    assertThatThrownBy(() -> runTest("showBug", createFailingTest(declared)))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> runTest("showBug", createFailingTest(other))).isSameAs(other);
    assertThatThrownBy(() -> runTest("showRace", createFailingTest(other))).isSameAs(other);
  }

  @Test
  void toleratesAPassOnlyForARace() {
    assertThatThrownBy(() -> runTest("showBug", () -> {})).hasMessageContaining("bug 0 passed");
    assertThatCode(() -> runTest("showRace", () -> {})).doesNotThrowAnyException();
  }

  private static Executable createFailingTest(Throwable failure) {
    return () -> {
      throw failure;
    };
  }

  private static void runTest(String sampleName, Executable test) throws Throwable {
    ExpectedFailureExtension.runTest(
        Samples.class.getMethod(sampleName).getAnnotation(ExpectedFailure.class), test);
  }
}
