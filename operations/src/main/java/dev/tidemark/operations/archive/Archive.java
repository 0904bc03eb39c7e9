package dev.tidemark.operations.archive;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of an export: {@code manifest.json} and the files that it lists with their
 * checksums. A file is durable before the manifest names it, so an interruption loses only the work
 * in progress. Record files are CBOR sequences (RFC 8742). Thread-safe.
 */
public final class Archive implements AutoCloseable {
  /** The directory that a new ext4 file system has in its root. */
  public static final String LOST_AND_FOUND = "lost+found";

  private static final String MANIFEST = "manifest.json";
  private static final Set<String> IGNORED_NAMES =
      Set.of(LOST_AND_FOUND, ArchiveLock.FILE_NAME, MANIFEST + DurableFiles.TEMPORARY_SUFFIX);
  private static final int VERIFY_CONCURRENCY = 4;

  private final Path directory;
  private final @Nullable ArchiveLock lock;

  private Archive(Path directory, @Nullable ArchiveLock lock) {
    this.directory = directory;
    this.lock = lock;
  }

  /** Opens an existing archive. It takes no lock, since listed files never change. */
  public static Archive openForReading(Path directory) {
    Archive archive = new Archive(directory, null);
    if (!archive.hasManifest()) {
      throw new CommandException(ExitCode.USAGE, directory + " has no " + MANIFEST);
    }
    return archive;
  }

  /** Locks an existing archive, or creates one in a missing or empty directory. */
  public static Archive openForWriting(Path directory) throws IOException {
    return new Archive(directory, lockDirectory(directory));
  }

  /** Locks {@code directory}, which must be missing or empty unless it has a manifest. */
  public static ArchiveLock lockDirectory(Path directory) throws IOException {
    if (Files.exists(directory) && !Files.exists(directory.resolve(MANIFEST))) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.anyMatch(entry -> !IGNORED_NAMES.contains(entry.getFileName().toString()))) {
          throw new CommandException(
              ExitCode.IN_USE, directory + " is not empty and has no " + MANIFEST);
        }
      }
    }
    PrivateFiles.createDirectory(directory);
    return ArchiveLock.acquireLock(directory);
  }

  public Path resolve(String name) {
    return directory.resolve(name);
  }

  public boolean hasManifest() {
    return Files.exists(resolve(MANIFEST));
  }

  public ManifestJson readManifest() throws IOException {
    return new ManifestJson(Files.readAllBytes(resolve(MANIFEST)), resolve(MANIFEST).toString());
  }

  public void writeManifest(Object manifest) throws IOException {
    DurableFiles.replaceFile(resolve(MANIFEST), ManifestJson.encode(manifest));
  }

  /** Durably writes the records that {@code producer} passes to its argument. */
  public <R> ArchiveFile writeRecords(String name, Consumer<Consumer<R>> producer)
      throws IOException {
    CRC32C crc = new CRC32C();
    DurableFiles.replaceFile(
        resolve(name),
        channel -> {
          OutputStream out =
              new BufferedOutputStream(
                  new CheckedOutputStream(Channels.newOutputStream(channel), crc), 1 << 20);
          CborRecords.writeRecords(out, producer);
          out.flush();
        });
    return new ArchiveFile(name, Files.size(resolve(name)), crc.getValue());
  }

  /** Checks a file's checksum, then passes its records to {@code consumer}. */
  public <R> void readRecords(ArchiveFile file, Class<R> type, Consumer<Iterator<R>> consumer)
      throws IOException {
    verify(file);
    try (InputStream input = Files.newInputStream(resolve(file.name()))) {
      CborRecords.readRecords(
          input, type, consumer, reason -> createDamageError(file.name(), reason));
    }
  }

  /** Like {@link #readRecords}, one record at a time. */
  public <R> void forEachRecord(ArchiveFile file, Class<R> type, Consumer<R> action) {
    try {
      readRecords(file, type, records -> records.forEachRemaining(action));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public ArchiveFile describe(String name) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(resolve(name)), crc)) {
      return new ArchiveFile(name, in.transferTo(OutputStream.nullOutputStream()), crc.getValue());
    }
  }

  /** Checks that {@code file} exists with its listed size, without reading it. */
  public void checkSize(ArchiveFile file) throws IOException {
    try {
      long sizeBytes = Files.size(resolve(file.name()));
      if (sizeBytes != file.sizeBytes()) {
        throw createDamageError(
            file.name(), "it has %s bytes; expected %s".formatted(sizeBytes, file.sizeBytes()));
      }
    } catch (NoSuchFileException _) {
      throw new CommandException(ExitCode.CORRUPTION, resolve(file.name()) + " is missing");
    }
  }

  /** Checks the checksums of {@code files}, and reports the progress. */
  public void verifyFiles(List<ArchiveFile> files) {
    Progress progress =
        new Progress("Verifying", files.stream().mapToLong(ArchiveFile::sizeBytes).sum());
    Parallel.map(
            files.stream(),
            VERIFY_CONCURRENCY,
            file -> {
              verify(file);
              return file.sizeBytes();
            })
        .forEach(progress::advance);
  }

  public void verify(ArchiveFile file) throws IOException {
    checkSize(file);
    if (!describe(file.name()).equals(file)) {
      throw createDamageError(file.name(), "it fails its checksum");
    }
  }

  private CommandException createDamageError(String name, String reason) {
    return new CommandException(ExitCode.CORRUPTION, resolve(name) + " is damaged: " + reason);
  }

  @Override
  public void close() {
    if (lock != null) {
      lock.close();
    }
  }
}
