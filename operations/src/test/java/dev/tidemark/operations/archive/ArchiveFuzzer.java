package dev.tidemark.operations.archive;

import com.github.luben.zstd.Zstd;
import dev.tidemark.base.Invariant;
import dev.tidemark.operations.backup.BackupSeeds;
import dev.tidemark.operations.backup.StoredCommit;
import dev.tidemark.operations.transfer.ExportManifest;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.server.command.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A Jazzer target for the readers of backups and imports. The first byte selects a manifest or a
 * record file, and the rest is its content. Record files get a matching checksum, so that the input
 * reaches the parser. The only permitted failure is a {@link CommandException}.
 */
public final class ArchiveFuzzer {
  private static final String MANIFEST = "manifest.json";
  private static final String RECORDS = "records.cbor";
  private static final String COMPRESSED_RECORDS = "records.cbor.zst";

  /** The file of each kind of input. */
  private static final List<String> FILE_NAMES =
      List.of(
          MANIFEST, MANIFEST, RECORDS, RECORDS, RECORDS, COMPRESSED_RECORDS, COMPRESSED_RECORDS);

  /** This kind's input is compressed first, so that its mutations reach the parser of commits. */
  private static final int PLAIN_INCREMENT_KIND = 6;

  private static final Path DIRECTORY = createDirectory();

  private ArchiveFuzzer() {}

  /** Writes the seed corpus into the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    List<byte[]> seeds = createSeeds();
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(Path.of(arguments[0], "seed-" + index), seeds.get(index));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (input.length > 0) {
      isAccepted(input);
    }
  }

  static boolean isAccepted(byte[] input) throws IOException {
    int kind = Math.floorMod(input[0], FILE_NAMES.size());
    byte[] content = Arrays.copyOfRange(input, 1, input.length);
    Files.write(
        DIRECTORY.resolve(FILE_NAMES.get(kind)),
        kind == PLAIN_INCREMENT_KIND ? Zstd.compress(content) : content);
    try (Archive archive = Archive.openForReading(DIRECTORY)) {
      switch (kind) {
        case 0 -> BackupSeeds.readManifest(DIRECTORY);
        case 1 ->
            ExportManifest.readFrom(archive)
                .parts()
                .forEach(part -> Objects.requireNonNull(part.file()));
        case 2 ->
            archive.forEachRecord(
                archive.describe(RECORDS),
                StoredCommit.Version3Commit.class,
                commit -> commit.objects().forEach(ArchiveFuzzer::useObject));
        case 3 ->
            archive.forEachRecord(
                archive.describe(RECORDS), ArchivedObject.class, ArchiveFuzzer::useObject);
        case 4 -> BackupSeeds.readPage(DIRECTORY, archive.describe(RECORDS));
        default -> BackupSeeds.readIncrement(DIRECTORY, archive.describe(COMPRESSED_RECORDS));
      }
      return true;
    } catch (CommandException _) {
      return false;
    }
  }

  static List<byte[]> createSeeds() throws IOException {
    ArchivedObject object = new ArchivedObject(7, new byte[] {1, 2, 3}, new long[] {8, 9}, true);
    ArchiveFile file = new ArchiveFile(RECORDS, 10, 11);
    HistoryPosition position = new HistoryPosition(new UUID(1, 2), new UUID(3, 4), 5);
    List<byte[]> seeds = new ArrayList<>();
    try (Archive archive = Archive.openForWriting(DIRECTORY)) {
      archive.writeManifest(BackupSeeds.createOldManifest(position, file));
      seeds.add(readSeed(0, MANIFEST));
      archive.writeManifest(
          new ExportManifest(
              ExportManifest.FORMAT,
              position,
              10,
              List.of(new ExportManifest.Part(5, 10, 1, file, 0, 0))));
      seeds.add(readSeed(1, MANIFEST));
      // Version 1 has no checksum, so its mutations reach the fields' validation.
      for (byte[] seed : List.copyOf(seeds)) {
        seeds.add(
            new String(seed, StandardCharsets.UTF_8)
                .replaceFirst("/\\d+\"", "/1\"")
                .replaceFirst(",\\s*\"crc32c\" : \\d+\\s*}$", "}")
                .getBytes(StandardCharsets.UTF_8));
      }
      archive.writeRecords(
          RECORDS,
          sink -> sink.accept(new StoredCommit.Version3Commit(5, List.of(object), new byte[0])));
      seeds.add(readSeed(2, RECORDS));
      archive.writeRecords(RECORDS, sink -> List.of(object, object).forEach(sink));
      seeds.add(readSeed(3, RECORDS));
      archive.writeManifest(BackupSeeds.createManifest(position, file));
      seeds.add(readSeed(0, MANIFEST));
      archive.writeRecords(
          RECORDS, sink -> sink.accept(BackupSeeds.createPageItem(position, file)));
      seeds.add(readSeed(4, RECORDS));
      archive.writeRecords(RECORDS, sink -> sink.accept(BackupSeeds.createCommit()));
      seeds.add(readSeed(PLAIN_INCREMENT_KIND, RECORDS));
      Files.write(
          DIRECTORY.resolve(COMPRESSED_RECORDS),
          Zstd.compress(Files.readAllBytes(DIRECTORY.resolve(RECORDS))));
      seeds.add(readSeed(5, COMPRESSED_RECORDS));
    }
    return seeds;
  }

  private static void useObject(ArchivedObject object) {
    Invariant.check(object.getSizeBytes() >= 0, "a size is not negative");
  }

  private static byte[] readSeed(int kind, String name) throws IOException {
    byte[] content = Files.readAllBytes(DIRECTORY.resolve(name));
    return ByteBuffer.allocate(1 + content.length).put((byte) kind).put(content).array();
  }

  private static Path createDirectory() {
    try {
      Path directory = Files.createTempDirectory("tidemark-fuzz-");
      Files.createFile(directory.resolve(MANIFEST));
      Stream.concat(Stream.of(directory), FILE_NAMES.stream().map(directory::resolve))
          .forEach(path -> path.toFile().deleteOnExit());
      return directory;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
