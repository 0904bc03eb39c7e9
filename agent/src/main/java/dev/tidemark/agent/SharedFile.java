package dev.tidemark.agent;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A new file that the agent writes and its workers map read-only. Only its first bytes are mapped
 * here, and those are allocated at once: a full file system then fails a {@link #write}, and never
 * a memory access.
 */
final class SharedFile implements AutoCloseable {
  private static final int ZERO_BUFFER_BYTES = 64 << 10;

  private final Path path;
  private final FileChannel channel;
  private final @Nullable Object fileKey;
  private final MemorySegment mapping;

  /** Replaces the file at {@code path}. Existing mappings of that file never show this one. */
  SharedFile(Path path, long mappedBytes, long sizeBytes, WorkerAccess access) throws IOException {
    this.path = path;
    Files.deleteIfExists(path);
    channel =
        FileChannel.open(
            path,
            Set.of(
                StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      access.setPermissions(path, "r--", "r--");
      fileKey = AgentSocket.findFileKey(path);
      ByteBuffer zeros = ByteBuffer.allocate(ZERO_BUFFER_BYTES);
      for (long offset = 0; offset < mappedBytes; offset += ZERO_BUFFER_BYTES) {
        write(offset, zeros.clear().limit((int) Math.min(ZERO_BUFFER_BYTES, mappedBytes - offset)));
      }
      write(sizeBytes - 1, zeros.clear().limit(1));
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, mappedBytes, Arena.ofAuto());
    } catch (IOException e) {
      channel.close();
      Files.deleteIfExists(path);
      throw e;
    }
  }

  /** Returns the mapped bytes, which stay accessible after {@link #close}. */
  MemorySegment getMapping() {
    return mapping;
  }

  void write(long offset, ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      channel.write(source, offset + source.position());
    }
  }

  /** Deletes the file, unless another agent has replaced it. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (Objects.equals(fileKey, AgentSocket.findFileKey(path))) {
        Files.deleteIfExists(path);
      }
    }
  }
}
