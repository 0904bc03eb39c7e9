package dev.tidemark.server.copy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sending side of store copies. An export consists of hard links, and holds the log entries
 * after it; both are released when the member stops asking. Thread-safe.
 */
public final class CopyExports implements CopySource {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyExports.class);

  /** A chunk that the member already has costs a disk read, but no network transfer or write. */
  private static final int PRESENT_CHUNK_DISCOUNT = 8;

  /** The server whose state is exported. */
  public interface Exporter {
    /** Fills the new {@code directory} and returns the position of the state in it. */
    LogPosition exportState(Path directory) throws IOException;

    /** See {@link ReplicatedLog#retainFrom}. */
    Runnable retainLogFrom(long index);
  }

  private static final class Lease {
    final int memberId;
    final Export export;
    final Runnable releaseLog;
    long lastUseNanos = System.nanoTime();

    Lease(int memberId, Export export, Runnable releaseLog) {
      this.memberId = memberId;
      this.export = export;
      this.releaseLog = releaseLog;
    }
  }

  private final Disk disk;
  private final Path directory;
  private final Exporter exporter;
  private final Throttle throttle;
  private final Map<UUID, Lease> leases = new HashMap<>();

  /** Takes over {@code directory}, and deletes the exports of an earlier process from it. */
  public CopyExports(Disk disk, Path directory, Exporter exporter, long bytesPerSecond) {
    this.disk = disk;
    this.directory = directory;
    this.exporter = exporter;
    this.throttle = new Throttle(bytesPerSecond);
    deleteTree(directory);
  }

  @Override
  public synchronized Export createExport(ExportRequest request) {
    for (Lease lease : leases.values()) {
      if (lease.memberId == request.memberId()
          && lease.export.position().index() >= request.minimumIndex()) {
        return renewLease(lease.export.id()).export;
      }
    }
    releaseLeases(lease -> lease.memberId == request.memberId());
    UUID id = UUID.randomUUID();
    Path root = getRoot(id);
    Runnable releaseWholeLog = exporter.retainLogFrom(0);
    try {
      disk.createDirectories(root);
      LogPosition position = exporter.exportState(root);
      if (position.index() < request.minimumIndex()) {
        throw new ControlException(
            ErrorCode.OVERLOADED,
            "The state is at index %s, below minimumIndex %s"
                .formatted(position.index(), request.minimumIndex()));
      }
      Export export = new Export(id, position, listFiles(root));
      leases.put(
          id, new Lease(request.memberId(), export, exporter.retainLogFrom(position.index())));
      LOGGER.info("Member {} copies the state at index {}", request.memberId(), position.index());
      return export;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      releaseWholeLog.run();
      if (!leases.containsKey(id)) {
        deleteTree(root);
      }
    }
  }

  @Override
  public byte[] readChunk(ChunkRequest request) {
    List<ExportedFile> files = renewLease(request.exportId()).export.files();
    int fileIndex = request.fileIndex();
    if (fileIndex < 0
        || fileIndex >= files.size()
        || request.offset() < 0
        || request.offset() >= files.get(fileIndex).sizeBytes()) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "The export has no offset " + request.offset() + " in file " + fileIndex);
    }
    byte[] chunk = readFile(files.get(fileIndex), request);
    byte[] digest = Chunks.computeDigest(chunk, 0);
    if (Arrays.equals(digest, request.presentDigest())) {
      throttle.acquireBytes(chunk.length / PRESENT_CHUNK_DISCOUNT);
      return digest;
    }
    throttle.acquireBytes(chunk.length);
    return ByteBuffer.allocate(digest.length + chunk.length).put(digest).put(chunk).array();
  }

  @Override
  public synchronized void releaseExport(UUID exportId) {
    releaseLeases(lease -> lease.export.id().equals(exportId));
  }

  /** Releases the exports that were not used for {@code idleTimeout}; zero releases all. */
  public synchronized void releaseIdleExports(Duration idleTimeout) {
    long nowNanos = System.nanoTime();
    releaseLeases(lease -> nowNanos - lease.lastUseNanos >= idleTimeout.toNanos());
  }

  /** Releases the exports whose receivers match {@code memberIdFilter}. */
  public synchronized void releaseExports(IntPredicate memberIdFilter) {
    releaseLeases(lease -> memberIdFilter.test(lease.memberId));
  }

  private void releaseLeases(Predicate<Lease> condition) {
    for (Lease lease : leases.values().stream().filter(condition).toList()) {
      leases.remove(lease.export.id());
      lease.releaseLog.run();
      deleteTree(getRoot(lease.export.id()));
    }
  }

  private synchronized Lease renewLease(UUID exportId) {
    Lease lease = leases.get(exportId);
    if (lease == null) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE,
          "Export "
              + exportId
              + " has expired, or the server has less than storage.min_free_space");
    }
    lease.lastUseNanos = System.nanoTime();
    return lease;
  }

  private Path getRoot(UUID exportId) {
    return directory.resolve(exportId.toString());
  }

  private List<ExportedFile> listFiles(Path root) throws IOException {
    List<ExportedFile> files = new ArrayList<>();
    for (Path file : disk.listFiles(root)) {
      try (DiskFile opened = disk.openFile(file)) {
        files.add(new ExportedFile(root.relativize(file).toString(), opened.getSizeBytes()));
      }
    }
    return files;
  }

  private void deleteTree(Path root) {
    try {
      disk.deleteTree(root);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte[] readFile(ExportedFile file, ChunkRequest request) {
    Path path = getRoot(request.exportId()).resolve(file.path());
    long offset = request.offset();
    try {
      return request.zeroFill()
          ? StoreFiles.readZeroFilled(
              disk, path, offset, (int) Math.min(CHUNK_BYTES, file.sizeBytes() - offset))
          : readExactChunk(path, offset, file.sizeBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte[] readExactChunk(Path path, long offset, long fileBytes) throws IOException {
    try (DiskFile opened = disk.openFile(path)) {
      byte[] chunk = Chunks.readChunk(opened, offset, fileBytes);
      if (chunk == null) {
        throw new IOException("Exported file " + path + " has become shorter");
      }
      return chunk;
    }
  }
}
