package dev.tidemark.client.cache;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;

/** Versions whose bytes follow from their identity, so that any read can be checked. */
final class TestVersions {
  private TestVersions() {}

  static byte[] createEnvelope(long oid, long startTid, int dataBytes) {
    byte[] data = new byte[dataBytes];
    new SplittableRandom(oid * 1_000_003 + startTid).nextBytes(data);
    return Envelope.encode(data, new long[0]);
  }

  static Version createVersion(long oid, long startTid, long endTid, int dataBytes) {
    return new Version(oid, startTid, endTid, createEnvelope(oid, startTid, dataBytes));
  }

  static Version createOpenVersion(long oid, long startTid, int dataBytes) {
    return createVersion(oid, startTid, Version.OPEN, dataBytes);
  }

  static HistoryPosition createPosition(long tid) {
    return new HistoryPosition(new UUID(1, 2), new UUID(3, 4), tid);
  }

  /** Returns a cache that performs its file operations in the calling thread. */
  static ObjectCache openSynchronousCache(CacheFiles files, CacheLimits limits) {
    return ObjectCaches.open(files, limits, Runnable::run, new SplittableRandom(1));
  }

  /** Counts the hits among OIDs {@code [firstOid, endOid)} of TID 1, and checks their bytes. */
  static int countHits(ObjectCache cache, long firstOid, long endOid, int dataBytes) {
    int hitCount = 0;
    for (long oid = firstOid; oid < endOid; oid++) {
      Version version = cache.get(oid, 1);
      if (version != null) {
        if (!Arrays.equals(version.envelope(), createEnvelope(oid, 1, dataBytes))) {
          throw new AssertionError("The cache returned wrong bytes for OID " + oid);
        }
        hitCount++;
      }
    }
    return hitCount;
  }

  static void installRange(ObjectCache cache, long firstOid, long endOid, int dataBytes) {
    for (long oid = firstOid; oid < endOid; oid++) {
      cache.install(createOpenVersion(oid, 1, dataBytes));
    }
  }
}
