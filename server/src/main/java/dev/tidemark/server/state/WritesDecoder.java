package dev.tidemark.server.state;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Mutation;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link WritesEncoder}. It decodes each part on arrival and keeps none. */
final class WritesDecoder {
  private final List<Mutation> writes = new ArrayList<>();
  private final ByteBuffer count = ByteBuffer.allocate(Integer.BYTES);
  private final ByteBuffer header = ByteBuffer.allocate(EntryCodec.WRITE_HEADER_BYTES);
  private final ByteArrayOutputStream record = new ByteArrayOutputStream();

  /** Receives the bytes after a full {@link #header}. */
  private ByteBuffer envelope = ByteBuffer.allocate(0);

  /** The same commit's writes if this server proposed it, or else empty. */
  private final List<Mutation> proposedWrites;

  private long envelopeBytes;

  WritesDecoder(List<Mutation> proposedWrites) {
    this.proposedWrites = proposedWrites;
  }

  /** {@code sizeListener} gets the size of all envelopes so far, before the next is allocated. */
  void addPart(byte[] bytes, LongConsumer sizeListener) {
    ByteBuffer part = ByteBuffer.wrap(bytes);
    while (part.hasRemaining() && !hasAllWrites()) {
      if (count.hasRemaining()) {
        EntryCodec.transferBytes(part, count);
      } else if (header.hasRemaining()) {
        EntryCodec.transferBytes(part, header);
        if (!header.hasRemaining()) {
          int length = header.getInt(Long.BYTES);
          envelopeBytes += Math.max(0, length);
          sizeListener.accept(envelopeBytes);
          startEnvelope(length);
        }
      } else {
        EntryCodec.transferBytes(part, envelope);
        if (!envelope.hasRemaining()) {
          addMutation(envelope.array());
        }
      }
    }
    record.write(bytes, part.position(), part.remaining());
  }

  private void startEnvelope(int length) {
    if (length < 0) {
      addMutation(null);
    } else {
      envelope = ByteBuffer.allocate(length);
    }
  }

  /**
   * Uses the proposed envelope if it is equal, so that the primary retains one copy of a commit.
   */
  private void addMutation(byte @Nullable [] decoded) {
    byte[] proposed =
        writes.size() < proposedWrites.size() ? proposedWrites.get(writes.size()).envelope() : null;
    writes.add(
        Mutation.fromEnvelope(
            header.getLong(0), Arrays.equals(decoded, proposed) ? proposed : decoded));
    header.clear();
    envelope = ByteBuffer.allocate(0);
  }

  CommitRecord getRecord() {
    return CommitRecord.wrapBytes(record.toByteArray());
  }

  private boolean hasAllWrites() {
    return !count.hasRemaining() && writes.size() == count.getInt(0);
  }

  List<Mutation> getWrites() {
    Invariant.check(hasAllWrites(), "a staged commit is complete", writes.size(), count.getInt(0));
    return writes;
  }
}
