package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;

/** A query names an index that, in its snapshot, is not built yet or was dropped. */
public final class IncompleteIndexException extends TidemarkException {
  IncompleteIndexException(String collectionName, String indexName, long snapshotTid) {
    super(
        "The index %s of the collection %s is not complete at transaction %s. Call buildIndex, which also resumes an interrupted build"
            .formatted(indexName, collectionName, snapshotTid));
  }
}
