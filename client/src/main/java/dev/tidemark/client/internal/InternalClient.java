package dev.tidemark.client.internal;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Every {@link TidemarkClient} that a builder returns implements this. */
public interface InternalClient extends TidemarkClient {
  static InternalClient fromClient(TidemarkClient client) {
    return (InternalClient) client;
  }

  /**
   * Runs {@code operation} as if inside a {@code run} of {@code transaction}: {@code read} joins
   * it, and {@code run} throws.
   */
  <R extends @Nullable Object> R callInTransaction(Transaction transaction, Supplier<R> operation);
}
