package dev.tidemark.benchmark.promises;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * The database: groups of consecutive OIDs whose balances add up to 0. A group's last object has
 * balance 0, and is written without being read. Other workloads may use all other OIDs.
 */
record Accounts(long firstOid) {
  static final int GROUP_COUNT = 4096;
  static final int GROUP_SIZE = 6;
  static final int OBJECT_COUNT = GROUP_COUNT * GROUP_SIZE;
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final String FILE_NAME = "first-oid";

  /** Aligns the first OID, so that {@link #encodePayload} can recognize it. */
  static Accounts allocateOids(TidemarkClient client) {
    return new Accounts(
        Math.ceilDiv(client.allocateOids(2 * OBJECT_COUNT), OBJECT_COUNT) * OBJECT_COUNT);
  }

  static Accounts readFrom(Path recordDirectory) throws IOException {
    return new Accounts(Long.parseLong(Files.readString(recordDirectory.resolve(FILE_NAME))));
  }

  /** Fails if {@code recordDirectory} already names accounts. */
  void writeTo(Path recordDirectory) throws IOException {
    Files.writeString(
        recordDirectory.resolve(FILE_NAME), Long.toString(firstOid), StandardOpenOption.CREATE_NEW);
  }

  /** One choice in four is log-uniform, so a few groups are contended and most stay cached. */
  static int chooseGroup(RandomGenerator random) {
    return random.nextInt(4) == 0
        ? (int) Math.pow(GROUP_COUNT, random.nextDouble()) - 1
        : random.nextInt(GROUP_COUNT);
  }

  LongStream listOids(int groupIndex) {
    long groupOid = firstOid + (long) groupIndex * GROUP_SIZE;
    return LongStream.range(groupOid, groupOid + GROUP_SIZE);
  }

  /**
   * Returns 24 bytes to 160 KB, half of them compressible, that follow from the arguments. The
   * first account, in the most contended group, is so large that a server reads it off its event
   * loop, and invalidations can overtake the reply.
   */
  static byte[] encodePayload(long oid, long attemptId, long balance) {
    SplittableRandom random = new SplittableRandom(31 * (31 * oid + attemptId) + balance);
    int permille = random.nextInt(1000);
    int wordCount =
        oid % OBJECT_COUNT == 0
            ? 17_000
            : 1 + random.nextInt(permille == 0 ? 20_000 : permille < 10 ? 2500 : 60);
    ByteBuffer payload = ByteBuffer.allocate(HEADER_BYTES + wordCount * Long.BYTES);
    payload.putLong(attemptId).putLong(balance);
    for (int index = 0; index <= wordCount / 2 && payload.hasRemaining(); index++) {
      payload.putLong(random.nextLong());
    }
    return payload.array();
  }

  static Event.Version decodeVersion(ObjectVersion version) {
    byte[] data = version.data();
    long attemptId = data == null ? Event.NONE : -1;
    long balance = 0;
    if (data != null && data.length >= HEADER_BYTES) {
      ByteBuffer header = ByteBuffer.wrap(data);
      balance = header.getLong(Long.BYTES);
      if (Arrays.equals(data, encodePayload(version.oid(), header.getLong(0), balance))) {
        attemptId = header.getLong(0);
      }
    }
    return new Event.Version(
        version.oid(), version.startTid(), version.endTid(), attemptId, balance);
  }
}
