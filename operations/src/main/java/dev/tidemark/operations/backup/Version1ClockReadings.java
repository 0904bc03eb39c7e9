package dev.tidemark.operations.backup;

import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;

/**
 * Reads the file in which a version 1 backup noted when it saw each TID. Its commits have no time
 * but their TID, so only this file can reveal that a primary's clock was wrong.
 *
 * <pre>
 * reading: tid:8  earliestMicros:8  latestMicros:8  confirmed:1  crc32c:4
 * </pre>
 *
 * By the backup's clock, {@code tid} was the last TID at {@code latestMicros}, or at most the
 * servers' downtime earlier.
 */
final class Version1ClockReadings {
  private static final String FILE_NAME = "clock-readings";
  private static final int LATEST_MICROS_OFFSET = 16;
  private static final int CHECKSUM_OFFSET = 25;
  private static final int READING_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  private Version1ClockReadings() {}

  /** Returns whether the file shows that the TIDs near {@code targetMicros} are no times. */
  static boolean hasDisagreement(BackupStorage storage, long targetMicros) throws IOException {
    try (InputStream input = new BufferedInputStream(storage.openFile(FILE_NAME))) {
      ByteBuffer reading = ByteBuffer.allocate(READING_BYTES);
      boolean torn = false;
      long previousTid = 0;
      long previousMicros = 0;
      while (input.readNBytes(reading.array(), 0, READING_BYTES) == READING_BYTES) {
        if (!isIntact(reading)) {
          torn = true;
          continue;
        }
        if (torn) {
          throw new CommandException(
              ExitCode.CORRUPTION,
              storage.formatLocation(FILE_NAME) + " is damaged; give --to a TID instead of a time");
        }
        long tid = reading.getLong(0);
        long micros = reading.getLong(LATEST_MICROS_OFFSET);
        boolean ahead =
            tid > micros + TimeTarget.TOLERANCE_MICROS
                && previousTid <= targetMicros
                && targetMicros < tid;
        // Commits that followed the previous reading have TIDs from well before it.
        boolean behind =
            previousTid < tid
                && tid <= targetMicros
                && targetMicros < previousMicros - TimeTarget.TOLERANCE_MICROS;
        if (ahead || behind) {
          return true;
        }
        previousTid = tid;
        previousMicros = micros;
      }
      return false;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static boolean isIntact(ByteBuffer reading) {
    CRC32C checksum = new CRC32C();
    checksum.update(reading.slice(0, CHECKSUM_OFFSET));
    return reading.getInt(CHECKSUM_OFFSET) == (int) checksum.getValue();
  }
}
