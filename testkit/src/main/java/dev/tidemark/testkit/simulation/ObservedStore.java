package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.MemoryObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports each applied commit, and sends a share of the loads down the path that waits for disk.
 */
record ObservedStore(World world, MemoryObjectStore store, TrueHistory history)
    implements ObjectStore {
  @Override
  public void apply(long tid, List<Write> writes) {
    history.recordCommit(tid, writes);
    store.apply(tid, writes);
  }

  @Override
  public @Nullable Version loadIfResident(long oid, long snapshotTid) {
    return world.dice.isHit(world.scenario.diskLoadProbability()) ? null : load(oid, snapshotTid);
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    return store.load(oid, snapshotTid);
  }

  @Override
  public long getLastTid() {
    return store.getLastTid();
  }

  @Override
  public long getCurrentTid(long oid) {
    return store.getCurrentTid(oid);
  }

  @Override
  public void setHorizon(long horizonTid) {
    store.setHorizon(horizonTid);
  }

  @Override
  public void repair(Version version) {
    store.repair(version);
  }

  @Override
  public void sync() {
    store.sync();
  }

  @Override
  public void exportTo(Path directory) {
    store.exportTo(directory);
  }

  @Override
  public long getSizeBytes() {
    return store.getSizeBytes();
  }

  @Override
  public long getHistoryBytes() {
    return store.getHistoryBytes();
  }

  @Override
  public void close() {}
}
