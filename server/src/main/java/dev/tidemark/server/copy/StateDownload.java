package dev.tidemark.server.copy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.server.copy.CopySource.Export;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.copy.CopySource.ExportedFile;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** A store copy for a backup, which is no member and follows no log afterwards. */
public final class StateDownload implements AutoCloseable {
  private final CopySource source;
  private final Export export;

  /** Has {@code server} export its state. */
  public StateDownload(ControlClient server) {
    source = new RemoteCopySource(server::runCommand);
    export =
        source.createExport(
            new ExportRequest(ThreadLocalRandom.current().nextInt(Integer.MIN_VALUE, 0), -1));
  }

  public long getSizeBytes() {
    return export.files().stream().mapToLong(ExportedFile::sizeBytes).sum();
  }

  /** Copies or resumes, reports each chunk's size, and returns the files' relative paths. */
  public List<String> copyTo(Path directory, LongConsumer chunkListener) throws IOException {
    AtomicLong reportedBytes = new AtomicLong();
    CopyDownload download =
        new CopyDownload(
            Disk.SYSTEM,
            source,
            export,
            directory,
            copiedBytes ->
                chunkListener.accept(copiedBytes - reportedBytes.getAndSet(copiedBytes)));
    download.prepareDirectory();
    download.copyFiles();
    return export.files().stream().map(ExportedFile::path).toList();
  }

  /** Releases the export, also after a failed copy. */
  @Override
  public void close() {
    try {
      source.releaseExport(export.id());
    } catch (ControlException _) {
      // The export expires by itself, and a complete copy stays valid.
    }
  }
}
