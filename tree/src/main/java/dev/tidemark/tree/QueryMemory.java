package dev.tidemark.tree;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the evaluation of one page holds. It belongs to one thread.
 *
 * <p>What can be read again is dropped above the limit: cursors, and the objects that they share.
 * What cannot be dropped ends the evaluation with a {@link LimitExceededException}.
 */
public final class QueryMemory {
  /** The evaluation needs a larger limit. */
  public static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private LimitExceededException() {
      super(null, null, false, false);
    }
  }

  private final long maxCursorBytes;
  private final long maxObjectBytes;
  private final long maxLoadedBytes;
  private final Map<Long, Object> sharedObjectsByOid = new HashMap<>();
  private long cursorBytes;
  private long reservedBytes;
  private long sharedBytes;
  private long loadedBytes;

  /** Closes the one cursor that is open above the limit. */
  private Runnable excessCursorCloser = () -> {};

  /**
   * Creates the limits of one evaluation.
   *
   * @param maxObjectBytes bounds the reserved bytes, and the shared objects with those
   * @param maxLoadedBytes bounds the sum of {@link #addLargeLoad}
   */
  public QueryMemory(long maxCursorBytes, long maxObjectBytes, long maxLoadedBytes) {
    this.maxLoadedBytes = maxLoadedBytes;
    this.maxCursorBytes = maxCursorBytes;
    this.maxObjectBytes = maxObjectBytes;
  }

  public static QueryMemory createUnlimited() {
    return new QueryMemory(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Counts {@code sizeBytes} until the evaluation ends, or throws. */
  public void reserveBytes(long sizeBytes) {
    reservedBytes += sizeBytes;
    if (reservedBytes > maxObjectBytes) {
      throw new LimitExceededException();
    }
  }

  /** Counts a large object before it is loaded, or throws. A cursor may keep it. */
  public void addLargeLoad(long sizeBytes) {
    loadedBytes += sizeBytes;
    if (loadedBytes > maxLoadedBytes) {
      throw new LimitExceededException();
    }
  }

  public @Nullable Object findSharedObject(long oid) {
    return sharedObjectsByOid.get(oid);
  }

  /** Keeps the decoded {@code object} for all cursors, if there is room. */
  public void offerSharedObject(long oid, Object object, long sizeBytes) {
    if (reservedBytes + sharedBytes + sizeBytes <= maxObjectBytes) {
      sharedObjectsByOid.put(oid, object);
      sharedBytes += sizeBytes;
    }
  }

  /** Counts an open cursor of {@code sizeBytes}, unless that exceeds the limit. */
  boolean tryHoldCursor(long sizeBytes) {
    boolean fits = cursorBytes + sizeBytes <= maxCursorBytes;
    cursorBytes += fits ? sizeBytes : 0;
    return fits;
  }

  void releaseCursor(long sizeBytes) {
    cursorBytes -= sizeBytes;
  }

  /** Closes the previous cursor that did not fit. {@code closer} closes the present one. */
  void replaceExcessCursor(Runnable closer) {
    excessCursorCloser.run();
    excessCursorCloser = closer;
  }
}
