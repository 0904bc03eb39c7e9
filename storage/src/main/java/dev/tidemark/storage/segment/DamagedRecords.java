package dev.tidemark.storage.segment;

import dev.tidemark.protocol.ObjectKind;
import java.lang.foreign.MemorySegment;

/** Stores a version whose bytes are unavailable, as a record that fails its checksum. */
final class DamagedRecords {
  /** Differs from the checksum of the empty payload. */
  private static final int WRONG_CHECKSUM = 1;

  private DamagedRecords() {}

  /**
   * Unless {@code hasPredecessor}, the older versions of {@code oid} load as damaged too. Requires
   * the write lock.
   */
  static void appendRecord(
      StoreState store, long oid, long tid, ObjectKind kind, boolean hasPredecessor) {
    long oldAddress = store.index.getAddress(oid);
    long previousAddress = RecordAddress.LOST;
    if (hasPredecessor && oldAddress != RecordAddress.NONE) {
      store.segments.getSegment(store.index.getWholeAddress(oid)).retainUntil(tid);
      previousAddress = oldAddress;
    }
    RecordHeader header =
        new RecordHeader(WRONG_CHECKSUM, 0, oid, tid, previousAddress, RecordAddress.NONE);
    store.hotWriter.prepareSegment(store.lastTid);
    long address = store.hotWriter.getNextAddress(header.getRecordBytes());
    store.hotWriter.appendBytes(MemorySegment.ofArray(header.encodeHeader()));
    store.replaceEntry(oid, IndexPage.encodeTidWord(tid, kind), oldAddress, address);
    store.damageReports.addOid(oid);
  }
}
