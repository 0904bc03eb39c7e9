package dev.tidemark.operations.backup;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A backup's append-only file of the times at which it saw each TID. A TID is a primary's clock
 * reading, so only these can reveal that the clock was wrong. Each record is big-endian:
 *
 * <pre>
 * tid:8 earliestMicros:8 latestMicros:8 confirmed:1 crc32c:4
 * </pre>
 */
final class ClockReadings {
  static final String FILE_NAME = "clock-readings";
  private static final int CONTENT_BYTES = 25;
  private static final int RECORD_BYTES = CONTENT_BYTES + Integer.BYTES;

  /**
   * By the backup's clock, the commits through {@code tid} were saved before {@code latestMicros},
   * and all later ones after {@code earliestMicros}, which is 0 if it is unknown.
   *
   * @param confirmed whether a server's clock agreed with the backup's
   */
  record Reading(long tid, long earliestMicros, long latestMicros, boolean confirmed) {}

  private final Path file;

  ClockReadings(Path file) {
    this.file = file;
  }

  /** Replaces a torn tail with the readings that {@code source} returns for the last intact TID. */
  void appendReadings(LongFunction<List<Reading>> source) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long endOffset = channel.size() / RECORD_BYTES * RECORD_BYTES;
      Reading last = null;
      while (endOffset > 0 && last == null) {
        ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
        DurableFiles.readFully(channel, record, endOffset - RECORD_BYTES);
        last = decodeReading(record.array());
        endOffset -= last == null ? RECORD_BYTES : 0;
      }
      List<Reading> readings = source.apply(last == null ? 0 : last.tid());
      ByteBuffer records = ByteBuffer.allocate(readings.size() * RECORD_BYTES);
      readings.forEach(reading -> records.put(encodeReading(reading)));
      DurableFiles.writeFully(channel.truncate(endOffset), records.flip(), endOffset);
      channel.force(true);
    }
  }

  /** Passes on the readings, oldest first. A backup of the first release has none. */
  void forEachReading(Consumer<Reading> action) throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      boolean torn = false;
      byte[] record = new byte[RECORD_BYTES];
      while (input.readNBytes(record, 0, RECORD_BYTES) == RECORD_BYTES) {
        Reading reading = decodeReading(record);
        if (reading == null) {
          torn = true;
        } else if (torn) {
          throw new CommandException(
              ExitCode.CORRUPTION, file + " is damaged; give --to a TID instead of a time");
        } else {
          action.accept(reading);
        }
      }
    }
  }

  private static byte[] encodeReading(Reading reading) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
    record.putLong(reading.tid()).putLong(reading.earliestMicros()).putLong(reading.latestMicros());
    record.put((byte) (reading.confirmed() ? 1 : 0));
    return record.putInt(computeChecksum(record.array())).array();
  }

  private static @Nullable Reading decodeReading(byte[] bytes) {
    ByteBuffer record = ByteBuffer.wrap(bytes);
    return record.getInt(CONTENT_BYTES) == computeChecksum(bytes)
        ? new Reading(record.getLong(), record.getLong(), record.getLong(), record.get() != 0)
        : null;
  }

  private static int computeChecksum(byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record, 0, CONTENT_BYTES);
    return (int) checksum.getValue();
  }
}
