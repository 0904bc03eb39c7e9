package dev.tidemark.replication.microraft.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.microraft.peer.PeerMessage.Admission;
import dev.tidemark.replication.microraft.peer.PeerMessage.Append;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import dev.tidemark.replication.microraft.store.Batch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class PeerCodecTest {
  @Test
  void unanimousIndexThatTheSenderOmitsIsZero() {
    Batch batch = new Batch(9, 2, 8, List.of());
    Append append = new Append(3, 4, 5, false, Admission.NONE, batch, 7);
    VoteRequest request = new VoteRequest(3, true, true, 2, 9);

    assertThat(decodeTruncated(append, 0)).isEqualTo(append);
    assertThat(decodeTruncated(append, Long.BYTES))
        .isEqualTo(new Append(3, 4, 5, false, Admission.NONE, batch));
    assertThat(decodeTruncated(request.withUnanimousIndex(7, true), Long.BYTES + 1))
        .isEqualTo(request);
    assertThat(decodeTruncated(new VoteReply(3, true, true, 4, 5, true, 7), Long.BYTES + 1))
        .isEqualTo(new VoteReply(3, true, true, 4, 5, false, 0));
  }

  private static PeerMessage decodeTruncated(PeerMessage message, int omittedBytes) {
    ByteBuf frame = PeerCodec.encodeMessage(UnpooledByteBufAllocator.DEFAULT, message);
    try {
      frame.writerIndex(frame.writerIndex() - omittedBytes);
      CRC32C checksum = new CRC32C();
      checksum.update(frame.nioBuffer(8, frame.writerIndex() - 8));
      return PeerCodec.decodeMessage(frame.setInt(4, (int) checksum.getValue()).skipBytes(4));
    } finally {
      frame.release();
    }
  }
}
