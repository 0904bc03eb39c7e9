package dev.tidemark.objects;

import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the elements of an application's stream to an action, on the calling thread. The stream's
 * iterator would buffer all that a {@code flatMap} makes of one element, so the action runs inside
 * the stream's own frames. Those frames can neither suppress nor retry a failure of the action.
 */
final class StreamReader<T> {
  /** It is an {@code Error} so that it passes {@code catch (Exception e)}, and nothing retries. */
  private static final class StreamAbortedError extends Error {
    private static final long serialVersionUID = 1;

    StreamAbortedError() {
      super("The call that reads this stream has failed, and will throw the cause");
    }
  }

  private final Consumer<? super T> action;
  private @Nullable Throwable actionFailure;

  private StreamReader(Consumer<? super T> action) {
    this.action = action;
  }

  /** Throws the first failure of {@code action}, and does not call it after that. */
  static <T> void readElements(Stream<? extends T> elements, Consumer<? super T> action) {
    StreamReader<T> reader = new StreamReader<>(action);
    try {
      elements.sequential().forEachOrdered(reader::acceptElement);
    } finally {
      // It replaces the StreamAbortedError, or whatever the stream has made of that.
      reader.checkFailure();
    }
  }

  private void acceptElement(T element) {
    if (actionFailure == null) {
      try {
        action.accept(element);
        return;
      } catch (Throwable failure) {
        actionFailure = failure;
      }
    }
    throw new StreamAbortedError();
  }

  @SuppressWarnings("unchecked")
  private <E extends Throwable> void checkFailure() throws E {
    if (actionFailure != null) {
      throw (E) actionFailure;
    }
  }
}
