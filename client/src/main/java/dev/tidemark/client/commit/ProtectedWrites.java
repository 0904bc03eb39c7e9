package dev.tidemark.client.commit;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Separates one transaction's writes that maintain indexes from its byte-level ones (M7). The
 * servers refuse a write of a {@linkplain ObjectKind#PROTECTED protected} object or map that {@link
 * #listOids} omits. This class refuses what they cannot see: a byte-level write over a protected
 * write of the same transaction.
 */
public final class ProtectedWrites {
  private final LongSet writtenOids = new LongOpenHashSet(0);

  /** The subset of {@link #writtenOids} that had no byte-level write before. */
  private final LongSet exclusiveOids = new LongOpenHashSet(0);

  /** Null outside {@link #runWrites}. */
  private @Nullable ObjectKind activeKind;

  /** Runs {@code writes} as protected writes, whose objects get {@code kind}. */
  public void runWrites(ObjectKind kind, Runnable writes) {
    ObjectKind enclosingKind = activeKind;
    activeKind = kind;
    try {
      writes.run();
    } finally {
      activeKind = enclosingKind;
    }
  }

  /** Returns the kind of an object that is written now. */
  public ObjectKind getObjectKind() {
    return activeKind == null ? ObjectKind.PLAIN : activeKind;
  }

  /**
   * Call it before each write of the object or map {@code oid}.
   *
   * @throws IllegalArgumentException if it is a byte-level write after a protected one
   */
  public void recordWrite(long oid, boolean hasEarlierWrite) {
    if (activeKind != null) {
      if (writtenOids.add(oid) && !hasEarlierWrite) {
        exclusiveOids.add(oid);
      }
    } else if (writtenOids.contains(oid)) {
      throw new IllegalArgumentException(ObjectKind.describeProtection(oid));
    }
  }

  /** Returns the vote's {@code protectedOids}. */
  public long[] listOids(LongPredicate isWrittenObject, List<Write> mapWrites) {
    if (exclusiveOids.isEmpty()) {
      return AddedReferences.NONE;
    }
    LongList oids = new LongArrayList(exclusiveOids);
    oids.removeIf(isWrittenObject.negate());
    for (Write write : mapWrites) {
      if (exclusiveOids.contains(write.oid())) {
        oids.add(write.oid());
      }
    }
    oids.sort(null);
    return oids.toLongArray();
  }
}
