package dev.tidemark.server.copy;

import dev.tidemark.base.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** Reads and identifies the chunks of a copy. */
final class Chunks {
  static final int DIGEST_BYTES = 32;

  private Chunks() {}

  /** Returns the chunk at {@code offset} of a file of {@code fileBytes}, or null if it is short. */
  static byte @Nullable [] readChunk(DiskFile file, long offset, long fileBytes)
      throws IOException {
    int length = (int) Math.min(CopySource.CHUNK_BYTES, fileBytes - offset);
    if (file.getSizeBytes() < offset + length) {
      return null;
    }
    ByteBuffer chunk = ByteBuffer.allocate(length);
    return file.readFully(chunk, offset) ? chunk.array() : null;
  }

  /** A digest decides whether two chunks are equal, so a 32-bit checksum would be too short. */
  static byte[] computeDigest(byte[] bytes, int offset) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(bytes, offset, bytes.length - offset);
      return digest.digest();
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
