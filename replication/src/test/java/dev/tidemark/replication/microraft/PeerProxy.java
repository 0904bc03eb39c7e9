package dev.tidemark.replication.microraft;

import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/** Forwards the connections to one server, and holds back those of a partitioned sender. */
final class PeerProxy implements AutoCloseable {
  private static final int MEMBER_ID_OFFSET = 32;

  private final ServerSocket server = new ServerSocket();
  private final InetSocketAddress target;
  private final IntPredicate isSenderCutOff;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  PeerProxy(InetSocketAddress address, IntPredicate isSenderCutOff) throws IOException {
    this.isSenderCutOff = isSenderCutOff;
    server.bind(address);
    target = findFreeAddress();
    Thread.startVirtualThread(this::acceptConnections);
  }

  static InetSocketAddress findFreeAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.findPort());
  }

  InetSocketAddress getTarget() {
    return target;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = server.accept();
        sockets.add(source);
        Thread.startVirtualThread(() -> forwardConnection(source));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardConnection(Socket source) {
    try (source;
        Socket sink = new Socket(target.getAddress(), target.getPort())) {
      byte[] hello = source.getInputStream().readNBytes(MEMBER_ID_OFFSET + 4);
      if (hello.length == MEMBER_ID_OFFSET + 4) {
        int senderId = ByteBuffer.wrap(hello).getInt(MEMBER_ID_OFFSET);
        sink.getOutputStream().write(hello);
        Thread.startVirtualThread(() -> copyBytes(sink, source, senderId));
        copyBytes(source, sink, senderId);
      }
    } catch (IOException _) {
      // The server is down; the sender sees a closed connection.
    } finally {
      sockets.remove(source);
    }
  }

  /** Bytes that a partition holds back are delivered late, when it heals. */
  private void copyBytes(Socket source, Socket sink, int senderId) {
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      byte[] buffer = new byte[64 << 10];
      int count;
      do {
        count = input.read(buffer);
        while (isSenderCutOff.test(senderId) && !server.isClosed()) {
          Thread.sleep(5);
        }
        if (source.isClosed()) {
          return;
        }
        sink.getOutputStream().write(buffer, 0, Math.max(count, 0));
      } while (count >= 0);
    } catch (IOException | InterruptedException _) {
      // Either side has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
