package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.segment.VersionReader.StoredVersion;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the deltas of the log, each against its object's previous version (journal/log-deltas.md).
 * No state of that version makes it fail: if the version is damaged, so is the new one, until a
 * peer's copy repairs it. The store's write lock guards it.
 *
 * <p>A delta is appended without a read, and its skip address names the previous record. So a load
 * reads the whole chain. Once that is long and in memory, the next version is stored whole.
 */
final class LoggedDeltas {
  private static final Logger logger = LoggerFactory.getLogger(LoggedDeltas.class);

  // A chain may have one delta for this many bytes of its base, within the two limits.
  private static final int BASE_BYTES_PER_DELTA = 512;
  private static final int MIN_CHAIN_LIMIT = 4;
  private static final int MAX_CHAIN_LIMIT = 12;

  interface WholeWriter {
    /** Returns the size of the whole record that the version supersedes. */
    long appendVersion(long tid, long oid, byte[] envelope);
  }

  private final StoreState store;
  private final VersionReader reader;
  private final PatchAppender patchAppender;
  private final WholeWriter wholeWriter;
  private final LongConsumer mergeRequester;

  LoggedDeltas(
      StoreState store,
      VersionReader reader,
      PatchAppender patchAppender,
      WholeWriter wholeWriter,
      LongConsumer mergeRequester) {
    this.mergeRequester = mergeRequester;
    this.store = store;
    this.reader = reader;
    this.patchAppender = patchAppender;
    this.wholeWriter = wholeWriter;
  }

  /** Returns the number of bytes that it adds to the history. */
  long appendDelta(long tid, Delta delta) {
    return appendPayload(
        tid, delta.oid(), DeltaCodec.getPayload(delta), getChainLimit(delta.oid()));
  }

  /**
   * Like {@link #appendDelta}, but the chain may become as long as on the source. Shorter chains
   * would take more space than the source has announced.
   */
  long appendCopiedDelta(CopiedVersion.LoggedDelta delta) {
    return appendPayload(delta.tid(), delta.oid(), delta.payload(), Patch.MAX_CHAIN_LENGTH);
  }

  private long appendPayload(long tid, long oid, byte[] payload, int chainLimit) {
    if (store.index.getTid(oid) != DeltaCodec.getBaseTid(payload)
        || !store.index.getKind(oid).isObject()) {
      // A store copy that could not read the object's last version may not know its TID.
      return appendDamaged(tid, oid, payload);
    }
    long address = store.index.getAddress(oid);
    int chainLength = RecordAddress.getChainLength(address);
    if (chainLength < chainLimit) {
      return patchAppender.appendDelta(tid, oid, payload, address);
    }
    boolean isChainFull = chainLength >= Patch.MAX_CHAIN_LENGTH;
    StoredVersion base = reader.readStoredVersion(address, oid, /* blocking= */ isChainFull);
    if (base == null && !isChainFull) {
      // The chain is on the disk or damaged. A merge tells which, and reports damage for a repair.
      mergeRequester.accept(oid);
      return patchAppender.appendDelta(tid, oid, payload, address);
    }
    byte[] envelope = base == null ? null : DeltaCodec.applyPayload(base.envelope(), payload);
    return envelope == null
        ? appendDamaged(tid, oid, payload)
        : wholeWriter.appendVersion(tid, oid, ChainMerger.compressEnvelope(envelope));
  }

  /** A read costs a load about the same for any object, but a whole record costs its size. */
  private int getChainLimit(long oid) {
    long baseBytes = RecordAddress.getRoundedBytes(store.index.getWholeAddress(oid));
    return Math.clamp(baseBytes / BASE_BYTES_PER_DELTA, MIN_CHAIN_LIMIT, MAX_CHAIN_LIMIT);
  }

  private long appendDamaged(long tid, long oid, byte[] payload) {
    logger.warn(
        "Object {} of TID {} is a delta against its version of TID {}, which is damaged in {}. It will be repaired from a peer",
        oid,
        tid,
        DeltaCodec.getBaseTid(payload),
        store.directory);
    DamagedRecords.appendRecord(store, oid, tid, store.index.getKind(oid), true);
    return 0;
  }
}
