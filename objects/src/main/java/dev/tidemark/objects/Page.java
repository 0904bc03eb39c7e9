package dev.tidemark.objects;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive results of an {@link IndexQuery}. It is immutable, and belongs to no transaction. */
public final class Page<E> {
  private final List<E> items;
  private final @Nullable String nextToken;

  Page(List<E> items, @Nullable String nextToken) {
    this.items = items;
    this.nextToken = nextToken;
  }

  public List<E> getItems() {
    return items;
  }

  /** Returns whether the snapshot had further results. */
  public boolean hasNextPage() {
    return nextToken != null;
  }

  /**
   * Returns what {@link IndexQuery#after(String)} takes for the next page, or null if this is the
   * last. It has only letters, digits, {@code -} and {@code _}, and never expires. It is not
   * encrypted: it reveals the last result's key or sort value, and its OID.
   */
  public @Nullable String getNextToken() {
    return nextToken;
  }

  @Override
  public String toString() {
    return "Page[items=%s, nextToken=%s]".formatted(items, nextToken);
  }
}
