package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.io.Disk.FileStatus;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.Patch;
import java.io.IOException;
import java.util.List;

/**
 * Writes the versions of a {@link StoreSnapshot} into a store that no server has open. Objects may
 * arrive in any order, and each one's versions oldest first. A version that the store already has
 * is skipped, so any part may be repeated, also from a later snapshot. Thread-safe.
 */
public final class StoreImporter {
  private final SegmentObjectStore owner;
  private final StoreState store;
  private final long floorTid;

  /** Implements {@link SegmentObjectStore#createImporter}. */
  StoreImporter(SegmentObjectStore owner, StoreState store, long floorTid, long lastTid) {
    Invariant.check(lastTid >= store.lastTid, "a copy does not go back", lastTid, store.lastTid);
    this.owner = owner;
    this.store = store;
    this.floorTid = floorTid;
    store.writeLock.lock();
    try {
      store.lastTid = lastTid;
      store.historyFloorTid = Math.max(store.historyFloorTid, floorTid);
    } finally {
      store.writeLock.unlock();
    }
  }

  /** Returns the TID of the newest version of {@code oid} that the store has, or 0. */
  public long getImportedTid(long oid) {
    return Math.abs(store.index.getTid(oid));
  }

  /** Imports {@code versions} under one lock. An unreadable one is stored as a damaged record. */
  public void importVersions(List<CopiedVersion> versions) {
    store.writeLock.lock();
    try {
      for (CopiedVersion version : versions) {
        switch (version) {
          case CopiedVersion.Whole whole -> importVersion(whole, true);
          case CopiedVersion.Patched(long oid, long tid, byte[] patch) ->
              importPatch(tid, Patch.decode(oid, tid, patch));
          case CopiedVersion.LoggedDelta delta -> importDelta(delta);
          case CopiedVersion.Unreadable unreadable -> appendDamagedRecord(unreadable);
        }
      }
    } finally {
      store.writeLock.unlock();
    }
  }

  /**
   * Imports one version. Unless {@code hasPredecessor}, the store's older versions are cut off, and
   * load as damaged. So they are if it is the version at the floor, before which any may be
   * missing.
   */
  public void importVersion(CopiedVersion.Whole version, boolean hasPredecessor) {
    long oid = version.oid();
    long tid = version.tid();
    byte[] envelope = version.envelope();
    if (tid <= getImportedTid(oid)) {
      return;
    }
    if (hasPredecessor && tid > floorTid) {
      owner.appendVersions(
          tid,
          List.of(envelope == null ? new Delete(oid) : new Put(oid, envelope)),
          List.of(),
          List.of(),
          true);
    } else if (envelope != null || tid > store.horizonTid) {
      owner.reinstateVersion(new Version(oid, tid, Version.OPEN, envelope));
    } else {
      store.writeLock.lock();
      try {
        store.replaceEntry(oid, -tid, store.index.getAddress(oid), RecordAddress.NONE);
      } finally {
        store.writeLock.unlock();
      }
    }
  }

  private void importDelta(CopiedVersion.LoggedDelta delta) {
    if (delta.tid() > getImportedTid(delta.oid())) {
      owner.appendCopiedDelta(delta);
    }
  }

  private void importPatch(long tid, Patch patch) {
    long oid = patch.oid();
    if (patch.baseTid() == store.index.getTid(oid)) {
      owner.appendVersions(tid, List.of(), List.of(patch), List.of(), true);
    } else {
      // The store has this version, or an earlier attempt has left a damaged one in place of its
      // base.
      appendDamagedRecord(
          new CopiedVersion.Unreadable(oid, tid, tid, store.index.getKind(oid), false));
    }
  }

  /** Loads of that version then fail, or are repaired, as on the source. */
  private void appendDamagedRecord(CopiedVersion.Unreadable version) {
    long oid = version.oid();
    long tid = version.startTid() == 0 ? version.tid() : version.startTid();
    if (tid <= getImportedTid(oid)) {
      return;
    }
    store.checkFailure();
    DamagedRecords.appendRecord(
        store, oid, tid, version.kind(), !version.hidesPredecessors() && tid > floorTid);
  }

  /**
   * Syncs the store, and checks what it has not written itself: the index and the sizes of files.
   *
   * @throws DamagedRecordException if one is damaged or missing
   */
  public void completeImport() throws IOException {
    store.index.getPages().forEach(IndexPage::loadPage);
    owner.sync();
    store.checkpointLock.lock();
    try {
      for (Segment segment : store.segments.listNeededSegments(store.horizonTid)) {
        FileStatus status = store.disk.findStatus(segment.getPath());
        if (segment.isSynced(segment.sizeBytes - 1)
            && (status == null ? 0 : status.sizeBytes()) < segment.sizeBytes) {
          throw new DamagedRecordException(
              "Another process deleted or changed " + segment.getPath() + " during the copy");
        }
      }
    } finally {
      store.checkpointLock.unlock();
    }
  }
}
