package dev.tidemark.server.commit.collection;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.TypedData;
import dev.tidemark.protocol.UploadManifest;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.ZodbRecords;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.NodeCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * Marks what the roots reach (G1), in bounded steps. One thread uses it at a time.
 *
 * <p>The roots are OID 0, the uploads, and every object that a commit after the snapshot wrote or
 * added a reference to. Of a marked object it reads the current version, which keeps today's data
 * whole without trusting what clients declared, and the version at the snapshot, which undo needs.
 *
 * <p>It holds two bits for each OID: whether it is marked, and whether it is still to be read.
 */
final class Marker {
  /** The run cannot know what is garbage. */
  static final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusalException(String reason) {
      super(reason);
    }
  }

  /**
   * A few pending objects bypass the bitmap, so that a linked list does not search it each time.
   */
  private static final int MAX_FRONTIER_OIDS = 64;

  private final StoreReader store;
  private final ChangeLog changeLog;
  private final BooleanSupplier isOpen;
  private final long snapshotTid;
  private final GarbageOptions options;
  private final int stepOids;
  private final OidBitmap markedOids;
  private final OidBitmap pendingOids;
  private final LongArrayList frontier = new LongArrayList();

  /** The commits that only corrected reference lists, up to {@link #startTid}. */
  private final LongSet correctionTids = new LongOpenHashSet();

  /** No object is read before the commits up to this TID. */
  private final long startTid;

  private long readTid;
  private long nextPendingOid;
  private long tracedCount;

  Marker(
      CollectionContext context,
      BitmapMemory memory,
      long snapshotTid,
      long startTid,
      GarbageOptions options) {
    this.store = context.getStore();
    this.changeLog = context.validation().changeLog();
    this.isOpen = context.isOpen();
    this.stepOids = context.getTraceStepOids();
    this.snapshotTid = snapshotTid;
    this.startTid = startTid;
    this.options = options;
    markedOids = new OidBitmap(memory);
    pendingOids = new OidBitmap(memory);
    readTid = snapshotTid;
  }

  /** Any thread may call it. */
  boolean isMarked(long oid) {
    return markedOids.containsOid(oid) || isReserved(oid);
  }

  /** The objects under the reserved OIDs are never garbage, and refer to nothing. */
  private static boolean isReserved(long oid) {
    return oid >= GarbageOptions.FIRST_RETIRED_SET_OID;
  }

  long getTracedCount() {
    return tracedCount;
  }

  void markObject(long oid) {
    if (!markedOids.containsOid(oid)) {
      queueObject(oid);
    }
  }

  /**
   * Does one step, and returns whether all that the roots up to {@code lastTid} reach is marked.
   */
  boolean advanceTo(long lastTid) {
    if (readTid < lastTid) {
      readCommits(lastTid);
      return false;
    }
    long endCount = tracedCount + stepOids;
    while (tracedCount < endCount) {
      long[] oids = takePendingOids();
      if (oids.length == 0) {
        return true;
      }
      for (long oid : store.visitCurrentVersions(oids, this::traceObject)) {
        traceObject(store.load(oid, lastTid));
      }
    }
    return false;
  }

  /** Marks {@code oid}, and has it read, also if it was read before. */
  private void queueObject(long oid) {
    long currentTid = store.getCurrentTid(oid);
    // An object that is created or restored later is a root then.
    if ((currentTid <= 0 && -currentTid <= snapshotTid) || isReserved(oid)) {
      return;
    }
    markedOids.addOid(oid);
    if (store.getCurrentKind(oid) == ObjectKind.BLOB_CHUNK) {
      tracedCount++;
    } else if (frontier.size() < MAX_FRONTIER_OIDS) {
      frontier.add(oid);
    } else {
      pendingOids.addOid(oid);
    }
  }

  /** Goes round the OIDs, whose order roughly is that of the records on the disk. */
  private long[] takePendingOids() {
    if (!pendingOids.isEmpty()) {
      LongArrayList oids = pendingOids.listOids(nextPendingOid, stepOids);
      if (oids.isEmpty()) {
        oids = pendingOids.listOids(0, stepOids);
      }
      pendingOids.removeOids(oids);
      nextPendingOid = oids.getLong(oids.size() - 1) + 1;
      frontier.addAll(oids);
    }
    long[] oids = frontier.toLongArray();
    frontier.clear();
    return oids;
  }

  private void readCommits(long lastTid) {
    int[] commitCount = {0};
    long afterTid = readTid;
    boolean retained =
        changeLog.visitCommits(
            afterTid,
            lastTid,
            commit -> {
              markRoots(commit);
              readTid = commit.tid();
              return ++commitCount[0] < stepOids;
            });
    if (!retained) {
      throw new RefusalException(
          "The primary lacks commits after TID %s. Choose a later snapshot".formatted(readTid));
    }
    if (commitCount[0] < stepOids) {
      readTid = lastTid;
    }
  }

  private void markRoots(ChangeLog.Commit commit) {
    // A ZODB transaction with such a description has metadata, which Tidemark's own commits lack.
    String label = commit.record().getMetadata().length == 0 ? commit.record().getLabel() : "";
    if (commit.tid() <= startTid && label.equals(GarbageOptions.REFERENCES_LABEL)) {
      correctionTids.add(commit.tid());
      InvalidationRecords.decode(commit.invalidation(), this::markUndeclaredTargets);
      return;
    }
    // Nobody undoes these, and following their deletes would read all of the last run's garbage.
    boolean ignoresDeletes = label.equals(GarbageOptions.LABEL) || label.equals(BlobManifest.LABEL);
    InvalidationRecords.decode(
        commit.invalidation(),
        (tid, oid) -> {
          if (oid == ImportMarker.OID) {
            throw new RefusalException(
                "An import wrote at TID %s. Repeat the run after it".formatted(tid));
          }
          if (!ignoresDeletes || store.getCurrentTid(oid) > 0) {
            queueObject(oid);
          }
        });
    if (commit.record().getTime() == null) {
      InvalidationRecords.decode(commit.invalidation(), this::markUndeclaredTargets);
    }
    for (long oid : commit.record().getUncachedNodes()) {
      queueObject(oid);
    }
    for (long oid : commit.record().getAddedReferences()) {
      markObject(oid);
    }
  }

  /**
   * Reads a version whose commit does not tell which references it added: a correction, or one of
   * release 0.1. An object that an ordinary commit has written since the snapshot is marked by now.
   */
  private void markUndeclaredTargets(long tid, long oid) {
    if (markedOids.containsOid(oid)) {
      AddedReferences.streamReferences(store.load(oid, tid).envelope()).forEach(this::markObject);
    }
  }

  private void traceObject(Version current) {
    // A step of large objects would otherwise delay the server's shutdown.
    if (!isOpen.getAsBoolean()) {
      throw new RefusalException("The primary has changed");
    }
    tracedCount++;
    markTargets(current);
    if (current.startTid() > snapshotTid) {
      Version earlier = store.load(current.oid(), snapshotTid);
      while (correctionTids.contains(earlier.endTid())) {
        earlier = store.load(current.oid(), earlier.endTid());
      }
      markTargets(earlier);
    }
  }

  private void markTargets(Version version) {
    byte[] stored = version.envelope();
    if (stored == null) {
      return;
    }
    byte[] envelope = Compression.expand(stored);
    ByteBuffer remainder = ByteBuffer.wrap(envelope);
    int targetCount;
    try {
      targetCount = Envelope.visitReferencedOids(remainder, this::markObject);
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      throw createRefusal(version, "has a malformed reference list", "Store it again");
    }
    if (targetCount == 0) {
      checkEmptyList(version, envelope, remainder);
    }
    if (Envelope.getKind(envelope) == ObjectKind.BLOB_UPLOAD) {
      UploadManifest.decodeEnvelope(envelope).streamOids().forEach(this::markObject);
    }
  }

  private void checkEmptyList(Version version, byte[] envelope, ByteBuffer data) {
    // ZODB refers to a blob only from a record of this form, whatever its pickles contain.
    if (options.blobsOnly() && !(ZodbRecords.hasHeader(data) && ZodbRecords.isBlob(data))) {
      return;
    }
    if (!Envelope.hasCompleteReferences(envelope) && !lacksReferences(data)) {
      throw createRefusal(
          version,
          "does not state its references",
          "Store it again with References.of, or for ZODB use pack");
    }
    if (!options.importedReferencesVerified() && ZodbChecks.isImportedRecord(store, data)) {
      throw createRefusal(
          version,
          "is an imported ZODB record, whose empty reference list may be wrong",
          "Use ZODB's pack, which verifies it");
    }
  }

  /** Release 0.1 could not state that a list is empty, but its own formats show it. */
  private static boolean lacksReferences(ByteBuffer data) {
    try {
      return NodeCodec.isNode(data)
          ? NodeCodec.decode(data.duplicate()).collectReferencedOids().length == 0
          : TypedData.lacksReferences(data);
    } catch (MalformedTreeException _) {
      return false;
    }
  }

  private static RefusalException createRefusal(Version version, String problem, String remedy) {
    return new RefusalException(
        "Object %s of TID %s %s. %s"
            .formatted(
                version.oid(),
                version.startTid(),
                problem,
                version.endTid() == Version.OPEN
                    ? remedy
                    : "It was replaced at TID %s; choose a snapshot from that TID on"
                        .formatted(version.endTid())));
  }
}
