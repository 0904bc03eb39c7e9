package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving side of store copies. One download runs at a time; otherwise thread-safe. */
public final class CopyReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyReceiver.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Checks the files of a download before they replace anything. */
  public interface Verifier {
    /**
     * Verifies the state in {@code directory}, and durably repairs its records from {@code peers}.
     *
     * @param cancellationCheck throws if the server is stopping
     * @return the last TID of a retained version or change record that is unreadable, or 0
     * @throws DamagedRecordException if the state cannot be opened or repaired
     */
    long verifyCopy(Path directory, CopyPeers peers, Runnable cancellationCheck) throws IOException;
  }

  private final CopySourceSelector selector = new CopySourceSelector();
  private final CopyBackoff backoff = new CopyBackoff();
  private final Verifier verifier;
  private final int memberId;
  private final CopyDirectories directories;
  private final PeerConnections connections;
  private final RemoteLogHolds logHolds;
  private final LongSupplier availableBytes;

  private volatile boolean cancelled;
  private long lastProgressNanos;

  /** {@code availableBytes} is the disk space that a copy may take. */
  public CopyReceiver(
      int memberId,
      CopyDirectories directories,
      PeerConnections connections,
      RemoteLogHolds logHolds,
      LongSupplier availableBytes,
      Verifier verifier) {
    this.verifier = verifier;
    this.logHolds = logHolds;
    this.memberId = memberId;
    this.directories = directories;
    this.connections = connections;
    this.availableBytes = availableBytes;
  }

  /** The export that a complete copy was made of. */
  public record Download(Member source, UUID exportId) {}

  /** Leaves a complete and verified copy for {@link CopyDirectories#finishInstallation}. */
  public Download downloadState(CopyPeers peers, long minimumIndex) throws IOException {
    backoff.checkRetryAllowed(availableBytes.getAsLong(), System.nanoTime());
    Member peer = selector.selectSource(peers, System.nanoTime());
    logHolds.acquireInitialHolds();
    Export export = createExport(peer, minimumIndex);
    try {
      copyAndVerify(peer, export, peers);
    } catch (IOException failure) {
      // This server's own failure may last, and must not fill the disks of the others.
      backoff.recordFailure(failure, System.nanoTime());
      releaseExport(peer, export.id());
      logHolds.releaseHolds();
      throw failure;
    }
    return new Download(peer, export.id());
  }

  private void copyAndVerify(Member peer, Export export, CopyPeers peers) throws IOException {
    copyFiles(peer, export);
    long damageTid;
    try {
      damageTid = verifier.verifyCopy(directories.getIncoming(), peers, this::checkNotCancelled);
    } catch (DamagedRecordException damage) {
      LOGGER.error(
          "The state of server {} is damaged; another server is copied: {}",
          peer.id(),
          damage.getMessage());
      selector.recordDamage(peer);
      releaseExport(peer, export.id());
      throw damage;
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
    directories.markComplete();
  }

  private Export createExport(Member peer, long minimumIndex) {
    try {
      return new RemoteCopySource(connections, peer)
          .createExport(new ExportRequest(memberId, minimumIndex));
    } catch (ControlException failure) {
      if (failure.getCode() == ErrorCode.DAMAGED_RECORD) {
        selector.recordDamage(peer);
      } else {
        selector.recordUnavailableExport(peer, failure.getCode() != ErrorCode.UNAVAILABLE);
      }
      throw failure;
    }
  }

  private void copyFiles(Member peer, Export export) throws IOException {
    CopySource source = new RemoteCopySource(connections, peer);
    long totalBytes = export.files().stream().mapToLong(ExportedFile::sizeBytes).sum();
    CopyDownload download =
        new CopyDownload(
            directories.disk(),
            source,
            export,
            directories.getIncoming(),
            bytes -> reportProgress(bytes, totalBytes));
    long missingBytes = download.prepareDirectory();
    LOGGER.info(
        "Copying {} bytes from server {}; {} bytes remain from an earlier attempt",
        totalBytes,
        peer.id(),
        totalBytes - missingBytes);
    if (missingBytes > availableBytes.getAsLong()) {
      throw new CopyBackoff.InsufficientSpaceException(missingBytes, availableBytes.getAsLong());
    }
    logHolds.acquireHolds(export.position().index());
    long startNanos = System.nanoTime();
    lastProgressNanos = startNanos;
    try {
      download.copyFiles();
    } catch (ControlException failure) {
      // An attempt without progress must not extend the wait for a source that keeps failing.
      if (download.hasReceivedData()) {
        selector.recordInterruption(peer, System.nanoTime() - startNanos, System.nanoTime());
      }
      throw failure;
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

  private void reportProgress(long copiedBytes, long totalBytes) {
    checkNotCancelled();
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      LOGGER.info("Copied {} of {} bytes", copiedBytes, totalBytes);
    }
  }
}
