package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.DeltaCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
            new ChangeSet(
                changes.tid(),
                changes.versions().stream().map(RunObjects::removeFirstEntry).toList(),
                changes.patches(),
                changes.deltas(),
                changes.invalidatedOids(),
                changes.record());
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
    changes.deltas().forEach(delta -> writes.add(resolveDelta(tid, delta)));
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

  /** Takes the base from the oracle, because a load would repair a damaged one before apply. */
  private Put resolveDelta(long tid, Delta delta) {
    simulator.count(Coverage.LOGGED_DELTA);
    byte[] payload = DeltaCodec.getPayload(delta);
    Version base = history.findStoredVersion(delta.oid(), tid - 1);
    simulator.check(
        base.startTid() == DeltaCodec.getBaseTid(payload),
        () ->
            "P1: the delta of object %s at TID %s builds on TID %s; expected %s"
                .formatted(delta.oid(), tid, DeltaCodec.getBaseTid(payload), base.startTid()));
    byte[] envelope = DeltaCodec.applyPayload(Objects.requireNonNull(base.envelope()), payload);
    return new Put(delta.oid(), Objects.requireNonNull(envelope));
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
