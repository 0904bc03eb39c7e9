package dev.tidemark.transport.socket;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Preamble;
import dev.tidemark.protocol.wire.ReassemblyBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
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
    FrameReader reader =
        new FrameReader(Frames.MAX_FRAME_BYTES_TO_SERVER, new ReassemblyBudget(Long.MAX_VALUE));
    FrameWriter writer = new FrameWriter();
    ByteBuffer input = ByteBuffer.allocate(2 * Frames.MAX_FRAME_BYTES_TO_SERVER);
    try (socket) {
      socket.setTcpNoDelay(true);
      Preamble.read(ByteBuffer.wrap(socket.getInputStream().readNBytes(Preamble.BYTES)));
      while (true) {
        progressPermit.acquireUninterruptibly();
        progressPermit.release();
        while (writer.getChunkedBytes() > 0) {
          writer.writeChunk();
        }
        socket.getOutputStream().write(writer.takeBytes());
        int byteCount =
            socket.getInputStream().read(input.array(), input.position(), input.remaining());
        if (byteCount < 0) {
          return;
        }
        input.position(input.position() + byteCount).flip();
        for (Message message = reader.read(input); message != null; message = reader.read(input)) {
          AdminRequest request = (AdminRequest) message;
          if (request.command().equals("disconnect")) {
            return;
          }
          writer.write(reader.getRequestId(), new AdminReply(request.body()));
        }
        input.compact();
      }
    } catch (IOException _) {
      // The client has closed.
    }
  }
}
