package dev.tidemark.agent;

import dev.tidemark.client.Change;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.blocking.BlockingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RecordTable} in step with the client. The table only saves requests, so the agent
 * serves without one if it cannot be written. Thread-safe.
 */
final class SharedRecords implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedRecords.class);

  /** These allocate a block for each write, so a store to the mapping faults when they are full. */
  private static final Set<String> COPY_ON_WRITE_TYPES =
      Set.of("bcachefs", "btrfs", "f2fs", "nilfs2", "zfs");

  private final TidemarkClient client;
  private final Path path;
  private volatile @Nullable RecordTable table;
  private boolean hasWriteFailed;

  /** The caller holds the lock of {@code socketPath}. */
  SharedRecords(
      TidemarkClient client, Path socketPath, long maxBytes, long agentId, WorkerAccess access) {
    this.client = client;
    path = socketPath.resolveSibling(socketPath.getFileName() + ".records");
    try {
      Files.deleteIfExists(path);
      String type = Files.getFileStore(socketPath).type();
      if (COPY_ON_WRITE_TYPES.contains(type)) {
        throw new IOException("Its file system is " + type + "; put the socket on a tmpfs");
      }
      // A socket's directory is often on a small file system that the whole host needs.
      long freeBytes = socketPath.toFile().getUsableSpace();
      long sizeBytes = Math.min(Math.min(maxBytes, RecordTable.MAX_SIZE_BYTES), freeBytes / 4);
      if (sizeBytes < maxBytes) {
        LOG.warn("Limiting {} to {} bytes; {} bytes are free", path, sizeBytes, freeBytes);
      }
      if (sizeBytes >= RecordTable.MIN_SIZE_BYTES) {
        table = new RecordTable(path, sizeBytes, agentId, access);
        ((BlockingClient) client).setRevocationListener(table::revokeLease);
      }
    } catch (IOException e) {
      LOG.warn("Cannot create {}, so every load uses the socket: {}", path, e.toString());
    }
  }

  /** See {@link RecordTable#reset}. */
  synchronized void reset(long cacheGeneration, long tid) {
    if (table != null) {
      table.reset(cacheGeneration, tid);
    }
  }

  synchronized void invalidate(Change change) {
    RecordTable current = table;
    if (current != null) {
      for (long oid : change.oids()) {
        current.invalidate(oid, change.tid());
      }
    }
  }

  /** See {@link RecordTable#addRecord}. */
  synchronized void addRecord(SnapshotToken snapshot, long oid, long startTid, byte[] data) {
    ZodbRecord record = ZodbRecord.decode(data, startTid);
    try {
      if (table != null && record != null) {
        table.addRecord(snapshot, oid, startTid, record);
      }
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOG.warn("Cannot write {}, so more loads use the socket: {}", path, e.toString());
      }
      hasWriteFailed = true;
    }
  }

  /** Lets the next reply grant reads, if the client has a lease. */
  void publishLease() {
    RecordTable current = table;
    if (current != null) {
      current.publishLease(() -> client.getStatistics().serving());
    }
  }

  /**
   * Publishes the client's watermark. It precedes every reply, so that no worker keeps a snapshot
   * for its next transaction after another worker has seen a later one.
   */
  void publishWatermark() {
    RecordTable current = table;
    if (current != null
        && !current.hasWatermark(client.getCacheGeneration(), client.getLastTid())) {
      synchronized (this) {
        if (table != null) {
          table.setWatermark(client.getCacheGeneration(), client.getLastTid());
        }
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (RecordTable _ = table) {
      table = null;
    }
  }
}
