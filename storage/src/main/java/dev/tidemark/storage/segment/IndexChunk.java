package dev.tidemark.storage.segment;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an index page: a chain of chunks, each with the entries that some checkpoints
 * changed. The oldest chunk is an image of the page. Integers are little-endian.
 *
 * <pre>
 * chunk: crc32c:4 (of all that follows)  pageNumber:4  previous(fileId:8 offset:8 length:4)  run ...
 * run:   firstSlot:4  entryCount:4  (tid:8 address:8) ...
 * </pre>
 */
final class IndexChunk {
  private static final int HEADER_BYTES = 28;
  private static final int RUN_HEADER_BYTES = 8;

  /** The location of a chunk. */
  record Pointer(long fileId, long offset, int length) {
    static final Pointer NONE = new Pointer(0, 0, 0);

    static Pointer readPointer(ByteBuffer buffer) {
      return new Pointer(buffer.getLong(), buffer.getLong(), buffer.getInt());
    }

    void writeTo(ByteBuffer buffer) {
      buffer.putLong(fileId).putLong(offset).putInt(length);
    }
  }

  /** Receives the slots {@code [firstSlot, endSlot)} of a run. */
  interface RunVisitor {
    RunVisitor NONE = (_, _) -> {};

    void visitRun(int firstSlot, int endSlot);
  }

  private final ByteBuffer buffer;
  private int runOffset;
  private int nextSlot = -1;

  /** Starts a chunk of at most {@code entryCount} entries. */
  IndexChunk(int pageNumber, Pointer previous, int entryCount) {
    buffer =
        ByteBuffer.allocate(HEADER_BYTES + entryCount * (RUN_HEADER_BYTES + IndexPage.ENTRY_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    previous.writeTo(buffer.putInt(0).putInt(pageNumber));
  }

  void addEntry(int slot, long tid, long address) {
    if (slot != nextSlot) {
      runOffset = buffer.position();
      buffer.putInt(slot).putInt(0);
    }
    int countOffset = runOffset + Integer.BYTES;
    buffer.putInt(countOffset, buffer.getInt(countOffset) + 1).putLong(tid).putLong(address);
    nextSlot = slot + 1;
  }

  MemorySegment finishChunk() {
    MemorySegment chunk = MemorySegment.ofBuffer(buffer.flip());
    buffer.putInt(0, computeChecksum(chunk));
    return chunk;
  }

  /** Returns the pointer to the preceding chunk, or null if {@code chunk} is damaged. */
  static @Nullable Pointer verifyChunk(MemorySegment chunk, int pageNumber) {
    ByteBuffer buffer = chunk.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    boolean intact = buffer.getInt() == computeChecksum(chunk) && buffer.getInt() == pageNumber;
    return intact ? Pointer.readPointer(buffer) : null;
  }

  /** Copies the runs of {@code chunk} to {@code entries}, and passes each to {@code visitor}. */
  static void applyChunk(MemorySegment chunk, MemorySegment entries, RunVisitor visitor) {
    ByteBuffer buffer = chunk.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN).position(HEADER_BYTES);
    while (buffer.hasRemaining()) {
      int firstSlot = buffer.getInt();
      int entryCount = buffer.getInt();
      visitor.visitRun(firstSlot, firstSlot + entryCount);
      long targetOffset = (long) firstSlot * IndexPage.ENTRY_BYTES;
      int length = entryCount * IndexPage.ENTRY_BYTES;
      MemorySegment.copy(chunk, buffer.position(), entries, targetOffset, length);
      buffer.position(buffer.position() + length);
    }
  }

  private static int computeChecksum(MemorySegment chunk) {
    CRC32C crc = new CRC32C();
    crc.update(chunk.asByteBuffer().position(Integer.BYTES));
    return (int) crc.getValue();
  }
}
