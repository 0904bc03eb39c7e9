package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.session.read.ReadQueues;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.tree.QueryMemory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The store as one run of a {@link ReadTask} may use it. */
final class VersionSource {
  /** Ends a run on the event loop that must be repeated on a load thread. */
  static final class BlockingRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BlockingRequiredException() {
      super(null, null, false, false);
    }
  }

  /** A repeated run wastes this much, and a longer one delays the loop's other clients. */
  private static final long MAX_EVENT_LOOP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** So 32 load threads hold at most a 16th of the heap, and fewer run on a heap below 1 GiB. */
  private static final int HEAP_BYTES_PER_QUERY_BYTE = 1024;

  private static final long MIN_QUERY_BYTES = 1 << 20;
  private static final int HEAP_BYTES_PER_LARGE_QUERY_BYTE = 8;

  private final StoreReader store;
  private final long heapBytes;
  private final boolean isLarge;
  private final @Nullable Scheduler eventLoop;
  private final long startNanos;

  /**
   * Creates the source of one run.
   *
   * @param eventLoop null on a load thread
   * @param isLarge whether the run is in {@link ReadQueues#largeQueries}
   */
  VersionSource(StoreReader store, @Nullable Scheduler eventLoop, long heapBytes, boolean isLarge) {
    this.heapBytes = heapBytes;
    this.isLarge = isLarge;
    this.store = store;
    this.eventLoop = eventLoop;
    this.startNanos = eventLoop == null ? 0 : eventLoop.getNanos();
  }

  static long computeLargeQueryBytes(long heapBytes) {
    return Math.max(MIN_QUERY_BYTES, heapBytes / HEAP_BYTES_PER_LARGE_QUERY_BYTE);
  }

  /** Returns the limits of one page's evaluation. */
  QueryMemory createQueryMemory() {
    long queryBytes = Math.max(MIN_QUERY_BYTES, heapBytes / HEAP_BYTES_PER_QUERY_BYTE);
    return isLarge
        ? new QueryMemory(queryBytes, computeLargeQueryBytes(heapBytes), Long.MAX_VALUE)
        : new QueryMemory(queryBytes, queryBytes, queryBytes);
  }

  /** Returns whether this run may wait for the disk. */
  boolean isBlocking() {
    return eventLoop == null;
  }

  /** Moves the task to a load thread if it has kept the event loop for too long. */
  void checkDeadline() {
    if (eventLoop != null && eventLoop.getNanos() - startNanos > MAX_EVENT_LOOP_NANOS) {
      throw new BlockingRequiredException();
    }
  }

  /**
   * Returns the version of {@code oid} at {@code tid}, or null if it is larger than {@link
   * StoreReader#MAX_RESIDENT_BYTES}. Moves the task to a load thread if that needs the disk.
   */
  @Nullable Version load(long oid, long tid) {
    checkDeadline();
    if (isBlocking()) {
      boolean large = store.estimateLoadBytes(oid, tid) > StoreReader.MAX_RESIDENT_BYTES;
      return large ? null : store.load(oid, tid);
    }
    Version version = store.loadIfResident(oid, tid);
    if (version == null) {
      throw new BlockingRequiredException();
    }
    return version;
  }
}
