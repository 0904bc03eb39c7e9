package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Write;
import java.io.ByteArrayOutputStream;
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
  void partsOfAnySizeHoldTheInlineEncodingAndDecodeToTheWrites() {
    byte[] entry =
        EntryCodec.encode(
            new Entry(1, 0, List.of(new Command.Commit(1, new CommitId(0, 0, 0), WRITES))));
    for (int partBytes = 1; partBytes <= entry.length; partBytes++) {
      WritesEncoder encoder = new WritesEncoder(WRITES);
      WritesDecoder decoder = new WritesDecoder();
      ByteArrayOutputStream parts = new ByteArrayOutputStream();
      while (encoder.hasRemaining()) {
        byte[] part = encoder.encodePart(partBytes);
        parts.writeBytes(part);
        decoder.addPart(part);
      }

      assertThat(entry).endsWith(parts.toByteArray());
      assertThat(decoder.getWrites()).usingRecursiveComparison().isEqualTo(WRITES);
    }
  }
}
