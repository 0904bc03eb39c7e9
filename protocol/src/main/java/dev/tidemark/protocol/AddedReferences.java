package dev.tidemark.protocol;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the targets to which a commit adds a reference. Not thread-safe.
 *
 * <p>A target counts if some written object lists it and did not before, and the commit increases
 * the number of references to it. So a reference that only moves, as when a tree node splits or
 * merges, is not added. A target that the commit stores is omitted: it exists afterwards, and the
 * write already conflicts with a concurrent delete.
 */
public final class AddedReferences {
  public static final long[] NONE = {};

  private final LongOpenHashSet gainedTargets = new LongOpenHashSet(0);
  private final Long2IntOpenHashMap countChanges = new Long2IntOpenHashMap(0);

  private AddedReferences() {}

  /**
   * Returns the targets in ascending order.
   *
   * @param previousReferences returns the list of the version that a write replaces. If it returns
   *     {@link #NONE} for want of that version, the result is a superset
   */
  public static long[] computeTargets(
      Collection<Write> writes, Function<Write, long[]> previousReferences) {
    AddedReferences added = null;
    for (Write write : writes) {
      long[] references = readReferences(write.envelope());
      if (references.length > 0) {
        added = added == null ? new AddedReferences() : added;
        added.compareLists(
            write.readTid() == Write.CREATE ? NONE : previousReferences.apply(write), references);
      }
    }
    return added == null ? NONE : added.selectTargets(writes, previousReferences);
  }

  /** Returns the list of an intact envelope, or none for an absence or a malformed list. */
  public static long[] readReferences(@Nullable ByteBuffer envelope) {
    try {
      return envelope == null ? NONE : Envelope.getReferencedOids(Compression.expand(envelope));
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      // Nobody can read such an object, so it refers to nothing. It must stay replaceable.
      return NONE;
    }
  }

  public static long[] readReferences(byte @Nullable [] envelope) {
    return envelope == null ? NONE : readReferences(ByteBuffer.wrap(envelope));
  }

  /** Like {@link #readReferences(byte[])}, without an array of the list. */
  public static LongStream streamReferences(byte @Nullable [] envelope) {
    try {
      return envelope == null
          ? LongStream.empty()
          : Envelope.streamReferencedOids(Compression.expand(envelope));
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return LongStream.empty();
    }
  }

  /** Most writes change a short part of a list, so the common prefix and suffix are skipped. */
  private void compareLists(long[] previous, long[] current) {
    int start = Arrays.mismatch(previous, current);
    if (start < 0) {
      return;
    }
    int previousEnd = previous.length;
    int currentEnd = current.length;
    while (Math.min(previousEnd, currentEnd) > start
        && previous[previousEnd - 1] == current[currentEnd - 1]) {
      previousEnd--;
      currentEnd--;
    }
    for (int index = start; index < previousEnd; index++) {
      countChanges.addTo(previous[index], -1);
    }
    LongOpenHashSet newTargets = new LongOpenHashSet(0);
    for (int index = start; index < currentEnd; index++) {
      countChanges.addTo(current[index], 1);
      newTargets.add(current[index]);
    }
    for (int index = 0; index < previous.length && !newTargets.isEmpty(); index++) {
      newTargets.remove(previous[index]);
    }
    gainedTargets.addAll(newTargets);
  }

  private long[] selectTargets(
      Collection<Write> writes, Function<Write, long[]> previousReferences) {
    for (Write write : writes) {
      if (write.envelope() != null) {
        gainedTargets.remove(write.oid());
      }
    }
    if (gainedTargets.isEmpty()) {
      return NONE;
    }
    for (Write write : writes) {
      if (write.readTid() != Write.CREATE && readReferences(write.envelope()).length == 0) {
        compareLists(previousReferences.apply(write), NONE);
      }
    }
    gainedTargets.removeIf((long oid) -> countChanges.get(oid) <= 0);
    long[] targets = gainedTargets.toLongArray();
    Arrays.sort(targets);
    return targets;
  }
}
