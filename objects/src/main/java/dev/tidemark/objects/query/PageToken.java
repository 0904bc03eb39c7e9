package dev.tidemark.objects.query;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a page of a query has ended. Its text is URL-safe Base64 without padding of:
 *
 * <pre>
 * version:1  queryHash:4  position  checksum:4
 * </pre>
 *
 * @param position the last entry's key, or its suffix; see {@link EntrySelection}
 */
public record PageToken(int queryHash, byte[] position) {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Above the text of the longest entry key, which has 512 bytes. */
  private static final int MAX_CHARS = 700;

  /** Returns null unless {@link #format} has produced {@code text}. */
  public static @Nullable PageToken parse(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text.length() > MAX_CHARS ? "" : text);
    } catch (IllegalArgumentException _) {
      return null;
    }
    if (bytes.length < HEADER_BYTES + Integer.BYTES) {
      return null;
    }
    PageToken token =
        new PageToken(
            ByteBuffer.wrap(bytes).getInt(1),
            Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length - Integer.BYTES));
    return token.format().equals(text) ? token : null;
  }

  public String format() {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + position.length + Integer.BYTES);
    output.put(VERSION).putInt(queryHash).put(position);
    CRC32C checksum = new CRC32C();
    checksum.update(output.array(), 0, output.position());
    output.putInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.array());
  }
}
