package dev.tidemark.storage;

import dev.tidemark.protocol.Invariant;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.io.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store in one RocksDB column family without a write-ahead log. Memtables are flushed in order,
 * so a crash leaves a prefix of whole write batches. Integers are big-endian.
 *
 * <pre>
 * 'M' 0:8          -> format:8  lastTid:8  updatedBytes:8
 * 'R' tid:8        -> updatedBytes:8 (before this commit)  oid:8 ...   (reclamation queue)
 * 'V' oid:8 ~tid:8 -> envelope, empty for a delete                     (newest first)
 * </pre>
 */
public final class RocksObjectStore implements ObjectStore {
  private static final Logger logger = LoggerFactory.getLogger(RocksObjectStore.class);
  private static final long FORMAT = 1;
  private static final int PREFIX_BYTES = 1 + Long.BYTES;
  private static final byte[] METADATA_KEY = encodePrefix('M', 0);
  private static final long BLOCK_CACHE_BYTES = 2L << 30;
  private static final int RECLAMATION_BATCH_KEYS = 4096;

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  private final LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTES);
  private final BloomFilter filter = new BloomFilter(10);
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ReadOptions blockingRead = new ReadOptions().setPrefixSameAsStart(true);
  private final ReadOptions residentRead =
      new ReadOptions(blockingRead).setReadTier(ReadTier.BLOCK_CACHE_TIER);
  private final ReadOptions orderedRead = new ReadOptions().setTotalOrderSeek(true);
  private final ScheduledExecutorService reclaimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-reclaimer").daemon().factory());

  /** Held exclusively only to close, because a call on a freed native handle kills the JVM. */
  private final StampedLock closeLock = new StampedLock();

  private final Options options;
  private final RocksDB database;
  private boolean closed;
  private volatile long lastTid;
  private volatile long horizonTid;
  private volatile long updatedBytes;
  private volatile long reclaimedTid;

  private RocksObjectStore(Path directory) throws RocksDBException {
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(128 << 20)
            .setMaxWriteBufferNumber(4)
            .setMaxBytesForLevelBase(1L << 30)
            .setMaxBackgroundJobs(6)
            .setBytesPerSync(1 << 20)
            .useFixedLengthPrefixExtractor(PREFIX_BYTES)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(blockCache)
                    .setFilterPolicy(filter)
                    .setWholeKeyFiltering(false));
    database = RocksDB.open(options, directory.toString());
    byte[] metadata = database.get(METADATA_KEY);
    if (metadata != null) {
      ByteBuffer buffer = ByteBuffer.wrap(metadata);
      long format = buffer.getLong();
      Invariant.check(format == FORMAT, "the store has a supported format", format, FORMAT);
      lastTid = buffer.getLong();
      updatedBytes = buffer.getLong();
    }
    var _ = reclaimer.scheduleWithFixedDelay(this::runReclamation, 100, 100, TimeUnit.MILLISECONDS);
  }

  /** Opens the store in {@code directory}, or creates an empty one. */
  public static RocksObjectStore open(Path directory) {
    RocksDB.loadLibrary();
    try {
      DurableFiles.createDirectories(directory);
      return new RocksObjectStore(directory);
    } catch (RocksDBException e) {
      throw translateException(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getLastTid() {
    return lastTid;
  }

  @Override
  public void apply(long tid, List<Write> writes) {
    Invariant.check(tid > lastTid, "TIDs increase", lastTid, tid);
    updatedBytes = execute(() -> writeCommit(tid, writes));
    lastTid = tid;
  }

  private long writeCommit(long tid, List<Write> writes) throws RocksDBException {
    long totalBytes = updatedBytes;
    ByteBuffer updates = ByteBuffer.allocate(Long.BYTES * (writes.size() + 1)).putLong(totalBytes);
    try (WriteBatch batch = new WriteBatch()) {
      for (Write write : writes) {
        byte[] value = Objects.requireNonNullElse(write.envelope(), new byte[0]);
        batch.put(encodeVersionKey(write.oid(), tid), value);
        if (write.readTid() != Write.CREATE) {
          updates.putLong(write.oid());
          totalBytes += value.length;
        }
      }
      batch.put(encodePrefix('R', tid), Arrays.copyOf(updates.array(), updates.position()));
      ByteBuffer metadata = ByteBuffer.allocate(3 * Long.BYTES);
      batch.put(METADATA_KEY, metadata.putLong(FORMAT).putLong(tid).putLong(totalBytes).array());
      database.write(writeOptions, batch);
    }
    return totalBytes;
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    return execute(() -> readVersion(blockingRead, oid, snapshotTid));
  }

  @Override
  public @Nullable Version loadIfResident(long oid, long snapshotTid) {
    return this.<@Nullable Version>execute(
        () -> {
          try {
            return readVersion(residentRead, oid, snapshotTid);
          } catch (RocksDBException e) {
            if (hasCode(e, Status.Code.Incomplete)) {
              return null;
            }
            throw e;
          }
        });
  }

  private Version readVersion(ReadOptions readOptions, long oid, long snapshotTid)
      throws RocksDBException {
    try (RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seek(encodeVersionKey(oid, Long.MAX_VALUE));
      long startTid = getVersionTid(iterator);
      long endTid = Version.OPEN;
      if (startTid > snapshotTid) {
        iterator.seekForPrev(encodeVersionKey(oid, snapshotTid + 1));
        endTid = getVersionTid(iterator);
        iterator.seek(encodeVersionKey(oid, snapshotTid));
        startTid = getVersionTid(iterator);
      }
      byte[] value = startTid == 0 ? new byte[0] : iterator.value();
      return new Version(oid, startTid, endTid, value.length == 0 ? null : value);
    }
  }

  @Override
  public long getCurrentTid(long oid) {
    Version current = load(oid, Long.MAX_VALUE);
    return current.envelope() == null ? -current.startTid() : current.startTid();
  }

  @Override
  public void setHorizon(long horizonTid) {
    this.horizonTid = horizonTid;
  }

  private void runReclamation() {
    try {
      boolean backlog = true;
      while (backlog && !reclaimer.isShutdown()) {
        backlog = execute(this::reclaimBatch);
      }
    } catch (RuntimeException e) {
      logger.error("Reclamation after TID {} failed and will be retried", reclaimedTid, e);
    }
  }

  /** Deletes the predecessors of the oldest queued commits. Returns whether more are due. */
  private boolean reclaimBatch() throws RocksDBException {
    try (RocksIterator queue = database.newIterator(orderedRead);
        RocksIterator versions = database.newIterator(blockingRead);
        WriteBatch batch = new WriteBatch()) {
      long tid = reclaimedTid;
      for (queue.seek(encodePrefix('R', tid + 1));
          isQueued(queue) && batch.count() < RECLAMATION_BATCH_KEYS;
          queue.next()) {
        long queuedTid = ByteBuffer.wrap(queue.key()).getLong(1);
        if (queuedTid > horizonTid) {
          break;
        }
        tid = queuedTid;
        ByteBuffer oids = ByteBuffer.wrap(queue.value()).position(Long.BYTES);
        while (oids.hasRemaining()) {
          versions.seek(encodeVersionKey(oids.getLong(), tid - 1));
          if (getVersionTid(versions) != 0) {
            batch.delete(versions.key());
          }
        }
        batch.delete(queue.key());
      }
      database.write(writeOptions, batch);
      reclaimedTid = tid;
      return batch.count() >= RECLAMATION_BATCH_KEYS;
    }
  }

  @Override
  public void repair(Version version) {
    byte[] value = Objects.requireNonNullElse(version.envelope(), new byte[0]);
    execute(
        () -> {
          database.put(writeOptions, encodeVersionKey(version.oid(), version.startTid()), value);
          return true;
        });
  }

  @Override
  public void sync() {
    execute(
        () -> {
          try (FlushOptions flush = new FlushOptions()) {
            database.flush(flush.setWaitForFlush(true).setAllowWriteStall(true));
            return true;
          }
        });
  }

  @Override
  public void exportTo(Path directory) {
    sync();
    execute(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            Files.deleteIfExists(directory);
            DurableFiles.createDirectories(directory.toAbsolutePath().resolve("..").normalize());
            checkpoint.createCheckpoint(directory.toString());
            return true;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public long getSizeBytes() {
    return execute(
        () ->
            database.getLongProperty("rocksdb.total-sst-files-size")
                + database.getLongProperty("rocksdb.cur-size-all-mem-tables"));
  }

  @Override
  public long getHistoryBytes() {
    return execute(
        () -> {
          try (RocksIterator queue = database.newIterator(orderedRead)) {
            queue.seek(encodePrefix('R', horizonTid + 1));
            return isQueued(queue) ? updatedBytes - ByteBuffer.wrap(queue.value()).getLong() : 0L;
          }
        });
  }

  @Override
  public void close() {
    reclaimer.close();
    long stamp = closeLock.writeLock();
    try (blockCache;
        filter;
        writeOptions;
        blockingRead;
        residentRead;
        orderedRead;
        options;
        database) {
      closed = true;
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  private <T extends @Nullable Object> T execute(Operation<T> operation) {
    long stamp = closeLock.readLock();
    try {
      Invariant.check(!closed, "the store is open");
      return operation.run();
    } catch (RocksDBException e) {
      throw translateException(e);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  private static RuntimeException translateException(RocksDBException e) {
    return hasCode(e, Status.Code.Corruption)
        ? new DamagedRecordException(e.toString())
        : new UncheckedIOException(new IOException(e.getMessage(), e));
  }

  private static boolean hasCode(RocksDBException e, Status.Code code) {
    return e.getStatus() != null && e.getStatus().getCode() == code;
  }

  private static boolean isQueued(RocksIterator iterator) throws RocksDBException {
    iterator.status();
    return iterator.isValid() && iterator.key()[0] == 'R';
  }

  /** Returns the TID of the version at the iterator, or 0 if there is none. */
  private static long getVersionTid(RocksIterator iterator) throws RocksDBException {
    iterator.status();
    return iterator.isValid() ? ~ByteBuffer.wrap(iterator.key()).getLong(PREFIX_BYTES) : 0;
  }

  private static byte[] encodePrefix(char kind, long value) {
    return ByteBuffer.allocate(PREFIX_BYTES).put((byte) kind).putLong(value).array();
  }

  private static byte[] encodeVersionKey(long oid, long tid) {
    ByteBuffer key = ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES);
    return key.put((byte) 'V').putLong(oid).putLong(~tid).array();
  }
}
