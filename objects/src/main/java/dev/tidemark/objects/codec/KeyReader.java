package dev.tidemark.objects.codec;

import java.nio.charset.StandardCharsets;

/** Reads what {@link KeyWriter} wrote. It belongs to the calling thread. */
public final class KeyReader {
  private final byte[] bytes;
  private int offset;

  public KeyReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public long readLong() {
    int marker = readByte() - KeyWriter.ZERO_MARKER;
    long value = marker < 0 ? -1 : 0;
    for (int remaining = marker < 0 ? ~marker : marker; remaining > 0; remaining--) {
      value = (value << Byte.SIZE) | readByte();
    }
    return value;
  }

  public String readString() {
    int start = offset;
    while (bytes[offset] > KeyWriter.ESCAPE) {
      offset++;
    }
    String asciiPrefix = new String(bytes, start, offset - start, StandardCharsets.ISO_8859_1);
    if (bytes[offset] == 0) {
      offset++;
      return asciiPrefix;
    }
    StringBuilder value = new StringBuilder(asciiPrefix);
    for (int first = readByte(); first != 0; first = readByte()) {
      int unit;
      if (first == KeyWriter.ESCAPE) {
        unit = readByte() - 1;
      } else if (first < 0x80) {
        unit = first;
      } else if (first < 0xe0) {
        unit = ((first & 0x1f) << 6) | (readByte() & 0x3f);
      } else {
        unit = ((first & 0x0f) << 12) | ((readByte() & 0x3f) << 6) | (readByte() & 0x3f);
      }
      value.append((char) unit);
    }
    return value.toString();
  }

  private int readByte() {
    return Byte.toUnsignedInt(bytes[offset++]);
  }
}
