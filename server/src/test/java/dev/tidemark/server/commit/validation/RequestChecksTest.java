package dev.tidemark.server.commit.validation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class RequestChecksTest {
  private static final int HEADER_BYTES = 5;

  @Test
  void refusesMalformedEnvelopeWhoseChecksumIsRight() {
    byte[] plain = Envelope.encode(new byte[3000], new long[] {1});
    byte[] compressed = Compression.compress(plain);
    byte[] truncatedBlock = Arrays.copyOf(compressed, compressed.length - 3);
    byte[] truncatedReferences = Arrays.copyOf(plain, HEADER_BYTES + 1);

    assertThat(findError(plain)).isNull();
    assertThat(findError(compressed)).isNull();
    assertThat(findError(truncatedBlock)).contains("Object 7 has malformed");
    assertThat(findError(truncatedReferences)).contains("Object 7 has malformed");
  }

  /** Gives {@code envelope} a right checksum, and returns the error of a vote that writes it. */
  private static String findError(byte[] envelope) {
    CRC32C checksum = new CRC32C();
    checksum.update(envelope, Integer.BYTES, envelope.length - Integer.BYTES);
    ByteBuffer.wrap(envelope).putInt((int) checksum.getValue());
    List<Write> writes = List.of(new Write(7, Write.CREATE, envelope));
    long[] none = {};
    return RequestChecks.findError(
        new Vote(
            new CommitId(1, 1, 1),
            1,
            writes,
            none,
            none,
            none,
            false,
            "test",
            "",
            new byte[0],
            0,
            true,
            0),
        new ArrayList<>(),
        _ -> ObjectKind.PLAIN);
  }
}
