package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Limits;
import java.nio.ByteBuffer;

/**
 * The sizes that follow from a tree's {@code maxNodeBytes}, the limit on the total size of a node's
 * entries. They guarantee that a split leaves at least two entries in each part.
 */
public final class NodeLimits {
  public static final int DEFAULT_NODE_BYTES = 4096;
  public static final int MIN_NODE_BYTES = 256;
  public static final int MAX_NODE_BYTES = 65_536;

  private NodeLimits() {}

  public static void checkNodeBytes(int maxNodeBytes) {
    if (maxNodeBytes < MIN_NODE_BYTES || maxNodeBytes > MAX_NODE_BYTES) {
      throw new IllegalArgumentException(
          "maxNodeBytes must be in [%s, %s], but is %s"
              .formatted(MIN_NODE_BYTES, MAX_NODE_BYTES, maxNodeBytes));
    }
  }

  public static void checkEntry(TreeEntry entry, int maxNodeBytes) {
    checkSizes(entry.key().length, entry.getSizeBytes(), maxNodeBytes);
  }

  /** Returns whether a tree can hold {@code key} at all. */
  public static boolean isStorableKey(byte[] key, int maxNodeBytes) {
    return key.length <= maxNodeBytes / 8;
  }

  /** Checks the sizes and the OIDs of the stored entry at {@code offset}. */
  static void checkStoredEntry(byte[] data, int offset, int maxNodeBytes) {
    int endOffset = TreeEntry.getEndOffset(data, offset);
    checkSizes(TreeEntry.getKeyLength(data, offset), endOffset - offset, maxNodeBytes);
    ByteBuffer oids = TreeEntry.viewReferences(data, offset);
    if (oids.hasRemaining() && data[endOffset - 1] < 0) {
      throw new IllegalArgumentException("The entry's last OID is incomplete");
    }
    while (oids.hasRemaining()) {
      int position = oids.position();
      long oid = Varints.get(oids);
      // A padded OID would give equal entries different sizes.
      boolean padded = oids.position() - position > 1 && data[oids.position() - 1] == 0;
      if (oid < 0 || oid > Limits.MAX_OID || padded) {
        throw new IllegalArgumentException("The entry has the malformed OID " + oid);
      }
    }
  }

  private static void checkSizes(int keyBytes, int entryBytes, int maxNodeBytes) {
    if (keyBytes > maxNodeBytes / 8) {
      throw new IllegalArgumentException(
          "The key has %s bytes; the limit is %s, an eighth of maxNodeBytes"
              .formatted(keyBytes, maxNodeBytes / 8));
    }
    if (entryBytes > maxNodeBytes / 4) {
      throw new IllegalArgumentException(
          "The entry has %s bytes; the limit is %s, a quarter of maxNodeBytes. Store the value as an object and put its Ref"
              .formatted(entryBytes, maxNodeBytes / 4));
    }
  }
}
