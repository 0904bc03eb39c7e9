package dev.tidemark.server.node;

import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.io.Disk;
import dev.tidemark.protocol.io.Disk.OpenFlag;
import dev.tidemark.protocol.io.DiskFile;
import dev.tidemark.server.state.NodeCopies;
import dev.tidemark.storage.ChecksummedFiles;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standalone server's {@link NodeCopies}, in one file per checkpoint interval. The store has the
 * same versions, so an I/O error only omits copies.
 *
 * <pre>
 * length:4  crc32c:4  format:4  oid:8  tid:8  envelope
 * </pre>
 */
final class NodeCopyFiles implements NodeCopies, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCopyFiles.class);
  private static final int FORMAT = 1;

  /** Bounds the allocation for a damaged length. */
  private static final int MAX_RECORD_BYTES = 4 << 20;

  /** Two files of node copies fit into a quarter of {@code storage.min_free_space}. */
  private static final int NODE_COPY_SPACE_DIVISOR = 8;

  private final StateDirectory state;
  private final Disk disk;
  private final Path directory;
  private final long maxFileBytes;
  private final Executor syncExecutor;
  private final List<Path> obsoleteFiles = new ArrayList<>();
  private Path currentFile;
  private @Nullable DiskFile openFile;
  private long writtenBytes;
  private boolean syncQueued;
  private boolean failed;

  NodeCopyFiles(StateDirectory state, long maxFileBytes, Executor syncExecutor) {
    this.syncExecutor = syncExecutor;
    this.state = state;
    this.disk = state.disk();
    this.directory = state.getNodeCopiesDirectory();
    this.maxFileBytes = maxFileBytes;
    currentFile = directory.resolve(UUID.randomUUID().toString());
  }

  static long getMaxFileBytes(long minFreeBytes) {
    return minFreeBytes / NODE_COPY_SPACE_DIVISOR;
  }

  /**
   * Returns the size of the copies in {@code state}, up to a quarter of {@code minFreeBytes}, or 0
   * after an I/O error.
   */
  static long measureReservedBytes(StateDirectory state, long minFreeBytes) {
    try {
      long sizeBytes = 0;
      for (Path path : listFiles(state)) {
        Disk.FileStatus status = state.disk().findStatus(path);
        sizeBytes += status == null ? 0 : status.sizeBytes();
      }
      return Math.min(sizeBytes, 2 * getMaxFileBytes(minFreeBytes));
    } catch (IOException _) {
      return 0;
    }
  }

  private static List<Path> listFiles(StateDirectory state) throws IOException {
    Path directory = state.getNodeCopiesDirectory();
    try {
      return state.disk().fileExists(directory) ? state.disk().listDirectory(directory) : List.of();
    } catch (UncheckedIOException failure) {
      // A directory stream reports a read error as unchecked.
      throw new IOException(failure);
    }
  }

  /** Replaces each damaged current version in {@code store} of which {@code state} has a copy. */
  static void repairStore(StateDirectory state, ObjectStore store) {
    List<Path> paths;
    try {
      paths = listFiles(state);
    } catch (IOException failure) {
      LOGGER.warn(
          "Skipping the node copies in {}: {}", state.getNodeCopiesDirectory(), failure.toString());
      return;
    }
    for (Path path : paths) {
      try (DiskFile file = state.disk().openFile(path)) {
        repairFromFile(path, file, store);
      } catch (IOException | DamagedRecordException failure) {
        LOGGER.warn("Skipping the remaining node copies in {}: {}", path, failure.toString());
      }
    }
  }

  private static void repairFromFile(Path path, DiskFile file, ObjectStore store)
      throws IOException {
    ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES);
    for (long offset = 0; file.readFully(prefix.clear(), offset); ) {
      byte[] record = new byte[Math.clamp(prefix.getInt(0), 0, MAX_RECORD_BYTES)];
      if (!file.readFully(ByteBuffer.wrap(record), offset + Integer.BYTES)) {
        return;
      }
      offset += Integer.BYTES + record.length;
      ByteBuffer content = ChecksummedFiles.decodeFile(path, record, FORMAT, FORMAT);
      long oid = content.getLong();
      long tid = content.getLong();
      if (store.getCurrentTid(oid) == tid && isDamaged(store, oid, tid)) {
        byte[] envelope = new byte[content.remaining()];
        content.get(envelope);
        store.repair(new Version(oid, tid, Version.OPEN, envelope));
        LOGGER.warn("Replaced damaged object {} of TID {} with its copy in {}", oid, tid, path);
      }
    }
  }

  private static boolean isDamaged(ObjectStore store, long oid, long tid) {
    try {
      var _ = store.load(oid, tid);
      return false;
    } catch (DamagedRecordException _) {
      return true;
    }
  }

  @Override
  public void addCopy(Version version) {
    byte[] envelope = Objects.requireNonNull(version.envelope());
    ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES + envelope.length);
    content.putLong(version.oid()).putLong(version.startTid()).put(envelope);
    byte[] record = ChecksummedFiles.encodeFile(FORMAT, content.flip());
    if (record.length <= MAX_RECORD_BYTES) {
      appendRecord(
          ByteBuffer.allocate(Integer.BYTES + record.length)
              .putInt(record.length)
              .put(record)
              .flip());
    }
  }

  /** After a checkpoint, most votes wait for this lock, so it covers only one write. */
  private synchronized void appendRecord(ByteBuffer buffer) {
    if (failed || buffer.capacity() > maxFileBytes - writtenBytes) {
      return;
    }
    try {
      if (openFile == null) {
        disk.createDirectories(directory);
        openFile = disk.openFile(currentFile, OpenFlag.WRITE, OpenFlag.CREATE);
      }
      openFile.writeFully(buffer, writtenBytes);
      writtenBytes += buffer.capacity();
      if (!syncQueued) {
        syncQueued = true;
        Path path = currentFile;
        syncExecutor.execute(() -> syncFile(path));
      }
    } catch (IOException failure) {
      recordFailure(failure);
    }
  }

  private void syncFile(Path path) {
    synchronized (this) {
      syncQueued = false;
    }
    try (DiskFile file = disk.openFile(path)) {
      file.syncFile();
      disk.syncDirectory(directory);
    } catch (NoSuchFileException _) {
      // Two checkpoints have made the file obsolete.
    } catch (IOException failure) {
      recordFailure(failure);
    }
  }

  @Override
  public void startInterval() {
    try {
      for (Path file : obsoleteFiles) {
        disk.deleteFile(file);
      }
      obsoleteFiles.clear();
      synchronized (this) {
        close();
        obsoleteFiles.addAll(listFiles(state));
        currentFile = directory.resolve(UUID.randomUUID().toString());
        writtenBytes = 0;
        syncQueued = false;
        failed = false;
      }
    } catch (IOException failure) {
      recordFailure(failure);
    }
  }

  /** Closes the current file. A later copy opens it again. */
  @Override
  public synchronized void close() throws IOException {
    try (DiskFile _ = openFile) {
      openFile = null;
    }
  }

  private synchronized void recordFailure(IOException failure) {
    failed = true;
    LOGGER.warn(
        "No nodes are copied to {} until the next checkpoint: {}", directory, failure.toString());
  }
}
