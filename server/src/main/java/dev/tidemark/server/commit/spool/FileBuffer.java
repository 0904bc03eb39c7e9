package dev.tidemark.server.commit.spool;

import dev.tidemark.base.io.DiskFile;
import dev.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link SpoolBuffer} in an unlinked file, which is never synced. It is written with system
 * calls, which can report a full disk, and read through a mapping, which needs no descriptor.
 */
final class FileBuffer extends SpoolBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(FileBuffer.class);

  /** Bounds the native buffer that the JDK keeps for each thread that writes. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  // The spool's lock guards these two.
  boolean unwritten = true;
  boolean waiting;

  private @Nullable DiskFile file;
  private @Nullable Arena arena;
  private volatile @Nullable ByteBuffer mapping;
  private boolean closed;

  FileBuffer(Spool spool, long ownerId, int sizeBytes) {
    super(spool, ownerId, sizeBytes);
  }

  @Override
  public boolean isOnDisk() {
    return true;
  }

  @Override
  public synchronized void writeBytes(int offset, byte[] bytes) throws SpoolException {
    try {
      for (int start = 0; start < bytes.length; start += MAX_WRITE_BYTES) {
        int byteCount = Math.min(MAX_WRITE_BYTES, bytes.length - start);
        getFile().writeFully(ByteBuffer.wrap(bytes, start, byteCount), (long) offset + start);
      }
    } catch (IOException e) {
      throw createException(e);
    }
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // closeFile closes the arena.
  public synchronized void seal() throws SpoolException {
    try (DiskFile written = getFile()) {
      file = null;
      arena = Arena.ofShared();
      mapping = written.mapFile(arena);
    } catch (IOException e) {
      throw createException(e);
    }
    spool.recordSealed(this);
  }

  @Override
  public ByteBuffer viewBytes() {
    return Objects.requireNonNull(mapping).duplicate();
  }

  @Override
  public void markWaiting() throws SpoolException {
    spool.markWaiting(this);
  }

  @Override
  void freeSpace() {
    spool.executeOnDiskThread(this::closeFile);
    spool.releaseFile(this);
  }

  /** The kernel then frees the file's pages and blocks, which takes a while. */
  synchronized void closeFile() {
    if (closed) {
      return;
    }
    closed = true;
    if (arena != null) {
      arena.close();
    }
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOG.warn("Cannot close a file of the spool: {}", e.toString());
    }
    spool.recordClosed(this);
  }

  private DiskFile getFile() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    if (file == null) {
      file = spool.createFile();
    }
    return file;
  }

  /** A shortage of space or descriptors may pass, and another server may not have it. */
  private static SpoolException createException(IOException cause) {
    return new SpoolException(ErrorCode.UNAVAILABLE, "The server cannot write its spool: " + cause);
  }
}
