package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SegmentCheckerTest {
  private final byte[] records = createRecords();

  @Test
  void acceptsRecordsInPiecesOfAnySizeAndIgnoresTheBytesAfterThem() {
    byte[] reusedFile = Arrays.copyOf(records, records.length + 100);
    for (int pieceBytes = 1; pieceBytes <= reusedFile.length; pieceBytes++) {
      assertThat(isIntact(reusedFile, pieceBytes)).as("pieces of %s", pieceBytes).isTrue();
    }
  }

  @Test
  void findsEveryChangedByteAndEveryTruncation() {
    for (int index = 0; index < records.length; index++) {
      byte[] damaged = records.clone();
      damaged[index] ^= 1;
      assertThat(isIntact(damaged, 50)).as("byte %s", index).isFalse();
      assertThat(isIntact(Arrays.copyOf(records, index), 50)).isFalse();
    }
  }

  @Test
  void reportsTheHighestTidWithALostPredecessor() throws IOException {
    long address = RecordAddress.encodeAddress(1, 0, RecordHeader.MIN_BYTES);
    SegmentChecker checker = new SegmentChecker(4 * RecordHeader.MIN_BYTES);
    OutputStream output = checker.wrapOutput(OutputStream.nullOutputStream());

    output.write(encodeDelete(8, RecordAddress.NONE));
    output.write(encodeDelete(9, address));
    assertThat(checker.getLostPredecessorTid()).isZero();
    output.write(encodeDelete(7, RecordAddress.LOST));
    output.write(encodeDelete(3, RecordAddress.LOST));

    assertThat(checker.getLostPredecessorTid()).isEqualTo(7);
    assertThat(checker.isIntact()).isTrue();
  }

  private static byte[] encodeDelete(long tid, long previousAddress) {
    return RecordHeader.createHeader(5, tid, null, previousAddress, RecordAddress.NONE)
        .encodeHeader();
  }

  private boolean isIntact(byte[] file, int pieceBytes) {
    SegmentChecker checker = new SegmentChecker(records.length);
    for (int offset = 0; offset < file.length; offset += pieceBytes) {
      checker.addBytes(file, offset, Math.min(file.length, offset + pieceBytes));
    }
    return checker.isIntact();
  }

  /** Has both sizes of header, a payload shorter than their difference, and deletes. */
  private static byte[] createRecords() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (long skipAddress : new long[] {77, RecordAddress.NONE}) {
      for (byte[] payload : Arrays.asList(new byte[3], null, new byte[0], new byte[120], null)) {
        output.writeBytes(
            RecordHeader.createHeader(5, 6, payload, RecordAddress.NONE, skipAddress)
                .encodeHeader());
        output.writeBytes(payload == null ? new byte[0] : payload);
      }
    }
    return output.toByteArray();
  }
}
