package dev.tidemark.testkit.checker;

import dev.tidemark.testkit.checker.HistoryEvent.Attempt;
import dev.tidemark.testkit.checker.HistoryEvent.Disconnection;
import dev.tidemark.testkit.checker.HistoryEvent.NotSaved;
import dev.tidemark.testkit.checker.HistoryEvent.Saved;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The encoding of events. A read takes 13 bytes: a 40-bit OID and a write ID.
 *
 * <pre>
 * event: byteCount:4  type:1  the record's components in order
 * oids:  count:4  oid:5 ...
 * </pre>
 */
final class HistoryCodec {
  private static final byte ATTEMPT = 1;
  private static final byte SAVED = 2;
  private static final byte NOT_SAVED = 3;
  private static final byte DISCONNECTION = 4;
  private static final byte ANOMALY = 5;
  private static final int OID_BYTES = 5;
  private static final int MAX_FIXED_BYTES = 80;
  private static final long[] NO_OIDS = {};

  private HistoryCodec() {}

  static int getMaxByteCount(HistoryEvent event) {
    return MAX_FIXED_BYTES
        + switch (event) {
          case Attempt attempt ->
              (OID_BYTES + Long.BYTES) * attempt.readOids().length
                  + OID_BYTES * (attempt.writtenOids().length + attempt.deletedOids().length);
          case HistoryEvent.Anomaly anomaly -> 3 * anomaly.violation().description().length();
          case Saved _, NotSaved _, Disconnection _ -> 0;
        };
  }

  @SuppressWarnings("EnumOrdinal")
  static void encode(HistoryEvent event, ByteBuffer buffer) {
    int start = buffer.position();
    buffer.putInt(0);
    switch (event) {
      case Attempt attempt -> {
        buffer.put(ATTEMPT).put((byte) attempt.freshness().ordinal());
        buffer.putLong(attempt.beginNanos()).putLong(attempt.receivedTid());
        buffer.putLong(attempt.snapshotTid());
        buffer.putLong(attempt.lastReadNanos()).putLong(attempt.endNanos());
        encodeOids(attempt.readOids(), buffer);
        for (long writeId : attempt.readWriteIds()) {
          buffer.putLong(writeId);
        }
        buffer.putLong(attempt.writeId());
        encodeOids(attempt.writtenOids(), buffer);
        encodeOids(attempt.deletedOids(), buffer);
      }
      case Saved(long writeId, long tid, long nanos) ->
          buffer.put(SAVED).putLong(writeId).putLong(tid).putLong(nanos);
      case NotSaved(long writeId) -> buffer.put(NOT_SAVED).putLong(writeId);
      case Disconnection(long startNanos, long endNanos) ->
          buffer.put(DISCONNECTION).putLong(startNanos).putLong(endNanos);
      case HistoryEvent.Anomaly(Violation violation) ->
          buffer
              .put(ANOMALY)
              .put((byte) violation.kind().ordinal())
              .put(violation.description().getBytes(StandardCharsets.UTF_8));
    }
    buffer.putInt(start, buffer.position() - start - Integer.BYTES);
  }

  /** Decodes a buffer that holds exactly one event, without its byte count. */
  @SuppressWarnings("EnumOrdinal")
  static HistoryEvent decode(ByteBuffer buffer) {
    byte type = buffer.get();
    return switch (type) {
      case ATTEMPT -> decodeAttempt(HistoryEvent.Freshness.values()[buffer.get()], buffer);
      case SAVED -> new Saved(buffer.getLong(), buffer.getLong(), buffer.getLong());
      case NOT_SAVED -> new NotSaved(buffer.getLong());
      case DISCONNECTION -> new Disconnection(buffer.getLong(), buffer.getLong());
      case ANOMALY ->
          new HistoryEvent.Anomaly(
              new Violation(
                  Violation.Kind.values()[buffer.get()],
                  StandardCharsets.UTF_8.decode(buffer).toString()));
      default -> throw new IllegalArgumentException("Unknown history event type " + type);
    };
  }

  private static Attempt decodeAttempt(HistoryEvent.Freshness freshness, ByteBuffer buffer) {
    long beginNanos = buffer.getLong();
    long receivedTid = buffer.getLong();
    long snapshotTid = buffer.getLong();
    long lastReadNanos = buffer.getLong();
    long endNanos = buffer.getLong();
    long[] readOids = decodeOids(buffer);
    long[] readWriteIds = new long[readOids.length];
    Arrays.setAll(readWriteIds, _ -> buffer.getLong());
    return new Attempt(
        freshness,
        beginNanos,
        receivedTid,
        snapshotTid,
        lastReadNanos,
        endNanos,
        readOids,
        readWriteIds,
        buffer.getLong(),
        decodeOids(buffer),
        decodeOids(buffer));
  }

  private static void encodeOids(long[] oids, ByteBuffer buffer) {
    buffer.putInt(oids.length);
    for (long oid : oids) {
      buffer.put((byte) (oid >>> Integer.SIZE)).putInt((int) oid);
    }
  }

  private static long[] decodeOids(ByteBuffer buffer) {
    int count = buffer.getInt();
    long[] oids = count == 0 ? NO_OIDS : new long[count];
    for (int index = 0; index < count; index++) {
      oids[index] =
          Byte.toUnsignedLong(buffer.get()) << Integer.SIZE
              | Integer.toUnsignedLong(buffer.getInt());
    }
    return oids;
  }
}
