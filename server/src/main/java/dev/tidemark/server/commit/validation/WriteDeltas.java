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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a vote that may be logged as differences from their objects' current versions
 * (journal/log-deltas.md). The thread that decodes the vote encodes them, before the vote has its
 * locks, and never waits for the disk. Immutable.
 */
public final class WriteDeltas {
  public static final WriteDeltas NONE = new WriteDeltas(List.of());

  /** Below this stored size, the headers of a delta take most of the saving. */
  private static final int MIN_STORED_BYTES = 256;

  /** Keeps the time of the encoding proportional to the size of the request. */
  private static final int MAX_COMPRESSION_RATIO = 8;

  /** Bounds the time and heap for one vote. Its further writes are logged whole. */
  private static final int MAX_EXPANDED_BYTES = 4 << 20;

  /** The other members would have to read an older base from the disk, to end its chain. */
  private static final long MAX_BASE_AGE_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** Replaces the write at {@code index} while {@code baseTid} is its object's current TID. */
  private record Replacement(int index, long baseTid, Delta delta) {}

  private final List<Replacement> replacements;

  private WriteDeltas(List<Replacement> replacements) {
    this.replacements = replacements;
  }

  /**
   * Encodes what it can of the checked {@code writes}. A standalone server encodes none, since it
   * has no peer that repairs a version whose base is damaged.
   */
  static WriteDeltas encodeWrites(
      List<Write> writes, ClusterKind clusterKind, ReplicatedState state, StoreReader store) {
    if (clusterKind == ClusterKind.STANDALONE
        || state.getFormatLevel() < FormatLevels.RELEASE_0_5) {
      return NONE;
    }
    List<Replacement> replacements = new ArrayList<>();
    long expandedBytes = 0;
    for (int index = 0; index < writes.size() && expandedBytes < MAX_EXPANDED_BYTES; index++) {
      Write write = writes.get(index);
      byte[] envelope = write.envelope();
      if (envelope == null || !isCandidate(write, envelope)) {
        continue;
      }
      Version base = findBase(write.oid(), state, store);
      if (base == null) {
        continue;
      }
      if (write.readTid() > 0 && write.readTid() != base.startTid()) {
        return NONE; // The vote will conflict.
      }
      expandedBytes += Compression.getExpandedBytes(envelope);
      Delta delta = DeltaCodec.encodeDelta(base, envelope);
      if (delta != null) {
        replacements.add(new Replacement(index, base.startTid(), delta));
      }
    }
    return new WriteDeltas(replacements);
  }

  /** The servers' own objects stay whole, because apply and the validation load them. */
  private static boolean isCandidate(Write write, byte[] envelope) {
    return write.readTid() != Write.CREATE
        && write.oid() < Limits.END_CLIENT_OID
        && envelope.length >= MIN_STORED_BYTES
        && DeltaCodec.isEligible(envelope)
        && Compression.getExpandedBytes(envelope) <= MAX_COMPRESSION_RATIO * envelope.length;
  }

  /** Returns the current version of {@code oid} if it is recent and in memory. */
  private static @Nullable Version findBase(long oid, ReplicatedState state, StoreReader store) {
    long currentTid = store.getCurrentTid(oid);
    return currentTid > 0 && state.getLastTid() - currentTid < MAX_BASE_AGE_MICROS
        ? store.loadIfResident(oid, Version.OPEN - 1)
        : null;
  }

  /**
   * Returns the encoded {@code writes} as they are logged. The vote must hold its locks until it is
   * applied, so that each base which is current now is so at apply, on every member.
   */
  public List<Write> replaceWrites(List<Write> writes, StoreReader store) {
    if (replacements.isEmpty()) {
      return writes;
    }
    List<Write> loggedWrites = new ArrayList<>(writes);
    for (Replacement replacement : replacements) {
      Delta delta = replacement.delta();
      if (store.getCurrentTid(delta.oid()) == replacement.baseTid()) {
        loggedWrites.set(
            replacement.index(), new Write(delta.oid(), replacement.baseTid(), delta.envelope()));
      }
    }
    return loggedWrites;
  }
}
