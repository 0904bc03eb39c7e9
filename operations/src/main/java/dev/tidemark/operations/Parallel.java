package dev.tidemark.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Runs the steps of a data command side by side. */
public final class Parallel {
  /** A step that may do I/O. */
  public interface Step<T, R> {
    R apply(T input) throws IOException;
  }

  private Parallel() {}

  /** Maps lazily and in order, with at most {@code concurrency} steps running or buffered. */
  public static <T, R> Stream<R> map(Stream<T> inputs, int concurrency, Step<T, R> step) {
    return inputs.gather(
        Gatherers.mapConcurrent(
            concurrency,
            input -> {
              try {
                return step.apply(input);
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            }));
  }
}
