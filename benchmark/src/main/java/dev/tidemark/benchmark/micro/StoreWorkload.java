package dev.tidemark.benchmark.micro;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * The objects and commits of the {@code vandel} workload as a store sees them, without creates.
 * Each payload starts with a stamp of its OID and TID, which every load checks. One per thread.
 */
final class StoreWorkload {
  private static final int MAX_OBJECT_BYTES = 4 << 20;
  private static final byte[] CONTENT = createContent();

  /** A prime, so that multiplying by it permutes the ranks. */
  private static final long SCATTER = 2_147_483_647L;

  private final int objectCount;
  private final double sizeFactor;
  private final SplittableRandom random = new SplittableRandom();
  private final RejectionInversionZipfSampler ranks;

  /**
   * Creates a workload whose object sizes are scaled by {@code sizeFactor}, to 8 bytes at least.
   */
  StoreWorkload(int objectCount, double sizeFactor) {
    this.objectCount = objectCount;
    this.sizeFactor = sizeFactor;
    UniformRandomProvider provider = random::nextLong;
    ranks = new RejectionInversionZipfSampler(provider, objectCount, 0.6);
  }

  /** Returns incompressible bytes, as clients that compress their objects send them. */
  private static byte[] createContent() {
    byte[] content = new byte[4 * MAX_OBJECT_BYTES];
    new SplittableRandom(1).nextBytes(content);
    return content;
  }

  /** Draws an OID by Zipf 0.6. */
  long sampleSkewedOid() {
    return ranks.sample() * SCATTER % objectCount;
  }

  long sampleUniformOid() {
    return random.nextInt(objectCount);
  }

  /** Draws an edit, publish or re-index commit: 7.6 objects on average, 90% index nodes. */
  long[] sampleCommitOids() {
    int type = random.nextInt(1200);
    int count =
        type < 12
            ? random.nextInt(100, 501)
            : type < 150 ? random.nextInt(10, 41) : random.nextInt(1, 4);
    return LongStream.generate(this::sampleWrittenOid).limit(count).sorted().distinct().toArray();
  }

  private long sampleWrittenOid() {
    boolean indexNode = random.nextInt(10) != 0;
    while (true) {
      long oid = sampleSkewedOid();
      if (isIndexNode(oid) == indexNode) {
        return oid;
      }
    }
  }

  private static boolean isIndexNode(long oid) {
    return oid % 10 < 7;
  }

  WholeVersion createWrite(long oid, long tid) {
    double meanBytes = isIndexNode(oid) ? 1500 : oid % 1000 == 999 ? 600_000 : 11_000;
    double variation =
        sizeFactor == 0 ? 0 : Math.exp(0.6 * new SplittableRandom(oid).nextGaussian() - 0.18);
    int length =
        Math.clamp((long) (meanBytes * sizeFactor * variation), Long.BYTES, MAX_OBJECT_BYTES);
    int offset = random.nextInt(CONTENT.length - length);
    byte[] payload = Arrays.copyOfRange(CONTENT, offset, offset + length);
    ByteBuffer.wrap(payload).putLong(computeStamp(oid, tid));
    return new Put(oid, payload);
  }

  /** Loads as a server does, and checks the result. Returns whether it was resident. */
  static boolean loadAndCheck(ObjectStore store, long oid, long snapshotTid) {
    Version resident = store.loadIfResident(oid, snapshotTid);
    Version version = resident != null ? resident : store.load(oid, snapshotTid);
    byte[] payload = version.envelope();
    Invariant.check(
        payload != null
            && ByteBuffer.wrap(payload).getLong() == computeStamp(oid, version.startTid())
            && version.startTid() <= snapshotTid
            && snapshotTid < version.endTid(),
        "a load returns the version at its snapshot",
        oid,
        snapshotTid);
    return resident != null;
  }

  private static long computeStamp(long oid, long tid) {
    return oid * 0x9e3779b97f4a7c15L + tid;
  }
}
