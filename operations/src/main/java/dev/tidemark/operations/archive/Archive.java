package dev.tidemark.operations.archive;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
import java.util.Optional;
import java.util.Set;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * The directory of an export or a backup: {@code manifest.json} and the files that it lists with
 * their checksums. A file is durable before the manifest names it, so an interruption loses only
 * the work in progress. The manifest's own checksum covers the compact JSON of its other fields.
 * Record files are CBOR sequences (RFC 8742). Thread-safe.
 */
public final class Archive implements AutoCloseable {
  /** The directory that a new ext4 file system has in its root. */
  public static final String LOST_AND_FOUND = "lost+found";

  private static final String MANIFEST = "manifest.json";
  private static final Set<String> IGNORED_NAMES =
      Set.of(LOST_AND_FOUND, ArchiveLock.FILE_NAME, MANIFEST + DurableFiles.TEMPORARY_SUFFIX);
  private static final String CHECKSUM_FIELD = "crc32c";
  private static final int VERIFY_CONCURRENCY = 4;
  private static final JsonSetter.Value REJECT_NULLS =
      JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL);
  private static final CBORMapper CBOR =
      CBORMapper.builder()
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .changeDefaultNullHandling(_ -> REJECT_NULLS)
          .build();
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> REJECT_NULLS)
          .build();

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
    if (Files.exists(directory) && !Files.exists(directory.resolve(MANIFEST))) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.anyMatch(entry -> !IGNORED_NAMES.contains(entry.getFileName().toString()))) {
          throw new CommandException(
              ExitCode.IN_USE, directory + " is not empty and has no " + MANIFEST);
        }
      }
    }
    PrivateFiles.createDirectory(directory);
    return new Archive(directory, ArchiveLock.acquireLock(directory));
  }

  public Path resolve(String name) {
    return directory.resolve(name);
  }

  public boolean hasManifest() {
    return Files.exists(resolve(MANIFEST));
  }

  /**
   * Reads a manifest of {@code currentFormat}, or of an earlier version. Version 1 has no checksum.
   *
   * @param migration adds the current fields that a manifest of an earlier version lacks
   */
  public <M> M readManifest(Class<M> type, String currentFormat, Consumer<ObjectNode> migration)
      throws IOException {
    try {
      if (!(JSON.readTree(Files.readAllBytes(resolve(MANIFEST))) instanceof ObjectNode manifest)) {
        throw createDamageError(MANIFEST, "it is not a JSON object");
      }
      JsonNode checksum = manifest.remove(CHECKSUM_FIELD);
      String format = manifest.path("format").asString("");
      int versionIndex = currentFormat.indexOf('/') + 1;
      List<String> knownFormats =
          IntStream.rangeClosed(1, Integer.parseInt(currentFormat.substring(versionIndex)))
              .mapToObj(version -> currentFormat.substring(0, versionIndex) + version)
              .toList();
      if (checksum == null
          ? knownFormats.indexOf(format) > 0
          : checksum.asLong(-1) != computeChecksum(manifest)) {
        throw createDamageError(MANIFEST, "it fails its checksum");
      }
      if (!knownFormats.contains(format)) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s has the format '%s'; expected '%s'".formatted(directory, format, currentFormat));
      }
      if (!format.equals(currentFormat)) {
        migration.accept(manifest);
      }
      return JSON.treeToValue(manifest.put("format", currentFormat), type);
    } catch (JacksonException invalid) {
      throw createDamageError(MANIFEST, invalid.getOriginalMessage());
    }
  }

  public void writeManifest(Object manifest) throws IOException {
    ObjectNode fields = JSON.valueToTree(manifest);
    fields.put(CHECKSUM_FIELD, computeChecksum(fields));
    DurableFiles.replaceFile(resolve(MANIFEST), JSON.writeValueAsBytes(fields));
  }

  private static long computeChecksum(ObjectNode fields) {
    CRC32C crc = new CRC32C();
    crc.update(JSON.writer().without(SerializationFeature.INDENT_OUTPUT).writeValueAsBytes(fields));
    return crc.getValue();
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
          try (SequenceWriter writer = CBOR.writer().writeValues(out)) {
            producer.accept(writer::write);
          }
          out.flush();
        });
    return new ArchiveFile(name, Files.size(resolve(name)), crc.getValue());
  }

  /** Checks a file's checksum, then passes its records to {@code consumer}. */
  public <R> void readRecords(ArchiveFile file, Class<R> type, Consumer<Iterator<R>> consumer)
      throws IOException {
    verify(file);
    try (MappingIterator<R> records = CBOR.readerFor(type).readValues(resolve(file.name()))) {
      consumer.accept(
          StreamSupport.stream(Spliterators.spliteratorUnknownSize(records, 0), false)
              .map(
                  record ->
                      Optional.ofNullable(record)
                          .orElseThrow(() -> createDamageError(file.name(), "a record is null")))
              .iterator());
    } catch (JacksonException invalid) {
      throw createDamageError(file.name(), invalid.getOriginalMessage());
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
