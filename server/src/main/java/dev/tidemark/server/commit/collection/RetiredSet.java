package dev.tidemark.server.commit.collection;

import static dev.tidemark.protocol.GarbageOptions.END_RETIRED_SET_OID;
import static dev.tidemark.protocol.GarbageOptions.FIRST_RETIRED_SET_OID;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.GarbageReport.Phase;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The garbage of one run (G2). It is stored as ordinary objects under reserved OIDs, so the log,
 * store copies and backups carry it like any data. Immutable.
 *
 * <pre>
 * first object:  version:1  runId:8  snapshotTid:8  objectCount:8  tracedCount:8  garbageCount:8  garbageBytes:8
 * next objects:  (pageNumber:8  bits:16384) ...
 * </pre>
 */
public record RetiredSet(long runId, GarbageReport report, OidBitmap oids) {
  private static final byte VERSION = 1;
  private static final int MIN_PAGES_PER_OBJECT = 16;
  private static final int MAX_PAGE_OBJECTS =
      (int) (END_RETIRED_SET_OID - FIRST_RETIRED_SET_OID - 1);

  /**
   * An empty object that the commit of a set of only blobs stores too. The index has its TID, so
   * the scope of the run is known even if every record is damaged.
   */
  private static final long BLOBS_ONLY_OID = END_RETIRED_SET_OID;

  /** The encoded set exists before the commit's admission, in the heap that no share uses. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 16;

  /** The simulation's heaps have a few hundred kibibytes. */
  private static final int MIN_ENCODED_LIMIT_BYTES = 1 << 20;

  /** Returns the writes that store it, or refuses if they need more than {@code heapBytes}. */
  List<Write> encodeWrites(long heapBytes) {
    ByteBuffer header = ByteBuffer.allocate(1 + 6 * Long.BYTES).put(VERSION).putLong(runId);
    header.putLong(report.snapshotTid()).putLong(report.objectCount());
    header.putLong(report.tracedCount()).putLong(report.garbageCount());
    List<Write> writes = new ArrayList<>();
    addWrite(writes, encodeEnvelope(header.putLong(report.garbageBytes()).array()));
    long[] pageNumbers = oids.listPageNumbers();
    int pagesPerObject =
        Math.max(MIN_PAGES_PER_OBJECT, Math.ceilDiv(pageNumbers.length, MAX_PAGE_OBJECTS));
    long maxBytes = Math.max(MIN_ENCODED_LIMIT_BYTES, heapBytes / HEAP_BYTES_PER_ENCODED_BYTE);
    long encodedBytes = 0;
    for (int firstIndex = 0; firstIndex < pageNumbers.length; firstIndex += pagesPerObject) {
      int pageCount = Math.min(pagesPerObject, pageNumbers.length - firstIndex);
      ByteBuffer data = ByteBuffer.allocate(pageCount * OidBitmap.ENCODED_PAGE_BYTES);
      for (int index = 0; index < pageCount; index++) {
        oids.writePage(pageNumbers[firstIndex + index], data);
      }
      byte[] envelope = encodeEnvelope(data.array());
      encodedBytes += envelope.length;
      if (encodedBytes <= maxBytes) {
        addWrite(writes, envelope);
      }
    }
    if (encodedBytes > maxBytes) {
      throw new Marker.RefusalException(
          "The set of the garbage's OIDs takes %s. Start every server with a heap of more than %s"
              .formatted(
                  Units.formatBytes(encodedBytes),
                  Units.formatBytes(encodedBytes * HEAP_BYTES_PER_ENCODED_BYTE)));
    }
    return writes;
  }

  /**
   * Returns the metadata of the commit that stores it: the snapshot, in case the set is damaged.
   */
  byte[] encodeMetadata() {
    return ByteBuffer.allocate(Long.BYTES).putLong(report.snapshotTid()).array();
  }

  /**
   * Returns the snapshot of the set that {@code retiredTid} stored, or that TID if it is unknown.
   */
  static long findSnapshotTid(ChangeLog changeLog, long retiredTid) {
    CommitRecord record = changeLog.findRecord(retiredTid);
    return record == null || record.getMetadata().length != Long.BYTES
        ? retiredTid
        : ByteBuffer.wrap(record.getMetadata()).getLong();
  }

  /** Reads the set that exists at {@code tid}, which is the last one. */
  static RetiredSet readFrom(StoreReader store, long tid, BitmapMemory memory) {
    return decodeObjects(
        oid -> store.getCurrentTid(oid) > 0 ? loadData(store, oid, tid) : null, memory);
  }

  /** Decodes an existing set. {@code dataByOid} returns null for an absent object. */
  public static RetiredSet decodeObjects(LongFunction<@Nullable ByteBuffer> dataByOid) {
    return decodeObjects(dataByOid, new BitmapMemory());
  }

  private static RetiredSet decodeObjects(
      LongFunction<@Nullable ByteBuffer> dataByOid, BitmapMemory memory) {
    ByteBuffer header = Objects.requireNonNull(dataByOid.apply(FIRST_RETIRED_SET_OID));
    byte version = header.get();
    if (version != VERSION) {
      throw new IllegalStateException(
          "The retired set has version %s; this server reads %s".formatted(version, VERSION));
    }
    OidBitmap oids = new OidBitmap(memory);
    for (long oid = FIRST_RETIRED_SET_OID + 1; oid < END_RETIRED_SET_OID; oid++) {
      ByteBuffer data = dataByOid.apply(oid);
      if (data == null) {
        break;
      }
      while (data.hasRemaining()) {
        oids.readPage(data);
      }
    }
    return new RetiredSet(
        header.getLong(),
        new GarbageReport(
            Phase.SWEEPING,
            header.getLong(),
            header.getLong(),
            header.getLong(),
            header.getLong(),
            header.getLong(),
            0),
        oids);
  }

  public boolean containsOid(long oid) {
    return oids.containsOid(oid);
  }

  /** Returns the OIDs of the objects that hold the current set. */
  static LongStream streamStoredOids(StoreReader store) {
    return LongStream.range(FIRST_RETIRED_SET_OID, END_RETIRED_SET_OID)
        .takeWhile(oid -> store.getCurrentTid(oid) > 0);
  }

  /** Returns the write that states that the same commit's set has only blobs. */
  static Write createBlobsOnlyWrite() {
    return new Write(BLOBS_ONLY_OID, Write.BLIND, encodeEnvelope(new byte[0]));
  }

  /** Returns whether the set that {@code retiredTid} stored has only blobs. */
  static boolean hasOnlyBlobs(StoreReader store, long retiredTid) {
    return store.getCurrentTid(BLOBS_ONLY_OID) == retiredTid;
  }

  /** Returns the OIDs to delete after the sweep. */
  static LongStream streamAllOids(StoreReader store) {
    return LongStream.concat(
        streamStoredOids(store),
        LongStream.of(BLOBS_ONLY_OID).filter(oid -> store.getCurrentTid(oid) > 0));
  }

  private static void addWrite(List<Write> writes, byte[] envelope) {
    writes.add(new Write(FIRST_RETIRED_SET_OID + writes.size(), Write.BLIND, envelope));
  }

  private static byte[] encodeEnvelope(byte[] data) {
    return Compression.compress(Envelope.encode(data, AddedReferences.NONE, true));
  }

  private static ByteBuffer loadData(StoreReader store, long oid, long tid) {
    byte[] envelope = Objects.requireNonNull(store.load(oid, tid).envelope());
    return Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope)));
  }
}
