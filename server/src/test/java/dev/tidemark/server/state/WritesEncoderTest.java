package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import java.util.List;
import org.junit.jupiter.api.Test;

class WritesEncoderTest {
  private static final List<Mutation> WRITES =
      List.of(
          new Put(1, new byte[] {1, 2, 3, 4, 5, 6, 7}),
          new Delete(2),
          new Put(3, new byte[] {8}),
          new Delete(1L << 39));

  @Test
  void decoderSharesOnlyEqualProposedEnvelopes() {
    List<Mutation> proposedWrites =
        List.of(WRITES.getFirst(), WRITES.get(2), new Put(3, new byte[] {9}));
    for (int partBytes = 1; partBytes <= 100; partBytes++) {
      WritesEncoder encoder = new WritesEncoder(WRITES, CommitRecord.EMPTY);
      WritesDecoder decoder = new WritesDecoder(proposedWrites);
      while (encoder.hasRemaining()) {
        decoder.addPart(encoder.encodePart(partBytes), _ -> {});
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
          List<Mutation> writes = WRITES.subList(0, writeCount);
          WritesEncoder encoder = new WritesEncoder(writes, record);
          WritesDecoder decoder = new WritesDecoder(List.of());
          while (encoder.hasRemaining()) {
            decoder.addPart(encoder.encodePart(partBytes), _ -> {});
          }

          assertThat(decoder.getWrites()).usingRecursiveComparison().isEqualTo(writes);
          assertThat(decoder.getRecord()).isEqualTo(record);
        }
      }
    }
  }
}
