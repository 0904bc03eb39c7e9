package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

class WritesEncoderTest {
  private static final List<Write> WRITES =
      List.of(
          new Write(1, Write.BLIND, new byte[] {1, 2, 3, 4, 5, 6, 7}),
          new Write(2, Write.BLIND, null),
          new Write(3, Write.BLIND, new byte[] {8}),
          new Write(1L << 39, Write.BLIND, null));

  @Test
  void decoderSharesOnlyEqualProposedEnvelopes() {
    List<Write> proposedWrites =
        List.of(WRITES.getFirst(), WRITES.get(2), new Write(3, Write.BLIND, new byte[] {9}));
    for (int partBytes = 1; partBytes <= 100; partBytes++) {
      WritesEncoder encoder = new WritesEncoder(WRITES, CommitRecord.EMPTY);
      WritesDecoder decoder = new WritesDecoder(proposedWrites);
      while (encoder.hasRemaining()) {
        decoder.addPart(encoder.encodePart(partBytes));
      }

      assertThat(decoder.getWrites()).usingRecursiveComparison().isEqualTo(WRITES);
      assertThat(decoder.getWrites().getFirst().envelope()).isSameAs(WRITES.getFirst().envelope());
    }
  }

  @Test
  void partsOfAnySizeDecodeToTheWritesAndTheRecord() {
    for (CommitRecord record :
        List.of(
            CommitRecord.EMPTY,
            CommitRecord.EMPTY.withLabel("a label longer than a write header"))) {
      for (int writeCount = 0; writeCount <= WRITES.size(); writeCount++) {
        for (int partBytes = 1; partBytes <= 100; partBytes++) {
          List<Write> writes = WRITES.subList(0, writeCount);
          WritesEncoder encoder = new WritesEncoder(writes, record);
          WritesDecoder decoder = new WritesDecoder(List.of());
          while (encoder.hasRemaining()) {
            decoder.addPart(encoder.encodePart(partBytes));
          }

          assertThat(decoder.getWrites()).usingRecursiveComparison().isEqualTo(writes);
          assertThat(decoder.getRecord()).isEqualTo(record);
        }
      }
    }
  }
}
