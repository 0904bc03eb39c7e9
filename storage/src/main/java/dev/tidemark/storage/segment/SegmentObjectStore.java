package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.CommitScanner;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.IndexVisitor;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.StoreSpace;
import dev.tidemark.storage.VersionPart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A store of append-only segments with a direct-address index, for 64-bit Linux.
 *
 * <p>The index holds 16 bytes per object and points to its current record, so a load is one read.
 * Each record points to its predecessor, so history takes no memory and nothing has to be rebuilt
 * at startup. {@link #apply} copies into a buffer and makes no system call.
 *
 * <p>A version may instead end a chain of {@link Patch}es, {@link ObjectDeltas} or {@link
 * LoggedDeltas} on a whole record, which a load combines and the {@link ChainMerger} eventually
 * replaces.
 *
 * <p>The store always opens exactly at its last {@link Manifest}. Nothing that a manifest needs is
 * overwritten, or deleted before a newer one is durable, so recovery scans nothing.
 */
public final class SegmentObjectStore implements ObjectStore {
  /** The threads that encode the deltas of a large commit, with the one that applies it. */
  private static final int ENCODER_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  private final ExecutorService encoderPool =
      Executors.newFixedThreadPool(
          Math.max(1, ENCODER_COUNT - 1),
          Thread.ofPlatform().name("store-delta-encoder-", 0).daemon().factory());
  private final StoreState store;
  private final VersionReader reader;
  private final Checkpointer checkpointer;
  private final Maintenance maintenance;
  private final PatchAppender patchAppender;
  private final ObjectDeltas deltas;
  private final LoggedDeltas loggedDeltas;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Intact copies of superseded versions, which cannot be rewritten where successors point. */
  private final RepairedHistory repairedHistory =
      new RepairedHistory(Runtime.getRuntime().maxMemory());

  private SegmentObjectStore(
      StoreEnvironment environment, Path directory, SegmentSettings settings, Manifest manifest) {
    store = new StoreState(environment, directory, settings, manifest);
    store.segments.openFiles();
    reader = new VersionReader(store);
    checkpointer = new Checkpointer(store, manifest);
    deltas =
        new ObjectDeltas(
            store,
            reader,
            environment.startsThreads
                ? new ParallelLoop(encoderPool, ENCODER_COUNT)
                : ParallelLoop.SERIAL);
    patchAppender = new PatchAppender(store);
    maintenance = new Maintenance(store, reader, checkpointer);
    loggedDeltas =
        new LoggedDeltas(
            store, reader, patchAppender, this::appendVersion, maintenance::requestChainMerge);
  }

  /** Opens the store in {@code directory}, or creates an empty one. */
  public static SegmentObjectStore open(Path directory) {
    return open(directory, SegmentSettings.DEFAULT);
  }

  public static SegmentObjectStore open(Path directory, SegmentSettings settings) {
    return open(StoreEnvironment.SYSTEM, directory, settings);
  }

  public static SegmentObjectStore open(
      StoreEnvironment environment, Path directory, SegmentSettings settings) {
    try {
      return new SegmentObjectStore(
          environment, directory, settings, Manifest.recoverDirectory(environment.disk, directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the one file of the store in {@code directory} that is replaced as a whole. */
  public static Path getManifestFile(Path directory) {
    return directory.resolve(Manifest.FILE_NAME);
  }

  /**
   * In a {@linkplain StoreEnvironment#createDeterministic deterministic environment}, writes the
   * due chunks and does one step of compaction. As with the threads, a failure stops later changes.
   *
   * @return whether it found work
   */
  public boolean runBackgroundStep() {
    Invariant.check(!store.environment.startsThreads, "the store has no threads of its own");
    try {
      store.writers.forEach(SegmentWriter::writeDueChunks);
      store.checkFailure();
      return maintenance.runStep();
    } catch (IOException | UncheckedIOException failure) {
      store.recordFailure(failure);
      return false;
    }
  }

  /** Opens another store with this one's environment and settings. */
  SegmentObjectStore openSibling(Path directory) {
    return open(store.environment, directory, store.settings);
  }

  StoreEnvironment getEnvironment() {
    return store.environment;
  }

  List<Path> listMissingLiveFiles() {
    return store.segments.listMissingLiveFiles();
  }

  @Override
  public long getLastTid() {
    return store.lastTid;
  }

  @Override
  public void apply(ChangeSet changes) {
    applyVersions(changes.tid(), changes.versions(), changes.patches(), changes.deltas(), true);
  }

  /**
   * Like {@link #apply}, for a restore, whose one writing thread would spend its time on deltas.
   */
  public void applyWithoutDeltas(ChangeSet changes) {
    applyVersions(changes.tid(), changes.versions(), changes.patches(), changes.deltas(), false);
  }

  void applyVersions(long tid, Iterable<WholeVersion> writes, List<Patch> patches) {
    applyVersions(tid, writes, patches, List.of(), true);
  }

  private void applyVersions(
      long tid,
      Iterable<WholeVersion> writes,
      List<Patch> patches,
      List<Delta> logged,
      boolean encodesDeltas) {
    Invariant.check(tid > store.lastTid, "TIDs increase", store.lastTid, tid);
    appendVersions(tid, writes, patches, logged, encodesDeltas);
  }

  /** For a {@link StoreImporter}, {@code tid} need only exceed the TIDs of the written objects. */
  void appendVersions(
      long tid,
      Iterable<WholeVersion> writes,
      List<Patch> patches,
      List<Delta> logged,
      boolean encodesDeltas) {
    store.writeLock.lock();
    try {
      store.checkFailure();
      if (encodesDeltas) {
        deltas.encodeWrites(tid, writes, (write, payload) -> appendWrite(tid, write, payload));
      } else {
        writes.forEach(write -> appendWrite(tid, write, null));
      }
      long supersededBytes = 0;
      for (Delta delta : logged) {
        supersededBytes += loggedDeltas.appendDelta(tid, delta);
      }
      // A patch counts as history at once, and its base when the chain ends.
      supersededBytes +=
          patchAppender.appendPatches(tid, patches, patch -> tryAppendWhole(tid, patch));
      store.history.addBytes(tid, supersededBytes);
      long previousTid = store.lastTid;
      store.lastTid = Math.max(previousTid, tid);
    } catch (RuntimeException | Error e) {
      // A checkpoint must not include a part of a commit.
      store.recordFailure(e);
      throw e;
    } finally {
      store.writeLock.unlock();
    }
  }

  /** For a {@link StoreImporter}, which holds the write lock. */
  void appendCopiedDelta(CopiedVersion.LoggedDelta delta) {
    store.checkFailure();
    try {
      store.history.addBytes(delta.tid(), loggedDeltas.appendCopiedDelta(delta));
    } catch (RuntimeException | Error e) {
      store.recordFailure(e);
      throw e;
    }
  }

  private void appendWrite(long tid, WholeVersion write, byte @Nullable [] deltaPayload) {
    long oid = write.oid();
    store.history.addBytes(
        tid,
        deltaPayload == null
            ? appendVersion(tid, oid, write.envelope())
            : patchAppender.appendDelta(tid, oid, deltaPayload, store.index.getWholeAddress(oid)));
  }

  /** Returns false if the version on which {@code patch} builds is damaged. */
  private boolean tryAppendWhole(long tid, Patch patch) {
    long address = store.index.getAddress(patch.oid());
    RecordHeader head = reader.readHeader(address, patch.oid(), Version.OPEN);
    byte[] base =
        head == null || head.tid() != patch.baseTid() ? null : reader.readEnvelope(address, head);
    if (base == null) {
      return false;
    }
    store.history.addBytes(
        tid, appendVersion(tid, patch.oid(), Patch.applyPatches(base, List.of(patch))));
    return true;
  }

  /** Returns the size of the whole record that the version supersedes. */
  private long appendVersion(long tid, long oid, byte @Nullable [] envelope) {
    Invariant.check(oid >= 0 && oid <= Limits.MAX_OID, "an OID is in range", oid, tid);
    long previousAddress = store.index.getAddress(oid);
    long supersededBytes = 0;
    if (previousAddress != RecordAddress.NONE) {
      long wholeAddress = store.index.getWholeAddress(oid);
      store.segments.getSegment(wholeAddress).retainUntil(tid);
      supersededBytes = RecordAddress.getRoundedBytes(wholeAddress);
    } else if (store.index.getTid(oid) != 0) {
      previousAddress = restoreTombstone(oid, tid);
    }
    long skipAddress = store.skipPointers.addVersion(oid, previousAddress);
    if (skipAddress == RecordAddress.NONE && RecordAddress.isPatch(previousAddress)) {
      skipAddress = store.index.getWholeAddress(oid);
    }
    appendRecord(
        RecordHeader.createHeader(oid, tid, envelope, previousAddress, skipAddress), envelope);
    return supersededBytes;
  }

  /** Gives a compacted delete a record again, for its successor {@code tid} to point to. */
  private long restoreTombstone(long oid, long tid) {
    long deleteTid = -store.index.getTid(oid);
    appendRecord(
        RecordHeader.createHeader(oid, deleteTid, null, RecordAddress.LOST, RecordAddress.NONE),
        null);
    long address = store.index.getAddress(oid);
    store.segments.getSegment(address).retainUntil(tid);
    return address;
  }

  private void appendRecord(RecordHeader header, byte @Nullable [] payload) {
    SegmentWriter writer = store.hotWriter;
    writer.prepareSegment(store.lastTid);
    long address = writer.getNextAddress(header.getRecordBytes());
    writer.appendBytes(MemorySegment.ofArray(header.encodeHeader()));
    if (payload != null) {
      writer.appendBytes(MemorySegment.ofArray(payload));
    }
    long tidWord =
        payload == null
            ? -header.tid()
            : IndexPage.encodeTidWord(header.tid(), Envelope.getKind(payload));
    store.replaceEntry(header.oid(), tidWord, store.index.getAddress(header.oid()), address);
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    try {
      return Objects.requireNonNull(reader.readVersion(oid, snapshotTid, true));
    } catch (DamagedRecordException e) {
      Invariant.check(!closed.get(), "the store is open");
      Version repaired = repairedHistory.findVersion(oid, snapshotTid);
      if (repaired == null) {
        throw e;
      }
      return repaired;
    }
  }

  @Override
  public @Nullable Version loadIfResident(long oid, long snapshotTid) {
    Version version = reader.readVersion(oid, snapshotTid, false);
    // A read without a snapshot is that of a vote, which is about to replace the version.
    if (version != null && version.endTid() == Version.OPEN && snapshotTid < Version.OPEN - 1) {
      maintenance.recordCurrentRead(oid, version.startTid());
    }
    return version;
  }

  @Override
  public @Nullable VersionPart loadPart(long oid, long snapshotTid, int offset, int maxBytes) {
    return reader.readPart(oid, snapshotTid, offset, maxBytes);
  }

  @Override
  public long getCurrentTid(long oid) {
    return store.index.getTid(oid);
  }

  @Override
  public ObjectKind getCurrentKind(long oid) {
    return store.index.getKind(oid);
  }

  @Override
  public long[] listOids(long firstOid, long endOid, int maxCount) {
    return store.index.listOids(firstOid, endOid, maxCount);
  }

  /**
   * Makes each object's version at {@code targetTid} current again, with its original TID, and
   * removes the objects that were created later. {@link #getLastTid} does not change. Afterwards
   * only current versions are readable, so this is for a store that no server has open.
   *
   * @throws DamagedRecordException if a version at {@code targetTid} is damaged or reclaimed
   */
  public void rewindTo(long targetTid) {
    Invariant.check(
        targetTid >= store.horizonTid, "the target is retained", targetTid, store.horizonTid);
    store.index.visitOids(
        oid -> {
          if (Math.abs(getCurrentTid(oid)) > targetTid) {
            reinstateVersion(load(oid, targetTid));
          }
        });
  }

  /** Visits every OID that was ever written. */
  void visitOids(LongConsumer visitor) {
    store.index.visitOids(visitor);
  }

  /** Makes {@code version} current, with its original TID and no predecessor. */
  void reinstateVersion(Version version) {
    long oid = version.oid();
    store.writeLock.lock();
    try {
      store.checkFailure();
      if (version.startTid() == 0) {
        store.replaceEntry(oid, 0, store.index.getAddress(oid), RecordAddress.NONE);
      } else {
        appendRecord(
            RecordHeader.createHeader(
                oid,
                version.startTid(),
                version.envelope(),
                RecordAddress.LOST,
                RecordAddress.NONE),
            version.envelope());
      }
    } finally {
      store.writeLock.unlock();
    }
  }

  @Override
  public long visitIndexPage(long firstOid, IndexVisitor visitor) {
    return store.index.visitPage(firstOid, visitor);
  }

  @Override
  public long[] visitCurrentVersions(long[] oids, Consumer<Version> visitor) {
    return BulkReader.visitVersions(store, oids, visitor);
  }

  @Override
  public int getIndexPageCount() {
    return store.index.getPages().size();
  }

  @Override
  public int countMissingIndexPages(List<Write> writes, long endOid) {
    return store.index.countMissingPages(writes, endOid);
  }

  @Override
  public long estimateLoadBytes(long oid, long snapshotTid) {
    return reader.estimateVersionBytes(oid, snapshotTid);
  }

  @Override
  public void setHorizon(long horizonTid) {
    store.raiseHorizon(horizonTid);
  }

  @Override
  public long getHistoryFloorTid() {
    return store.historyFloorTid;
  }

  /**
   * Retains the snapshots from {@code horizonTid} to the applied {@code lastTid} for a store copy,
   * or only the newest of them whose superseded versions take {@code maxHistoryBytes}.
   */
  public StoreSnapshot openSnapshot(long horizonTid, long lastTid, long maxHistoryBytes) {
    return new StoreSnapshot(store, horizonTid, lastTid, maxHistoryBytes);
  }

  /** Starts to import a snapshot with {@code floorTid}, whose last commit is {@code lastTid}. */
  public StoreImporter createImporter(long floorTid, long lastTid) {
    return new StoreImporter(this, store, floorTid, lastTid);
  }

  @Override
  public CommitScanner createScanner() {
    return new SegmentScanner(store, reader);
  }

  @Override
  public long[] scanDevice(long[] oids, Consumer<Version> visitor) {
    return BulkReader.scanDevice(store, oids, visitor);
  }

  @Override
  public boolean verifyOnDevice(long oid) {
    return reader.verifyOnDevice(oid);
  }

  @Override
  public void requestChainMerge(long oid) {
    maintenance.requestChainMerge(oid);
  }

  @Override
  public long[] takeDamagedOids() {
    return store.damageReports.takeOids();
  }

  @Override
  public void requestMetadataScrub() {
    maintenance.requestMetadataScrub();
  }

  @Override
  public void repair(Version version) {
    long oid = version.oid();
    long damagedAddress = store.index.getAddress(oid);
    RecordHeader damaged = reader.readHeader(damagedAddress, oid, Version.OPEN);
    var _ = reader.applyCurrentDeltas(version); // Waits for the disk outside the lock.
    store.writeLock.lock();
    try {
      store.checkFailure();
      if (version.startTid() != 0 && version.startTid() == Math.abs(store.index.getTid(oid))) {
        replaceCurrentRecord(version, damaged);
        return;
      }
      if (version.endTid() != Version.OPEN) {
        repairedHistory.addVersion(version);
      }
      // The deltas of an object that is written continuously overtake every repair.
      Version current = reader.applyCurrentDeltas(version);
      if (current != null) {
        replaceCurrentRecord(
            current, reader.readHeader(store.index.getAddress(oid), oid, Version.OPEN));
      }
    } finally {
      store.writeLock.unlock();
    }
  }

  private void replaceCurrentRecord(Version version, @Nullable RecordHeader damaged) {
    long previousAddress =
        damaged != null && damaged.tid() == version.startTid()
            ? damaged.previousAddress()
            : RecordAddress.LOST;
    appendRecord(
        RecordHeader.createHeader(
            version.oid(),
            version.startTid(),
            version.envelope(),
            previousAddress,
            RecordAddress.NONE),
        version.envelope());
  }

  @Override
  public void sync() {
    checkpointer.writeCheckpoint();
  }

  @Override
  public void exportTo(Path directory) {
    try {
      checkpointer.exportTo(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long estimateIndexMemoryBytes() {
    return store.index.estimateMemoryBytes();
  }

  @Override
  public long getSizeBytes() {
    return store.segments.getSizeBytes()
        + store.segments.getSpareFiles().getSizeBytes()
        + 2 * store.indexFiles.getSizeBytes();
  }

  @Override
  public StoreSpace measureSpace(long horizonTid) {
    return store.measureSpace(horizonTid);
  }

  @Override
  public long getSegmentBytes() {
    return store.segments.getTargetSegmentBytes();
  }

  @Override
  public long getHistoryBytes() {
    return store.getHistoryBytes();
  }

  /** Closes without a checkpoint, so the store reopens at its last {@link #sync}. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    maintenance.close();
    encoderPool.close();
    store.checkpointLock.lock();
    store.relocationLock.lock();
    store.writeLock.lock();
    try {
      store.close();
    } finally {
      store.writeLock.unlock();
      store.relocationLock.unlock();
      store.checkpointLock.unlock();
    }
  }
}
