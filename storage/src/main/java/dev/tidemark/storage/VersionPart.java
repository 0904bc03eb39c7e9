package dev.tidemark.storage;

import dev.tidemark.protocol.Version;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes of a version's envelope. They are unchecked: the reader compares all parts together
 * with {@code checksum}.
 *
 * @param endTid as in {@link Version}
 * @param checksum the CRC32C of all {@code totalBytes} of the envelope
 */
public record VersionPart(long startTid, long endTid, int totalBytes, int checksum, byte[] bytes) {
  /** Returns null if {@code version} is an absence, or ends before {@code offset}. */
  static @Nullable VersionPart slice(Version version, int offset, int maxBytes) {
    byte[] envelope = version.envelope();
    if (envelope == null || offset > envelope.length) {
      return null;
    }
    CRC32C crc = new CRC32C();
    crc.update(envelope);
    return new VersionPart(
        version.startTid(),
        version.endTid(),
        envelope.length,
        (int) crc.getValue(),
        Arrays.copyOfRange(
            envelope, offset, offset + Math.min(maxBytes, envelope.length - offset)));
  }
}
