package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.HistoryPosition;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of one message. Every length is checked against the bytes that have really
 * arrived before anything is allocated for it.
 */
final class FieldReader {
  private static final int MAX_STRING_BYTES = 16 << 10;

  private final ByteBuf buffer;
  private int remainingBytes;

  FieldReader(ByteBuf buffer, int messageBytes) {
    this.buffer = buffer;
    this.remainingBytes = messageBytes;
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  long getLong() {
    return consume(Long.BYTES).readLong();
  }

  int getInt() {
    return consume(Integer.BYTES).readInt();
  }

  int getUnsignedByte() {
    return consume(1).readUnsignedByte();
  }

  boolean getBoolean() {
    return consume(1).readBoolean();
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

  String getString() {
    return new String(readArray(getCount(1, MAX_STRING_BYTES)), StandardCharsets.UTF_8);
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
    consume(length);
    byte[] array = new byte[length];
    buffer.readBytes(array);
    return array;
  }

  private int checkCount(int count, int elementBytes, int maxCount) {
    int limit = Math.min(maxCount, remainingBytes / elementBytes);
    if (count < 0 || count > limit) {
      throw new MalformedFrameException("Length " + count + " is outside 0 to " + limit);
    }
    return count;
  }

  private static void checkSameLength(int expected, int actual) {
    if (actual != expected) {
      throw new MalformedFrameException(
          "Parallel arrays have lengths " + expected + " and " + actual);
    }
  }

  private ByteBuf consume(int byteCount) {
    if (byteCount > remainingBytes) {
      throw new MalformedFrameException("The message ends inside a field");
    }
    remainingBytes -= byteCount;
    return buffer;
  }
}
