package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, disabledReason = "It binds 127.0.0.2")
class HostAddressesTest implements ConnectionHandler {
  private static final List<InetAddress> IP_ADDRESSES =
      List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3"));

  @Test
  void repeatedAttemptsReachEveryIpAddressAlthoughTheFirstAccepts() throws IOException {
    try (SocketTransport transport =
            new SocketTransport("test", 1, Poller::open, _ -> IP_ADDRESSES);
        Selector selector = Selector.open();
        ServerSocketChannel first = openListener(IP_ADDRESSES.getFirst(), 0, selector);
        ServerSocketChannel second =
            openListener(IP_ADDRESSES.getLast(), first.socket().getLocalPort(), selector)) {
      Connector connector = transport.createConnector(null);
      Scheduler scheduler = transport.createScheduler();
      Set<ServerSocketChannel> reached = new HashSet<>();
      for (int attempt = 0; attempt < 64 && reached.size() < 2; attempt++) {
        scheduler.execute(
            () -> connector.connect("db:" + first.socket().getLocalPort(), scheduler, this));
        selector.selectedKeys().clear();
        selector.select();
        for (SelectionKey key : selector.selectedKeys()) {
          ServerSocketChannel listener = (ServerSocketChannel) key.channel();
          listener.accept().close();
          reached.add(listener);
        }
      }
      assertThat(reached).containsExactlyInAnyOrder(first, second);
    }
  }

  private static ServerSocketChannel openListener(
      InetAddress ipAddress, int port, Selector selector) throws IOException {
    ServerSocketChannel listener =
        ServerSocketChannel.open().bind(new InetSocketAddress(ipAddress, port));
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    return listener;
  }

  @Override
  public void onMessage(long requestId, Message message) {}

  @Override
  public void onReadComplete() {}

  @Override
  public void onClosed(String reason) {}
}
