package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports each applied commit, and sends a share of the loads down the path that waits for disk.
 */
final class ObservedStore extends ForwardingObjectStore {
  private final Simulator simulator;
  private final TrueHistory history;
  private final long openedTid;

  ObservedStore(Simulator simulator, ObjectStore store, TrueHistory history) {
    super(store);
    this.simulator = simulator;
    this.history = history;
    openedTid = history.getLastTid();
  }

  @Override
  public void apply(ChangeSet changes) {
    if (RunObjects.installsMerge(changes.versions(), store)) {
      simulator.count(Coverage.MERGED_RUNS);
      if (simulator.mergeDefectPlanted) {
        changes =
            ChangeSet.fromVersions(
                changes.tid(),
                changes.versions().stream().map(RunObjects::removeFirstEntry).toList(),
                changes.patches());
      }
    }
    applyObserved(changes);
  }

  private void applyObserved(ChangeSet changes) {
    long tid = changes.tid();
    List<WholeVersion> writes = new ArrayList<>(changes.versions());
    changes
        .patches()
        .forEach(patch -> writes.add(new Put(patch.oid(), patch.createEnvelope(store))));
    writes.sort(Comparator.comparingLong(WholeVersion::oid));
    history.recordStoredVersions(tid, writes);
    if (changes.record().getLabel().equals(GarbageOptions.LABEL)) {
      history.recordCollectorCommit(tid, writes);
      store.apply(changes);
      return;
    }
    List<Long> nodeOids = history.recordCommit(tid, writes);
    store.apply(changes);
    history.maps.checkNodes(tid, nodeOids.stream().map(oid -> store.load(oid, tid)).toList());
  }

  @Override
  public long getCurrentTid(long oid) {
    long tid = store.getCurrentTid(oid);
    return simulator.retiredSetLossPlanted && GarbageOracle.isRetiredSet(oid) && tid <= openedTid
        ? 0
        : tid;
  }

  @Override
  public @Nullable Version loadIfResident(long oid, long snapshotTid) {
    return simulator.random.isHit(simulator.scenario.diskLoadProbability())
        ? null
        : store.loadIfResident(oid, snapshotTid);
  }

  /** A mirror fails only if its disk has halted, which stands for the end of the process. */
  @Override
  public boolean lacksNodeMirror() {
    return false;
  }

  @Override
  public void close() {}
}
