package dev.tidemark.storage.run;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FullDisks;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The envelopes that one commit writes to maps, until the store has them. The merges that fall due
 * and the leaves that change depend on a state that its vote may not have seen, so the vote cannot
 * reserve heap for them. What exceeds a limit therefore waits in an unlinked file
 * (journal/bugs/bug-411-merges-exhaust-heap.md).
 *
 * <p>The apply thread adds envelopes, and any thread may read them until {@link #close}.
 */
public final class EnvelopeBuffer implements AutoCloseable {
  /** The heap that a vote reserves for the results of each byte of its operations on run maps. */
  public static final long BYTES_PER_OPERATION_BYTE = 3;

  private static final String FILE_NAME = "merges" + DurableFiles.TEMPORARY_SUFFIX;

  /** Where a commit's envelopes go once they exceed its reserved heap by {@code heapBytes}. */
  public record Overflow(Disk disk, Path directory, long heapBytes) {
    /** Keeps every envelope on the heap. */
    public static final Overflow NONE = new Overflow(Disk.SYSTEM, Path.of(""), Long.MAX_VALUE);
  }

  /** An envelope in the buffer. */
  public interface BufferedEnvelope {
    int getSizeBytes();

    byte[] readBytes();
  }

  private record HeapEnvelope(byte[] bytes) implements BufferedEnvelope {
    @Override
    public int getSizeBytes() {
      return bytes.length;
    }

    @Override
    public byte[] readBytes() {
      return bytes;
    }
  }

  private record FileEnvelope(DiskFile file, long offset, int sizeBytes)
      implements BufferedEnvelope {
    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public byte[] readBytes() {
      ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
      try {
        if (!file.readFully(bytes, offset)) {
          throw new EOFException("The file of changed nodes ends before " + (offset + sizeBytes));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return bytes.array();
    }
  }

  private final Overflow overflow;

  /** The size of the envelopes on the heap, less what the vote has reserved. */
  private long unreservedBytes;

  private @Nullable DiskFile file;
  private long fileBytes;

  public EnvelopeBuffer(Overflow overflow) {
    this.overflow = overflow;
  }

  /** Adds the heap that the vote has reserved for {@code operationBytes}. */
  void addReservedHeap(int operationBytes) {
    unreservedBytes -= BYTES_PER_OPERATION_BYTE * operationBytes;
  }

  /** Waits while the disk is full, as the store does. */
  public BufferedEnvelope addEnvelope(byte[] envelope) {
    if (unreservedBytes + envelope.length <= overflow.heapBytes) {
      unreservedBytes += envelope.length;
      return new HeapEnvelope(envelope);
    }
    Path path = overflow.directory.resolve(FILE_NAME);
    try {
      return FullDisks.writeWhenSpace(path, () -> appendEnvelope(path, envelope));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A merge that still needs an envelope in the file fails, and apply computes it again. */
  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private BufferedEnvelope appendEnvelope(Path path, byte[] envelope) throws IOException {
    if (file == null) {
      file = overflow.disk.createUnlinkedFile(path);
    }
    file.writeFully(ByteBuffer.wrap(envelope), fileBytes);
    BufferedEnvelope appended = new FileEnvelope(file, fileBytes, envelope.length);
    fileBytes += envelope.length;
    return appended;
  }
}
