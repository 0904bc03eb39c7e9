package dev.tidemark.storage;

import dev.tidemark.protocol.Version;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Verification, repair, export and sizes of an {@link ObjectStore}, for any thread. */
public interface StoreMaintenance {
  /** The largest record that {@link #scanDevice} reads. */
  int MAX_SCANNED_BYTES = 2 << 20;

  /**
   * Reads the current record of {@code oid} past the page cache, and returns false if it is damaged
   * there. A record that is not synced yet counts as intact.
   */
  default boolean verifyOnDevice(long oid) {
    return true;
  }

  /**
   * Reads the current records of {@code oids} past the page cache, in the order that reads fastest,
   * and passes their versions to {@code visitor}. Returns the OIDs that are left to {@link
   * #verifyOnDevice} and a load: those whose record is damaged, unsynced, a patch, or above {@link
   * #MAX_SCANNED_BYTES}.
   */
  default long[] scanDevice(long[] oids, Consumer<Version> visitor) {
    return oids;
  }

  /** Has a background thread verify and repair the mirrored files: the index and the manifest. */
  default void requestMetadataScrub() {}

  /**
   * Has a background thread replace the current version of {@code oid} with a whole record, if it
   * takes more than two reads. Does not block, and may ignore the request under overload.
   */
  default void requestChainMerge(long oid) {}

  /**
   * Returns the objects whose current versions a merge or {@link StoreWriter#apply} has found
   * damaged since the last call. It omits those beyond a limit.
   */
  default long[] takeDamagedOids() {
    return new long[0];
  }

  /** Replaces a damaged record with an intact copy of the same version from another server. */
  void repair(Version version);

  /**
   * Fills the new {@code directory} with files, hard links where possible, that open as a store
   * with every commit applied before the call. The files do not change afterwards.
   */
  void exportTo(Path directory);

  /** Estimates the memory of the index, outside the heap. */
  default long estimateIndexMemoryBytes() {
    return 0;
  }

  /** Returns the disk space in use. */
  long getSizeBytes();

  /**
   * Estimates the part of {@link #getSizeBytes} held by superseded versions above the horizon. Does
   * not block.
   */
  long getHistoryBytes();

  /** Measures what a horizon at {@code horizonTid} releases. Does not block. */
  default StoreSpace measureSpace(long horizonTid) {
    return StoreSpace.NONE;
  }

  /** Returns the size of a new segment, which bounds what one compaction writes. */
  default long getSegmentBytes() {
    return 0;
  }
}
