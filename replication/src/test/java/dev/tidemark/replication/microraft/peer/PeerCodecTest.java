package dev.tidemark.replication.microraft.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.microraft.peer.DepositMessage.StopReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalRequest;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessRequest;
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
  void fieldsOfALaterReleaseAreIgnored() {
    for (PeerMessage message :
        List.of(
            new Append(3, 4, 5, false, Admission.NONE, new Batch(9, 2, 8, List.of()), 7, 9),
            new VoteRequest(3, true, true, 2, 9).withUnanimousIndex(7, true),
            new VoteReply(3, true, true, 4, 5, true, 7),
            new StopReply(true, false, true),
            new WithdrawalRequest(3, 4),
            new WitnessRequest(4),
            new WitnessReply(4, false),
            new WitnessReply(4, true))) {
      assertThat(decodeExtended(message, 0)).isEqualTo(message);
      assertThat(decodeExtended(message, 13)).isEqualTo(message);
    }
  }

  @Test
  void appendOfRelease04HasNoDurableIndex() {
    Batch batch = new Batch(9, 2, 8, List.of());
    assertThat(decodeExtended(new Append(3, 4, 5, false, Admission.NONE, batch, 7, 9), -Long.BYTES))
        .isEqualTo(new Append(3, 4, 5, false, Admission.NONE, batch, 7, 0));
  }

  @Test
  void stopReplyOfRelease04ReportsNoStall() {
    assertThat(decodeExtended(new StopReply(true, false, true), -1))
        .isEqualTo(new StopReply(true, false, false));
  }

  private static PeerMessage decodeExtended(PeerMessage message, int addedBytes) {
    ByteBuf frame = PeerCodec.encodeMessage(UnpooledByteBufAllocator.DEFAULT, message);
    try {
      frame.writeZero(Math.max(0, addedBytes));
      frame.writerIndex(frame.writerIndex() + Math.min(0, addedBytes));
      CRC32C checksum = new CRC32C();
      checksum.update(frame.nioBuffer(8, frame.writerIndex() - 8));
      return PeerCodec.decodeMessage(frame.setInt(4, (int) checksum.getValue()).skipBytes(4));
    } finally {
      frame.release();
    }
  }
}
