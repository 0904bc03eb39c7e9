package dev.tidemark.server.copy;

import dev.tidemark.base.ProgressMeter;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.copy.CopyProgress.Step;
import dev.tidemark.server.copy.VersionSource.PlanRequest;
import dev.tidemark.server.copy.VersionSource.ReadRequest;
import dev.tidemark.server.directory.CopyDirectories;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreImporter;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Cursor;
import dev.tidemark.storage.segment.StoreSnapshot.Range;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring the store of an incoming copy to a source's state. It asks, by ranges of
 * OIDs, for the versions that the store lacks. So it continues an attempt with any other source, or
 * the receiver's own outdated state, and moves no garbage. It has no thread or clock of its own.
 * One thread calls it.
 */
public final class StoreDownload implements AutoCloseable {
  private static final int MAX_SKIPPED_RANGE_COUNT = 256;
  private static final long MAX_UNSYNCED_BYTES = 4L << 30;

  /** The receiver's own state, from which a copy needs only the changes. */
  public record Base(ReplicatedState state, ObjectStore store) {
    /** Returns null for an empty state, or if the store has commits whose epoch is unknown. */
    public static @Nullable Base findBase(ReplicatedState state, ObjectStore store) {
      return state.findClusterId() != null && store.getLastTid() == state.getLastCommitTid()
          ? new Base(state, store)
          : null;
    }
  }

  /**
   * What an attempt copies.
   *
   * @param floorTid the source sends no version that ends at or below it
   */
  public record Source(ReplicatedState state, long floorTid, VersionSource versions) {}

  /** At most {@code maxBytes} are requested at a time, except for one larger version. */
  public record Limits(ParallelLoop workers, int chunkBytes, int maxBytes) {}

  private final CopyDirectories directories;
  private final Source source;
  private final Limits limits;
  private final Semaphore bytePermits;
  private final ProgressMeter meter;
  private final SegmentObjectStore store;
  private final StoreImporter importer;
  private final CopyRepair repair;
  private final AtomicLong receivedBytes = new AtomicLong();
  private final AtomicLong syncedBytes = new AtomicLong();
  private CopyProgress progress;

  /**
   * Opens the store that {@link #prepareDirectory} has left.
   *
   * @param meter counts {@link Range#liveBytes}
   */
  public StoreDownload(
      CopyDirectories directories,
      Function<Path, SegmentObjectStore> storeOpener,
      Source source,
      CopyRepair.VersionFinder versionFinder,
      Limits limits,
      ProgressMeter meter)
      throws IOException {
    this.directories = directories;
    this.source = source;
    this.limits = limits;
    this.meter = meter;
    bytePermits = new Semaphore(limits.maxBytes(), true);
    CopyProgress saved = CopyProgress.readFrom(directories.disk(), directories.getProgressFile());
    if (saved == null) {
      throw new IOException("File " + directories.getProgressFile() + " is missing or damaged");
    }
    progress = new CopyProgress(source.state(), saved.steps());
    progress.writeTo(directories.disk(), directories.getProgressFile());
    store = storeOpener.apply(directories.getIncoming().getObjectsDirectory());
    store.setHorizon(source.state().getHorizonTid());
    // A store that has reached the source's floor everywhere misses no version.
    long floorTid = saved.steps().getLast().tid() < source.floorTid() ? source.floorTid() : 0;
    importer = store.createImporter(floorTid, source.state().getLastCommitTid());
    repair = new CopyRepair(importer, versionFinder, floorTid, source.state().getLastTid());
  }

  /**
   * Keeps an incomplete copy if {@code target} continues it. Otherwise starts a new one, with links
   * to the files of {@code base} unless that is null.
   *
   * @return whether it has kept one
   * @throws ControlException if {@code target} is merely behind the incomplete copy, unless {@code
   *     stallDetector} finds that it does not catch up
   */
  public static boolean prepareDirectory(
      CopyDirectories directories,
      ReplicatedState target,
      @Nullable Base base,
      SourceStallDetector stallDetector)
      throws IOException {
    CopyProgress earlier = CopyProgress.readFrom(directories.disk(), directories.getProgressFile());
    if (earlier != null && target.continuesState(earlier.target())) {
      stallDetector.reset();
      return true;
    }
    if (earlier != null
        && target.getPosition().term() <= earlier.target().getPosition().term()
        && target.getPosition().index() < earlier.target().getPosition().index()
        && !stallDetector.recordAttempt(target.getPosition().index())) {
      throw new ControlException(
          ErrorCode.OVERLOADED,
          "The source is at index %s, behind the incomplete copy at %s"
              .formatted(target.getPosition().index(), earlier.target().getPosition().index()));
    }
    stallDetector.reset();
    directories.deleteIncoming();
    StateDirectory incoming = directories.getIncoming();
    directories.disk().createDirectories(incoming.path());
    // An earlier attempt may have created these without syncing them.
    directories.disk().syncDirectory(directories.root());
    directories.disk().syncDirectory(Objects.requireNonNull(directories.root().getParent()));
    if (base != null) {
      base.store().exportTo(incoming.getObjectsDirectory());
    }
    CopyProgress.createAt(
            base == null ? ReplicatedState.createEmpty(target.getDatabaseId()) : base.state())
        .writeTo(directories.disk(), directories.getProgressFile());
    return false;
  }

  /** Returns the disk space of the store. */
  public long getSizeBytes() {
    return store.getSizeBytes();
  }

  public long getHistoryFloorTid() {
    return store.getHistoryFloorTid();
  }

  /** Counts the ranges that an earlier attempt has brought to the same state. */
  public void skipCompletedRanges() {
    long endOid = progress.findNextOid();
    for (long oid = 0; oid < endOid; ) {
      PlanRequest request =
          new PlanRequest(
              oid, endOid, Long.MAX_VALUE, limits.chunkBytes(), MAX_SKIPPED_RANGE_COUNT);
      for (Range range : source.versions().planRanges(request)) {
        meter.skipWork(range.liveBytes());
        oid = range.endOid();
      }
    }
  }

  /**
   * Copies up to {@code maxRangeCount} ranges of about a chunk each, and makes them durable.
   *
   * @param chunkListener runs on a worker after each chunk, and may throw to cancel
   * @return false once the store is complete, synced and checked
   */
  public boolean copyRanges(int maxRangeCount, Runnable chunkListener) throws IOException {
    long firstOid = progress.findNextOid();
    if (firstOid < 0) {
      importer.completeImport();
      return false;
    }
    Step step = progress.getStep(firstOid);
    boolean isResumed = !step.equals(progress.steps().getLast());
    List<Range> ranges =
        source
            .versions()
            .planRanges(
                new PlanRequest(
                    firstOid, step.endOid(), step.tid(), limits.chunkBytes(), maxRangeCount));
    limits
        .workers()
        .forEachIndex(
            ranges.size(),
            index -> {
              Range range = ranges.get(index);
              Cursor start = new Cursor(index == 0 ? firstOid : ranges.get(index - 1).endOid(), 0);
              copyRange(start, range.endOid(), step.tid(), chunkListener);
              if (isResumed) {
                meter.skipWork(range.liveBytes());
              } else {
                meter.addWork(range.liveBytes(), 0);
              }
            });
    store.sync();
    progress = progress.advanceTo(ranges.getLast().endOid());
    progress.writeTo(directories.disk(), directories.getProgressFile());
    return true;
  }

  private void copyRange(Cursor start, long endOid, long afterTid, Runnable chunkListener) {
    int maxBytes = limits.chunkBytes();
    for (Cursor cursor = start; cursor != null; ) {
      int permitCount = Math.min(maxBytes, limits.maxBytes());
      bytePermits.acquireUninterruptibly(permitCount);
      try {
        Chunk chunk =
            source.versions().readVersions(new ReadRequest(cursor, endOid, afterTid, maxBytes));
        repair.importVersions(chunk.versions());
        recordBytes(chunk.versions().stream().mapToLong(CopiedVersion::getPayloadBytes).sum());
        cursor = skipImportedVersions(chunk.next());
        maxBytes = Math.max(limits.chunkBytes(), chunk.requiredBytes());
      } finally {
        bytePermits.release(permitCount);
      }
      chunkListener.run();
    }
  }

  /** An earlier attempt may have ended within the history of a range. */
  private @Nullable Cursor skipImportedVersions(@Nullable Cursor next) {
    return next == null
        ? null
        : new Cursor(next.oid(), Math.max(next.afterTid(), importer.getImportedTid(next.oid())));
  }

  /** Syncs at growing intervals, since history can make a range arbitrarily large. */
  private void recordBytes(long byteCount) {
    meter.addWork(0, byteCount);
    long totalBytes = receivedBytes.addAndGet(byteCount);
    long synced = syncedBytes.get();
    if (totalBytes - synced >= Math.clamp(synced, limits.chunkBytes(), MAX_UNSYNCED_BYTES)
        && syncedBytes.compareAndSet(synced, totalBytes)) {
      store.sync();
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
