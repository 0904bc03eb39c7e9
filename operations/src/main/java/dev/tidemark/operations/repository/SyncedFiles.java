package dev.tidemark.operations.repository;

import dev.tidemark.base.io.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes large local files. */
public final class SyncedFiles {
  /** Bounds the dirty pages, whose write-back would delay the fsyncs of a server on that disk. */
  private static final long BYTES_PER_SYNC = 32 << 20;

  private SyncedFiles() {}

  /** Durably creates {@code file} in an existing directory. */
  public static void writeFile(Path file, BackupStorage.ContentWriter writer) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      writer.writeTo(new SyncingStream(channel));
      channel.force(true);
    }
    DurableFiles.syncDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Leaves its channel open. */
  private static final class SyncingStream extends OutputStream {
    private final FileChannel channel;
    private long sizeBytes;
    private long syncedBytes;

    SyncingStream(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      DurableFiles.writeFully(channel, ByteBuffer.wrap(bytes, offset, length), sizeBytes);
      sizeBytes += length;
      if (sizeBytes - syncedBytes >= BYTES_PER_SYNC) {
        channel.force(false);
        syncedBytes = sizeBytes;
      }
    }
  }
}
