package dev.tidemark.client;

/**
 * Checks the object writes of one transaction. If a method throws, that write has no effect. The
 * typed layer protects indexes with it.
 */
public interface WriteGuard {
  /** Runs before the object {@code oid} is replaced or deleted. */
  void checkReplacement(long oid);

  /** Runs at the guard's creation, for each object that was replaced or deleted without it. */
  void recordUncheckedReplacement(long oid);

  /** Runs before the object {@code oid} is created or replaced with {@code data}. */
  void checkData(long oid, byte[] data);
}
