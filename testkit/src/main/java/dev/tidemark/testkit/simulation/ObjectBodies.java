package dev.tidemark.testkit.simulation;

import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Creates and damages the <em>body</em> of an object: incompressible bytes that all its versions
 * share, so that servers log and store them as deltas.
 *
 * <pre>
 * marker  (oid ^ OID_MASK):8  random bytes
 * </pre>
 */
final class ObjectBodies {
  private static final String MARKER = "\376body\375";

  /** Keeps the compression from replacing an OID's leading zeros. */
  private static final long OID_MASK = 0x1f2e3d4c5b6a7988L;

  private final Set<Long> damagedOids = new HashSet<>();

  static byte[] createBody(long oid) {
    SplittableRandom random = new SplittableRandom(oid);
    byte[] body = new byte[random.nextInt(300, 900)];
    random.nextBytes(body);
    ByteBuffer.wrap(body).put(MARKER.getBytes(StandardCharsets.ISO_8859_1)).putLong(oid ^ OID_MASK);
    return body;
  }

  /** Overwrites a byte in a random share of the whole records that have a body. */
  void damageRecords(MemoryDisk disk, Path storeDirectory, Simulator simulator) throws IOException {
    double share = simulator.random.choose(0.05, 0.5);
    for (Path file : disk.listDirectory(storeDirectory).stream().sorted().toList()) {
      if (!file.toString().endsWith(".segment")) {
        continue;
      }
      byte[] bytes = disk.readFile(file);
      String content = new String(bytes, StandardCharsets.ISO_8859_1);
      for (int offset = -1; (offset = content.indexOf(MARKER, offset + 1)) >= 0; ) {
        int oidOffset = offset + MARKER.length();
        if (oidOffset + Long.BYTES <= bytes.length && simulator.random.isHit(share)) {
          damagedOids.add(ByteBuffer.wrap(bytes).getLong(oidOffset) ^ OID_MASK);
          disk.damageBytes(file, offset, new byte[1]);
          simulator.count(Coverage.DAMAGED_OBJECT);
        }
      }
    }
  }

  /** Returns whether a record of {@code oid} was damaged on any server. */
  boolean wasDamaged(long oid) {
    return damagedOids.contains(oid);
  }
}
