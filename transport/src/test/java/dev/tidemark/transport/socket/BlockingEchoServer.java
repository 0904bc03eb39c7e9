package dev.tidemark.transport.socket;

import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.Multiplexer;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Preamble;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;

/** Answers each command with its own body, on the JDK's blocking sockets. */
final class BlockingEchoServer implements AutoCloseable {
  /** While a test holds it, the server neither answers nor reads further. */
  final Semaphore progressPermit = new Semaphore(1);

  private final ServerSocket listener;

  BlockingEchoServer() throws IOException {
    listener = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket socket) {
    FrameWriter writer = new FrameWriter(new BufferCache());
    Queue<Map.Entry<Long, AdminRequest>> requests = new ArrayDeque<>();
    Multiplexer multiplexer =
        new Multiplexer(
            FlowLimits.OUTGOING,
            WindowPool.createUnlimited(),
            writer,
            (requestId, message) -> requests.add(Map.entry(requestId, (AdminRequest) message)),
            Runnable::run,
            System::nanoTime);
    ByteBuffer input = ByteBuffer.allocate(2 * Frames.MAX_FRAME_BYTES);
    try (socket) {
      socket.setTcpNoDelay(true);
      Preamble.read(ByteBuffer.wrap(socket.getInputStream().readNBytes(Preamble.BYTES)));
      while (true) {
        progressPermit.acquireUninterruptibly();
        progressPermit.release();
        do {
          multiplexer.writeQueuedFrames();
          multiplexer.writeCredit();
          socket.getOutputStream().write(writer.takeBytes());
        } while (multiplexer.hasSendableFrame());
        int byteCount =
            socket.getInputStream().read(input.array(), input.position(), input.remaining());
        if (byteCount < 0) {
          return;
        }
        input.position(input.position() + byteCount).flip();
        while (multiplexer.receiveFrame(input)) {
          for (var request = requests.poll(); request != null; request = requests.poll()) {
            if (request.getValue().command().equals("disconnect")) {
              return;
            }
            multiplexer.send(request.getKey(), new AdminReply(request.getValue().body()));
          }
        }
        input.compact();
      }
    } catch (IOException _) {
      // The client has closed.
    }
  }
}
