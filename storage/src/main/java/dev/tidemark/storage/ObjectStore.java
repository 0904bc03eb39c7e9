package dev.tidemark.storage;

import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions of all objects. The replicated log is its write-ahead log: after a crash it opens
 * with a prefix of whole commits that includes the last {@link #sync}, and the server replays the
 * rest.
 *
 * <p>One thread calls {@link #apply}. Any thread may call the other methods at the same time. I/O
 * errors are {@link java.io.UncheckedIOException}s.
 */
public interface ObjectStore extends AutoCloseable {
  /** {@link #loadIfResident} reads no version above this size into the heap. */
  int MAX_RESIDENT_BYTES = 64 << 10;

  /** Returns the TID of the last applied commit, or 0. */
  long getLastTid();

  /**
   * Adds a commit above {@link #getLastTid}. Its versions are loadable when the call returns. Loads
   * return whole versions, however the store keeps {@code patches}.
   */
  void apply(long tid, List<Write> writes, List<Patch> patches);

  default void apply(long tid, List<Write> writes) {
    apply(tid, writes, List.of());
  }

  /**
   * Takes the place of {@link #apply} for a replayed commit at or below {@link #getLastTid}, which
   * a store's mirror may still lack.
   */
  default void replayStoredCommit(long tid, List<Write> writes, List<Patch> patches) {}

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

  /** Returns the number of index pages, each of which stays in memory while the store is open. */
  default int getIndexPageCount() {
    return 0;
  }

  /** Counts the index pages that the ascending {@code writes} below {@code endOid} would add. */
  default int countMissingIndexPages(List<Write> writes, long endOid) {
    return 0;
  }

  /**
   * Estimates the heap that {@link #load} would allocate, without reading the object's data. May
   * wait for the disk.
   */
  default long estimateLoadBytes(long oid, long snapshotTid) {
    return 0;
  }

  /** Returns a shortcut to the writes of consecutive commits. The default finds none. */
  default CommitScanner createScanner() {
    return (_, _) -> List.of();
  }

  /** Allows background reclamation of versions that end at or below {@code horizonTid}. */
  void setHorizon(long horizonTid);

  /**
   * Reads the current record of {@code oid} past the page cache, and returns false if it is damaged
   * there. A record that is not synced yet counts as intact.
   */
  default boolean verifyOnDevice(long oid) {
    return true;
  }

  /** Has a background thread verify and repair the mirrored files: the index and the manifest. */
  default void requestMetadataScrub() {}

  /** Replaces a damaged record with an intact copy of the same version from another server. */
  void repair(Version version);

  /** Makes every commit applied before the call durable, without blocking {@link #apply}. */
  void sync();

  /**
   * Fills the new {@code directory} with files, hard links where possible, that open as a store
   * with every commit applied before the call. The files do not change afterwards.
   */
  void exportTo(Path directory);

  /** Returns how many times {@link #apply} writes each node of a map to the disk. */
  default int getNodeCopyCount() {
    return 1;
  }

  /** Returns whether this store must keep a second copy of each node, and at present does not. */
  default boolean lacksNodeMirror() {
    return false;
  }

  /** Returns the disk space in use. */
  long getSizeBytes();

  /** Estimates the part of {@link #getSizeBytes} held by superseded versions above the horizon. */
  long getHistoryBytes();

  @Override
  void close();
}
