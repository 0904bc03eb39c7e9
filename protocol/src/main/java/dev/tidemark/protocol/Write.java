package dev.tidemark.protocol;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One object of a vote: its {@link Mutation} in encoded form, and the condition on the current
 * version.
 *
 * @param readTid the {@code startTid} of the version that the transaction read, {@link #BLIND},
 *     {@link #CREATE} or {@link #toExplicit an explicit TID}
 * @param envelope the new bytes, or null to delete the object
 */
public record Write(long oid, long readTid, byte @Nullable [] envelope) {
  /** The transaction read no stored version; a change after its snapshot is a conflict. */
  public static final long BLIND = 0;

  /** The OID must never have existed. */
  public static final long CREATE = -1;

  /**
   * Returns the {@code readTid} for a {@code startTid} that the application supplied, so that a
   * mismatch says nothing about the cache. The mapping is its own inverse.
   */
  public static long toExplicit(long startTid) {
    return CREATE - startTid;
  }

  /** Returns the mutations of {@code writes} as a view, which takes no memory for each write. */
  public static List<Mutation> viewMutations(List<Write> writes) {
    return new AbstractList<>() {
      @Override
      public Mutation get(int index) {
        Write write = writes.get(index);
        return Mutation.fromEnvelope(write.oid, write.envelope);
      }

      @Override
      public int size() {
        return writes.size();
      }
    };
  }

  /** Returns whether the intact envelope holds operations on the map whose root is {@code oid}. */
  public boolean isMapWrite() {
    return envelope != null && Envelope.getKind(envelope).isMapWrite();
  }

  public boolean isUncachedMapWrite() {
    return envelope != null && Envelope.getKind(envelope) == ObjectKind.UNCACHED_MAP_WRITE;
  }
}
