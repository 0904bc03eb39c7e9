package dev.tidemark.testkit;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.stream.ReassemblingSink;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.ForwardingConnection;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rewrites messages between clients and a server to produce faults on request. Thread-safe. */
final class FaultInjector implements TidemarkServer.Interceptor {
  /** What happens to one commit. */
  enum Fault {
    CONFLICT,
    UNKNOWN_AND_SAVED,
    UNKNOWN_AND_NOT_SAVED
  }

  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  private final Set<Connection> clientConnections = ConcurrentHashMap.newKeySet();

  /** The commits whose next outcome query, which the client makes by itself, gets no verdict. */
  private final Set<CommitId> hiddenOutcomes = ConcurrentHashMap.newKeySet();

  private volatile boolean diskFull;
  private volatile Duration clockOffset = Duration.ZERO;
  private volatile boolean refusingConnections;

  void addFault(Fault fault) {
    faults.add(fault);
  }

  void setRefusingConnections(boolean refusing) {
    refusingConnections = refusing;
  }

  void disconnectClients() {
    clientConnections.stream()
        .map(connection -> CompletableFuture.runAsync(connection::close, connection.getScheduler()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  public ConnectionHandler accept(
      Connection connection, Function<Connection, ConnectionHandler> core) {
    InterceptedConnection intercepted = new InterceptedConnection(connection);
    return new InterceptedHandler(intercepted, core.apply(intercepted));
  }

  private final class InterceptedHandler implements ConnectionHandler {
    private final InterceptedConnection connection;
    private final ConnectionHandler core;

    InterceptedHandler(InterceptedConnection connection, ConnectionHandler core) {
      this.connection = connection;
      this.core = core;
      clientConnections.add(connection);
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (refusingConnections) {
        connection.close();
        return;
      }
      Message reply =
          switch (message) {
            case Vote vote when !vote.writes().isEmpty() && pollConflict() ->
                new Conflict(
                    new long[] {vote.writes().getFirst().oid()},
                    new long[] {vote.snapshotTid() + 1},
                    false,
                    0);
            case Vote vote when vote.finish() -> interceptFinish(requestId, vote.commitId());
            case Finish finish -> interceptFinish(requestId, finish.commitId());
            case QueryOutcome query when hiddenOutcomes.remove(query.commitId()) ->
                new OutcomeUnknown();
            default -> null;
          };
      if (reply == null) {
        core.onMessage(requestId, message);
      } else {
        connection.send(requestId, reply);
        connection.flush();
      }
    }

    /** While a fault is pending, an upload is reassembled here, so that the fault applies to it. */
    @Override
    public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
      return faults.isEmpty() && !refusingConnections
          ? core.openSink(requestId, type, totalBytes)
          : new ReassemblingSink(message -> onMessage(requestId, message));
    }

    @Override
    public void onReadComplete() {
      core.onReadComplete();
    }

    @Override
    public void onWritable() {
      core.onWritable();
    }

    @Override
    public void onClosed(String reason) {
      clientConnections.remove(connection);
      core.onClosed(reason);
    }

    private boolean pollConflict() {
      return faults.peek() == Fault.CONFLICT && faults.remove(Fault.CONFLICT);
    }

    private @Nullable Message interceptFinish(long requestId, CommitId commitId) {
      Fault fault = faults.peek();
      if (fault == null || fault == Fault.CONFLICT || !faults.remove(fault)) {
        return null;
      }
      hiddenOutcomes.add(commitId);
      if (fault == Fault.UNKNOWN_AND_NOT_SAVED) {
        return new OutcomeUnknown();
      }
      connection.hiddenReplyIds.add(requestId);
      return null;
    }
  }

  private static final class InterceptedConnection extends ForwardingConnection {
    private final Connection delegate;
    private final Set<Long> hiddenReplyIds = new HashSet<>();

    InterceptedConnection(Connection delegate) {
      this.delegate = delegate;
    }

    @Override
    public void send(long requestId, Message message) {
      delegate.send(requestId, hiddenReplyIds.remove(requestId) ? new OutcomeUnknown() : message);
    }

    @Override
    protected Connection getDelegate() {
      return delegate;
    }
  }

  void setDiskFull(boolean full) {
    diskFull = full;
  }

  @Override
  public DiskSpace adjustDiskSpace(DiskSpace actual) {
    return diskFull ? new DiskSpace(0, actual.totalBytes()) : actual;
  }

  void setClockOffset(Duration offset) {
    clockOffset = offset;
  }

  @Override
  public InstantSource getClock() {
    return () -> Instant.now().plus(clockOffset);
  }
}
