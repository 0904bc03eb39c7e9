package dev.tidemark.server.copy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.job.JobThrottle;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.segment.StoreSnapshot;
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
 * The sending side of store copies. An export holds a snapshot of the store, hard links to the
 * change log and the log entries after it; all are released when the member stops asking.
 * Thread-safe.
 */
public final class CopyExports implements CopySource {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyExports.class);

  /** A chunk that the member already has costs a disk read, but no network transfer or write. */
  private static final int PRESENT_CHUNK_DISCOUNT = 8;

  /** Bounds a plan's reply, and the time that it scans the index. */
  private static final int MAX_RANGE_COUNT = 4096;

  /** The {@code snapshot} has the store's versions up to the {@code checkpoint}. */
  public record ExportedState(ReplicatedState checkpoint, StoreSnapshot snapshot) {}

  /** The server whose state is exported. */
  public interface Exporter {
    /** Fills the new {@code changesDirectory} with a change log that reaches the checkpoint. */
    ExportedState exportState(Path changesDirectory, long maxHistoryBytes) throws IOException;

    /** See {@link JobThrottle#acquireBytes}. */
    void acquireBytes(long byteCount);

    /** See {@link ReplicatedLog#retainFrom}. */
    Runnable retainLogFrom(long index);
  }

  private static final class Lease {
    final int memberId;
    final Export export;
    final StoreSnapshot snapshot;
    final Runnable releaseLog;
    long lastUseNanos = System.nanoTime();

    Lease(int memberId, Export export, StoreSnapshot snapshot, Runnable releaseLog) {
      this.snapshot = snapshot;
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
    StoreSnapshot snapshot = null;
    try {
      disk.createDirectories(root);
      ExportedState state = exporter.exportState(root, Math.max(0, request.maxHistoryBytes()));
      snapshot = state.snapshot();
      LogPosition position = state.checkpoint().getPosition();
      if (position.index() < request.minimumIndex()) {
        throw new ControlException(
            ErrorCode.OVERLOADED,
            "The state is at index %s, below minimumIndex %s"
                .formatted(position.index(), request.minimumIndex()));
      }
      Export export =
          new Export(
              id,
              position,
              CheckpointCodec.encode(state.checkpoint()),
              listFiles(root),
              snapshot.getFloorTid(),
              snapshot.getLiveBytes(),
              snapshot.getHistoryBytes());
      leases.put(
          id,
          new Lease(
              request.memberId(), export, snapshot, exporter.retainLogFrom(position.index())));
      LOGGER.info("Member {} copies the state at index {}", request.memberId(), position.index());
      return export;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      releaseWholeLog.run();
      if (!leases.containsKey(id)) {
        if (snapshot != null) {
          snapshot.close();
        }
        deleteTree(root);
      }
    }
  }

  /** Answers {@link #PLAN_COMMAND}. */
  public List<StoreSnapshot.Range> planRanges(Plan plan) {
    VersionSource.PlanRequest request = plan.request();
    checkRange(request.firstOid(), request.endOid());
    checkSize("maxCount", request.maxCount(), MAX_RANGE_COUNT);
    return request.planRanges(renewLease(plan.exportId()).snapshot);
  }

  /** Answers {@link #READ_VERSIONS_COMMAND}. */
  public byte[] readVersions(Read read) {
    VersionSource.ReadRequest request = read.request();
    checkRange(request.cursor().oid(), request.endOid());
    checkSize(
        "maxBytes",
        request.maxBytes(),
        Limits.MAX_ENVELOPE_BYTES + StoreSnapshot.VERSION_OVERHEAD_BYTES);
    byte[] chunk =
        VersionChunks.encodeChunk(request.readChunk(renewLease(read.exportId()).snapshot));
    // The lease is checked after the reads, which reclamation may have raced with.
    renewLease(read.exportId());
    acquireBytes(chunk.length);
    return chunk;
  }

  private static void checkRange(long firstOid, long endOid) {
    if (firstOid < 0 || firstOid >= endOid || endOid > Limits.MAX_OID + 1) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST, "[%s, %s) is no range of OIDs".formatted(firstOid, endOid));
    }
  }

  private static void checkSize(String name, int value, int maxValue) {
    if (value < 1 || value > maxValue) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "%s is %s; it must be from 1 to %s".formatted(name, value, maxValue));
    }
  }

  private void acquireBytes(long byteCount) {
    throttle.acquireBytes(byteCount);
    exporter.acquireBytes(byteCount);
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
      acquireBytes(chunk.length / PRESENT_CHUNK_DISCOUNT);
      return digest;
    }
    acquireBytes(chunk.length);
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
      lease.snapshot.close();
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
      return StoreFiles.readZeroFilled(
          disk, path, offset, (int) Math.min(CHUNK_BYTES, file.sizeBytes() - offset));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
