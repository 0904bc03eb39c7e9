package dev.tidemark.server.commit.collection;

import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.GarbageReport.Phase;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.StoreReader;

/**
 * Finds the objects that the {@link Marker} does not reach, in bounded steps. One thread uses it at
 * a time. It makes two passes: the first finds candidates while commits may still use them, and the
 * second drops those that were used.
 */
final class GarbageSearch {
  private enum Stage {
    STARTING,
    FINDING_ROOTS,
    MARKING,
    /** Reads the commits that were made during the marking. */
    CATCHING_UP,
    LISTING,
    COMPLETE
  }

  private final CollectionContext context;
  private final StoreReader store;
  private final BitmapMemory memory;
  private final Marker marker;
  private final long snapshotTid;
  private final GarbageOptions options;
  private Stage stage = Stage.STARTING;
  private long markedTid;

  /** An object that was written after this TID is no candidate. */
  private long candidateTid = Long.MAX_VALUE;

  private long nextIndexOid;
  private long objectCount;
  private OidBitmap garbageOids;
  private long garbageCount;
  private long garbageBytes;

  GarbageSearch(
      CollectionContext context, BitmapMemory memory, GarbageOptions options, long snapshotTid) {
    this.context = context;
    this.store = context.getStore();
    this.memory = memory;
    this.options = options;
    this.snapshotTid = snapshotTid;
    garbageOids = new OidBitmap(memory);
    markedTid = context.getState().getLastTid();
    marker = new Marker(context, memory, snapshotTid, markedTid, options);
  }

  /** Does one step, and returns whether the pass is complete. */
  boolean advancePass() {
    switch (stage) {
      case STARTING -> {
        checkZodbState();
        stage = Stage.FINDING_ROOTS;
      }
      case FINDING_ROOTS -> {
        nextIndexOid = store.visitIndexPage(nextIndexOid, this::markIfRoot);
        if (nextIndexOid == StoreReader.END_OF_INDEX) {
          stage = Stage.MARKING;
        }
      }
      case MARKING -> {
        if (marker.advanceTo(markedTid)) {
          startCatchUp();
        }
      }
      case CATCHING_UP -> {
        if (marker.advanceTo(markedTid)) {
          checkZodbState();
          candidateTid = Math.min(candidateTid, markedTid);
          nextIndexOid = 0;
          garbageOids = new OidBitmap(memory);
          garbageCount = 0;
          garbageBytes = 0;
          stage = Stage.LISTING;
        }
      }
      case LISTING -> {
        nextIndexOid = store.visitIndexPage(nextIndexOid, this::addIfGarbage);
        if (nextIndexOid == StoreReader.END_OF_INDEX) {
          stage = Stage.COMPLETE;
        }
      }
      case COMPLETE -> throw new IllegalStateException("The pass is complete");
    }
    return stage == Stage.COMPLETE;
  }

  /** Starts a pass over the commits up to now. Its garbage is a subset of the last pass's. */
  void startCatchUp() {
    markedTid = context.getState().getLastTid();
    stage = Stage.CATCHING_UP;
  }

  /** Returns the result of a complete pass, which never changes afterwards. */
  OidBitmap getGarbageOids() {
    return garbageOids;
  }

  /** Returns whether {@code oid} is already known to be no garbage. Any thread may call it. */
  boolean isMarked(long oid) {
    return marker.isMarked(oid);
  }

  GarbageReport createReport(Phase phase) {
    return new GarbageReport(
        phase, snapshotTid, objectCount, marker.getTracedCount(), garbageCount, garbageBytes, 0);
  }

  private void checkZodbState() {
    if (!options.ignoresZodbState()) {
      ZodbChecks.checkState(store, markedTid);
    }
  }

  private void markIfRoot(long oid, long tid, ObjectKind kind, long sizeBytes) {
    objectCount++;
    if (oid == 0 || kind == ObjectKind.BLOB_UPLOAD || (options.blobsOnly() && !kind.isBlobPart())) {
      marker.markObject(oid);
    }
  }

  private void addIfGarbage(long oid, long tid, ObjectKind kind, long sizeBytes) {
    if (tid <= candidateTid && !marker.isMarked(oid)) {
      garbageOids.addOid(oid);
      garbageCount++;
      garbageBytes += sizeBytes;
    }
  }
}
