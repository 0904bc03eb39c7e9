package dev.tidemark.client;

import dev.tidemark.protocol.ObjectDescription;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A view of the database at one TID. It pins its snapshot on the servers and survives a
 * reconnection, so close it when done.
 *
 * <p>It may pass from one thread to another between calls. A call that overlaps another thread's,
 * also on one of its maps or cursors, throws {@link IllegalStateException}, and so does every later
 * call except {@link #close}.
 *
 * <p>Every read may throw {@link UnavailableException} or {@link SnapshotTooOldException}. Unless
 * stated otherwise, reading an absent object throws {@link ObjectNotFoundException}.
 */
public interface ReadTransaction extends AutoCloseable {
  long getSnapshotTid();

  /** Returns its reads, round trips and waits so far. It may also be called after the end. */
  TransactionStatistics getStatistics();

  /** Returns the client's cache generation when this transaction began. */
  long getCacheGeneration();

  /** Returns the ID of the cluster whose history contains this snapshot. A restore changes it. */
  UUID getClusterId();

  /**
   * Returns the random ID of the epoch that contains {@code tid}, which must not be above this
   * snapshot's. Equal TIDs of different histories have different epochs, so store it with a TID.
   * The result is empty for a value before or between this cluster's epochs. It takes a round trip.
   */
  Optional<UUID> findEpochId(long tid);

  /** Returns a copy of the object's bytes. */
  byte[] load(long oid);

  /** Returns the objects' bytes in the order of {@code oids}; all misses share one round trip. */
  List<byte[]> loadAll(long... oids);

  /** Returns the object's bytes, references and TID range. An absent object is not an error. */
  ObjectVersion loadVersion(long oid);

  /** Like {@link #loadVersion} for each of {@code oids}; all misses share one round trip. */
  List<ObjectVersion> loadVersions(long... oids);

  /**
   * Like {@link #loadVersions}, but omits each stored object that would raise the total size above
   * {@code maxBytes}. It bounds the memory of a scan that does not know its objects' sizes; the
   * scan then loads the omitted ones singly.
   */
  List<ObjectVersion> loadVersionsWithin(long maxBytes, long... oids);

  /**
   * Loads the first of {@code oids}, and the next ones up to about {@code maxBytes}; only the last
   * can exceed that. It transfers little more than it returns, so a scan can repeat it with all the
   * remaining OIDs. More than 64 misses, or large ones, take a round trip for their sizes.
   */
  List<ObjectVersion> loadVersionPrefix(long maxBytes, long... oids);

  /** Passes the object's bytes to {@code reader} without copying them, and returns its result. */
  <R extends @Nullable Object> R read(long oid, ObjectReader<R> reader);

  /**
   * Returns the TID that wrote or deleted the object, 0 if it was never created, or {@link
   * ObjectVersion#UNCOMMITTED} if this transaction wrote it. It counts as a read; a cache hit
   * touches only the index and allocates nothing.
   */
  long getStartTid(long oid);

  /**
   * Like {@link #getStartTid}, but never waits for a load: it returns 0 if the object is uncached.
   */
  long findCachedStartTid(long oid);

  /**
   * Opens up to {@code maxBytes} of a blob, from {@code offset} on. The stream loads only the
   * chunks of that range, past the cache, and holds at most 4 MiB of them. It stays readable after
   * this transaction ends. Its reads throw the exceptions of a load, and can then be repeated.
   *
   * @throws IllegalArgumentException if the object is no blob, or {@code offset} exceeds its size
   */
  InputStream openBlob(long oid, long offset, long maxBytes);

  default InputStream openBlob(long oid) {
    return openBlob(oid, 0, Long.MAX_VALUE);
  }

  /** Returns the number of bytes of a blob, without loading a chunk. */
  long getBlobSize(long oid);

  /**
   * Returns the TID, kind and size of each object at the snapshot, without its bytes. It asks a
   * server, ignores this transaction's writes, and counts as no read.
   */
  List<ObjectDescription> describeObjects(long... oids);

  /** Returns whether the object exists. It counts as a read. */
  boolean exists(long oid);

  /** Starts to load the uncached {@code oids} into the cache, and returns without waiting. */
  void prefetch(long... oids);

  /**
   * Fetches the uncached {@code oids} with one round trip, together with the objects that up to
   * {@code referenceDepth} references in a row lead to, so that this transaction's reads of them
   * need none. It omits what exceeds about 200 KiB in all, and objects above 64 KiB.
   */
  void preload(int referenceDepth, long... oids);

  /**
   * Reports the references of an object that the caller took from a cache of its own, so that
   * misses on them fetch ahead as after a read of its bytes. Nobody modifies the array afterwards.
   */
  void noteReferences(long oid, long[] referencedOids);

  /** Gives access to a map of byte keys. {@code cache} may be {@link NodeCache#NONE}. */
  MapReader openMap(MapHandle handle, NodeCache cache);

  /**
   * Sets whether later misses enter the cache (the default). A scan turns this off so that it
   * evicts nothing; {@link #prefetch} then does nothing.
   */
  void setCacheAdmission(boolean enabled);

  /** Returns the setting of {@link #setCacheAdmission}. */
  boolean isCacheAdmissionEnabled();

  /**
   * Ends the transaction, and aborts it if it has not committed. During another thread's call it
   * returns at once, and takes effect after that call.
   */
  @Override
  void close();
}
