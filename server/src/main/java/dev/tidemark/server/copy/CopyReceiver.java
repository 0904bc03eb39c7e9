package dev.tidemark.server.copy;

import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import java.io.IOException;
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
      LongSupplier availableBytes) {
    this.logHolds = logHolds;
    this.memberId = memberId;
    this.directories = directories;
    this.connections = connections;
    this.availableBytes = availableBytes;
  }

  /** Leaves a complete copy for {@link CopyDirectories#finishInstallation}; returns its export. */
  public UUID downloadState(Member peer, long minimumIndex) throws IOException {

    CopySource source = new RemoteCopySource(connections, peer);
    logHolds.acquireInitialHolds();
    Export export = source.createExport(new ExportRequest(memberId, minimumIndex));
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
      logHolds.releaseHolds();
      throw new IOException(
          "The copy needs %s more bytes of disk space, but only %s are available"
              .formatted(missingBytes, availableBytes.getAsLong()));
    }
    logHolds.acquireHolds(export.position().index());
    lastProgressNanos = System.nanoTime();
    download.copyFiles();
    directories.markComplete();
    return export.id();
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

  private void reportProgress(long copiedBytes, long totalBytes) {
    if (cancelled) {
      throw new CancellationException("The server is stopping");
    }
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      LOGGER.info("Copied {} of {} bytes", copiedBytes, totalBytes);
    }
  }
}
