package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.transport.Addresses;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SocketListenerTest {
  /** A pong waits behind every byte that the kernel has accepted. */
  @Test
  void kernelQueuesFewBytesForASlowReceiver() throws Exception {
    assumeTrue(Libc.isSupported());
    CompletableFuture<SocketChannel> accepted = new CompletableFuture<>();
    try (SocketListener listener = new SocketListener("127.0.0.1:0", "accept", accepted::complete);
        SocketChannel receiver = SocketChannel.open()) {
      receiver.setOption(StandardSocketOptions.SO_RCVBUF, 32 << 10);
      receiver.connect(Addresses.resolve("127.0.0.1:" + listener.getPort()));
      try (SocketChannel sender = accepted.get()) {
        sender.configureBlocking(false);

        int queuedBytes = sender.write(ByteBuffer.allocate(4 << 20));

        assertThat(queuedBytes).isBetween(1, 512 << 10);
      }
    }
  }
}
