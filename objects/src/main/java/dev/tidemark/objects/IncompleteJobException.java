package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;

/**
 * A call that commits many transactions stopped after some were saved, or may have been. The cause
 * describes only the step that failed. The message tells how to resume.
 */
public final class IncompleteJobException extends TidemarkException {
  private final long savedCount;

  IncompleteJobException(String message, long savedCount, TidemarkException cause) {
    super(message, cause);
    this.savedCount = savedCount;
  }

  /**
   * Returns the number of members that the call is known to have inserted, changed or deleted. A
   * commit with an unknown outcome may have saved more. For {@link ObjectDatabase#migrateTypes} it
   * counts objects and map entries. It is 0 for the build or drop of an index.
   */
  public long getSavedCount() {
    return savedCount;
  }
}
