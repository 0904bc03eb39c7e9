package dev.tidemark.server.state;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Write;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The inverse of {@link WritesEncoder}. It decodes each part on arrival and keeps none. */
final class WritesDecoder {
  private final List<Write> writes = new ArrayList<>();
  private final ByteBuffer count = ByteBuffer.allocate(Integer.BYTES);
  private final ByteBuffer header = ByteBuffer.allocate(EntryCodec.WRITE_HEADER_BYTES);
  private final ByteArrayOutputStream record = new ByteArrayOutputStream();

  /** The field that the next bytes belong to, unless it is full and a header follows. */
  private ByteBuffer field = count;

  /** The same commit's writes if this server proposed it, or else empty. */
  private final List<Write> proposedWrites;

  WritesDecoder(List<Write> proposedWrites) {
    this.proposedWrites = proposedWrites;
  }

  void addPart(byte[] bytes) {
    ByteBuffer part = ByteBuffer.wrap(bytes);
    while (part.hasRemaining() && !hasAllWrites()) {
      EntryCodec.transferBytes(part, field.hasRemaining() ? field : header);
      if (!header.hasRemaining()) {
        long oid = header.flip().getLong();
        int length = header.getInt();
        header.clear();
        field = ByteBuffer.allocate(Math.max(length, 0));
        writes.add(new Write(oid, Write.BLIND, length < 0 ? null : field.array()));
      } else if (!field.hasRemaining()) {
        shareLastEnvelope();
      }
    }
    record.write(bytes, part.position(), part.remaining());
  }

  /**
   * Replaces the last decoded envelope with the proposed one if they are equal, so that the primary
   * retains one copy of a commit.
   */
  private void shareLastEnvelope() {
    int index = writes.size() - 1;
    if (index < 0 || index >= proposedWrites.size()) {
      return;
    }
    Write decoded = writes.get(index);
    byte[] proposedEnvelope = proposedWrites.get(index).envelope();
    if (Arrays.equals(decoded.envelope(), proposedEnvelope)) {
      writes.set(index, new Write(decoded.oid(), Write.BLIND, proposedEnvelope));
    }
  }

  CommitRecord getRecord() {
    return CommitRecord.wrapBytes(record.toByteArray());
  }

  private boolean hasAllWrites() {
    return !field.hasRemaining() && writes.size() == count.getInt(0);
  }

  List<Write> getWrites() {
    Invariant.check(hasAllWrites(), "a staged commit is complete", writes.size(), count.getInt(0));
    return writes;
  }
}
