package dev.tidemark.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The content of an object of kind {@link ObjectKind#BLOB_UPLOAD}, which owns the chunks of a blob
 * until the blob's commit deletes it (B1, B2). It names ranges instead of chunks, so the commits of
 * chunks only read-check it, and can overlap.
 *
 * <pre>
 * version:1  expired:1  (firstOid:8  endOidExclusive:8) ...
 * </pre>
 *
 * @param expired whether the primary may delete its chunks
 */
public record UploadManifest(boolean expired, List<OidRange> chunkRanges) {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2;
  private static final int RANGE_BYTES = 2 * Long.BYTES;

  /** Bounds the work of a server that reads a malformed object. */
  private static final long MAX_RANGE_OIDS = 1 << 16;

  public UploadManifest markExpired() {
    return new UploadManifest(true, chunkRanges);
  }

  /** Returns the OIDs that chunks have or may get, in the order of the blob. */
  public LongStream streamOids() {
    return chunkRanges.stream()
        .flatMapToLong(range -> LongStream.range(range.firstOid(), range.endOidExclusive()));
  }

  public byte[] encodeEnvelope() {
    ByteBuffer data = ByteBuffer.allocate(HEADER_BYTES + RANGE_BYTES * chunkRanges.size());
    data.put(VERSION).put((byte) (expired ? 1 : 0));
    chunkRanges.forEach(range -> data.putLong(range.firstOid()).putLong(range.endOidExclusive()));
    return Envelope.encode(ObjectKind.BLOB_UPLOAD, data.array(), AddedReferences.NONE, true);
  }

  /** Decodes an intact envelope. Malformed data decodes as an upload without chunks. */
  public static UploadManifest decodeEnvelope(byte[] envelope) {
    ByteBuffer data = Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope)));
    if (data.remaining() < HEADER_BYTES || data.get() != VERSION) {
      return new UploadManifest(false, List.of());
    }
    boolean expired = data.get() != 0;
    List<OidRange> ranges = new ArrayList<>();
    while (data.remaining() >= RANGE_BYTES) {
      OidRange range = new OidRange(data.getLong(), data.getLong());
      if (range.firstOid() <= 0
          || range.endOidExclusive() > Limits.END_CLIENT_OID
          || range.countOids() > MAX_RANGE_OIDS) {
        return new UploadManifest(expired, List.of());
      }
      ranges.add(range);
    }
    return new UploadManifest(expired, List.copyOf(ranges));
  }
}
