package dev.tidemark.server;

/**
 * The size of the data directory's filesystem.
 *
 * @param nodeCopyBytes the used bytes that count as part of {@code storage.min_free_space}
 */
public record DiskSpace(long freeBytes, long totalBytes, long nodeCopyBytes) {
  public DiskSpace(long freeBytes, long totalBytes) {
    this(freeBytes, totalBytes, 0);
  }

  /** Returns the bytes above {@code minFreeBytes}; negative if the disk is below that limit. */
  public long getAvailableBytes(long minFreeBytes) {
    return freeBytes + nodeCopyBytes - minFreeBytes;
  }
}
