package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Write;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of one message. Every length is checked against the bytes that have really
 * arrived before anything is allocated for it.
 */
class FieldReader {
  /** The fields of a write besides its envelope. */
  static final int WRITE_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final @Nullable Queue<byte[]> chunks;
  private ByteBuffer buffer;
  private int remainingBytes;

  /** Reads the next {@code messageBytes} of {@code buffer}. */
  FieldReader(ByteBuffer buffer, int messageBytes) {
    this.chunks = null;
    this.buffer = buffer;
    this.remainingBytes = messageBytes;
  }

  /** Reads the concatenation of {@code chunks}, and removes each so that it can be collected. */
  FieldReader(Queue<byte[]> chunks) {
    this.chunks = chunks;
    this.remainingBytes = chunks.stream().mapToInt(chunk -> chunk.length).sum();
    this.buffer = ByteBuffer.wrap(chunks.remove());
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  long getLong() {
    return consume(Long.BYTES).getLong();
  }

  int getInt() {
    return consume(Integer.BYTES).getInt();
  }

  int getUnsignedByte() {
    return Byte.toUnsignedInt(consume(1).get());
  }

  boolean getBoolean() {
    return consume(1).get() != 0;
  }

  <E extends Enum<E>> E getEnum(E[] constants) {
    int ordinal = getUnsignedByte();
    if (ordinal >= constants.length) {
      throw new MalformedFrameException(
          "Unknown " + constants[0].getDeclaringClass().getSimpleName() + " " + ordinal);
    }
    return constants[ordinal];
  }

  /** Reads the size of a sequence whose elements take at least {@code elementBytes} each. */
  int getCount(int elementBytes, int maxCount) {
    return checkCount(getInt(), elementBytes, maxCount);
  }

  byte[] getBytes() {
    return readArray(getCount(1, Integer.MAX_VALUE));
  }

  byte @Nullable [] getNullableBytes() {
    int length = getInt();
    return length == -1 ? null : readArray(checkCount(length, 1, Integer.MAX_VALUE));
  }

  byte[] getBytes(int maxLength) {
    return readArray(getCount(1, maxLength));
  }

  /** Reads the application's bytes, which an outline omits. */
  byte[] getPayload(int maxLength) {
    return getBytes(maxLength);
  }

  String getString() {
    return decodeString(getBytes(Limits.MAX_STRING_BYTES));
  }

  static String decodeString(byte[] bytes) {
    try {
      // Replacement characters would make a forwarded string longer than the limit.
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new MalformedFrameException("A string is not valid UTF-8");
    }
  }

  long[] getLongs(int maxCount) {
    long[] values = new long[getCount(Long.BYTES, maxCount)];
    for (int index = 0; index < values.length; index++) {
      values[index] = getLong();
    }
    return values;
  }

  /** Reads an array that must be as long as {@code first}. */
  long[] getParallelLongs(long[] first) {
    long[] values = getLongs(first.length);
    checkSameLength(first.length, values.length);
    return values;
  }

  int[] getParallelInts(long[] first) {
    checkSameLength(first.length, getCount(Integer.BYTES, first.length));
    int[] values = new int[first.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = getInt();
    }
    return values;
  }

  List<Write> getWrites(int maxCount) {
    int count = getCount(WRITE_HEADER_BYTES, maxCount);
    List<Write> writes = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      writes.add(new Write(getLong(), getLong(), getNullableBytes()));
    }
    return writes;
  }

  /** Skips bytes of a message that is in one buffer. */
  final void skipBytes(int byteCount) {
    checkRemaining(byteCount);
    remainingBytes -= byteCount;
    buffer.position(buffer.position() + byteCount);
  }

  UUID getUuid() {
    return new UUID(getLong(), getLong());
  }

  @Nullable UUID getNullableUuid() {
    return getBoolean() ? getUuid() : null;
  }

  HistoryPosition getPosition() {
    return new HistoryPosition(getUuid(), getUuid(), getLong());
  }

  CommitId getCommitId() {
    return new CommitId(getLong(), getLong(), getLong());
  }

  byte[] readArray(int length) {
    checkRemaining(length);
    remainingBytes -= length;
    byte[] array = new byte[length];
    int offset = 0;
    while (buffer.remaining() < length - offset) {
      int partBytes = buffer.remaining();
      buffer.get(array, offset, partBytes);
      offset += partBytes;
      buffer = ByteBuffer.wrap(Objects.requireNonNull(chunks).remove());
    }
    buffer.get(array, offset, length - offset);
    return array;
  }

  final int checkCount(int count, int elementBytes, int maxCount) {
    int limit = Math.min(maxCount, remainingBytes / elementBytes);
    if (count < 0 || count > limit) {
      throw new MalformedFrameException("Length " + count + " is outside 0 to " + limit);
    }
    return count;
  }

  static void checkSameLength(int expected, int actual) {
    if (actual != expected) {
      throw new MalformedFrameException(
          "Parallel arrays have lengths " + expected + " and " + actual);
    }
  }

  /** Returns a buffer whose next {@code byteCount} bytes are the field. */
  private ByteBuffer consume(int byteCount) {
    if (buffer.remaining() < byteCount) {
      return ByteBuffer.wrap(readArray(byteCount));
    }
    checkRemaining(byteCount);
    remainingBytes -= byteCount;
    return buffer;
  }

  private void checkRemaining(int byteCount) {
    if (byteCount > remainingBytes) {
      throw new MalformedFrameException("The message ends inside a field");
    }
  }
}
