package dev.tidemark.storage.segment;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.segment.VersionReader.StoredVersion;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores a version of a plain object as its difference from the last whole one, where that pays
 * (journal/patches.md). Each delta includes the earlier ones, so a load reads two records however
 * long the chain is. Its record's skip address names the base. It loads as the uncompressed
 * envelope. The {@link DeltaCodec} has the format.
 */
final class ObjectDeltas {
  /** Below this stored size, a delta's headers take most of the saving. */
  private static final int MIN_STORED_BYTES = 512;

  /**
   * Bounds the envelopes that apply holds beyond the current one. A commit may create them late.
   */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private static final int MAX_BATCH_WRITE_COUNT = 512;

  /** Fewer deltas take about as long as waking the other threads. */
  private static final int MIN_PARALLEL_DELTA_COUNT = 32;

  interface VersionWriter {
    /** {@code payload} is that of a delta, or null if the version should be whole. */
    void appendVersion(WholeVersion write, byte @Nullable [] payload);
  }

  private final StoreState store;
  private final VersionReader reader;
  private final ParallelLoop encoders;

  ObjectDeltas(StoreState store, VersionReader reader, ParallelLoop encoders) {
    this.store = store;
    this.reader = reader;
    this.encoders = encoders;
  }

  /**
   * Passes {@code writes}, whose OIDs differ, to {@code writer} in order. Never waits for the disk
   * to read a base. Requires the write lock, so no base changes while other threads encode.
   */
  void encodeWrites(long tid, Iterable<WholeVersion> writes, VersionWriter writer) {
    List<WholeVersion> batch = new ArrayList<>();
    long batchBytes = 0;
    for (WholeVersion write : writes) {
      batch.add(write);
      byte[] envelope = write.envelope();
      batchBytes += envelope == null ? 0 : envelope.length;
      if (batchBytes >= MAX_BATCH_BYTES || batch.size() == MAX_BATCH_WRITE_COUNT) {
        encodeBatch(tid, batch, writer);
        batch.clear();
        batchBytes = 0;
      }
    }
    encodeBatch(tid, batch, writer);
  }

  private void encodeBatch(long tid, List<WholeVersion> batch, VersionWriter writer) {
    IntList candidateIndexes = new IntArrayList();
    for (int index = 0; index < batch.size(); index++) {
      byte[] envelope = batch.get(index).envelope();
      if (envelope != null && isCandidate(tid, batch.get(index).oid(), envelope)) {
        candidateIndexes.add(index);
      }
    }
    byte[] @Nullable [] payloads = new byte[batch.size()][];
    ParallelLoop loop =
        candidateIndexes.size() < MIN_PARALLEL_DELTA_COUNT ? ParallelLoop.SERIAL : encoders;
    loop.forEachIndex(
        candidateIndexes.size(),
        candidate -> {
          int index = candidateIndexes.getInt(candidate);
          payloads[index] = encodePayload(batch.get(index));
        });
    for (int index = 0; index < batch.size(); index++) {
      writer.appendVersion(batch.get(index), payloads[index]);
    }
  }

  private byte @Nullable [] encodePayload(WholeVersion write) {
    long oid = write.oid();
    StoredVersion base = reader.readStoredVersion(store.index.getWholeAddress(oid), oid, false);
    return base == null
        ? null
        : DeltaCodec.encodeLocalPayload(
            base.header().tid(), base.envelope(), Objects.requireNonNull(write.envelope()));
  }

  /**
   * A chain saves nothing unless another write comes before it is merged, so the object must have
   * been written that recently.
   */
  private boolean isCandidate(long tid, long oid, byte[] envelope) {
    long currentTid = envelope.length < MIN_STORED_BYTES ? 0 : store.index.getTid(oid);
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
