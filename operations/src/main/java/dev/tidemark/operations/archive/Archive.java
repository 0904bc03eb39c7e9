package dev.tidemark.operations.archive;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.node.DirectoryLock;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Optional;
import java.util.Spliterators;
import java.util.function.Consumer;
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
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * The directory of an export or a backup: {@code manifest.json} and the files that it lists with
 * their checksums. A file is durable before the manifest names it, so an interruption loses only
 * the work in progress. Record files are CBOR sequences (RFC 8742). Thread-safe.
 */
public final class Archive implements AutoCloseable {
  private static final String MANIFEST = "manifest.json";
  private static final JsonSetter.Value REJECT_NULLS =
      JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL);
  private static final CBORMapper CBOR =
      CBORMapper.builder()
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> REJECT_NULLS)
          .build();
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> REJECT_NULLS)
          .build();

  private final Path directory;
  private final @Nullable DirectoryLock lock;

  private Archive(Path directory, @Nullable DirectoryLock lock) {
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
        if (entries.anyMatch(entry -> !entry.endsWith(MANIFEST + DurableFiles.TEMPORARY_SUFFIX))) {
          throw new CommandException(
              ExitCode.IN_USE, directory + " is not empty and has no " + MANIFEST);
        }
      }
    }
    PrivateFiles.createDirectory(directory);
    return new Archive(directory, DirectoryLock.acquire(directory));
  }

  public Path resolve(String name) {
    return directory.resolve(name);
  }

  public boolean hasManifest() {
    return Files.exists(resolve(MANIFEST));
  }

  /** Reads the manifest, whose {@code format} field must be {@code expectedFormat}. */
  public <M> M readManifest(Class<M> type, String expectedFormat) throws IOException {
    try {
      JsonNode manifest = JSON.readTree(Files.readAllBytes(resolve(MANIFEST)));
      String format = manifest.path("format").asString("");
      if (!format.equals(expectedFormat)) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s has the format '%s'; expected '%s'".formatted(directory, format, expectedFormat));
      }
      return JSON.treeToValue(manifest, type);
    } catch (JacksonException invalid) {
      throw createDamageError(MANIFEST, invalid.getOriginalMessage());
    }
  }

  public void writeManifest(Object manifest) throws IOException {
    DurableFiles.replaceFile(resolve(MANIFEST), JSON.writeValueAsBytes(manifest));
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

  public void verify(ArchiveFile file) throws IOException {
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
