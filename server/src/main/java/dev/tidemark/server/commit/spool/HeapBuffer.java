package dev.tidemark.server.commit.spool;

import java.nio.ByteBuffer;

/** A {@link SpoolBuffer} in the spool's part of the heap. */
final class HeapBuffer extends SpoolBuffer {
  /** The objects of the request that holds the buffer. */
  private static final int OVERHEAD_BYTES = 2048;

  private final byte[] content;

  HeapBuffer(Spool spool, long ownerId, int sizeBytes) {
    super(spool, ownerId, sizeBytes);
    this.content = new byte[sizeBytes];
  }

  static long computeHeapBytes(int sizeBytes) {
    return (long) OVERHEAD_BYTES + sizeBytes;
  }

  @Override
  public boolean isOnDisk() {
    return false;
  }

  @Override
  public void writeBytes(int offset, byte[] bytes) {
    System.arraycopy(bytes, 0, content, offset, bytes.length);
  }

  @Override
  public void seal() {}

  @Override
  public ByteBuffer viewBytes() {
    return ByteBuffer.wrap(content);
  }

  /** Waiters may fill the heap's part, because others then use files. */
  @Override
  public void markWaiting() {}

  @Override
  void freeSpace() {
    spool.releaseHeapBuffer(ownerId, computeHeapBytes(sizeBytes));
  }
}
