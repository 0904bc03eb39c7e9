package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Control connections to other servers, each reopened after a failure. Thread-safe. */
public final class PeerConnections implements AutoCloseable {
  private final Function<String, ControlClient> connector;
  private final Map<String, ControlClient> clients = new ConcurrentHashMap<>();

  public PeerConnections(Function<String, ControlClient> connector) {
    this.connector = connector;
  }

  /** Runs a command that is safe to repeat, with a second attempt on a new connection. */
  public byte[] runCommand(Member peer, String command, byte[] body) {
    try {
      return attemptCommand(peer.clientAddress(), command, body);
    } catch (ControlException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      return attemptCommand(peer.clientAddress(), command, body);
    }
  }

  private byte[] attemptCommand(String address, String command, byte[] body) {
    ControlClient client = clients.computeIfAbsent(address, connector);
    try {
      return client.runCommand(command, body);
    } catch (ControlException failure) {
      if (failure.getCode() == ErrorCode.UNAVAILABLE && clients.remove(address, client)) {
        client.close();
      }
      throw failure;
    }
  }

  @Override
  public void close() {
    clients.values().forEach(ControlClient::close);
    clients.clear();
  }
}
