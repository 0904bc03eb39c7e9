package dev.tidemark.agent;

import dev.tidemark.protocol.ZodbRecords;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What ZODB's {@code load} returns. It equals the result of {@code decode_record} in the Python
 * package, which takes a worker as long as the rest of a load from the {@link RecordTable}.
 */
record ZodbRecord(ByteBuffer data, long serial) {
  private static final long MICROS_PER_MINUTE = TimeUnit.MINUTES.toMicros(1);
  private static final long MINUTES_PER_DAY = TimeUnit.DAYS.toMinutes(1);
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** Returns null if {@code storedBytes} may end inside a header. */
  static @Nullable ZodbRecord decode(byte[] storedBytes, long startTid) {
    ByteBuffer stored = ByteBuffer.wrap(storedBytes);
    long commitSerial = computeSerial(startTid);
    if (!ZodbRecords.hasHeader(stored)) {
      return storedBytes.length < HEADER_BYTES ? null : new ZodbRecord(stored, commitSerial);
    }
    int blobFieldBytes = ZodbRecords.isBlob(stored) ? Long.BYTES : 0;
    int length = storedBytes.length - HEADER_BYTES - 2 * blobFieldBytes;
    if (length < 0) {
      return null;
    }
    long keptSerial = stored.getLong(Integer.BYTES + blobFieldBytes);
    return new ZodbRecord(
        stored.slice(HEADER_BYTES + blobFieldBytes, length),
        Long.compareUnsigned(keptSerial, commitSerial) < 0 ? keptSerial : commitSerial);
  }

  /** A serial has the minute, counted in 31-day months from 1900, and a 32-bit fraction of it. */
  private static long computeSerial(long tid) {
    long minutes = tid / MICROS_PER_MINUTE;
    LocalDate date = LocalDate.ofEpochDay(minutes / MINUTES_PER_DAY);
    long months = (date.getYear() - 1900L) * 12 + date.getMonthValue() - 1;
    long days = months * 31 + date.getDayOfMonth() - 1;
    long fraction = Math.ceilDiv((tid % MICROS_PER_MINUTE) << 32, MICROS_PER_MINUTE);
    return ((days * MINUTES_PER_DAY + minutes % MINUTES_PER_DAY) << 32) | fraction;
  }
}
