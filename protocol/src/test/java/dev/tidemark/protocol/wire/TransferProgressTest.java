package dev.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.stream.FlowLimits;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/**
 * Bug 1452: a transfer makes progress while it awaits its turn, but not while it lacks a window.
 */
class TransferProgressTest {
  private static final int TRANSFER_BYTES = 4 * Frames.MAX_PAYLOAD_BYTES;

  private final MemoryEndpoint sender = new MemoryEndpoint(FlowLimits.OUTGOING);
  private final MemoryEndpoint receiver = new MemoryEndpoint(FlowLimits.OUTGOING);

  @Test
  void everyChunkIsProgressOfEveryUnsentTransfer() {
    int transferCount = 32;
    long[] unsentBytes = new long[transferCount];
    for (int requestId = 0; requestId < transferCount; requestId++) {
      sender.multiplexer.send(requestId, new AdminReply(new byte[TRANSFER_BYTES + 1_000]));
      unsentBytes[requestId] = sender.multiplexer.getUnsentBytesThrough(requestId);
    }

    while (sender.multiplexer.hasSendableFrame()) {
      sendBatch();
      for (int requestId = 0; requestId < transferCount; requestId++) {
        long previousBytes = unsentBytes[requestId];
        unsentBytes[requestId] = sender.multiplexer.getUnsentBytesThrough(requestId);
        assertThat(unsentBytes[requestId])
            .as("unsent bytes through request %s", requestId)
            .isBetween(0L, Math.max(0, previousBytes - 1));
      }
    }

    assertThat(unsentBytes).containsOnly(0);
    assertThat(receiver.messages).hasSize(transferCount);
  }

  @Test
  @SuppressWarnings("EnumOrdinal") // The ordinal is the type byte on the wire.
  void laterChunksAreNoProgressOfAnUploadWithoutAWindow() {
    // The receiver's pool is exhausted, so it grants no window beyond the first frame.
    assertThat(receiver.pool.tryReserveBytes(receiver.pool.getCapacityBytes() / 3 * 2)).isTrue();
    ByteBuffer vote = ByteBuffer.allocate(TRANSFER_BYTES).put(0, (byte) MessageType.VOTE.ordinal());
    sender.multiplexer.sendEncoded(1, vote, () -> {});
    sendBatch();
    long unsentBytes = sender.multiplexer.getUnsentBytesThrough(1);
    assertThat(unsentBytes).isEqualTo(TRANSFER_BYTES - Frames.MAX_PAYLOAD_BYTES);

    for (int requestId = 2; requestId < 10; requestId++) {
      sender.multiplexer.send(requestId, new AdminReply(new byte[TRANSFER_BYTES]));
    }
    while (sender.multiplexer.hasSendableFrame()) {
      sendBatch();
      assertThat(sender.multiplexer.getUnsentBytesThrough(1)).isEqualTo(unsentBytes);
    }

    assertThat(receiver.messages).hasSize(8);
  }

  /** Delivers one write batch, which holds at most one full chunk, and returns its credit. */
  private void sendBatch() {
    sender.multiplexer.writeQueuedFrames();
    receiver.receiveFrames(ByteBuffer.wrap(sender.writer.takeBytes()));
    sender.receiveFrames(ByteBuffer.wrap(receiver.takeFrames()));
  }
}
