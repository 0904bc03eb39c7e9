package dev.tidemark.client.cache;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ObjectCache}: a {@link RangeIndex} over a {@link RecordStore}, with or without files.
 *
 * <p>Safety rests on the index alone. Records are immutable, name their version and are verified on
 * every read, so losing or damaging one costs a miss.
 *
 * <p>A lookup that meets freed memory, because the index grew or the cache closed, gets an {@link
 * IllegalStateException} from the memory's arena and reports a miss.
 */
final class LogStructuredCache implements ObjectCache {
  private static final int SAMPLE_ATTEMPTS_PER_ENTRY = 8;
  private static final int MAX_QUEUED_CHECKPOINTS = 2;

  /** A churning cache writes its size at most once in this many checkpoint calls, on average. */
  private static final int CHECKPOINTS_PER_REWRITE = 8;

  private final @Nullable CacheFiles files;
  private final LogLayout layout;
  private final Executor executor;
  private final BackgroundQueue background;
  private final RandomGenerator random;
  private final FrequencySketch sketch;
  private final RangeIndex index;
  private final RecordStore store;
  private final @Nullable HistoryPosition recoveredPosition;
  private final LineageRecord lineage;
  private final AtomicLong damagedRecordCount = new AtomicLong();
  private final AtomicInteger queuedCheckpointCount = new AtomicInteger();
  private final AtomicBoolean closed = new AtomicBoolean();
  private long writeBudgetBytes;
  private @Nullable HistoryPosition deferredPosition;

  /**
   * Recovers from {@code files}, if there are any. Waits for the disk. Owns a shared executor's
   * handle.
   */
  LogStructuredCache(
      @Nullable CacheFiles files, CacheLimits limits, Executor executor, RandomGenerator random)
      throws IOException {
    this.files = files;
    this.executor = executor;
    this.random = random;
    long capacityBytes = limits.capacityBytes();
    layout = LogLayout.compute(capacityBytes, files == null ? capacityBytes : limits.memoryBytes());
    if (files != null) {
      files.setRecordsLength(layout.getTotalBytes());
    }
    background = new BackgroundQueue(executor);
    sketch = new FrequencySketch(capacityBytes);
    index = new RangeIndex(limits.maxEntryCount(), sketch, background, random);
    Checkpoint checkpoint =
        files == null ? null : readCheckpoint(files, layout, index, sketch, background);
    recoveredPosition = checkpoint == null ? null : checkpoint.position();
    lineage = new LineageRecord(files, checkpoint, background);
    List<LogState> states =
        checkpoint == null ? List.of(LogState.EMPTY, LogState.EMPTY) : checkpoint.logStates();
    LogFile mainFile = null;
    LogFile probationFile = null;
    long mainBytes = layout.mainBytes();
    if (files != null) {
      mainFile = new LogFile(files, background, 0, mainBytes);
      probationFile = new LogFile(files, background, mainBytes, layout.probationBytes());
    }
    RecordLog mainLog =
        new RecordLog(
            mainBytes,
            layout.mainBufferBytes(),
            mainFile,
            background,
            states.getFirst().withNewSalt(random.nextLong()));
    RecordLog probationLog =
        new RecordLog(
            layout.probationBytes(),
            layout.probationBytes(),
            probationFile,
            background,
            states.getLast().withNewSalt(random.nextLong()));
    store = new RecordStore(mainLog, probationLog, index, sketch, background);
    // Random, so that clients which start together do not write together.
    writeBudgetBytes = random.nextLong(capacityBytes);
  }

  private static @Nullable Checkpoint readCheckpoint(
      CacheFiles files,
      LogLayout layout,
      RangeIndex index,
      FrequencySketch sketch,
      BackgroundQueue background) {
    try (InputStream input = files.openCheckpoint()) {
      return input == null ? null : Checkpoint.read(input, layout, index, sketch);
    } catch (IOException e) {
      background.reportDiskError("read its checkpoint", e);
      index.clear();
      return null;
    }
  }

  @Override
  public @Nullable Version get(long oid, long snapshotTid) {
    IndexEntry entry = findEntry(oid, snapshotTid);
    sketch.recordAccess(oid);
    if (entry == null) {
      return null;
    }
    return readVersion(entry);
  }

  @Override
  public @Nullable PinnedVersion pin(long oid, long snapshotTid) {
    IndexEntry entry = findEntry(oid, snapshotTid);
    sketch.recordAccess(oid);
    if (entry == null) {
      return null;
    }
    PinnedVersion pinned;
    try {
      pinned = entry.isAbsence() ? null : store.getLog(entry).pin(entry);
    } catch (IllegalStateException freedMemory) {
      return null;
    }
    if (pinned != null) {
      return pinned;
    }
    Version version = readVersion(entry);
    if (version == null) {
      return null;
    }
    byte[] envelope = version.envelope();
    return new PinnedVersion(
        entry.startTid(),
        envelope == null ? null : ByteBuffer.wrap(envelope).asReadOnlyBuffer(),
        null);
  }

  @Override
  public long getStartTid(long oid, long snapshotTid) {
    IndexEntry entry = findEntry(oid, snapshotTid);
    if (entry == null) {
      return MISS;
    }
    sketch.recordAccess(oid);
    return entry.startTid();
  }

  @Override
  public boolean contains(long oid, long snapshotTid) {
    return findEntry(oid, snapshotTid) != null;
  }

  @Override
  public byte[] convertEnvelope(long oid, byte[] envelope) {
    return store.convertEnvelope(oid, envelope);
  }

  @Override
  public void install(Version version) {
    long oid = version.oid();
    Invariant.check(
        version.startTid() < version.endTid(),
        "a cached range is not empty",
        version.startTid(),
        version.endTid());
    if (oid < 0 || oid > Limits.MAX_OID) {
      return;
    }
    sketch.recordInstall(oid);
    byte[] envelope = version.envelope();
    long location =
        envelope == null ? IndexEntry.NO_RECORD : store.add(oid, version.startTid(), envelope);
    if (location != RecordLog.NO_ADDRESS) {
      index.put(new IndexEntry(oid, version.startTid(), version.endTid(), location));
    }
  }

  @Override
  public void retainObject(long oid) {
    sketch.retainObject(oid);
  }

  @Override
  public void ageRetention() {
    sketch.ageRetention();
  }

  @Override
  public long getRetentionBytes() {
    return store.getRetentionBytes();
  }

  @Override
  public void invalidate(long oid, long tid) {
    index.invalidate(oid, tid);
  }

  @Override
  public long findPossiblyOpen(long[] oids, int count) {
    return index.getTable().findPossiblyOpen(oids, count);
  }

  @Override
  public void forEachOpenOid(LongConsumer action) {
    index.getTable().forEachOpenOid(action);
  }

  @Override
  public void clampTo(long watermark) {
    index.clampTo(watermark);
  }

  @Override
  public void clear() {
    index.clear();
    store.clear();
    deferredPosition = null;
    if (files != null) {
      background.submit(
          () -> background.tryDiskOperation("delete its checkpoint", files::deleteCheckpoint));
    }
  }

  @Override
  public CompletableFuture<Sample> takeSample(long snapshotTid, int maxCount) {
    RangeTable table = index.getTable();
    Map<Long, IndexEntry> entries = new LinkedHashMap<>();
    for (long attempt = 0;
        attempt < (long) SAMPLE_ATTEMPTS_PER_ENTRY * maxCount && entries.size() < maxCount;
        attempt++) {
      IndexEntry entry = table.readSlot(random.nextInt(table.getSlotCount()));
      if (entry != null && entry.coversSnapshot(snapshotTid)) {
        entries.put(entry.oid(), entry);
      }
    }
    return CompletableFuture.supplyAsync(() -> readSample(entries.values()), background::submit);
  }

  @Override
  public @Nullable HistoryPosition getRecoveredPosition() {
    return recoveredPosition;
  }

  @Override
  public @Nullable UUID getRecoveredClusterId() {
    return lineage.getRecoveredClusterId();
  }

  @Override
  public @Nullable HistoryPosition findSeenPosition(UUID clusterId) {
    return lineage.findSeenPosition(clusterId);
  }

  @Override
  public @Nullable ClusterLineage findLineage(@Nullable UUID databaseId) {
    return lineage.findLineage(databaseId);
  }

  @Override
  public CompletableFuture<?> recordCluster(ClusterIdentity cluster) {
    return lineage.recordCluster(cluster);
  }

  @Override
  public CompletableFuture<Boolean> checkpoint(HistoryPosition position) {
    if (files == null || closed.get()) {
      return CompletableFuture.completedFuture(false);
    }
    long totalBytes = layout.getTotalBytes();
    writeBudgetBytes =
        Math.min(totalBytes, writeBudgetBytes + Math.ceilDiv(totalBytes, CHECKPOINTS_PER_REWRITE));
    if (store.getChurnedBytes() > writeBudgetBytes
        || queuedCheckpointCount.get() >= MAX_QUEUED_CHECKPOINTS) {
      deferredPosition = position;
      return CompletableFuture.completedFuture(false);
    }
    writeBudgetBytes -= store.getChurnedBytes();
    return queueCheckpoint(files, position);
  }

  private CompletableFuture<Boolean> queueCheckpoint(CacheFiles target, HistoryPosition position) {
    deferredPosition = null;
    queuedCheckpointCount.incrementAndGet();
    RangeTable table = index.getTable();
    Checkpoint checkpoint =
        new Checkpoint(
            position, lineage.findClusterId(), layout, table.getEntryCount(), store.requestFlush());
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return background.tryDiskOperation(
                "write its checkpoint",
                () -> target.replaceCheckpoint(output -> checkpoint.write(output, table, sketch)));
          } finally {
            queuedCheckpointCount.decrementAndGet();
          }
        },
        background::submit);
  }

  @Override
  public CacheUsage getUsage() {
    return new CacheUsage(
        index.getTable().getEntryCount(),
        store.getUsedBytes(),
        layout.getTotalBytes(),
        store.getEvictionCount() + index.getEvictionCount(),
        damagedRecordCount.get(),
        background.getDiskErrorCount());
  }

  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    if (executor instanceof SharedThreads.Handle threads) {
      try (threads) {
        threads.runUninterruptibly(this::flushAndRelease);
      }
    } else {
      flushAndRelease();
    }
  }

  private void flushAndRelease() {
    if (files != null && deferredPosition != null) {
      var _ = queueCheckpoint(files, deferredPosition);
    }
    index.clear();
    background.runPendingTasks();
    store.close();
    if (files != null) {
      background.tryDiskOperation("close its files", files::close);
    }
  }

  private @Nullable IndexEntry findEntry(long oid, long snapshotTid) {
    try {
      return index.getTable().find(oid, snapshotTid);
    } catch (IllegalStateException freedMemory) {
      return null;
    }
  }

  private @Nullable Version readVersion(IndexEntry entry) {
    byte[] envelope = null;
    if (!entry.isAbsence()) {
      RecordLog log = store.getLog(entry);
      try {
        envelope = log.readEnvelope(entry);
      } catch (IllegalStateException freedMemory) {
        return null;
      }
      if (envelope == null) {
        if (!log.isOverwritten(entry.getAddress())) {
          damagedRecordCount.incrementAndGet();
        }
        return null;
      }
    }
    return new Version(entry.oid(), entry.startTid(), entry.endTid(), envelope);
  }

  private Sample readSample(Collection<IndexEntry> entries) {
    long[] oids = new long[entries.size()];
    long[] startTids = new long[entries.size()];
    int[] checksums = new int[entries.size()];
    int count = 0;
    for (IndexEntry entry : entries) {
      Version version = readVersion(entry);
      if (version != null) {
        byte[] envelope = version.envelope();
        oids[count] = entry.oid();
        startTids[count] = entry.startTid();
        checksums[count++] =
            envelope == null ? 0 : Envelope.getChecksum(Compression.expandIfSmall(envelope));
      }
    }
    return new Sample(
        Arrays.copyOf(oids, count),
        Arrays.copyOf(startTids, count),
        Arrays.copyOf(checksums, count));
  }
}
