package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Invariant;
import dev.tidemark.protocol.Write;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The inverse of {@link WritesEncoder}. It decodes each part on arrival and keeps none. */
final class WritesDecoder {
  private final List<Write> writes = new ArrayList<>();
  private final ByteBuffer count = ByteBuffer.allocate(Integer.BYTES);
  private final ByteBuffer header = ByteBuffer.allocate(EntryCodec.WRITE_HEADER_BYTES);
  private final ByteArrayOutputStream record = new ByteArrayOutputStream();

  /** The field that the next bytes belong to, unless it is full and a header follows. */
  private ByteBuffer field = count;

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
      }
    }
    record.write(bytes, part.position(), part.remaining());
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
