package dev.tidemark.client.cache;

import dev.tidemark.protocol.Envelope;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Places records in two logs and evicts them. Owned by the writer thread.
 *
 * <p>Until the main log is full, it takes every record. Then new records enter the small probation
 * log, so that whatever was just loaded or prefetched can be read again. At either log's tail a
 * record moves to the head of the main log if it is still current and the {@link AdmissionPolicy}
 * values it; otherwise it is dropped. Moving a record changes only its entry's location, never its
 * range.
 */
final class RecordStore implements AutoCloseable {
  private static final int MAIN_ID = 0;
  private static final int PROBATION_ID = 1;

  /** Bounds the work of one admission, in multiples of the admitted record's size. */
  private static final int MAX_SCAN_FACTOR = 16;

  private static final int MIN_SCAN_BYTES = 256 << 10;

  private final RecordLog mainLog;
  private final RecordLog probationLog;
  private final TailReader mainTailReader;
  private final RangeIndex index;
  private final AdmissionPolicy policy;
  private final RecordForms forms;
  private long evictionCount;

  RecordStore(
      RecordLog mainLog,
      RecordLog probationLog,
      RangeIndex index,
      FrequencySketch sketch,
      BackgroundQueue background) {
    this.mainLog = mainLog;
    this.probationLog = probationLog;
    this.index = index;
    mainTailReader = new TailReader(mainLog, background);
    policy = new AdmissionPolicy(sketch, mainLog.getCapacityBytes(), mainLog.isFullyBuffered());
    forms = new RecordForms(policy);
    mainTailReader.requestReadAhead();
  }

  /** Any thread. */
  RecordLog getLog(IndexEntry entry) {
    return entry.getLogId() == MAIN_ID ? mainLog : probationLog;
  }

  long getRetentionBytes() {
    return policy.getRetentionBytes();
  }

  long getUsedBytes() {
    return mainLog.getUsedBytes() + probationLog.getUsedBytes();
  }

  /**
   * Returns what a checkpoint would write of a cache that is all in memory and nearly full, or 0.
   */
  long getChurnedBytes() {
    return mainLog.isFullyBuffered() && (evictionCount > 0 || isNearlyFull())
        ? mainLog.getUnflushedBytes() + probationLog.getUnflushedBytes()
        : 0;
  }

  long getEvictionCount() {
    return evictionCount;
  }

  byte[] convertEnvelope(long oid, byte[] envelope) {
    return forms.convertReceived(oid, envelope, !isNearlyFull());
  }

  /** Returns the new record's location, or {@link RecordLog#NO_ADDRESS} if it is declined. */
  long add(long oid, long startTid, byte[] envelope) {
    RecordHeader header = createHeader(oid, startTid, envelope);
    MemorySegment bytes = MemorySegment.ofArray(envelope);
    int recordBytes = header.getRecordBytes();
    boolean fitsProbation = recordBytes <= probationLog.getMaxRecordBytes();
    if (!fitsProbation || mainLog.hasSpace(recordBytes)) {
      long location = admitToMainLog(header, bytes);
      if (location != RecordLog.NO_ADDRESS || !fitsProbation) {
        return location;
      }
    }
    while (!probationLog.hasSpace(recordBytes)) {
      reclaimProbationTail();
    }
    long address = probationLog.append(header, bytes);
    return address == RecordLog.NO_ADDRESS ? address : address + PROBATION_ID;
  }

  /** Queues writes of all records, and returns the states of the main and the probation log. */
  List<LogState> requestFlush() {
    return List.of(mainLog.requestFlush(), probationLog.requestFlush());
  }

  void clear() {
    mainLog.releaseBytes(mainLog.getUsedBytes());
    probationLog.releaseBytes(probationLog.getUsedBytes());
  }

  @Override
  public void close() {
    mainLog.close();
    probationLog.close();
  }

  private boolean isNearlyFull() {
    return mainLog.getUsedBytes() >= mainLog.getCapacityBytes() / 4 * 3;
  }

  private long admitToMainLog(RecordHeader header, MemorySegment envelope) {
    int recordBytes = header.getRecordBytes();
    if (recordBytes > mainLog.getMaxRecordBytes()) {
      return RecordLog.NO_ADDRESS;
    }
    if (!mainLog.hasSpace(recordBytes) && !policy.isValuable(header)) {
      policy.recordRejected(recordBytes);
      return RecordLog.NO_ADDRESS;
    }
    long scanLimitAddress =
        mainLog.getTailAddress() + MIN_SCAN_BYTES + (long) MAX_SCAN_FACTOR * recordBytes;
    while (!mainLog.hasSpace(recordBytes)) {
      if (mainLog.getTailAddress() > scanLimitAddress || !reclaimMainTail()) {
        return RecordLog.NO_ADDRESS;
      }
    }
    mainTailReader.requestReadAhead();
    return mainLog.append(header, envelope);
  }

  private void reclaimProbationTail() {
    long address = probationLog.getTailAddress();
    MemorySegment bytes = probationLog.getBufferedBytes(address);
    RecordHeader header = probationLog.parseHeader(address, bytes);
    IndexEntry entry = findEntry(header, address + PROBATION_ID);
    if (entry != null) {
      moveEntry(
          entry,
          entry.isOpen()
              ? admitToMainLog(header, getEnvelope(header, bytes))
              : RecordLog.NO_ADDRESS);
    }
    probationLog.releaseBytes(header.getRecordBytes());
  }

  /** Returns false if that would have to wait for the disk or for a pin. */
  private boolean reclaimMainTail() {
    MemorySegment bytes = mainTailReader.getTailBytes();
    if (bytes == null) {
      return false;
    }
    long address = mainLog.getTailAddress();
    RecordHeader header = mainLog.parseHeader(address, bytes);
    IndexEntry entry = findEntry(header, address + MAIN_ID);
    long newLocation = RecordLog.NO_ADDRESS;
    if (entry != null && entry.isOpen() && policy.isValuable(header)) {
      newLocation = keepTailRecord(header, getEnvelope(header, bytes));
      if (newLocation == RecordLog.NO_ADDRESS) {
        return false;
      }
    } else {
      policy.recordReclaimed(header.getRecordBytes());
    }
    if (entry != null) {
      moveEntry(entry, newLocation);
    }
    mainLog.releaseBytes(header.getRecordBytes());
    return true;
  }

  /** Appends the main log's tail record again, in the form that now suits it. */
  private long keepTailRecord(RecordHeader header, MemorySegment envelope) {
    RecordHeader keptHeader = header;
    MemorySegment keptEnvelope = envelope;
    byte[] converted = forms.convertKept(header, envelope);
    if (converted != null) {
      RecordHeader convertedHeader = createHeader(header.oid(), header.startTid(), converted);
      int recordBytes = convertedHeader.getRecordBytes();
      if (recordBytes <= header.getRecordBytes()
          || (recordBytes <= mainLog.getMaxRecordBytes() && mainLog.hasSpace(recordBytes))) {
        keptHeader = convertedHeader;
        keptEnvelope = MemorySegment.ofArray(converted);
      }
    }
    long address = mainLog.append(keptHeader, keptEnvelope);
    if (address != RecordLog.NO_ADDRESS) {
      policy.recordKept(keptHeader.getRecordBytes());
    }
    return address;
  }

  private static RecordHeader createHeader(long oid, long startTid, byte[] envelope) {
    return new RecordHeader(oid, startTid, envelope.length, Envelope.getChecksum(envelope));
  }

  /** Returns the entry that refers to the record at {@code location}, if one still does. */
  private @Nullable IndexEntry findEntry(RecordHeader header, long location) {
    if (header.oid() == RecordHeader.PADDING_OID) {
      return null;
    }
    RangeTable table = index.getTable();
    int slot = table.findSlot(header.oid(), header.startTid());
    IndexEntry entry = slot < 0 ? null : table.readSlot(slot);
    return entry != null && entry.location() == location ? entry : null;
  }

  /** Removes the entry if {@code newLocation} is {@link RecordLog#NO_ADDRESS}. */
  private void moveEntry(IndexEntry entry, long newLocation) {
    if (newLocation != RecordLog.NO_ADDRESS) {
      index.replaceEntry(entry.withLocation(newLocation));
    } else {
      index.removeEntry(entry);
      evictionCount += entry.isOpen() ? 1 : 0;
    }
  }

  private static MemorySegment getEnvelope(RecordHeader header, MemorySegment recordBytes) {
    return recordBytes.asSlice(RecordHeader.BYTES, header.envelopeBytes());
  }
}
