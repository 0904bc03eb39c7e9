package dev.tidemark.storage;

/**
 * The space of a store that holds no current version, divided at a horizon.
 *
 * @param releasedBytes the files that the horizon has passed, but that still take disk space: they
 *     wait for a checkpoint, a store copy, an export or their deletion
 * @param retainedBytes an estimate of the space that only a higher horizon releases
 */
public record StoreSpace(long releasedBytes, long retainedBytes) {
  public static final StoreSpace NONE = new StoreSpace(0, 0);

  public StoreSpace addSpace(StoreSpace other) {
    return new StoreSpace(releasedBytes + other.releasedBytes, retainedBytes + other.retainedBytes);
  }
}
