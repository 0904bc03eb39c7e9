package dev.tidemark.storage.run;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import dev.tidemark.tree.QueryMemory;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the objects of one run map at one TID. It belongs to one thread. */
final class RunReader {

  /** How a reader treats the disk and the cache. */
  enum Mode {
    /** Throws a {@link NotResidentException} instead of waiting for the disk. */
    RESIDENT,
    BLOCKING,
    /** For merges: adds only nodes to the cache, and reports damage to the {@link RunStore}. */
    MERGING
  }

  /** Above the index of a full buffer of short keys. */
  private static final int MAX_SMALL_BYTES = 128 << 10;

  private final RunStore runs;
  private final long rootOid;
  private final long tid;
  private final Mode mode;

  /** The envelopes that a commit after {@link #tid} has written so far. They take precedence. */
  private final Map<Long, BufferedEnvelope> pendingEnvelopes;

  private final Runnable readListener;

  /** Null unless this reader evaluates a query. */
  private final @Nullable QueryMemory memory;

  private final Long2ObjectMap<Version> prefetchedVersions = new Long2ObjectOpenHashMap<>(0);

  /** {@code readListener} runs before each read of the store or of a block, and may throw. */
  RunReader(
      RunStore runs,
      long rootOid,
      long tid,
      Mode mode,
      Map<Long, BufferedEnvelope> pendingEnvelopes,
      Runnable readListener,
      @Nullable QueryMemory memory) {
    this.memory = memory;
    this.runs = runs;
    this.rootOid = rootOid;
    this.tid = tid;
    this.mode = mode;
    this.pendingEnvelopes = pendingEnvelopes;
    this.readListener = readListener;
  }

  /** Creates a reader of only stored versions, with no listener. */
  RunReader(RunStore runs, long rootOid, long tid, Mode mode) {
    this(runs, rootOid, tid, mode, Map.of(), () -> {}, null);
  }

  /** Returns a reader for another thread, with the versions that this one has prefetched. */
  RunReader copyReader() {
    RunReader copy = new RunReader(runs, rootOid, tid, mode, pendingEnvelopes, readListener, null);
    copy.prefetchedVersions.putAll(prefetchedVersions);
    return copy;
  }

  long getRootOid() {
    return rootOid;
  }

  long getTid() {
    return tid;
  }

  boolean isBlocking() {
    return mode != Mode.RESIDENT;
  }

  /** Returns the kind of the root's version, or null unless that is the root of a run map. */
  @Nullable ObjectKind findRootKind() {
    // Only the roots that the servers own are cached.
    if (runs.cache.findObject(rootOid, tid) instanceof RunRoot) {
      return ObjectKind.RUN_ROOT;
    }
    Version version = loadVersion(rootOid);
    byte[] envelope = version.envelope();
    if (envelope == null || !RunMapChecker.isRunObject(envelope)) {
      return null;
    }
    prefetchedVersions.put(rootOid, version);
    return Envelope.getKind(envelope);
  }

  RunRoot readRoot() {
    return readObject(rootOid, PayloadType.ROOT, RunRoot.class, true);
  }

  /** Returns the child {@code index} of {@code parent}. */
  BufferNode readChild(BufferNode parent, int index) {
    BufferNode child =
        readObject(parent.children().get(index).oid(), PayloadType.NODE, BufferNode.class, true);
    PayloadReader.checkCondition(
        child.level() == parent.level() - 1, "a node is not one level below its parent");
    return child;
  }

  RunIndex readIndex(Run run) {
    long oid = run.indexOid();
    if (memory != null && memory.findSharedObject(oid) instanceof RunIndex shared) {
      return shared;
    }
    RunIndex index = readObject(oid, PayloadType.INDEX, RunIndex.class, mode != Mode.MERGING);
    if (memory != null) {
      memory.offerSharedObject(oid, index, index.computeSizeBytes());
    }
    return index;
  }

  boolean isShared(Run run) {
    return memory != null && memory.findSharedObject(run.indexOid()) != null;
  }

  RunBlock readBlock(long oid) {

    readListener.run();
    return readObject(oid, PayloadType.BLOCK, RunBlock.class, mode != Mode.MERGING);
  }

  Slot readSlot(long oid) {
    return readObject(oid, PayloadType.SLOT, Slot.class, false);
  }

  /** Appends to {@code contents} the slots of {@code table} that it lacks at this TID. */
  void completeTable(LogTable table, TableContents contents) {
    int endIndex = table.sealedCount() > 0 ? table.sealedCount() : table.capacity();
    int firstIndex = contents.getSlotCount();
    int index = firstIndex;
    try {
      for (int prefetchedCount = index + 1;
          index < endIndex && !contents.isCompleteAt(index, tid, runs.store);
          index = Math.max(index + 1, contents.getSlotCount())) {
        if (index >= prefetchedCount && isBlocking()) {
          prefetchedCount = Math.min(endIndex, index + 4 * (index - firstIndex));
          prefetchObjects(table.listOids(index, prefetchedCount));
        }
        Version version = loadVersion(table.firstOid() + index);
        Slot slot = (Slot) PayloadType.SLOT.decodeEnvelope(version.oid(), version.envelope());
        if (slot.generation() != table.generation()) {
          contents.recordUnusedSlot(index, version.startTid());
          break;
        }
        long previousBytes = contents.getSizeBytes();
        contents.appendSlot(index, version.startTid(), slot.operations());
        if (memory != null) {
          // The view keeps the table, which the cache may evict.
          memory.reserveBytes(contents.getSizeBytes() - previousBytes);
        }
      }
    } finally {
      if (contents.getSlotCount() > firstIndex) {
        prefetchedVersions.clear();
        runs.cache.updateTableSize(table);
      }
    }
  }

  /** Loads {@code oids} for the reads that follow, in parallel where they need the disk. */
  void prefetchObjects(long[] oids) {
    if (oids.length < 2 || !isBlocking()) {
      return;
    }
    LongArrayList missingOids = new LongArrayList();
    for (long oid : oids) {
      if (!pendingEnvelopes.containsKey(oid)
          && runs.cache.findObject(oid, tid) == null
          && (memory == null || memory.findSharedObject(oid) == null)) {
        Version version = runs.store.loadIfResident(oid, tid);
        if (version == null) {
          missingOids.add(oid);
        } else {
          prefetchedVersions.put(oid, version);
        }
      }
    }
    @Nullable Version[] versions = new Version[missingOids.size()];
    runs.parallelReads.forEachIndex(
        versions.length, index -> versions[index] = loadIfReadable(missingOids.getLong(index)));
    for (Version version : versions) {
      if (version != null) {
        prefetchedVersions.put(version.oid(), version);
      }
    }
  }

  /** Only the read that needs an object reports that it is damaged, or too large for a query. */
  private @Nullable Version loadIfReadable(long oid) {
    try {
      return memory != null && runs.store.estimateLoadBytes(oid, tid) > MAX_SMALL_BYTES
          ? null
          : runs.store.load(oid, tid);
    } catch (DamagedRecordException _) {
      recordDamage(oid);
      return null;
    }
  }

  private <T> T readObject(long oid, PayloadType type, Class<T> decodedType, boolean addsToCache) {
    BufferedEnvelope pending = pendingEnvelopes.isEmpty() ? null : pendingEnvelopes.get(oid);
    if (pending != null) {
      return decodedType.cast(type.decodeEnvelope(oid, pending.readBytes()));
    }
    Object cached = runs.cache.findObject(oid, tid);
    if (decodedType.isInstance(cached)) {
      return decodedType.cast(cached);
    }
    Version version = loadVersion(oid);
    Object decoded = type.decodeEnvelope(oid, version.envelope());
    byte[] envelope = Objects.requireNonNull(version.envelope());
    if (addsToCache
        && (type != PayloadType.ROOT || Envelope.getKind(envelope) == ObjectKind.RUN_ROOT)) {
      int plainBytes = Compression.getExpandedBytes(envelope);
      boolean isCompact = type == PayloadType.BLOCK || type == PayloadType.INDEX;
      runs.cache.addObject(version, decoded, isCompact ? plainBytes : 4 * plainBytes);
    }
    return decodedType.cast(decoded);
  }

  private Version loadVersion(long oid) {
    readListener.run();
    Version version = prefetchedVersions.remove(oid);
    try {
      if (version == null) {
        version = isBlocking() ? loadBlocking(oid) : runs.store.loadIfResident(oid, tid);
      }
    } catch (DamagedRecordException damage) {
      recordDamage(oid);
      throw damage;
    }
    if (version == null) {
      throw new NotResidentException();
    }
    return version;
  }

  private Version loadBlocking(long oid) {
    if (memory != null) {
      long sizeBytes = runs.store.estimateLoadBytes(oid, tid);
      // The estimate for a damaged record is the limit, and only its load repairs it.
      if (sizeBytes > MAX_SMALL_BYTES && sizeBytes != Limits.MAX_OBJECT_BYTES) {
        memory.addLargeLoad(sizeBytes);
      }
    }
    return runs.store.load(oid, tid);
  }

  private void recordDamage(long oid) {
    if (mode == Mode.MERGING) {
      runs.recordDamagedInput(rootOid, oid);
    }
  }
}
