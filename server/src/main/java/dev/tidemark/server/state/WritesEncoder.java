package dev.tidemark.server.state;

import dev.tidemark.protocol.Write;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/**
 * Produces the parts of a large commit, whose concatenation is the {@code writes} of {@link
 * EntryCodec}. Each part is encoded on demand, so the commit is never in memory twice.
 */
public final class WritesEncoder {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final Iterator<Write> writes;
  private final ByteBuffer header = ByteBuffer.allocate(EntryCodec.WRITE_HEADER_BYTES);
  private ByteBuffer envelope = NO_BYTES;
  private int remainingBytes;

  public WritesEncoder(List<Write> writes) {
    this.writes = writes.iterator();
    remainingBytes = EntryCodec.getSize(writes);
    header.putInt(writes.size()).flip();
  }

  public boolean hasRemaining() {
    return remainingBytes > 0;
  }

  public byte[] encodePart(int maxBytes) {
    ByteBuffer part = ByteBuffer.allocate(Math.min(maxBytes, remainingBytes));
    remainingBytes -= part.capacity();
    while (part.hasRemaining()) {
      if (!header.hasRemaining() && !envelope.hasRemaining()) {
        Write write = writes.next();
        byte[] bytes = write.envelope();
        header.clear().putLong(write.oid()).putInt(bytes == null ? -1 : bytes.length).flip();
        envelope = bytes == null ? NO_BYTES : ByteBuffer.wrap(bytes);
      }
      EntryCodec.transferBytes(header.hasRemaining() ? header : envelope, part);
    }
    return part.array();
  }
}
