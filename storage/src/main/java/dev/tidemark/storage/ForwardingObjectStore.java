package dev.tidemark.storage;

import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes every call to another store. A decorator overrides the calls that it changes. */
public abstract class ForwardingObjectStore implements ObjectStore {
  protected final ObjectStore store;

  protected ForwardingObjectStore(ObjectStore store) {
    this.store = store;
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
  public void apply(ChangeSet changes) {
    store.apply(changes);
  }

  @Override
  public void replayStoredCommit(ChangeSet changes) {
    store.replayStoredCommit(changes);
  }

  @Override
  public @Nullable Version loadIfResident(long oid, long snapshotTid) {
    return store.loadIfResident(oid, snapshotTid);
  }

  @Override
  public @Nullable VersionPart loadPart(long oid, long snapshotTid, int offset, int maxBytes) {
    return store.loadPart(oid, snapshotTid, offset, maxBytes);
  }

  @Override
  public long getHistoryFloorTid() {
    return store.getHistoryFloorTid();
  }

  @Override
  public long getCurrentTid(long oid) {
    return store.getCurrentTid(oid);
  }

  @Override
  public ObjectKind getCurrentKind(long oid) {
    return store.getCurrentKind(oid);
  }

  @Override
  public long[] listOids(long firstOid, long endOid, int maxCount) {
    return store.listOids(firstOid, endOid, maxCount);
  }

  @Override
  public long visitIndexPage(long firstOid, IndexVisitor visitor) {
    return store.visitIndexPage(firstOid, visitor);
  }

  @Override
  public long[] visitCurrentVersions(long[] oids, Consumer<Version> visitor) {
    return store.visitCurrentVersions(oids, visitor);
  }

  @Override
  public int getIndexPageCount() {
    return store.getIndexPageCount();
  }

  @Override
  public int countMissingIndexPages(List<Write> writes, long endOid) {
    return store.countMissingIndexPages(writes, endOid);
  }

  @Override
  public long estimateLoadBytes(long oid, long snapshotTid) {
    return store.estimateLoadBytes(oid, snapshotTid);
  }

  @Override
  public void setHorizon(long horizonTid) {
    store.setHorizon(horizonTid);
  }

  @Override
  public CommitScanner createScanner() {
    return store.createScanner();
  }

  @Override
  public long[] scanDevice(long[] oids, Consumer<Version> visitor) {
    return store.scanDevice(oids, visitor);
  }

  @Override
  public boolean verifyOnDevice(long oid) {
    return store.verifyOnDevice(oid);
  }

  @Override
  public void requestChainMerge(long oid) {
    store.requestChainMerge(oid);
  }

  @Override
  public long[] takeDamagedOids() {
    return store.takeDamagedOids();
  }

  @Override
  public void requestMetadataScrub() {
    store.requestMetadataScrub();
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
  public int getNodeCopyCount() {
    return store.getNodeCopyCount();
  }

  @Override
  public boolean lacksNodeMirror() {
    return store.lacksNodeMirror();
  }

  @Override
  public long estimateIndexMemoryBytes() {
    return store.estimateIndexMemoryBytes();
  }

  @Override
  public long getSizeBytes() {
    return store.getSizeBytes();
  }

  @Override
  public StoreSpace measureSpace(long horizonTid) {
    return store.measureSpace(horizonTid);
  }

  @Override
  public long getSegmentBytes() {
    return store.getSegmentBytes();
  }

  @Override
  public long getHistoryBytes() {
    return store.getHistoryBytes();
  }

  @Override
  public void close() {
    store.close();
  }
}
