package dev.tidemark.storage;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.NodeEnvelopes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version of a node below a map's root, as the operations that turn the previous version into it.
 * The operations are a slice of the commit's, so creating a patch copies nothing.
 *
 * <pre>
 * (tid - baseTid):varint  {@link KeyOperations}
 * </pre>
 *
 * @param baseTid the TID of the previous version
 * @param data holds the encoded operations in {@code [startOffset, endOffset)}
 */
public record Patch(long oid, long baseTid, byte[] data, int startOffset, int endOffset) {
  /** The limit on the size of the operations. Above it, a whole leaf costs little more. */
  public static final int MAX_OPERATION_BYTES = 960;

  /** The most patches that lie between a version and a whole one. */
  public static final int MAX_CHAIN_LENGTH = 64;

  /** Decodes the stored patch of the commit {@code tid}. */
  public static Patch decode(long oid, long tid, byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    long baseTid = tid - Varints.get(input);
    return new Patch(oid, baseTid, encoded, input.position(), encoded.length);
  }

  /** Wraps a stored patch in an envelope, in which it travels to a backup. */
  public static byte[] wrapInEnvelope(byte[] encoded) {
    return Envelope.encode(ObjectKind.PATCH, encoded, new long[0], false);
  }

  public static boolean isWrapped(byte @Nullable [] envelope) {
    return envelope != null && Envelope.getKind(envelope) == ObjectKind.PATCH;
  }

  /** Returns the envelope that results from {@code patches} of one leaf, the oldest first. */
  public static byte[] applyPatches(byte[] baseEnvelope, List<Patch> patches) {
    ByteBuffer sequence =
        ByteBuffer.allocate(patches.stream().mapToInt(Patch::getOperationBytes).sum());
    patches.forEach(patch -> patch.writeOperations(sequence));
    return NodeEnvelopes.applySequence(patches.getFirst().oid, baseEnvelope, sequence.array());
  }

  /** Returns the whole envelope, from the previous version in {@code store}. */
  public byte[] createEnvelope(StoreReader store) {
    Version base = store.load(oid, baseTid);
    checkBase(base.startTid());
    return applyPatches(Objects.requireNonNull(base.envelope()), List.of(this));
  }

  public void checkBase(long currentTid) {
    Invariant.check(
        currentTid == baseTid, "a patch builds on the current version", currentTid, baseTid);
  }

  public int getOperationBytes() {
    return endOffset - startOffset;
  }

  /** Writes the stored form, as a patch of the commit {@code tid}. */
  public void encode(long tid, ByteBuffer output) {
    Varints.put(output, tid - baseTid);
    writeOperations(output);
  }

  private void writeOperations(ByteBuffer output) {
    output.put(data, startOffset, getOperationBytes());
  }
}
