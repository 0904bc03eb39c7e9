package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;

/**
 * A write would give a member the key that another has in a unique index. The write had no effect,
 * and its transaction stays usable.
 */
public final class UniqueViolationException extends TidemarkException {
  private final String indexName;
  private final long existingOid;

  UniqueViolationException(
      String collectionName, String indexName, Object key, long existingOid, long refusedOid) {
    super(
        "The unique index %s of the collection %s already has the key %s, for object %s, so object %s cannot have it"
            .formatted(indexName, collectionName, key, existingOid, refusedOid));
    this.indexName = indexName;
    this.existingOid = existingOid;
  }

  public String getIndexName() {
    return indexName;
  }

  /** Returns the member that has the key. */
  public Ref<?> getExistingMember() {
    return new Ref<>(existingOid);
  }
}
