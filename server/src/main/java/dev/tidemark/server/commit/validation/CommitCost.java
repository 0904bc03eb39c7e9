package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.EntryCodec;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.storage.run.RunEstimate;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.UpdateEstimate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit takes on a server, from its arrival until it is applied
 * (journal/bugs/bug-25-commit-admission.md).
 *
 * @param heapBytes on the primary, which holds both the vote and the logged commit
 * @param diskBytes in the log, the store and the change log
 * @param leafBytes the stored leaves that it changes or clears, which bound the duration of apply
 * @param spillableBytes the part of {@code heapBytes} that apply can keep in a file
 * @param mergeDiskBytes what merges of runs may write besides. The commits on one map share it
 */
public record CommitCost(
    long heapBytes, long diskBytes, long leafBytes, long spillableBytes, long mergeDiskBytes) {
  /** A commit's bytes are written to the log and to the store. */
  private static final int COPY_COUNT = 2;

  /** What an open request holds besides its contents. */
  private static final int REQUEST_HEAP_BYTES = 2048;

  /** The objects of a write, in the vote and in the logged commit. */
  private static final int WRITE_HEAP_BYTES = 192;

  /** An OID or TID in the request, among its locks, and in the sets of the validation. */
  private static final int ID_HEAP_BYTES = 48;

  /** The vote's envelope, which apply shares; the collector's padding; and the store's copy. */
  private static final int HEAP_BYTES_PER_OBJECT_BYTE = 3;

  /** The vote and apply each hold an envelope and its decoded operations. */
  private static final int HEAP_BYTES_PER_MAP_BYTE = 4;

  /** Checks, repairs and exports expand one object at a time, and copy it. */
  private static final double HEAP_BYTES_PER_EXPANDED_BYTE = 3.5;

  /** The objects of a map write, beyond those of any write. */
  private static final int MAP_HEAP_BYTES = 120;

  /** Its offset in each copy of the operations, its key's ID, and its route to a leaf. */
  private static final int OPERATION_HEAP_BYTES = 24;

  /** The objects of a checked range, in both copies, without the bytes of its bounds. */
  private static final int CHECK_HEAP_BYTES = 136;

  /** The same for a read key. */
  private static final int READ_HEAP_BYTES = 88;

  /** The headers of a node's arrays, and its OID in apply's tables and in the invalidation. */
  private static final int NODE_HEAP_BYTES = 192;

  /** The same for an object of a run map, which has no decoded form. */
  private static final int RUN_OBJECT_HEAP_BYTES = 128;

  private static final int NODE_DISK_BYTES = 128;
  private static final int RECORD_HEADER_DISK_BYTES = 32;
  private static final int CLEARED_LEAF_BYTES = 512;

  /** The nodes of an operation's path and their siblings, when they are not counted. */
  private static final int MAX_NODES_PER_OPERATION = 16;

  /** The stored nodes may be larger than a mistaken handle's {@code maxNodeBytes}. */
  private static final int MIN_BYTES_PER_OPERATION = 4 * NodeLimits.MAX_NODE_BYTES;

  /** The work of a commit, besides that of its objects and keys: about its apply time in µs. */
  private static final int COMMIT_WORK = 20;

  private static final int WRITE_WORK = 3;
  private static final int BYTES_PER_WORK = 1024;

  /** An operation on a run map takes about this fraction of the time of one on a tree. */
  private static final int RUN_OPERATIONS_PER_WRITE = 16;

  /** The merges that one commit installs, in proportion to its operations on a run map. */
  private static final long RUN_BYTES_PER_OPERATION_BYTE = EnvelopeBuffer.BYTES_PER_OPERATION_BYTE;

  private static final int TYPICAL_OPERATION_BYTES = 24;

  /** Returns the work of logging and storing {@code sizeBytes}. */
  public static long computeByteWork(long sizeBytes) {
    return COPY_COUNT * sizeBytes / BYTES_PER_WORK;
  }

  /** Like {@link #computeWork}, for a request that is not decoded yet. */
  public static long estimateWork(RequestSize size) {
    return COMMIT_WORK
        + WRITE_WORK * (size.writeCount() + size.mapBytes() / TYPICAL_OPERATION_BYTES)
        + computeByteWork(size.objectBytes() + Long.BYTES * size.idCount());
  }

  /** Returns the work of applying a commit of this cost. */
  public long computeWork(Footprint footprint) {
    long writeCount = footprint.loggedWrites().size();
    for (MapFootprint map : footprint.maps()) {
      writeCount +=
          map.write().operations().getCount() / (map.isRunMap() ? RUN_OPERATIONS_PER_WRITE : 1);
    }
    return COMMIT_WORK
        + WRITE_WORK * writeCount
        + computeByteWork(EntryCodec.getSize(Write.viewMutations(footprint.loggedWrites())))
        + leafBytes / BYTES_PER_WORK;
  }

  /** Returns the cost of a vote without the nodes of its maps. */
  public static CommitCost createFromVote(Footprint footprint, long requestHeapBytes) {
    Vote vote = footprint.vote();
    long loggedBytes =
        EntryCodec.getSize(Write.viewMutations(vote.writes()))
            + (long) Long.BYTES * (vote.addedReferences().length + vote.undoneTids().length)
            + footprint.writeSet().length
            + vote.metadata().length;
    return new CommitCost(
        requestHeapBytes,
        COPY_COUNT * loggedBytes + (long) RECORD_HEADER_DISK_BYTES * vote.writes().size(),
        0,
        0,
        0);
  }

  /**
   * The one formula for the heap of a vote or reservation, without the nodes of its maps. It is a
   * lower bound while {@code decodedMaps} is empty, which suffices to decode them.
   */
  public static long computeHeapBytes(RequestSize size, List<MapFootprint> decodedMaps) {
    long heapBytes =
        REQUEST_HEAP_BYTES
            + WRITE_HEAP_BYTES * size.writeCount()
            + ID_HEAP_BYTES * size.idCount()
            + HEAP_BYTES_PER_OBJECT_BYTE * size.objectBytes()
            + MAP_HEAP_BYTES * size.mapCount()
            + HEAP_BYTES_PER_MAP_BYTE * size.mapBytes();
    for (MapFootprint map : decodedMaps) {
      MapWrite write = map.write();
      heapBytes +=
          (long) OPERATION_HEAP_BYTES * write.operations().getCount()
              + (long) CHECK_HEAP_BYTES * write.checks().size()
              + (long) READ_HEAP_BYTES * write.reads().size();
    }
    return Math.max(heapBytes, (long) (HEAP_BYTES_PER_EXPANDED_BYTE * size.maxExpandedBytes()));
  }

  /** Adds a generous bound on the nodes of {@code maps}. Returns null if one is cleared. */
  public @Nullable CommitCost addNodeBound(List<MapFootprint> maps, int formatLevel) {
    RunEstimate runs = new RunEstimate(FormatLevels.getRunFormat(formatLevel));
    long nodeHeapBytes = 0;
    long nodeDiskBytes = 0;
    for (MapFootprint map : maps) {
      MapWrite write = map.write();
      if (map.writesEveryKey() && !write.action().isCreate()) {
        return null;
      }
      if (map.isRunMap()) {
        runs.addBound(write);
        nodeHeapBytes += RUN_BYTES_PER_OPERATION_BYTE * write.operations().data().length;
        nodeDiskBytes += RUN_BYTES_PER_OPERATION_BYTE * write.operations().data().length;
        continue;
      }
      long count = write.operations().getCount() + (write.action().isCreate() ? 1L : 0L);
      int pathBytes = MAX_NODES_PER_OPERATION * write.maxNodeBytes();
      nodeHeapBytes += count * Math.max(pathBytes, MIN_BYTES_PER_OPERATION);
      nodeDiskBytes += count * pathBytes;
    }
    return new CommitCost(heapBytes + nodeHeapBytes, diskBytes + nodeDiskBytes, leafBytes, 0, 0)
        .addRuns(runs);
  }

  /** Returns the cost if apply keeps in a file all that it can. */
  public CommitCost withoutSpillableBytes() {
    return new CommitCost(heapBytes - spillableBytes, diskBytes, leafBytes, 0, mergeDiskBytes);
  }

  /** Adds the nodes that {@code maps} write, for which it reads {@code store} at {@code state}. */
  CommitCost addNodes(List<MapFootprint> maps, NodeCachingStore store, ReplicatedState state) {
    long tid = state.getLastTid();
    NodeSource nodes = store.viewNodes(tid);
    RunEstimate runs = new RunEstimate(FormatLevels.getRunFormat(state.getFormatLevel()));
    long runBytes = 0;
    long deletedCount = 0;
    UpdateEstimate estimate = new UpdateEstimate();
    long operationBytes = 0;
    for (MapFootprint map : maps) {
      if (map.isRunMap() || store.getRuns().isRunMap(map.rootOid())) {
        runBytes += RUN_BYTES_PER_OPERATION_BYTE * map.write().operations().data().length;
        runs.addWrite(store.getRuns(), map.rootOid(), tid, map.write());
        deletedCount += store.getRuns().countDeletedObjects(map.rootOid(), tid, map.write());
        continue;
      }
      estimate.addWrite(nodes, map.rootOid(), map.write());
      operationBytes += map.write().operations().data().length;
    }
    deletedCount += estimate.getDeletedNodeCount();
    long nodeCount = estimate.getWrittenNodeCount() + deletedCount;
    return new CommitCost(
            heapBytes
                + runBytes
                + estimate.getRewrittenBytes()
                + estimate.getMaxUnsplitBytes()
                + NODE_HEAP_BYTES * nodeCount,
            // A node's envelope repeats its entries' references, which may be nearly all of them.
            diskBytes
                + runBytes
                + 2 * (estimate.getRewrittenBytes() + operationBytes)
                + NODE_DISK_BYTES * nodeCount,
            leafBytes + estimate.getStoredLeafBytes() + CLEARED_LEAF_BYTES * deletedCount,
            estimate.getRewrittenBytes(),
            0)
        .addRuns(runs);
  }

  private CommitCost addRuns(RunEstimate runs) {
    return new CommitCost(
        heapBytes + RUN_OBJECT_HEAP_BYTES * runs.getObjectCount(),
        diskBytes,
        leafBytes + CLEARED_LEAF_BYTES * runs.getTickObjectCount(),
        spillableBytes,
        mergeDiskBytes + runs.getMergeDiskBytes() + NODE_DISK_BYTES * runs.getObjectCount());
  }
}
