package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a version of an object as its difference from an older one. The <em>payload</em> is that
 * of the store's record, and the data of a logged {@link Delta}'s envelope.
 *
 * <pre>
 * baseTid:8  an envelope, possibly compressed, whose data is a {@link ByteDelta}
 * </pre>
 *
 * <p>The difference is between the expanded envelopes, so it includes the result's checksum. The
 * inner envelope's kind is {@code PATCH} if the primary has encoded it, and {@code PLAIN} if the
 * store itself has.
 */
public final class DeltaCodec {
  /** With changes of a twentieth each, a new base at this fraction writes the fewest bytes. */
  private static final int MAX_SIZE_DIVISOR = 3;

  private static final int MAX_PAYLOAD_BYTES =
      RecordAddress.LARGE_PATCH_RECORD_BYTES - RecordHeader.MAX_BYTES;

  private DeltaCodec() {}

  /** Returns whether a store may keep {@code envelope} as a delta, which loads expanded. */
  public static boolean isEligible(byte[] envelope) {
    return Envelope.getKind(envelope).isObject()
        && Compression.isCachedExpanded(envelope)
        && isSmallWhenExpanded(envelope);
  }

  private static boolean isSmallWhenExpanded(byte[] envelope) {
    return envelope.length > Integer.BYTES
        && Compression.getExpandedBytes(envelope) <= StoreReader.MAX_RESIDENT_BYTES;
  }

  /**
   * Returns the mutation that turns {@code base} into the intact {@code envelope}, or null if that
   * should be logged whole. The log then lacks the bytes, so the result is decoded as a check.
   */
  public static @Nullable Delta encodeDelta(Version base, byte[] envelope) {
    byte[] baseEnvelope = base.envelope();
    if (baseEnvelope == null
        || !isEligible(envelope)
        || !isSmallWhenExpanded(baseEnvelope)
        || Envelope.getKind(baseEnvelope) != Envelope.getKind(envelope)) {
      return null;
    }
    byte[] plainBase = Compression.expand(baseEnvelope);
    byte[] plain = Compression.expand(envelope);
    byte[] payload =
        encodePayload(ObjectKind.PATCH, base.startTid(), plainBase, plain, envelope.length);
    return payload != null && Arrays.equals(applyPayload(plainBase, payload), plain)
        ? new Delta(base.oid(), Patch.wrapInEnvelope(payload))
        : null;
  }

  /** Returns the payload that only this store uses, or null if the version should be whole. */
  static byte @Nullable [] encodeLocalPayload(long baseTid, byte[] baseEnvelope, byte[] envelope) {
    return isSmallWhenExpanded(baseEnvelope)
        ? encodePayload(
            ObjectKind.PLAIN,
            baseTid,
            Compression.expand(baseEnvelope),
            Compression.expand(envelope),
            envelope.length)
        : null;
  }

  private static byte @Nullable [] encodePayload(
      ObjectKind kind, long baseTid, byte[] plainBase, byte[] plain, int wholeBytes) {
    byte[] delta = ByteDelta.encodeDelta(plainBase, plain, plain.length / MAX_SIZE_DIVISOR);
    if (delta == null) {
      return null;
    }
    byte[] stored = Compression.compress(Envelope.encode(kind, delta, new long[0], false));
    int payloadBytes = Long.BYTES + stored.length;
    return payloadBytes > Math.min(MAX_PAYLOAD_BYTES, wholeBytes / MAX_SIZE_DIVISOR)
        ? null
        : ByteBuffer.allocate(payloadBytes).putLong(baseTid).put(stored).array();
  }

  public static byte[] getPayload(Delta delta) {
    return Envelope.getData(delta.envelope());
  }

  public static long getBaseTid(byte[] payload) {
    return ByteBuffer.wrap(payload).getLong();
  }

  /** Returns whether the primary has encoded {@code payload}, which is then valid in any store. */
  static boolean isLogged(byte[] payload) {
    return Envelope.getKind(getInnerEnvelope(payload)) == ObjectKind.PATCH;
  }

  private static byte[] getInnerEnvelope(byte[] payload) {
    return Arrays.copyOfRange(payload, Long.BYTES, payload.length);
  }

  /**
   * Returns the expanded envelope, or null if {@code baseEnvelope} differs from the base that the
   * primary has read.
   */
  public static byte @Nullable [] applyPayload(byte[] baseEnvelope, byte[] payload) {
    return applyPayloads(baseEnvelope, List.of(payload));
  }

  /**
   * Like {@link #applyPayload}, for a chain, oldest first. Only its first delta can be the store's
   * own, so the checksum of the last version covers every logged one.
   */
  static byte @Nullable [] applyPayloads(byte[] baseEnvelope, List<byte[]> payloads) {
    List<ByteBuffer> deltas = new ArrayList<>(payloads.size());
    boolean isLogged = false;
    for (byte[] payload : payloads) {
      byte[] delta = Compression.expand(getInnerEnvelope(payload));
      deltas.add(Envelope.viewData(ByteBuffer.wrap(delta)));
      isLogged |= Envelope.getKind(delta) == ObjectKind.PATCH;
    }
    byte[] plain;
    try {
      plain = ByteDelta.applyDeltas(Compression.expand(baseEnvelope), deltas);
    } catch (IndexOutOfBoundsException _) {
      return null;
    }
    return !isLogged || Envelope.isIntact(plain) ? plain : null;
  }
}
