package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.testing.MemoryDisk;
import dev.tidemark.tree.NodeCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes, damages and falsifies the stored objects of run maps, by their bytes alone. */
final class RunObjects {
  /** The CBOR field that holds the payload. */
  private static final String MARKER = "\277\143run";

  private static final int NODE_TYPE = 1;
  private static final int BLOCK_TYPE = 3;

  /** The offset in a block's payload of the byte whose lowest bit makes its first key a removal. */
  private static final int FIRST_FLAGS_OFFSET = 2;

  private RunObjects() {}

  /**
   * Returns whether a commit replaces a node and a block, as only the installation of a merge does.
   */
  static boolean installsMerge(List<Mutation.WholeVersion> versions, StoreReader store) {
    return versions.stream().anyMatch(version -> hasType(version.envelope(), BLOCK_TYPE))
        && versions.stream()
            .anyMatch(
                version ->
                    hasType(version.envelope(), NODE_TYPE)
                        && store.getCurrentTid(version.oid()) > 0);
  }

  /** The planted defect of a merge: returns a block whose first operation has become a removal. */
  static Mutation.WholeVersion removeFirstEntry(Mutation.WholeVersion version) {
    byte[] envelope = version.envelope();
    if (envelope == null || !hasType(envelope, BLOCK_TYPE)) {
      return version;
    }
    byte[] data = Envelope.getData(envelope);
    data[NodeCodec.viewRunPayload(ByteBuffer.wrap(data)).position() + FIRST_FLAGS_OFFSET] |= 1;
    return new Mutation.Put(
        version.oid(),
        Envelope.encode(
            Envelope.getKind(envelope), data, Envelope.getReferencedOids(envelope), true));
  }

  /** Overwrites a byte in a random share of the run maps' records, current or superseded. */
  static void damageRecords(MemoryDisk disk, Path storeDirectory, SeededRandom random)
      throws IOException {
    double share = random.choose(0.02, 0.2, 1.0);
    for (Path file : disk.listDirectory(storeDirectory).stream().sorted().toList()) {
      if (!file.toString().endsWith(".segment")) {
        continue;
      }
      String content = new String(disk.readFile(file), StandardCharsets.ISO_8859_1);
      for (int offset = -1; (offset = content.indexOf(MARKER, offset + 1)) >= 0; ) {
        if (random.isHit(share)) {
          disk.damageBytes(file, offset, new byte[1]);
        }
      }
    }
  }

  private static boolean hasType(byte @Nullable [] envelope, int type) {
    if (envelope == null || Envelope.getKind(envelope) != ObjectKind.UNCACHED_NODE) {
      return false;
    }
    ByteBuffer data = Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope)));
    return NodeCodec.isRunObject(data) && NodeCodec.viewRunPayload(data).get() == type;
  }
}
