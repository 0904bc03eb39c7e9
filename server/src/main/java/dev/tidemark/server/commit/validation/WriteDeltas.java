package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.segment.DeltaCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The writes of a vote that may be logged as differences from their objects' current versions
 * (journal/log-deltas.md). They are selected when the vote is decoded, and encoded before it has
 * its locks. Neither step waits for the disk. Immutable.
 */
public final class WriteDeltas {
  public static final WriteDeltas NONE = new WriteDeltas(IntList.of(), List.of());

  /** Below this stored size, the headers of a delta take most of the saving. */
  private static final int MIN_STORED_BYTES = 256;

  /** Keeps the time of the encoding proportional to the size of the request. */
  private static final int MAX_COMPRESSION_RATIO = 8;

  /** Bounds the time and heap for one vote. Its further writes are logged whole. */
  private static final int MAX_EXPANDED_BYTES = 4 << 20;

  /** The other members would have to read an older base from the disk, to end its chain. */
  private static final long MAX_BASE_AGE_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** So few take about as long as the wake-up of another thread, so an event loop encodes them. */
  private static final int MAX_INLINE_WRITE_COUNT = 4;

  /** A base that was read earlier than this before the proposal may have been damaged since. */
  private static final long MAX_READ_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Replaces the write at {@code index} while {@code baseTid} is its object's current TID.
   *
   * @param readNanos when the base was read
   */
  private record Replacement(int index, long baseTid, long readNanos, Delta delta) {}

  /** The indexes of the selected writes, until they are encoded. */
  private final IntList pendingIndexes;

  private final List<Replacement> replacements;

  private WriteDeltas(IntList pendingIndexes, List<Replacement> replacements) {
    this.pendingIndexes = pendingIndexes;
    this.replacements = replacements;
  }

  /**
   * Selects among the checked {@code writes}, and encodes them if they are few. A standalone server
   * selects none, since it has no peer that repairs a version whose base is damaged.
   *
   * @param isReserved whether the vote holds its locks already, so that the encoding of more than a
   *     few writes would delay all their waiters
   */
  static WriteDeltas selectWrites(
      List<Write> writes, boolean isReserved, ClusterKind clusterKind, ValidationContext context) {
    ReplicatedState state = context.state().get();
    StoreReader store = context.store();
    if (clusterKind == ClusterKind.STANDALONE
        || (isReserved && writes.size() > MAX_INLINE_WRITE_COUNT)
        || state.getFormatLevel() < FormatLevels.RELEASE_0_5) {
      return NONE;
    }
    IntList indexes = new IntArrayList();
    long expandedBytes = 0;
    for (int index = 0; index < writes.size() && expandedBytes < MAX_EXPANDED_BYTES; index++) {
      Write write = writes.get(index);
      byte[] envelope = write.envelope();
      if (envelope == null || !isCandidate(write, envelope)) {
        continue;
      }
      long currentTid = store.getCurrentTid(write.oid());
      if (write.readTid() > 0 && write.readTid() != currentTid) {
        return NONE; // The vote will conflict.
      }
      if (currentTid > 0 && state.getLastTid() - currentTid < MAX_BASE_AGE_MICROS) {
        indexes.add(index);
        expandedBytes += Compression.getExpandedBytes(envelope);
      }
    }
    WriteDeltas selected = new WriteDeltas(indexes, List.of());
    return indexes.size() <= MAX_INLINE_WRITE_COUNT
        ? selected.encodeWrites(writes, context)
        : selected;
  }

  /** Returns whether a thread other than an event loop should call {@link #encodeWrites}. */
  public boolean hasPendingWrites() {
    return !pendingIndexes.isEmpty();
  }

  /** Encodes those of the selected {@code writes} whose current versions are in memory. */
  WriteDeltas encodeWrites(List<Write> writes, ValidationContext context) {
    if (!hasPendingWrites()) {
      return this;
    }
    long nowNanos = context.scheduler().getNanos();
    List<Replacement> encoded = new ArrayList<>(pendingIndexes.size());
    for (int index : pendingIndexes.toIntArray()) {
      Write write = writes.get(index);
      Version base = context.store().loadIfResident(write.oid(), Version.OPEN - 1);
      if (base == null) {
        continue;
      }
      Delta delta = DeltaCodec.encodeDelta(base, Objects.requireNonNull(write.envelope()));
      if (delta != null) {
        encoded.add(new Replacement(index, base.startTid(), nowNanos, delta));
      }
    }
    return new WriteDeltas(IntList.of(), encoded);
  }

  /** The servers' own objects stay whole, because apply and the validation load them. */
  private static boolean isCandidate(Write write, byte[] envelope) {
    return write.readTid() != Write.CREATE
        && write.oid() < Limits.END_CLIENT_OID
        && envelope.length >= MIN_STORED_BYTES
        && DeltaCodec.isEligible(envelope)
        && Compression.getExpandedBytes(envelope) <= MAX_COMPRESSION_RATIO * envelope.length;
  }

  /**
   * Returns the encoded {@code writes} as they are logged. The vote must hold its locks until it is
   * applied, so that each base which is current now is so at apply, on every member.
   */
  public List<Write> replaceWrites(List<Write> writes, ValidationContext context) {
    if (replacements.isEmpty()) {
      return writes;
    }
    long nowNanos = context.scheduler().getNanos();
    List<Write> loggedWrites = new ArrayList<>(writes);
    for (Replacement replacement : replacements) {
      Delta delta = replacement.delta();
      if (context.store().getCurrentTid(delta.oid()) == replacement.baseTid()
          && nowNanos - replacement.readNanos() < MAX_READ_AGE_NANOS) {
        loggedWrites.set(
            replacement.index(), new Write(delta.oid(), replacement.baseTid(), delta.envelope()));
      }
    }
    return loggedWrites;
  }
}
