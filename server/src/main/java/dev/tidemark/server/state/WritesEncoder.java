package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Mutation;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/**
 * Produces the parts of a large commit, whose concatenation is the {@code writes} of {@link
 * EntryCodec} and then the bytes of its record. Each part is encoded on demand, so the commit is
 * never in memory twice.
 */
public final class WritesEncoder {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final Iterator<Mutation> writes;
  private final ByteBuffer header = ByteBuffer.allocate(EntryCodec.WRITE_HEADER_BYTES);
  private final ByteBuffer record;
  private ByteBuffer envelope = NO_BYTES;
  private int remainingBytes;

  public WritesEncoder(List<Mutation> writes, CommitRecord record) {
    this.writes = writes.iterator();
    this.record = ByteBuffer.wrap(record.getBytes());
    remainingBytes = EntryCodec.getSize(writes) + this.record.remaining();
    header.putInt(writes.size()).flip();
  }

  public boolean hasRemaining() {
    return remainingBytes > 0;
  }

  public byte[] encodePart(int maxBytes) {
    ByteBuffer part = ByteBuffer.allocate(Math.min(maxBytes, remainingBytes));
    remainingBytes -= part.capacity();
    while (part.hasRemaining()) {
      if (!header.hasRemaining() && !envelope.hasRemaining() && writes.hasNext()) {
        Mutation write = writes.next();
        byte[] bytes = write.envelope();
        header.clear().putLong(write.oid()).putInt(bytes == null ? -1 : bytes.length).flip();
        envelope = bytes == null ? NO_BYTES : ByteBuffer.wrap(bytes);
      }
      EntryCodec.transferBytes(
          header.hasRemaining() ? header : envelope.hasRemaining() ? envelope : record, part);
    }
    return part.array();
  }
}
