package dev.tidemark.storage.run;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.MalformedTreeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads what a {@link PayloadWriter} wrote. An imported object may hold any bytes. */
record PayloadReader(ByteBuffer input) {
  long getLong(long maxValue) {
    long value = Varints.get(input);
    checkCondition(value >= 0 && value <= maxValue, "a number is out of range");
    return value;
  }

  int getInt(int maxValue) {
    return (int) getLong(maxValue);
  }

  long getOid() {
    return getLong(Limits.MAX_OID);
  }

  /** Reads a number of elements, each of which takes at least one of the remaining bytes. */
  int getCount() {
    return getInt(input.remaining());
  }

  byte[] getKey() {
    byte[] key = new byte[getCount()];
    input.get(key);
    return key;
  }

  <T> List<T> getList(Function<PayloadReader, T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int count = getCount(); count > 0; count--) {
      elements.add(elementReader.apply(this));
    }
    return elements;
  }

  static void checkCondition(boolean condition, String violation) {
    if (!condition) {
      throw new MalformedTreeException(violation);
    }
  }
}
