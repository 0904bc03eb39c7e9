package dev.tidemark.server.copy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.FileStatus;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.server.copy.CopySource.ChunkRequest;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a directory a durable copy of an {@link Export}'s files. It keeps no record of its
 * progress: each chunk that an earlier attempt left is compared with the source's by digest, so
 * resuming is safe after a power loss, with a newer export and with another source. It reads those
 * chunks from the device, because after a failed sync the page cache holds bytes that are never
 * written. The caller must verify the records of the copy, which has all damage of the source. One
 * thread uses it.
 */
final class CopyDownload {
  /** Bounds the dirty pages, whose write-back would delay the fsyncs of the log. */
  private static final int CHUNKS_PER_SYNC = 8;

  /** Overlaps the source's reads, the network, the digests and the syncs (journal/scale.md). */
  private static final int CHUNKS_IN_FLIGHT = 4;

  /** A verified chunk; {@code missingBytes} is empty if the file already holds it. */
  private record Chunk(long offset, long length, ByteBuffer missingBytes) {}

  private final Disk disk;
  private final CopySource source;
  private final Export export;
  private final Path root;
  private final LongConsumer progressListener;
  private long copiedBytes;
  private boolean receivedData;

  /** Reports the bytes that are in place to {@code progressListener}, which may throw to cancel. */
  CopyDownload(
      Disk disk, CopySource source, Export export, Path root, LongConsumer progressListener) {
    this.disk = disk;
    this.source = source;
    this.export = export;
    this.root = root.toAbsolutePath().normalize();
    this.progressListener = progressListener;
  }

  /** Deletes files that the export lacks, and returns the disk space that the copy still needs. */
  long prepareDirectory() throws IOException {
    disk.createDirectories(root);
    Set<Path> expectedFiles = new HashSet<>();
    long missingBytes = 0;
    for (ExportedFile file : export.files()) {
      Path path = resolvePath(file);
      expectedFiles.add(path);
      FileStatus status = disk.findStatus(path);
      missingBytes += file.sizeBytes() - (status == null ? 0 : status.sizeBytes());
    }
    for (Path path : disk.listFiles(root)) {
      if (!expectedFiles.contains(path)) {
        disk.deleteFile(path);
        disk.syncDirectory(Objects.requireNonNull(path.getParent()));
      }
    }
    return missingBytes;
  }

  void copyFiles() throws IOException {
    for (int fileIndex = 0; fileIndex < export.files().size(); fileIndex++) {
      Path path = resolvePath(export.files().get(fileIndex));
      Path parent = Objects.requireNonNull(path.getParent());
      disk.createDirectories(parent);
      try (DiskFile file = disk.openFile(path, OpenFlag.WRITE, OpenFlag.CREATE);
          DiskFile directFile = disk.openFile(path, OpenFlag.DIRECT)) {
        copyFile(fileIndex, file, directFile);
      }
      // An earlier attempt may have created any of these directories without syncing it.
      for (Path directory = parent;
          directory != null && directory.startsWith(root);
          directory = directory.getParent()) {
        disk.syncDirectory(directory);
      }
    }
    for (ExportedFile file : export.files()) {
      FileStatus status = disk.findStatus(resolvePath(file));
      if (status == null || status.sizeBytes() != file.sizeBytes()) {
        throw new IOException(
            "Another process deleted or changed " + resolvePath(file) + " during the copy");
      }
    }
  }

  /** Returns whether this attempt has received a chunk that the directory lacked. */
  boolean hasReceivedData() {
    return receivedData;
  }

  private void copyFile(int fileIndex, DiskFile file, DiskFile directFile) throws IOException {
    long fileBytes = export.files().get(fileIndex).sizeBytes();
    file.truncateFile(fileBytes);
    try {
      LongStream.range(0, Math.ceilDiv(fileBytes, CopySource.CHUNK_BYTES))
          .mapToObj(chunkIndex -> chunkIndex * CopySource.CHUNK_BYTES)
          .gather(
              Gatherers.mapConcurrent(
                  CHUNKS_IN_FLIGHT, offset -> fetchChunk(fileIndex, directFile, offset)))
          .forEachOrdered(chunk -> writeChunk(file, chunk));
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    file.syncFile();
  }

  /** Runs on a virtual thread, and only reads {@code directFile}. */
  private Chunk fetchChunk(int fileIndex, DiskFile directFile, long offset) {
    ExportedFile file = export.files().get(fileIndex);
    long length = Math.min(CopySource.CHUNK_BYTES, file.sizeBytes() - offset);
    try {
      byte[] present = findPresentChunk(directFile, offset, file.sizeBytes());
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

  private static byte @Nullable [] findPresentChunk(DiskFile file, long offset, long fileBytes) {
    try {
      return Chunks.readChunk(file, offset, fileBytes);
    } catch (IOException _) {
      return null; // Writing an unreadable sector again makes the device remap it.
    }
  }

  private void writeChunk(DiskFile file, Chunk chunk) {
    receivedData |= chunk.missingBytes().hasRemaining();
    try {
      file.writeFully(chunk.missingBytes(), chunk.offset());
      if ((chunk.offset() / CopySource.CHUNK_BYTES + 1) % CHUNKS_PER_SYNC == 0) {
        file.syncFile();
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
