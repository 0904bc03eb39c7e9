package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;

/**
 * A query or a write needs an index that, in its snapshot, is not built yet, was dropped, or must
 * be {@linkplain IndexedCollection#rebuildIndexes rebuilt}. The operation had no effect.
 */
public final class IncompleteIndexException extends TidemarkException {
  IncompleteIndexException(String message) {
    super(message);
  }
}
