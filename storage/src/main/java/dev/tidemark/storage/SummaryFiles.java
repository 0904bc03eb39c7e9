package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Stores each summary in a {@link SummaryFile} whose name holds its range. */
final class SummaryFiles implements SummaryStorage {
  private static final String SUFFIX = ".summary";

  private final Disk disk;
  private final Path directory;
  private final Map<SummaryRange, List<StoredPart>> scannedParts = new ConcurrentHashMap<>();

  SummaryFiles(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  @Override
  public List<SummaryRange> listRanges() {
    try {
      return StoreFiles.listNames(disk, directory, SUFFIX).stream()
          .map(SummaryFiles::parseName)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void writeParts(SummaryRange range, List<byte[]> parts) {
    try {
      new SummaryFile(disk, getPath(range), range).writeParts(parts);
      scannedParts.remove(range);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable List<StoredPart> listParts(SummaryRange range) {
    return scannedParts.computeIfAbsent(
        range, _ -> new SummaryFile(disk, getPath(range), range).scanParts());
  }

  @Override
  public void deleteRange(SummaryRange range) {
    try {
      disk.deleteFile(getPath(range));
      scannedParts.remove(range);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void exportTo(Path targetDirectory) throws IOException {
    for (SummaryRange range : listRanges()) {
      StoreFiles.linkFile(disk, getPath(range), targetDirectory);
    }
  }

  private Path getPath(SummaryRange range) {
    return directory.resolve(
        String.format(
            Locale.ROOT,
            "%x-%016x-%016x-%x%s",
            range.tier(),
            range.afterTid(),
            range.lastTid(),
            range.recordBytes(),
            SUFFIX));
  }

  private static SummaryRange parseName(String name) {
    long[] fields =
        Arrays.stream(name.replace(SUFFIX, "").split("-", -1))
            .mapToLong(field -> Long.parseLong(field, 16))
            .toArray();
    return new SummaryRange((int) fields[0], fields[1], fields[2], fields[3]);
  }
}
