package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.RequestSize;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Converts between a message and its encoding outside of frames, in which a server spools it. */
public final class MessageCodec {
  /**
   * A message whose large arrays were not decoded.
   *
   * @param header the message without its writes, its metadata and its arrays of OIDs and TIDs
   */
  public record Outline(Message header, RequestSize size) {}

  private MessageCodec() {}

  public static byte[] encode(Message message) {
    FieldWriter out = new FieldWriter();
    MessageEncoder.encode(message, out);
    return Arrays.copyOf(out.buffer.array(), out.buffer.position());
  }

  /** Decodes the remaining bytes of {@code input}, or throws {@link MalformedFrameException}. */
  public static Message decode(ByteBuffer input) {
    return decode(new FieldReader(input, input.remaining()));
  }

  /** Accepts the same votes and reservations as {@link #decode}, in a small, constant memory. */
  public static Outline decodeOutline(ByteBuffer input) {
    OutlineReader in = new OutlineReader(input);
    return new Outline(decode(in), in.getSize());
  }

  /** Returns the bytes that, appended to an encoded vote, replace its writer and key. */
  public static byte[] encodeWriterField(String writer, String keyId) {
    FieldWriter out = new FieldWriter();
    TaggedFields.putString(out, TaggedFields.Tag.WRITER, writer);
    TaggedFields.putString(out, TaggedFields.Tag.WRITER_KEY_ID, keyId);
    return Arrays.copyOf(out.buffer.array(), out.buffer.position());
  }

  private static Message decode(FieldReader in) {
    return MessageDecoder.decode(MessageDecoder.decodeType(in), in);
  }
}
