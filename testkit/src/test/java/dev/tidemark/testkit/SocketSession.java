package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Degraded;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.Multiplexer;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.FrameWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** A client session on a blocking socket. */
final class SocketSession {
  final Socket socket;
  private final DataInputStream input;
  private final FrameWriter writer = new FrameWriter(new BufferCache());
  private final Queue<Message> messages = new ArrayDeque<>();
  private final Multiplexer multiplexer =
      new Multiplexer(
          FlowLimits.OUTGOING,
          WindowPool.createUnlimited(),
          writer,
          (_, message) -> messages.add(message),
          Runnable::run,
          System::nanoTime);

  SocketSession(Socket socket) throws IOException {
    this.socket = socket;
    input = new DataInputStream(socket.getInputStream());
    byte[] preamble = writer.takeBytes();
    socket.getOutputStream().write(preamble);
    assertThat(input.readNBytes(preamble.length)).isEqualTo(preamble);
    send(0, new Hello("reader", null));
    assertThat(readMessage()).isInstanceOf(Welcome.class);
  }

  Message call(Message request) throws IOException {
    send(1, request);
    return readMessage();
  }

  void send(long requestId, Message message) throws IOException {
    multiplexer.send(requestId, message);
    writeFrames();
  }

  private void writeFrames() throws IOException {
    do {
      multiplexer.writeQueuedFrames();
      socket.getOutputStream().write(writer.takeBytes());
    } while (multiplexer.hasSendableFrame());
  }

  private Message readMessage() throws IOException {
    while (true) {
      int length = input.readInt();
      ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + length).putInt(0, length);
      input.readFully(frame.array(), Integer.BYTES, length);
      multiplexer.receiveFrame(frame);
      multiplexer.writeCredit();
      writeFrames();
      Message message = messages.poll();
      if (message != null
          && !(message instanceof KeepAlive
              || message instanceof Degraded
              || message instanceof Invalidations)) {
        return message;
      }
    }
  }
}
