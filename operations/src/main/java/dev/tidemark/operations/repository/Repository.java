package dev.tidemark.operations.repository;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ManifestJson;
import dev.tidemark.operations.repository.BackupStorage.ContentWriter;
import dev.tidemark.operations.repository.BackupStorage.Revision;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.NoSuchFileException;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed and possibly encrypted files of a {@link BackupStorage}. Sizes and checksums are
 * those of the stored bytes. Thread-safe.
 */
public final class Repository implements AutoCloseable {
  public static final String MANIFEST = "manifest.json";

  private static final String ENCRYPTED_FORMAT = "tidemark-encrypted-backup/4";
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int CIPHERTEXT_BUFFER_BYTES = 256 << 10;

  /** {@link #openVerifiedFile} reads a larger file twice. */
  private static final long MAX_BUFFERED_BYTES =
      Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** Its own checksum tells damage from a wrong key. */
  record EncryptedManifest(String format, byte[] ciphertext) {}

  private final BackupStorage storage;
  private final @Nullable EncryptionKey key;

  public Repository(BackupStorage storage, @Nullable EncryptionKey key) {
    this.storage = storage;
    this.key = key;
  }

  public BackupStorage getStorage() {
    return storage;
  }

  /** Returns the manifest's decrypted JSON and its tag, or null if there is none. */
  public @Nullable Revision findManifest() throws IOException {
    Revision stored = storage.findRevision(MANIFEST);
    if (stored == null) {
      return null;
    }
    ManifestJson json = new ManifestJson(stored.content(), storage.formatLocation(MANIFEST));
    if (json.getFormat().equals(ENCRYPTED_FORMAT) != (key != null)) {
      throw new CommandException(
          ExitCode.USAGE,
          storage.formatLocation("")
              + (key == null
                  ? " is encrypted; give its --key-file"
                  : " is not encrypted; omit --key-file, or start an encrypted backup in a new location"));
    }
    if (key == null) {
      return stored;
    }
    byte[] ciphertext =
        json.decode(EncryptedManifest.class, ENCRYPTED_FORMAT, _ -> {}).ciphertext();
    try (InputStream input = decrypt(new ByteArrayInputStream(ciphertext), MANIFEST)) {
      return new Revision(input.readAllBytes(), stored.tag());
    } catch (IOException _) {
      throw new CommandException(
          ExitCode.PERMISSION_DENIED,
          "--key-file: %s is not the key of %s"
              .formatted(key.getFile(), storage.formatLocation("")));
    }
  }

  /** See {@link BackupStorage#tryReplaceFile}. */
  public @Nullable String tryReplaceManifest(Object manifest, @Nullable String expectedTag)
      throws IOException {
    byte[] content = ManifestJson.encode(manifest);
    if (key != null) {
      ByteArrayOutputStream ciphertext = new ByteArrayOutputStream();
      try (OutputStream output = key.createEncryptingStream(ciphertext, MANIFEST)) {
        output.write(content);
      }
      content =
          ManifestJson.encode(new EncryptedManifest(ENCRYPTED_FORMAT, ciphertext.toByteArray()));
    }
    return storage.tryReplaceFile(MANIFEST, content, expectedTag);
  }

  /** Writes a new file and reads it back, so no manifest lists one that was never intact. */
  public ArchiveFile writeFile(String name, ContentWriter writer) throws IOException {
    MeasuredOutput[] measured = new MeasuredOutput[1];
    storage.writeFile(
        name,
        stored -> {
          measured[0] = new MeasuredOutput(stored);
          OutputStream buffered = new BufferedOutputStream(measured[0], BUFFER_BYTES);
          OutputStream output = key == null ? buffered : key.createEncryptingStream(buffered, name);
          // Closing it after a failure would only send more bytes.
          writer.writeTo(output);
          output.close();
        });
    ArchiveFile file =
        new ArchiveFile(name, measured[0].sizeBytes, measured[0].checksum.getValue());
    try {
      verifyFile(file, _ -> {});
    } catch (CommandException failure) {
      throw failure.getExitCode() != ExitCode.CORRUPTION
          ? failure
          : new CommandException(
              ExitCode.CORRUPTION,
              failure.getMessage()
                  + ". The storage has changed a file that was just written; the backup does not need it. Check the storage, and repeat the command",
              failure);
    }
    return file;
  }

  /**
   * Copies the content of {@code file}. If it throws, the output is incomplete or wrong.
   *
   * @param progressListener receives the sizes of the stored pieces
   */
  public void copyFile(ArchiveFile file, OutputStream output, LongConsumer progressListener)
      throws IOException {
    try (VerifyingInput stored = openStoredFile(file, progressListener)) {
      InputStream input = decrypt(stored, file.name());
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, file.sizeBytes() + 1)];
      for (int length; (length = readContent(input, stored, buffer)) > 0; ) {
        output.write(buffer, 0, length);
      }
      stored.verifyRest();
    }
  }

  private int readContent(InputStream input, VerifyingInput stored, byte[] buffer)
      throws IOException {
    try {
      return input.readNBytes(buffer, 0, buffer.length);
    } catch (UncheckedIOException storageFailure) {
      throw storageFailure.getCause();
    } catch (IOException _) {
      stored.verifyRest();
      throw createDamageError(stored.file, "it fails its authentication");
    }
  }

  /** Returns the content of a small file. */
  public byte[] readFile(ArchiveFile file) throws IOException {
    ByteArrayOutputStream content =
        new ByteArrayOutputStream(Math.clamp(file.sizeBytes(), 0, (int) MAX_BUFFERED_BYTES));
    copyFile(file, content, _ -> {});
    return content.toByteArray();
  }

  /** Returns the content of {@code file} only after verifying it, for a parser. */
  public InputStream openVerifiedFile(ArchiveFile file) throws IOException {
    if (file.sizeBytes() <= MAX_BUFFERED_BYTES) {
      return new ByteArrayInputStream(readFile(file));
    }
    verifyFile(file, _ -> {});
    return new BufferedInputStream(
        decrypt(openStoredFile(file, _ -> {}), file.name()), BUFFER_BYTES);
  }

  public void verifyFile(ArchiveFile file, LongConsumer progressListener) throws IOException {
    copyFile(file, OutputStream.nullOutputStream(), progressListener);
  }

  /** Throws unless {@code sizeBytes}, which is null for a missing file, is that of {@code file}. */
  public void checkSize(ArchiveFile file, @Nullable Long sizeBytes) {
    if (sizeBytes == null) {
      throw createMissingError(file);
    }
    if (sizeBytes != file.sizeBytes()) {
      throw createDamageError(
          file, "it has %s bytes; expected %s".formatted(sizeBytes, file.sizeBytes()));
    }
  }

  public CommandException createDamageError(ArchiveFile file, String reason) {
    return new CommandException(
        ExitCode.CORRUPTION, storage.formatLocation(file.name()) + " is damaged: " + reason);
  }

  private CommandException createMissingError(ArchiveFile file) {
    return new CommandException(
        ExitCode.CORRUPTION, storage.formatLocation(file.name()) + " is missing");
  }

  private InputStream decrypt(InputStream input, String name) throws IOException {
    return key == null
        ? input
        : key.createDecryptingStream(new BufferedInputStream(input, CIPHERTEXT_BUFFER_BYTES), name);
  }

  private VerifyingInput openStoredFile(ArchiveFile file, LongConsumer progressListener)
      throws IOException {
    try {
      return new VerifyingInput(file, storage.openFile(file.name()), progressListener);
    } catch (NoSuchFileException _) {
      throw createMissingError(file);
    }
  }

  @Override
  public void close() {
    storage.close();
  }

  private static final class MeasuredOutput extends OutputStream {
    private final OutputStream output;
    private final CRC32C checksum = new CRC32C();
    private long sizeBytes;

    MeasuredOutput(OutputStream output) {
      this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      output.write(bytes, offset, length);
      checksum.update(bytes, offset, length);
      sizeBytes += length;
    }
  }

  /** Its own failures are unchecked, to tell them from those of the decryption. */
  private final class VerifyingInput extends InputStream {
    private final ArchiveFile file;
    private final InputStream input;
    private final LongConsumer progressListener;
    private final CRC32C checksum = new CRC32C();
    private long sizeBytes;

    VerifyingInput(ArchiveFile file, InputStream input, LongConsumer progressListener) {
      this.file = file;
      this.input = input;
      this.progressListener = progressListener;
    }

    @Override
    public int read() {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      int byteCount;
      try {
        byteCount = input.read(bytes, offset, length);
      } catch (NoSuchFileException _) {
        throw createMissingError(file);
      } catch (InterruptedIOException | ClosedByInterruptException interruption) {
        throw new UncheckedIOException(interruption);
      } catch (IOException unreadable) {
        throw createDamageError(file, unreadable.toString());
      }
      if (byteCount > 0) {
        checksum.update(bytes, offset, byteCount);
        sizeBytes += byteCount;
        progressListener.accept(byteCount);
      }
      return byteCount;
    }

    void verifyRest() throws IOException {
      transferTo(OutputStream.nullOutputStream());
      checkSize(file, sizeBytes);
      if (checksum.getValue() != file.crc32c()) {
        throw createDamageError(file, "it fails its checksum");
      }
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
