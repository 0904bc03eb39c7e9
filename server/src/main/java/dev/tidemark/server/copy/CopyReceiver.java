package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.copy.CopySource.CatchUpReport;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving side of store copies. One download runs at a time; otherwise thread-safe. */
public final class CopyReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyReceiver.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private record Origin(CopySource source, UUID exportId) {}

  private final int memberId;
  private final CopyDirectories directories;
  private final PeerConnections connections;
  private final LongSupplier availableBytes;
  private final AtomicReference<@Nullable Origin> catchUpOrigin = new AtomicReference<>();
  private volatile boolean cancelled;
  private long lastProgressNanos;

  /** {@code availableBytes} is the disk space that a copy may take. */
  public CopyReceiver(
      int memberId,
      CopyDirectories directories,
      PeerConnections connections,
      LongSupplier availableBytes) {
    this.memberId = memberId;
    this.directories = directories;
    this.connections = connections;
    this.availableBytes = availableBytes;
  }

  /** Leaves a complete copy for {@link CopyDirectories#finishInstallation}. */
  public void downloadState(Member peer, long minimumIndex) throws IOException {
    catchUpOrigin.set(null);
    CopySource source = new RemoteCopySource(connections, peer);
    Export export = source.createExport(new ExportRequest(memberId, minimumIndex));
    long totalBytes = export.files().stream().mapToLong(ExportedFile::sizeBytes).sum();
    CopyDownload download =
        new CopyDownload(
            source, export, directories.getIncoming(), bytes -> reportProgress(bytes, totalBytes));
    long missingBytes = download.prepareDirectory();
    LOGGER.info(
        "Copying {} bytes from server {}; {} bytes remain from an earlier attempt",
        totalBytes,
        peer.id(),
        totalBytes - missingBytes);
    if (missingBytes > availableBytes.getAsLong()) {
      throw new IOException(
          "The copy needs %d more bytes of disk space, but only %d are available"
              .formatted(missingBytes, availableBytes.getAsLong()));
    }
    lastProgressNanos = System.nanoTime();
    download.copyFiles();
    directories.markComplete();
    catchUpOrigin.set(new Origin(source, export.id()));
  }

  /**
   * Makes the source of the last copy keep the log after {@code appliedIndex}. Call it
   * periodically: replaying what was committed during a long copy can outlast the log's normal
   * retention.
   */
  public void reportCatchUp(long appliedIndex, boolean current) {
    Origin origin = catchUpOrigin.get();
    if (origin == null) {
      return;
    }
    boolean finished = current;
    try {
      origin.source().reportCatchUp(new CatchUpReport(origin.exportId(), appliedIndex));
    } catch (ControlException failure) {
      LOGGER.debug("The source of the copy did not take the report", failure);
      finished |= failure.getCode() != ErrorCode.UNAVAILABLE;
    }
    if (finished) {
      catchUpOrigin.compareAndSet(origin, null);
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
