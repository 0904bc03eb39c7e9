package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.segment.VersionReader.StoredVersion;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores a version of a plain object as its difference from the last whole one, where that pays
 * (journal/patches.md). Each delta includes the earlier ones, so a load reads two records however
 * long the chain is. Its record's skip address names the base. It loads as the uncompressed
 * envelope.
 *
 * <pre>
 * baseTid:8  an envelope, possibly compressed, whose data is a {@link ByteDelta}
 * </pre>
 */
final class ObjectDeltas {
  /** Below this stored size, the bytes saved are not worth the apply thread's time. */
  private static final int MIN_STORED_BYTES = 2048;

  /** With changes of a twentieth each, a new base at this fraction writes the fewest bytes. */
  private static final int MAX_SIZE_DIVISOR = 3;

  private static final int MAX_PAYLOAD_BYTES =
      RecordAddress.LARGE_PATCH_RECORD_BYTES - RecordHeader.MAX_BYTES;

  private final StoreState store;
  private final VersionReader reader;

  ObjectDeltas(StoreState store, VersionReader reader) {
    this.store = store;
    this.reader = reader;
  }

  /**
   * Returns the payload of a delta, or null if the version should be whole. Never waits for the
   * disk. Requires the write lock.
   */
  byte @Nullable [] encodePayload(long tid, long oid, byte[] envelope) {
    if (envelope.length < MIN_STORED_BYTES || !isCandidate(tid, oid, envelope)) {
      return null;
    }
    StoredVersion base = reader.readStoredVersion(store.index.getWholeAddress(oid), oid, false);
    if (base == null || !isSmallWhenExpanded(base.envelope())) {
      return null;
    }
    byte[] plain = Compression.expand(envelope);
    int maxBytes = Math.min(MAX_PAYLOAD_BYTES, envelope.length / MAX_SIZE_DIVISOR);
    byte[] delta =
        ByteDelta.encodeDelta(
            Compression.expand(base.envelope()), plain, plain.length / MAX_SIZE_DIVISOR);
    byte[] stored =
        delta == null ? null : Compression.compress(Envelope.encode(delta, new long[0]));
    return stored == null || Long.BYTES + stored.length > maxBytes
        ? null
        : ByteBuffer.allocate(Long.BYTES + stored.length)
            .putLong(base.header().tid())
            .put(stored)
            .array();
  }

  /**
   * A chain saves nothing unless another write comes before it is merged, so the object must have
   * been written that recently.
   */
  private boolean isCandidate(long tid, long oid, byte[] envelope) {
    long currentTid = store.index.getTid(oid);
    return currentTid > 0
        && tid - currentTid < TimeUnit.MICROSECONDS.convert(store.settings.maxChainAge())
        && RecordAddress.getChainLength(store.index.getAddress(oid)) < Patch.MAX_CHAIN_LENGTH
        && Envelope.getKind(envelope).isObject()
        && store.index.getKind(oid) == Envelope.getKind(envelope)
        && Compression.isCachedExpanded(envelope)
        && isSmallWhenExpanded(envelope);
  }

  private static boolean isSmallWhenExpanded(byte[] envelope) {
    return envelope.length > Integer.BYTES
        && Compression.getExpandedBytes(envelope) <= StoreReader.MAX_RESIDENT_BYTES;
  }

  /** Returns whether the record of a patch is a delta, and not operations on a node. */
  static boolean isDelta(RecordHeader patchHeader) {
    return patchHeader.skipAddress() != RecordAddress.NONE;
  }

  static long getBaseTid(byte[] payload) {
    return ByteBuffer.wrap(payload).getLong();
  }

  static byte[] applyPayload(byte[] baseEnvelope, byte[] payload) {
    byte[] delta = Compression.expand(Arrays.copyOfRange(payload, Long.BYTES, payload.length));
    return ByteDelta.applyDelta(
        Compression.expand(baseEnvelope), Envelope.viewData(ByteBuffer.wrap(delta)));
  }
}
