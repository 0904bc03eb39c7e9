package dev.tidemark.storage;

import dev.tidemark.protocol.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each summary in a {@link ChecksummedFiles checksummed file} whose name holds its range.
 *
 * <pre>
 * afterTid:8  lastTid:8  (partLength:4  part) ...
 * </pre>
 */
record SummaryFiles(Path directory) implements SummaryStorage {
  private static final Logger logger = LoggerFactory.getLogger(SummaryFiles.class);
  private static final String SUFFIX = ".summary";
  private static final int FORMAT = 1;

  @Override
  public List<SummaryRange> listRanges() {
    try {
      return StoreFiles.listNames(directory, SUFFIX).stream().map(SummaryFiles::parseName).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void writeParts(SummaryRange range, List<byte[]> parts) {
    int partBytes = parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum();
    ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES + partBytes);
    content.putLong(range.afterTid()).putLong(range.lastTid());
    parts.forEach(part -> content.putInt(part.length).put(part));
    try {
      ChecksummedFiles.writeFile(getPath(range), FORMAT, content.flip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable List<byte[]> readParts(SummaryRange range) {
    try {
      ByteBuffer content = ChecksummedFiles.readFile(getPath(range), FORMAT);
      if (content.getLong() != range.afterTid() || content.getLong() != range.lastTid()) {
        throw new DamagedRecordException("File " + getPath(range) + " holds another range");
      }
      List<byte[]> parts = new ArrayList<>();
      while (content.hasRemaining()) {
        byte[] part = new byte[content.getInt()];
        content.get(part);
        parts.add(part);
      }
      return parts;
    } catch (NoSuchFileException _) {
      return null;
    } catch (DamagedRecordException e) {
      logger.warn("{}; discarding summaries up to TID {}", e.getMessage(), range.lastTid());
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void deleteRange(SummaryRange range) {
    try {
      Disk.SYSTEM.deleteFile(getPath(range));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void exportTo(Path targetDirectory) throws IOException {
    for (SummaryRange range : listRanges()) {
      StoreFiles.linkFile(getPath(range), targetDirectory);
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
