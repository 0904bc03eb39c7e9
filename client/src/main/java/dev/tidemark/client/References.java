package dev.tidemark.client;

import dev.tidemark.protocol.Limits;

/**
 * What a writer states about the references in an object's bytes. The primary checks the listed
 * targets, and garbage collection needs a complete list for every object. Immutable.
 */
public final class References {
  /** The bytes may refer to any object. */
  public static final References UNKNOWN = new References(new long[0], false);

  private final long[] oids;
  private final boolean complete;

  private References(long[] oids, boolean complete) {
    this.oids = oids;
    this.complete = complete;
  }

  /** States that the bytes refer to {@code oids}, which may be empty, and to no other object. */
  public static References of(long... oids) {
    long[] copy = oids.clone();
    for (long oid : copy) {
      Limits.checkOid(oid);
    }
    return new References(copy, true);
  }

  /** Returns a copy of the listed OIDs. */
  public long[] listOids() {
    return oids.length == 0 ? oids : oids.clone();
  }

  /** Returns whether the bytes refer to no other object. */
  public boolean isComplete() {
    return complete;
  }

  /** Interprets a variable argument list, which is also empty if the caller has omitted it. */
  static References fromArguments(long[] oids) {
    return oids.length == 0 ? UNKNOWN : of(oids);
  }
}
