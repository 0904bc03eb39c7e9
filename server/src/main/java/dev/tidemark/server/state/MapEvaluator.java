package dev.tidemark.server.state;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.MapOperations;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.server.state.PreparedCommit.DecodedMap;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import dev.tidemark.storage.run.RunChanges;
import dev.tidemark.storage.run.RunCommit;
import dev.tidemark.storage.run.RunEvaluator;
import dev.tidemark.storage.run.RunFormat;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.LeafStore;
import dev.tidemark.tree.LeafUpdate;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each write of map operations with versions of the nodes that it changes (M4), and keeps
 * the node cache current. Whether a version is whole or a patch depends on that cache, and so
 * differs between servers; its bytes do not.
 *
 * <pre>
 * {@link PreparedCommit#prepareCommit}   decodes; needs no state and no lock
 * {@link #updateLeaves}                  patches leaves; allocates no OID, so the order is free
 * {@link #completeCommit}                splits and merges, in OID order, and builds the {@link ChangeSet}
 * </pre>
 *
 * <p>The vote has checked the operations and read the nodes, which the servers own, so nothing here
 * may refuse. A node that was damaged since and cannot be repaired stops the server: its content
 * decides the OIDs of all later objects. {@link SalvagingEvaluator} continues in a new cluster.
 */
public final class MapEvaluator implements CommitEvaluator {
  /** The two stages of a write of a map. */
  interface TreeUpdater {
    default KeyOperations updateLeaves(LeafStore leaves, long rootOid, MapWrite write) {
      return LeafUpdate.updateLeaves(leaves, rootOid, write);
    }

    void completeWrite(NodeStore nodes, long rootOid, MapWrite write, KeyOperations remainder);
  }

  /**
   * A map between the two stages, with the operations that the first has left. A run map has no
   * {@code nodes}.
   */
  private record LeafChanges(
      DecodedMap map, @Nullable ChangedNodes nodes, KeyOperations remainder) {}

  /** Covers the flush and the merges that one tick of a run map installs. */
  private static final long MIN_BUFFERED_HEAP_BYTES = 20 << 20;

  private final NodeCachingStore store;
  private final TreeUpdater updater;
  private final RunEvaluator runs;
  private final LeafHints leafHints = new LeafHints();
  private final EnvelopeBuffer.Overflow overflow;
  private EnvelopeBuffer envelopes;
  private RunFormat runFormat = RunFormat.LEVEL_3;

  public MapEvaluator(NodeCachingStore store) {
    this(store, EnvelopeBuffer.Overflow.NONE);
  }

  public MapEvaluator(NodeCachingStore store, EnvelopeBuffer.Overflow overflow) {
    this(store, TreeUpdate::completeWrite, new RunEvaluator(store.getRuns(), false), overflow);
  }

  MapEvaluator(
      NodeCachingStore store,
      TreeUpdater updater,
      RunEvaluator runs,
      EnvelopeBuffer.Overflow overflow) {
    this.overflow = overflow;
    envelopes = new EnvelopeBuffer(overflow);
    this.runs = runs;
    this.updater = updater;
    this.store = store;
  }

  /** Returns how much of a commit's result a process with {@code heapBytes} keeps on its heap. */
  public static long computeBufferedBytes(long heapBytes) {
    return Math.max(MIN_BUFFERED_HEAP_BYTES, HeapShare.RUN_CACHE.getBytes(heapBytes));
  }

  @Override
  public void startAt(long lastCommitTid) {
    store.startAt(lastCommitTid);
  }

  @Override
  public void setFormatLevel(int level) {
    runFormat = FormatLevels.getRunFormat(level);
  }

  @Override
  public ChangeSet evaluateCommit(
      PreparedCommit prepared, long previousTid, LongSupplier oidAllocator) {
    Command.Commit commit = prepared.commit();
    try {
      return store.updateTable(
          commit.tid(),
          table -> {
            CommitEvaluation evaluation =
                new CommitEvaluation(
                    store, table, leafHints, commit, previousTid, oidAllocator, envelopes);
            Queue<LeafChanges> updatedMaps = new ArrayDeque<>(prepared.maps().size());
            for (DecodedMap map : prepared.maps()) {
              updatedMaps.add(updateLeaves(evaluation, map));
            }
            return completeCommit(evaluation, commit, updatedMaps);
          });
    } catch (DamagedRecordException damage) {
      throw new DamagedRecordException(
          "Commit %s needs a damaged node of a map. If no server can apply it, use 'tidemark member recover': %s"
              .formatted(commit.tid(), damage.getMessage()));
    }
  }

  @Override
  public void releaseResult() {
    envelopes.close();
    envelopes = new EnvelopeBuffer(overflow);
  }

  private LeafChanges updateLeaves(CommitEvaluation evaluation, DecodedMap map) {
    if (map.uncached() && runs.isRunWrite(map.rootOid(), map.write(), evaluation.previousTid)) {
      return new LeafChanges(map, null, map.write().operations());
    }
    ChangedNodes nodes = new ChangedNodes(evaluation, map);
    return new LeafChanges(map, nodes, updater.updateLeaves(nodes, map.rootOid(), map.write()));
  }

  /** {@code updatedMaps} are the first maps of {@code commit}. */
  private ChangeSet completeCommit(
      CommitEvaluation evaluation, Command.Commit commit, Queue<LeafChanges> updatedMaps) {
    PendingVersions versions =
        new PendingVersions(commit.mutations().size(), bytes -> store.recordWrittenNodes(1, bytes));
    List<Patch> patches = new ArrayList<>();
    List<Delta> deltas = new ArrayList<>();
    ChangedOids changedOids = new ChangedOids();
    RunCommit runCommit =
        new RunCommit(
            evaluation.tid, evaluation.previousTid, runFormat, evaluation.oidAllocator, envelopes);
    for (Mutation mutation : commit.mutations()) {
      switch (mutation) {
        case MapOperations operations -> {
          LeafChanges leaves =
              updatedMaps.isEmpty()
                  ? updateLeaves(evaluation, DecodedMap.decode(operations))
                  : updatedMaps.remove();
          ChangedNodes nodes = leaves.nodes();
          if (nodes == null) {
            DecodedMap map = leaves.map();
            changedOids.startMap(map.rootOid(), /* uncached= */ true);
            runs.applyWrite(runCommit, map.rootOid(), map.write())
                .visitObjects(new RunVersionCollector(store, versions, changedOids));
          } else {
            updater.completeWrite(
                nodes, operations.oid(), leaves.map().write(), leaves.remainder());
            nodes.collectVersions(versions, patches, changedOids);
          }
        }
        case WholeVersion version -> {
          evaluation.table.removeNode(version.oid());
          runs.forgetMap(version.oid());
          versions.addWrite(version);
          changedOids.addInvalidated(version.oid());
        }
        case Delta delta -> {
          deltas.add(delta);
          changedOids.addInvalidated(delta.oid());
        }
      }
    }
    versions.sortByOid();
    return new ChangeSet(
        commit.tid(),
        versions,
        patches,
        deltas,
        changedOids.listInvalidated(),
        changedOids.extendRecord(commit.record()));
  }

  private record RunVersionCollector(
      NodeCachingStore store, PendingVersions versions, ChangedOids changedOids)
      implements RunChanges.Visitor {
    @Override
    public void visitObject(long oid, BufferedEnvelope envelope, boolean created) {
      versions.addRunVersion(oid, envelope);
      changedOids.addNodes(oid, 1, created);
      recordWrittenObjects(1, envelope.getSizeBytes());
    }

    @Override
    public void visitRange(
        long firstOid, int count, LongFunction<byte @Nullable []> envelopeSource, boolean created) {
      versions.addRange(firstOid, count, envelopeSource);
      changedOids.addNodes(firstOid, count, created);
      byte[] firstEnvelope = envelopeSource.apply(firstOid);
      recordWrittenObjects(count, firstEnvelope == null ? 0 : firstEnvelope.length);
    }

    private void recordWrittenObjects(int count, long objectBytes) {
      int recordCount = count * store.getNodeCopyCount();
      store.recordWrittenNodes(recordCount, recordCount * objectBytes);
    }
  }
}
