package dev.tidemark.server.commit.spool;

import dev.tidemark.base.Invariant;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bytes in the {@link Spool}, which are written, then sealed, and then read. The allocating caller
 * holds the first reference, and the last {@link #release} frees them. Thread-safe.
 */
public abstract sealed class SpoolBuffer permits HeapBuffer, FileBuffer {
  final Spool spool;
  final long ownerId;
  final int sizeBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SpoolBuffer(Spool spool, long ownerId, int sizeBytes) {
    this.spool = spool;
    this.ownerId = ownerId;
    this.sizeBytes = sizeBytes;
  }

  /** Returns whether its writes, its sealing and its reads may wait for the disk. */
  public abstract boolean isOnDisk();

  public abstract void writeBytes(int offset, byte[] bytes) throws SpoolException;

  /** Ends the writes. */
  public abstract void seal() throws SpoolException;

  /** Returns a view of a sealed buffer, which is valid while the caller holds a reference. */
  public abstract ByteBuffer viewBytes();

  /** Counts it, until it is freed, among those that wait for locks or for a client. */
  public abstract void markWaiting() throws SpoolException;

  /** Adds a reference, for a caller that holds one. */
  public final void retain() {
    referenceCount.incrementAndGet();
  }

  public final void release() {
    int remainingCount = referenceCount.decrementAndGet();
    Invariant.check(remainingCount >= 0, "a spool buffer is released once for each reference");
    if (remainingCount == 0) {
      freeSpace();
    }
  }

  abstract void freeSpace();
}
