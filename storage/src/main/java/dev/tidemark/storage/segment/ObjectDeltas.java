package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.segment.VersionReader.StoredVersion;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores a version of a plain object as its difference from the last whole one, where that pays
 * (journal/patches.md). Each delta includes the earlier ones, so a load reads two records however
 * long the chain is. Its record's skip address names the base. It loads as the uncompressed
 * envelope. The {@link DeltaCodec} has the format.
 */
final class ObjectDeltas {
  /** Below this stored size, the bytes saved are not worth the apply thread's time. */
  private static final int MIN_STORED_BYTES = 2048;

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
    return base == null
        ? null
        : DeltaCodec.encodeLocalPayload(base.header().tid(), base.envelope(), envelope);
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
        && store.index.getKind(oid) == Envelope.getKind(envelope)
        && DeltaCodec.isEligible(envelope);
  }

  /** Returns whether the record of a patch is a delta, and not operations on a node. */
  static boolean isDelta(RecordHeader patchHeader) {
    return patchHeader.skipAddress() != RecordAddress.NONE;
  }
}
