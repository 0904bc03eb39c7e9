package dev.tidemark.client.internal;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Names the application code for which the calling thread runs a transaction. */
public final class TransactionCaller {
  private static final List<String> LIBRARY_PREFIXES =
      List.of(
          "dev.tidemark.base.",
          "dev.tidemark.client.",
          "dev.tidemark.objects.",
          "dev.tidemark.spring.",
          "org.springframework.",
          "java.",
          "jdk.");

  private static final ScopedValue<String> DECLARED_CALLER = ScopedValue.newInstance();

  private TransactionCaller() {}

  /**
   * Runs {@code operation} on behalf of {@code caller}, for a layer whose stack does not show it: a
   * proxy, or a worker thread.
   */
  public static <R extends @Nullable Object> R callAs(String caller, Supplier<R> operation) {
    return ScopedValue.where(DECLARED_CALLER, caller).call(operation::get);
  }

  /** Returns the innermost application frame, or the caller of a nearer {@link #callAs}. */
  public static String findCaller() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !isCallAsFrame(frame))
                    .filter(frame -> !isLibraryClass(frame.getClassName()))
                    .findFirst())
        .map(Object::toString)
        .orElse(DECLARED_CALLER.orElse("an unknown caller"));
  }

  private static boolean isCallAsFrame(StackWalker.StackFrame frame) {
    return frame.getClassName().equals(TransactionCaller.class.getName())
        && frame.getMethodName().equals("callAs");
  }

  private static boolean isLibraryClass(String name) {
    return LIBRARY_PREFIXES.stream().anyMatch(name::startsWith);
  }
}
