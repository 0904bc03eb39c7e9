package dev.tidemark.client.read;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Version;

/**
 * What remains of the bytes that one load may return; see {@link Snapshot#loadWithin}. The calling
 * thread uses it for the cache hits, and then the session's scheduler for the replies.
 */
public final class ByteLimit {
  public static final ByteLimit NONE = new ByteLimit(Long.MAX_VALUE);

  private long remainingBytes;

  public ByteLimit(long maxBytes) {
    remainingBytes = maxBytes;
  }

  /** Returns {@code version} if it fits when expanded, and otherwise an omitted one. */
  public Version admitVersion(Version version) {
    byte[] envelope = version.envelope();
    if (envelope == null || remainingBytes == Long.MAX_VALUE) {
      return version;
    }
    int sizeBytes = Compression.getExpandedBytes(envelope);
    if (sizeBytes > remainingBytes) {
      return new Version(version.oid(), version.startTid(), version.endTid(), new byte[0]);
    }
    remainingBytes -= sizeBytes;
    return version;
  }
}
