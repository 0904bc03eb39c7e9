package dev.tidemark.client.cache;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whether a record is plain or compressed. A cache with space to spare keeps plain records,
 * whose hits need no copy. A scarce one keeps only its most read objects so, and holds nearly twice
 * as many of the others. Owned by the writer thread.
 */
final class RecordForms {
  private static final int MAX_SKIPPED_COMPRESSIONS = 16;

  private final AdmissionPolicy policy;

  /** Incompressible records would be tried again at every pass over the log. */
  private int backoffCount;

  private int remainingSkipCount;

  RecordForms(AdmissionPolicy policy) {
    this.policy = policy;
  }

  /** Returns the form in which a received {@code envelope} is cached. It never compresses. */
  byte[] convertReceived(long oid, byte[] envelope, boolean spaceIsSpare) {
    return spaceIsSpare || policy.isWorthExpanding(oid, 1)
        ? Compression.expandIfSmall(envelope)
        : envelope;
  }

  /** Returns the other form of a record that is being kept, or null if its own form is right. */
  byte @Nullable [] convertKept(RecordHeader header, MemorySegment envelope) {
    if (header.envelopeBytes() > Compression.MAX_SMALL_BYTES) {
      return null;
    }
    boolean compressed = Compression.isCompressed(envelope);
    // The margins keep a record near the limit from being converted at every pass.
    if (compressed ? !policy.isWorthExpanding(header.oid(), 0.5) : !isCompressionDue(header)) {
      return null;
    }
    byte[] bytes = envelope.toArray(ValueLayout.JAVA_BYTE);
    // A new checksum must not cover damage.
    if (!Envelope.isIntact(bytes) || Envelope.getChecksum(bytes) != header.envelopeChecksum()) {
      return null;
    }
    byte[] converted = compressed ? Compression.expand(bytes) : Compression.compress(bytes);
    boolean changed = converted.length != bytes.length;
    if (!compressed) {
      backoffCount = changed ? 0 : Math.min(2 * backoffCount + 1, MAX_SKIPPED_COMPRESSIONS);
      remainingSkipCount = backoffCount;
    }
    return changed ? converted : null;
  }

  private boolean isCompressionDue(RecordHeader header) {
    return header.envelopeBytes() >= Compression.MIN_COMPRESSED_BYTES
        && !policy.isWorthExpanding(header.oid(), 2)
        && remainingSkipCount-- <= 0;
  }
}
