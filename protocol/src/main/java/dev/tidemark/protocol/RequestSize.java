package dev.tidemark.protocol;

import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a vote or reservation contains, as far as that is known without decoding its envelopes.
 *
 * @param writeCount of objects and maps
 * @param idCount the OIDs and TIDs in its other arrays
 * @param objectBytes the envelopes of objects, as they are sent, and the metadata
 * @param mapBytes the expanded envelopes of map writes
 * @param maxExpandedBytes the largest expanded envelope
 */
public record RequestSize(
    long writeCount,
    long idCount,
    long objectBytes,
    long mapCount,
    long mapBytes,
    long maxExpandedBytes) {
  public static final RequestSize EMPTY = new RequestSize(0, 0, 0, 0, 0, 0);

  /** The start of an envelope that has its kind and its expanded length. */
  public static final int ENVELOPE_PREFIX_BYTES = Envelope.HEADER_BYTES + Integer.BYTES;

  /** Adds up the parts of one request. */
  public static final class Builder {
    private long writeCount;
    private long idCount;
    private long objectBytes;
    private long mapCount;
    private long mapBytes;
    private long maxExpandedBytes;

    public void addIds(long count) {
      idCount += count;
    }

    public void addPayload(int lengthBytes) {
      objectBytes += lengthBytes;
    }

    /** {@code prefix} starts an unchecked envelope of {@code lengthBytes}; a delete has neither. */
    public void addWrite(byte[] prefix, int lengthBytes) {
      writeCount++;
      boolean hasHeader = prefix.length > Envelope.HEADER_BYTES;
      long expandedBytes =
          hasHeader ? Math.max(lengthBytes, Compression.getExpandedBytes(prefix)) : lengthBytes;
      maxExpandedBytes = Math.max(maxExpandedBytes, expandedBytes);
      if (hasHeader && Envelope.getKind(prefix).isMapWrite()) {
        mapCount++;
        mapBytes += expandedBytes;
      } else {
        objectBytes += lengthBytes;
      }
    }

    /** Adds the write of a whole {@code envelope}, which is null for a delete. */
    public void addEnvelope(byte @Nullable [] envelope) {
      addWrite(envelope == null ? new byte[0] : envelope, envelope == null ? 0 : envelope.length);
    }

    public RequestSize build() {
      return new RequestSize(
          writeCount, idCount, objectBytes, mapCount, mapBytes, maxExpandedBytes);
    }
  }

  /** Returns {@link #EMPTY} for other requests than votes and reservations. */
  public static RequestSize measure(PrimaryRequest request) {
    return switch (request) {
      case Vote vote ->
          measure(
              vote.writes(),
              2L * vote.checkedOids().length
                  + vote.addedReferences().length
                  + vote.protectedOids().length
                  + vote.undoneTids().length,
              vote.metadata().length);
      case Reserve reserve -> measure(reserve.mapWrites(), reserve.getOidCount(), 0);
      default -> EMPTY;
    };
  }

  private static RequestSize measure(List<Write> writes, long idCount, int payloadBytes) {
    Builder builder = new Builder();
    builder.addIds(idCount);
    builder.addPayload(payloadBytes);
    writes.forEach(write -> builder.addEnvelope(write.envelope()));
    return builder.build();
  }
}
