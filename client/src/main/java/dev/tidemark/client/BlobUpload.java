package dev.tidemark.client;

import java.io.OutputStream;

/**
 * The bytes of a blob on their way to the servers. They are saved with {@link Priority#BATCH} while
 * they are written, outside any transaction, and become a blob with the commit of {@link
 * Transaction#createBlob}. One thread uses it at a time. It holds about 10 MiB of heap while it
 * writes.
 *
 * <p>The servers reclaim an upload that saves nothing for {@code history.max_snapshot_age}, so
 * commit it within that time.
 */
public interface BlobUpload extends AutoCloseable {
  /**
   * Returns the stream that takes the blob's bytes. Closing it waits until all of them are saved.
   * Its calls throw a {@link TidemarkException} if the upload has expired, or if nothing could be
   * saved for {@code retryTimeout}; the upload is then unusable.
   */
  OutputStream getOutputStream();

  /** Returns the number of bytes written so far. */
  long getSizeBytes();

  /** Discards the bytes, unless a saved or still open transaction has created a blob from them. */
  @Override
  void close();
}
