package dev.tidemark.server.copy;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.server.copy.CopySource.ChunkRequest;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Makes a directory a durable copy of an {@link Export}. It keeps no record of its progress: each
 * chunk that an earlier attempt left is compared with the source's by digest, so resuming is safe
 * after a power loss, with a newer export and with another source. One thread uses it.
 */
final class CopyDownload {
  /** Bounds the dirty pages, whose write-back would delay the fsyncs of the log. */
  private static final int CHUNKS_PER_SYNC = 8;

  /** Overlaps the source's reads, the network, the digests and the syncs (journal/scale.md). */
  private static final int CHUNKS_IN_FLIGHT = 4;

  /** A verified chunk; {@code missingBytes} is empty if the file already holds it. */
  private record Chunk(long offset, long length, ByteBuffer missingBytes) {}

  private final CopySource source;
  private final Export export;
  private final Path root;
  private final LongConsumer progressListener;
  private long copiedBytes;

  /** Reports the bytes that are in place to {@code progressListener}, which may throw to cancel. */
  CopyDownload(CopySource source, Export export, Path root, LongConsumer progressListener) {
    this.source = source;
    this.export = export;
    this.root = root.toAbsolutePath().normalize();
    this.progressListener = progressListener;
  }

  /** Deletes files that the export lacks, and returns the disk space that the copy still needs. */
  long prepareDirectory() throws IOException {
    DurableFiles.createDirectories(root);
    Set<Path> expectedFiles = new HashSet<>();
    long missingBytes = 0;
    for (ExportedFile file : export.files()) {
      Path path = resolvePath(file);
      expectedFiles.add(path);
      missingBytes += file.sizeBytes() - (Files.exists(path) ? Files.size(path) : 0);
    }
    for (Path path : FileTrees.listFiles(root)) {
      if (!expectedFiles.contains(path)) {
        Files.delete(path);
        DurableFiles.syncDirectory(Objects.requireNonNull(path.getParent()));
      }
    }
    return missingBytes;
  }

  void copyFiles() throws IOException {
    for (int fileIndex = 0; fileIndex < export.files().size(); fileIndex++) {
      Path path = resolvePath(export.files().get(fileIndex));
      Path parent = Objects.requireNonNull(path.getParent());
      DurableFiles.createDirectories(parent);
      try (FileChannel channel =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        copyFile(fileIndex, channel);
      }
      DurableFiles.syncDirectory(parent);
    }
  }

  private void copyFile(int fileIndex, FileChannel channel) throws IOException {
    long fileBytes = export.files().get(fileIndex).sizeBytes();
    channel.truncate(fileBytes);
    try {
      LongStream.range(0, Math.ceilDiv(fileBytes, CopySource.CHUNK_BYTES))
          .mapToObj(chunkIndex -> chunkIndex * CopySource.CHUNK_BYTES)
          .gather(
              Gatherers.mapConcurrent(
                  CHUNKS_IN_FLIGHT, offset -> fetchChunk(fileIndex, channel, offset)))
          .forEachOrdered(chunk -> writeChunk(channel, chunk));
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    channel.force(true);
  }

  /** Runs on a virtual thread, and only reads {@code channel}. */
  private Chunk fetchChunk(int fileIndex, FileChannel channel, long offset) {
    ExportedFile file = export.files().get(fileIndex);
    long length = Math.min(CopySource.CHUNK_BYTES, file.sizeBytes() - offset);
    try {
      byte[] present = Chunks.readChunk(channel, offset, file.sizeBytes());
      byte[] presentDigest = present == null ? null : Chunks.computeDigest(present, 0);
      byte[] reply =
          source.readChunk(new ChunkRequest(export.id(), fileIndex, offset, presentDigest));
      if (!Arrays.equals(reply, presentDigest)
          && (reply.length != Chunks.DIGEST_BYTES + length
              || !Arrays.equals(
                  Arrays.copyOf(reply, Chunks.DIGEST_BYTES),
                  Chunks.computeDigest(reply, Chunks.DIGEST_BYTES)))) {
        throw new IOException(
            "The chunk at offset " + offset + " of " + file.path() + " fails its digest");
      }
      return new Chunk(
          offset, length, ByteBuffer.wrap(reply).position(Chunks.DIGEST_BYTES).slice());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void writeChunk(FileChannel channel, Chunk chunk) {
    try {
      DurableFiles.writeFully(channel, chunk.missingBytes(), chunk.offset());
      if ((chunk.offset() / CopySource.CHUNK_BYTES + 1) % CHUNKS_PER_SYNC == 0) {
        channel.force(false);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    copiedBytes += chunk.length();
    progressListener.accept(copiedBytes);
  }

  private Path resolvePath(ExportedFile file) throws IOException {
    Path path = root.resolve(file.path()).normalize();
    if (!path.startsWith(root) || path.equals(root)) {
      throw new IOException("Exported path " + file.path() + " is outside the export");
    }
    return path;
  }
}
