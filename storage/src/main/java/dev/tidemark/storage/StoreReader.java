package dev.tidemark.storage;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of an {@link ObjectStore}, for any thread. */
public interface StoreReader {
  /** {@link #loadIfResident} reads no version above this size into the heap. */
  int MAX_RESIDENT_BYTES = 64 << 10;

  /** The result of {@link #visitIndexPage} after the last object. */
  long END_OF_INDEX = -1;

  /** Returns the TID of the last applied commit, or 0. */
  long getLastTid();

  /**
   * Returns the oldest snapshot of which a store copy has brought every version, or 0. A load below
   * it may fail as damaged, but never returns another version.
   */
  default long getHistoryFloorTid() {
    return 0;
  }

  /**
   * Returns the version at {@code snapshotTid}. Its end is the next version's start if that was
   * applied before this call, and may be so if it is being applied. The envelope may be compressed
   * or not, whichever way it was written.
   *
   * <p>If {@code snapshotTid} is below the horizon by the time that the call returns, the result is
   * arbitrary, so callers check the horizon afterwards.
   *
   * @throws DamagedRecordException if the record is unreadable or fails its checksum
   */
  Version load(long oid, long snapshotTid);

  /**
   * Like {@link #load}, but returns null instead of waiting for the disk or exceeding {@link
   * #MAX_RESIDENT_BYTES}.
   */
  @Nullable Version loadIfResident(long oid, long snapshotTid);

  /**
   * Like {@link #load}, but reads only up to {@code maxBytes} from {@code offset} of the envelope.
   * Returns null if only {@link #load} can answer: for an absent, patched or unreadable version.
   */
  default @Nullable VersionPart loadPart(long oid, long snapshotTid, int offset, int maxBytes) {
    return VersionPart.slice(load(oid, snapshotTid), offset, maxBytes);
  }

  /**
   * Returns the TID of the object's last write, negated if that was a delete, or 0 if the object
   * never existed. The TID of a delete is kept forever.
   */
  long getCurrentTid(long oid);

  /** Returns the kind of the current version without reading it; plain if there is none. */
  ObjectKind getCurrentKind(long oid);

  /**
   * Returns the lowest {@code maxCount} OIDs in {@code [firstOid, endOid)} that were ever written,
   * deleted ones included, in ascending order. The time does not depend on the gaps between them.
   * May wait for the disk.
   */
  long[] listOids(long firstOid, long endOid, int maxCount);

  /**
   * Estimates the heap that {@link #load} would allocate, without reading the object's data. May
   * wait for the disk.
   */
  default long estimateLoadBytes(long oid, long snapshotTid) {
    return 0;
  }

  /**
   * Passes the next existing objects from {@code firstOid} on to {@code visitor}, in ascending
   * order, and returns the next call's {@code firstOid} or {@link #END_OF_INDEX}. May wait for the
   * disk.
   */
  default long visitIndexPage(long firstOid, IndexVisitor visitor) {
    long[] oids = listOids(firstOid, Long.MAX_VALUE, Limits.MAX_REQUEST_OIDS);
    for (long oid : oids) {
      long tid = getCurrentTid(oid);
      if (tid > 0) {
        visitor.visitObject(oid, tid, getCurrentKind(oid), estimateLoadBytes(oid, tid));
      }
    }
    return oids.length == 0 ? END_OF_INDEX : oids[oids.length - 1] + 1;
  }

  /**
   * Passes the current versions of {@code oids} to {@code visitor}, in the order that reads
   * fastest. Returns the OIDs that only {@link #load} can answer. May wait for the disk.
   */
  default long[] visitCurrentVersions(long[] oids, Consumer<Version> visitor) {
    return oids;
  }

  /** Returns a shortcut to the writes of consecutive commits. The default finds none. */
  default CommitScanner createScanner() {
    return (_, _) -> List.of();
  }
}
