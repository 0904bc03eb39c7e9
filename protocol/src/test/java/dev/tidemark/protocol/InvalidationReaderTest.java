package dev.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class InvalidationReaderTest {
  @Test
  void readsDeltasOfEveryLengthAtAnyPosition() {
    UUID epochId = new UUID(-1, 2);
    for (int bitIndex = 0; bitIndex < Long.SIZE - 1; bitIndex++) {
      long oid = 1L << bitIndex;
      byte[] first = InvalidationRecords.encodeCommit(5, new long[] {oid, oid + 1});
      byte[] epochStart = InvalidationRecords.encodeEpochStart(6, epochId);
      byte[] last = InvalidationRecords.encodeCommit(7, new long[] {oid});
      ByteBuffer records = ByteBuffer.allocate(first.length + epochStart.length + last.length);

      assertThat(readValues(records.put(first).put(epochStart).put(last).array()))
          .containsExactly(5L, oid, oid + 1, 6L, epochId, 7L, oid);
    }
  }

  @Test
  void refusesEveryTruncatedRecord() {
    for (byte[] record :
        List.of(
            InvalidationRecords.encodeCommit(5, new long[] {1, 300, Limits.MAX_OID}),
            InvalidationRecords.encodeEpochStart(6, new UUID(0, 0)))) {
      for (int length = 1; length < record.length; length++) {
        byte[] truncated = Arrays.copyOf(record, length);
        assertThatThrownBy(() -> readValues(truncated))
            .isInstanceOf(BufferUnderflowException.class);
      }
    }
  }

  private static List<Object> readValues(byte[] records) {
    List<Object> values = new ArrayList<>();
    InvalidationReader reader = new InvalidationReader(records);
    while (reader.advanceToRecord()) {
      values.add(reader.getTid());
      if (reader.getStartedEpochId() != null) {
        values.add(reader.getStartedEpochId());
      }
      while (reader.hasOid()) {
        values.add(reader.readOid());
      }
    }
    return values;
  }
}
