package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.RequestSize;
import dev.tidemark.protocol.Write;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Measures and skips a message's writes, metadata and arrays of longs, which it returns as empty.
 */
final class OutlineReader extends FieldReader {
  private final RequestSize.Builder size = new RequestSize.Builder();
  private int lastLongCount;

  OutlineReader(ByteBuffer input) {
    super(input, input.remaining());
  }

  RequestSize getSize() {
    return size.build();
  }

  @Override
  long[] getLongs(int maxCount) {
    lastLongCount = getCount(Long.BYTES, maxCount);
    skipBytes(Long.BYTES * lastLongCount);
    size.addIds(lastLongCount);
    return new long[0];
  }

  @Override
  long[] getParallelLongs(long[] first) {
    int expectedCount = lastLongCount;
    long[] values = getLongs(expectedCount);
    checkSameLength(expectedCount, lastLongCount);
    return values;
  }

  @Override
  byte[] getPayload(int maxLength) {
    int lengthBytes = getCount(1, maxLength);
    skipBytes(lengthBytes);
    size.addPayload(lengthBytes);
    return new byte[0];
  }

  @Override
  List<Write> getWrites(int maxCount) {
    for (int count = getCount(WRITE_HEADER_BYTES, maxCount); count > 0; count--) {
      skipBytes(2 * Long.BYTES);
      int length = getInt();
      int lengthBytes = length == -1 ? 0 : checkCount(length, 1, Integer.MAX_VALUE);
      byte[] prefix = readArray(Math.min(lengthBytes, RequestSize.ENVELOPE_PREFIX_BYTES));
      skipBytes(lengthBytes - prefix.length);
      size.addWrite(prefix, lengthBytes);
    }
    return List.of();
  }
}
