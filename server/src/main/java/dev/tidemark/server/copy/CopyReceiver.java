package dev.tidemark.server.copy;

import dev.tidemark.base.ProgressMeter;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.directory.CopyDirectories;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.status.CopyStatus;
import dev.tidemark.storage.ChangeLogFiles;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreStoppedException;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving side of store copies. One download runs at a time; otherwise thread-safe. */
public final class CopyReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyReceiver.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Progress is saved about this often, and an interruption loses at most twice as much. */
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(2);

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_WORKER_COUNT = 16;
  private static final int MAX_UNSAVED_RANGE_COUNT = 2048;

  /** A chunk is in each side's heap about three times. */
  private static final int HEAP_BYTES_PER_REQUESTED_BYTE = 48;

  /** The server that receives the copy. */
  public interface Host {
    /** Returns the disk space that a copy may take. */
    long getAvailableBytes();

    /** Decodes the state of an export, and throws unless it may replace this server's. */
    ReplicatedState acceptCheckpoint(byte[] checkpoint) throws IOException;

    /** Returns this server's outdated state, or null if a copy cannot build on it. */
    StoreDownload.@Nullable Base findBase();

    /** Opens connections whose I/O has threads of its own. */
    PeerConnections openBulkConnections(Duration requestTimeout);

    CopyRepair.VersionFinder createVersionFinder(CopyPeers peers);
  }

  /** The export that a complete copy was made of. */
  public record Download(Member source, UUID exportId) {}

  private record Transfer(int sourceId, ProgressMeter meter) {}

  private final CopySourceSelector selector = new CopySourceSelector();
  private final CopyBackoff backoff = new CopyBackoff();
  private final SourceStallDetector stallDetector = new SourceStallDetector();
  private final AtomicLong lastReportNanos = new AtomicLong();
  private final int memberId;
  private final CopyDirectories directories;
  private final PeerConnections connections;
  private final RemoteLogHolds logHolds;
  private final Host host;

  private volatile boolean cancelled;
  private volatile @Nullable Transfer transfer;
  private boolean isBaseDamaged;

  public CopyReceiver(
      int memberId,
      CopyDirectories directories,
      PeerConnections connections,
      RemoteLogHolds logHolds,
      Host host) {
    this.memberId = memberId;
    this.directories = directories;
    this.connections = connections;
    this.logHolds = logHolds;
    this.host = host;
  }

  /**
   * Leaves a complete and verified copy for {@link CopyDirectories#finishInstallation}.
   *
   * @param maxHistoryBytes of superseded versions, the newest of which are copied
   */
  public Download downloadState(CopyPeers peers, long minimumIndex, long maxHistoryBytes)
      throws IOException {
    backoff.checkRetryAllowed(host.getAvailableBytes(), System.nanoTime());
    Member peer = selector.selectSource(peers);
    logHolds.acquireInitialHolds();
    Export export = createExport(peer, new ExportRequest(memberId, minimumIndex, maxHistoryBytes));
    try {
      copyExport(peer, export, peers);
    } catch (IOException failure) {
      // This server's own failure may last, and must not fill the disks of the others.
      backoff.recordFailure(failure, System.nanoTime());
      releaseExport(peer, export.id());
      logHolds.releaseHolds();
      throw failure;
    } catch (ControlException failure) {
      if (failure.getCode() == ErrorCode.DAMAGED_RECORD) {
        selector.recordDamage(peer);
      }
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        releaseExport(peer, export.id());
      }
      throw failure;
    } finally {
      transfer = null;
    }
    return new Download(peer, export.id());
  }

  /** Returns null unless a copy is running. */
  public @Nullable CopyStatus findStatus() {
    Transfer current = transfer;
    return current == null
        ? null
        : new CopyStatus(current.sourceId(), current.meter().getReading());
  }

  private void copyExport(Member peer, Export export, CopyPeers peers) throws IOException {
    LOGGER.info("Server {} offers its state at index {}", peer.id(), export.position().index());
    ReplicatedState state = host.acceptCheckpoint(export.checkpoint());
    try {
      copyStore(peer, export, state, peers);
    } catch (DamagedRecordException | StoreStoppedException failure) {
      if (failure instanceof DamagedRecordException
          || failure.getCause() instanceof DamagedRecordException) {
        isBaseDamaged = true;
        directories.deleteIncoming();
      }
      throw new IOException(failure.getMessage(), failure);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    copyChangeLog(peer, export, state, peers);
    directories.getIncoming().writeCheckpoint(state);
    directories.markComplete();
    isBaseDamaged = false;
  }

  private Export createExport(Member peer, ExportRequest request) {
    try {
      return new RemoteCopySource(connections, peer).createExport(request);
    } catch (ControlException failure) {
      if (failure.getCode() == ErrorCode.DAMAGED_RECORD) {
        selector.recordDamage(peer);
      } else {
        selector.recordUnavailableExport(peer, failure.getCode() != ErrorCode.UNAVAILABLE);
      }
      throw failure;
    }
  }

  private void copyStore(Member peer, Export export, ReplicatedState state, CopyPeers peers)
      throws IOException {
    boolean isResumed =
        StoreDownload.prepareDirectory(
            directories, state, isBaseDamaged ? null : host.findBase(), stallDetector);
    ProgressMeter meter = new ProgressMeter(export.liveBytes(), System::nanoTime);
    int maxBytes =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REQUESTED_BYTE,
            2 * CHUNK_BYTES,
            MAX_WORKER_COUNT * CHUNK_BYTES);
    try (ExecutorService workers =
            Executors.newCachedThreadPool(
                Thread.ofPlatform().name("tidemark-copy-", 0).daemon().factory());
        RemoteVersionSource versions =
            new RemoteVersionSource(host::openBulkConnections, peer, export.id());
        StoreDownload download =
            new StoreDownload(
                directories,
                SegmentObjectStore::open,
                new StoreDownload.Source(state, export.floorTid(), versions),
                host.createVersionFinder(peers),
                new StoreDownload.Limits(
                    new ParallelLoop(workers, maxBytes / CHUNK_BYTES), CHUNK_BYTES, maxBytes),
                meter)) {
      LOGGER.info(
          "Copying {} bytes from server {}; {} bytes remain from an earlier attempt",
          export.estimateBytes(),
          peer.id(),
          isResumed ? download.getSizeBytes() : 0);
      checkSpace(export.estimateBytes() - download.getSizeBytes());
      logHolds.acquireHolds(export.position().index());
      lastReportNanos.set(System.nanoTime());
      transfer = new Transfer(peer.id(), meter);
      copyAllRanges(download, meter);
      if (download.getHistoryFloorTid() > state.getHorizonTid()) {
        LOGGER.info(
            "The copy has the history after TID {}; loads of older snapshots ask the other servers",
            download.getHistoryFloorTid());
      }
    }
  }

  private void copyAllRanges(StoreDownload download, ProgressMeter meter) throws IOException {
    long startNanos = System.nanoTime();
    download.skipCompletedRanges();
    int rangeCount = 2;
    for (long roundNanos = System.nanoTime();
        download.copyRanges(rangeCount, () -> onChunkCopied(meter));
        roundNanos = System.nanoTime()) {
      boolean isShort = System.nanoTime() - roundNanos < SAVE_INTERVAL.toNanos();
      rangeCount =
          Math.clamp(isShort ? 2L * rangeCount : rangeCount / 2, 2, MAX_UNSAVED_RANGE_COUNT);
    }
    LOGGER.info(
        "Copied {} bytes of objects in {} ms",
        meter.getReading().processedBytes(),
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  private void copyChangeLog(Member peer, Export export, ReplicatedState state, CopyPeers peers)
      throws IOException {
    Path directory = directories.getIncoming().getChangesDirectory();
    CopyDownload download =
        new CopyDownload(
            directories.disk(),
            new RemoteCopySource(connections, peer),
            export,
            directory,
            _ -> checkNotCancelled());
    checkSpace(download.prepareDirectory());
    download.copyFiles();
    long damageTid;
    try {
      damageTid = new ChangeLogFiles(directory).findDamageTid(state.getHorizonTid());
    } catch (DamagedRecordException damage) {
      throw new ControlException(
          ErrorCode.DAMAGED_RECORD,
          "The change log of server %s is damaged; another server is copied: %s"
              .formatted(peer.id(), damage.getMessage()));
    }
    if (!selector.acceptCopy(peer, damageTid, peers)) {
      releaseExport(peer, export.id());
      throw new DamagedRecordException(
          "The history of server %s is damaged up to TID %s; another server is copied"
              .formatted(peer.id(), damageTid));
    }
    if (damageTid > 0) {
      LOGGER.error("The history up to TID {} stays damaged: no source has more of it", damageTid);
    }
  }

  private void checkSpace(long missingBytes) throws IOException {
    long availableBytes = host.getAvailableBytes();
    if (Math.max(0, missingBytes) > availableBytes) {
      throw new CopyBackoff.InsufficientSpaceException(
          Math.max(CHUNK_BYTES, missingBytes), availableBytes);
    }
  }

  /** Tells the source that the copy is installed. If that fails, the export expires by itself. */
  public void releaseExport(Member peer, UUID exportId) {
    try {
      new RemoteCopySource(connections, peer).releaseExport(exportId);
    } catch (ControlException failure) {
      LOGGER.info("Server {} has not released its export: {}", peer.id(), failure.getMessage());
    }
  }

  /** Ends the running download, and every later one, after its current chunk. */
  public void cancelDownloads() {
    cancelled = true;
  }

  private void checkNotCancelled() {
    if (cancelled) {
      throw new CancellationException("The server is stopping");
    }
  }

  private void onChunkCopied(ProgressMeter meter) {
    checkNotCancelled();
    try {
      // The size of the changes to an outdated state is not known in advance.
      checkSpace(0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    long reportNanos = lastReportNanos.get();
    if (System.nanoTime() - reportNanos >= PROGRESS_INTERVAL.toNanos()
        && lastReportNanos.compareAndSet(reportNanos, System.nanoTime())) {
      LOGGER.info("Copying the store: {}", meter.getReading().formatText());
    }
  }
}
