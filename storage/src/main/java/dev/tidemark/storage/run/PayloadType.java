package dev.tidemark.storage.run;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.NodeCodec;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The objects of a run map. The code starts the payload, so new types go last. */
enum PayloadType {
  ROOT(RunRoot::decode),
  NODE(BufferNode::decode),
  INDEX(RunIndex::decode),
  BLOCK(RunBlock::decode),
  SLOT(Slot::decode);

  /** Far above a slot, the only type that apply compresses. */
  private static final int MAX_EXPANDED_BYTES = 8 << 20;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
  private final Function<PayloadReader, Object> decoder;

  PayloadType(Function<PayloadReader, Object> decoder) {
    this.decoder = decoder;
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the format.
  byte getCode() {
    return (byte) ordinal();
  }

  /**
   * Bounds the memory of expanding an object that is of no run map. A plain envelope has no limit,
   * so apply reads all that it writes. An import compresses the indexes, which grow with their
   * runs.
   */
  boolean canExpand(byte[] envelope) {
    int maxBytes = this == INDEX ? Limits.MAX_ENVELOPE_BYTES : MAX_EXPANDED_BYTES;
    return Compression.getExpandedBytes(envelope) <= Math.max(envelope.length, maxBytes);
  }

  /** Decodes an intact envelope of this type, or throws a {@link MalformedTreeException}. */
  Object decodeEnvelope(long oid, byte @Nullable [] envelope) {
    try {
      if (envelope == null) {
        throw new MalformedTreeException("it is absent");
      }
      PayloadReader.checkCondition(canExpand(envelope), "it is too large");
      ByteBuffer payload =
          NodeCodec.viewRunPayload(
              Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope))));
      PayloadReader.checkCondition(payload.get() == getCode(), "it has another type");
      return decoder.apply(new PayloadReader(payload));
    } catch (MalformedTreeException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | BufferUnderflowException e) {
      throw new MalformedTreeException(
          "object %s is no %s of a run map: %s".formatted(oid, this, e.getMessage()), e);
    }
  }
}
