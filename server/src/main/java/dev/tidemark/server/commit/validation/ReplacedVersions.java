package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import java.io.UncheckedIOException;

/**
 * Reads the stored objects that a vote replaces. The vote's cost does not include them, so
 * concurrent validations read only versions that take up to {@code maxBytes} of heap.
 */
record ReplacedVersions(StoreReader store, long maxBytes) {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** Ends a validation that must be repeated with {@link #UNLIMITED}. */
  static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LimitExceededException() {
      super("A version exceeds maxBytes", null, false, false);
    }
  }

  /** Returns a version that the caller may expand. */
  Version loadVersion(long oid, long tid) {
    Version version = store.loadIfResident(oid, tid);
    if (version == null) {
      checkSize(estimateLoadBytes(oid, tid));
      version = store.load(oid, tid);
    }
    byte[] envelope = version.envelope();
    if (envelope != null) {
      checkSize((long) envelope.length + Compression.getExpandedBytes(envelope));
    }
    return version;
  }

  private long estimateLoadBytes(long oid, long tid) {
    try {
      return store.estimateLoadBytes(oid, tid);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return UNLIMITED; // The load repairs or reports it.
    }
  }

  private void checkSize(long sizeBytes) {
    if (sizeBytes > maxBytes) {
      throw new LimitExceededException();
    }
  }
}
