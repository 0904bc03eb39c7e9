package dev.tidemark.benchmark.workload;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * Generates and verifies object contents. Bodies are copied from a pool in which every 64 random
 * bytes occur twice in a row, so they compress to about half.
 *
 * <pre>
 * crc32c:4 (of all that follows)  oid:8  writeId:8  body
 * </pre>
 */
public final class Payloads {
  public static final int MIN_BYTES = 32;
  public static final int MAX_BYTES = 4_000_000;

  /** What {@link #verify} returns for bytes that nobody wrote to that object. */
  public static final long CORRUPT = -1;

  private static final int OID_OFFSET = 4;
  private static final int WRITE_ID_OFFSET = 12;
  private static final int HEADER_BYTES = 20;
  private static final int RUN_BYTES = 64;
  private static final int POOL_PERIODS = 1 << 17;
  private static final int REWRITE_INTERVAL = 10;
  private static final int UPDATED_SHARE_DIVISOR = 20;
  private static final byte[] POOL = createPool();

  private Payloads() {}

  public static byte[] create(long oid, long writeId, int byteCount, RandomGenerator random) {
    byte[] payload = new byte[byteCount];
    fill(payload, HEADER_BYTES, byteCount - HEADER_BYTES, random);
    return seal(payload, oid, writeId);
  }

  /** Overwrites a contiguous 5% of {@code payload} or, one time in ten, all of it. */
  public static byte[] update(byte[] payload, long oid, long writeId, RandomGenerator random) {
    int bodyBytes = payload.length - HEADER_BYTES;
    int length =
        random.nextInt(REWRITE_INTERVAL) == 0 ? bodyBytes : bodyBytes / UPDATED_SHARE_DIVISOR;
    fill(payload, HEADER_BYTES + random.nextInt(bodyBytes - length + 1), length, random);
    return seal(payload, oid, writeId);
  }

  /** Returns the write ID in the remaining bytes of {@code payload}, or {@link #CORRUPT}. */
  public static long verify(ByteBuffer payload, long oid) {
    if (payload.remaining() < MIN_BYTES) {
      return CORRUPT;
    }
    int start = payload.position();
    int checksum = payload.getInt(start);
    long storedOid = payload.getLong(start + OID_OFFSET);
    long writeId = payload.getLong(start + WRITE_ID_OFFSET);
    return storedOid == oid && checksum == computeChecksum(payload) ? writeId : CORRUPT;
  }

  private static void fill(byte[] payload, int offset, int length, RandomGenerator random) {
    int poolOffset = random.nextInt(POOL_PERIODS) * 2 * RUN_BYTES + offset;
    System.arraycopy(POOL, poolOffset, payload, offset, length);
  }

  private static byte[] seal(byte[] payload, long oid, long writeId) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    buffer.putLong(OID_OFFSET, oid).putLong(WRITE_ID_OFFSET, writeId);
    buffer.putInt(0, computeChecksum(buffer));
    return payload;
  }

  private static int computeChecksum(ByteBuffer payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload.position(payload.position() + OID_OFFSET));
    return (int) crc.getValue();
  }

  private static byte[] createPool() {
    byte[] pool = new byte[POOL_PERIODS * 2 * RUN_BYTES + MAX_BYTES];
    new SplittableRandom(0).nextBytes(pool);
    for (int offset = 0; offset < pool.length; offset += 2 * RUN_BYTES) {
      System.arraycopy(pool, offset, pool, offset + RUN_BYTES, RUN_BYTES);
    }
    return pool;
  }
}
