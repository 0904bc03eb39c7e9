package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.CopiedVersion.LoggedDelta;
import dev.tidemark.storage.CopiedVersion.Patched;
import dev.tidemark.storage.CopiedVersion.Unreadable;
import dev.tidemark.storage.CopiedVersion.Whole;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Cursor;
import dev.tidemark.transport.control.ControlException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The wire form of a {@link Chunk}.
 *
 * <pre>
 * chunk:      crc32c:4 (of the rest)  nextOid:8 (-1 at the end)  nextAfterTid:8  requiredBytes:4  version*
 * version:    type:1  oid:8  tid:8  length:4  payload
 * unreadable: startTid:8  kind:1  hidesPredecessors:1       (its payload)
 * </pre>
 */
public final class VersionChunks {
  private static final int CHUNK_HEADER_BYTES = 24;
  private static final int VERSION_HEADER_BYTES = 21;
  private static final int UNREADABLE_BYTES = 10;
  private static final byte WHOLE = 0;
  private static final byte DELETE = 1;
  private static final byte PATCH = 2;
  private static final byte UNREADABLE = 3;

  /** A receiver below format level 4 stops at the export's checkpoint, before it gets a chunk. */
  private static final byte LOGGED_DELTA = 4;

  private VersionChunks() {}

  public static byte[] encodeChunk(Chunk chunk) {
    List<byte[]> payloads = chunk.versions().stream().map(VersionChunks::getPayload).toList();
    ByteBuffer output =
        ByteBuffer.allocate(
            CHUNK_HEADER_BYTES
                + payloads.stream().mapToInt(bytes -> VERSION_HEADER_BYTES + bytes.length).sum());
    Cursor next = chunk.next() == null ? new Cursor(-1, 0) : chunk.next();
    output.putInt(0).putLong(next.oid()).putLong(next.afterTid()).putInt(chunk.requiredBytes());
    for (int index = 0; index < payloads.size(); index++) {
      CopiedVersion version = chunk.versions().get(index);
      output.put(getType(version)).putLong(version.oid()).putLong(version.tid());
      output.putInt(payloads.get(index).length).put(payloads.get(index));
    }
    return output.putInt(0, computeChecksum(output.array())).array();
  }

  private static byte getType(CopiedVersion version) {
    return switch (version) {
      case Whole whole -> whole.envelope() == null ? DELETE : WHOLE;
      case Patched _ -> PATCH;
      case LoggedDelta _ -> LOGGED_DELTA;
      case Unreadable _ -> UNREADABLE;
    };
  }

  private static byte[] getPayload(CopiedVersion version) {
    return switch (version) {
      case Whole(_, _, byte[] envelope) -> envelope == null ? new byte[0] : envelope;
      case Patched patched -> patched.patch();
      case LoggedDelta delta -> delta.payload();
      case Unreadable unreadable ->
          ByteBuffer.allocate(UNREADABLE_BYTES)
              .putLong(unreadable.startTid())
              .put((byte) unreadable.kind().getCode())
              .put((byte) (unreadable.hidesPredecessors() ? 1 : 0))
              .array();
    };
  }

  /**
   * Verifies and decodes a chunk.
   *
   * @throws ControlException if it was damaged in transfer
   */
  public static Chunk decodeChunk(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (bytes.length < CHUNK_HEADER_BYTES || input.getInt() != computeChecksum(bytes)) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE, "A chunk of " + bytes.length + " bytes fails its checksum");
    }
    Cursor next = new Cursor(input.getLong(), input.getLong());
    int requiredBytes = input.getInt();
    List<CopiedVersion> versions = new ArrayList<>();
    while (input.hasRemaining()) {
      versions.add(decodeVersion(input));
    }
    return new Chunk(versions, next.oid() < 0 ? null : next, requiredBytes);
  }

  private static CopiedVersion decodeVersion(ByteBuffer input) {
    byte type = input.get();
    long oid = input.getLong();
    long tid = input.getLong();
    byte[] payload = new byte[input.getInt()];
    input.get(payload);
    return switch (type) {
      case WHOLE -> new Whole(oid, tid, payload);
      case DELETE -> new Whole(oid, tid, null);
      case PATCH -> new Patched(oid, tid, payload);
      case LOGGED_DELTA -> new LoggedDelta(oid, tid, payload);
      case UNREADABLE -> {
        ByteBuffer fields = ByteBuffer.wrap(payload);
        yield new Unreadable(
            oid, tid, fields.getLong(), ObjectKind.fromCode(fields.get()), fields.get() != 0);
      }
      default ->
          throw new ControlException(
              ErrorCode.INVALID_REQUEST, "A chunk has a version of the unknown type " + type);
    };
  }

  private static int computeChecksum(byte[] chunk) {
    CRC32C checksum = new CRC32C();
    checksum.update(chunk, Integer.BYTES, chunk.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
