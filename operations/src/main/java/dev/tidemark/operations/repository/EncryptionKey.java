package dev.tidemark.operations.repository;

import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingKey;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingParameters;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.util.SecretBytes;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.util.HexFormat;

/**
 * Encrypts files with Tink's streaming AES-256-GCM, under a derived key for each. A file's name is
 * its associated data, so it cannot stand in for another. Thread-safe.
 */
public final class EncryptionKey {
  private static final int KEY_BYTES = 32;

  /** Larger segments delay the compilation of AES-GCM by seconds (journal/backup-storage.md). */
  private static final int SEGMENT_BYTES = 16 << 10;

  private static final int MAX_FILE_BYTES = 1024;

  private final Path file;
  private final StreamingAead cipher;

  @AccessesPartialKey
  private EncryptionKey(Path file, byte[] key) throws GeneralSecurityException {
    this.file = file;
    cipher =
        AesGcmHkdfStreaming.create(
            AesGcmHkdfStreamingKey.create(
                AesGcmHkdfStreamingParameters.builder()
                    .setKeySizeBytes(KEY_BYTES)
                    .setDerivedAesGcmKeySizeBytes(KEY_BYTES)
                    .setHkdfHashType(AesGcmHkdfStreamingParameters.HashType.SHA256)
                    .setCiphertextSegmentSizeBytes(SEGMENT_BYTES)
                    .build(),
                SecretBytes.copyFrom(key, InsecureSecretKeyAccess.get())));
  }

  /** Reads a file of 64 hexadecimal digits. */
  public static EncryptionKey readFrom(Path file) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      throw new CommandException(
          ExitCode.USAGE, "--key-file: every user can read " + file + "; run chmod 600 on it");
    }
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAX_FILE_BYTES), StandardCharsets.UTF_8).strip();
      if (!text.matches("\\p{XDigit}{" + 2 * KEY_BYTES + "}")) {
        throw new CommandException(
            ExitCode.USAGE,
            "--key-file: %s must hold %s hexadecimal digits, such as the output of 'openssl rand -hex %s'"
                .formatted(file, 2 * KEY_BYTES, KEY_BYTES));
      }
      return new EncryptionKey(file, HexFormat.of().parseHex(text));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  Path getFile() {
    return file;
  }

  /** Closing the result writes the last segment, and closes {@code output}. */
  OutputStream createEncryptingStream(OutputStream output, String name) throws IOException {
    try {
      return cipher.newEncryptingStream(output, name.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  /**
   * A read of the result throws an {@link IOException} at the first segment that is not authentic.
   */
  InputStream createDecryptingStream(InputStream input, String name) throws IOException {
    try {
      return cipher.newDecryptingStream(input, name.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
