package dev.tidemark.benchmark.driver;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The reads of one transaction. One thread uses it. */
public interface Snapshot {
  /** The reads and writes of one transaction. */
  interface Writable extends Snapshot {
    void create(long oid, byte[] payload);

    void update(long oid, byte[] payload);

    void delete(long oid);
  }

  long getTid();

  /**
   * Returns the result of {@code reader} for the object's bytes, which it neither keeps nor
   * modifies, or 0 if the object does not exist.
   */
  long read(long oid, ToLongFunction<ByteBuffer> reader);

  /** Returns a copy of each object's bytes, or null for an absent one, in one batch. */
  List<byte @Nullable []> loadAll(long[] oids);
}
