package dev.tidemark.server.session;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.server.session.read.ReadQueue;
import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * One connection's rare reads: audits, lists, changes and pages of commands. They start in order,
 * and only while the connection is writable, so that their replies do not accumulate. The
 * connection's scheduler owns it.
 */
final class RequestQueue {
  private static final int MAX_RUNNING_COUNT = 2;

  /** The heap of a queued request, beside its arrays. */
  private static final int OVERHEAD_BYTES = 128;

  private static final int MAX_QUEUED_BYTES = 1 << 20;

  /** Starts a request without blocking. It sends its reply, and then runs {@code onEnded}. */
  interface Task {
    void startTask(Runnable onEnded);
  }

  private record Request(long sizeBytes, Task task) {}

  private final Connection connection;
  private final Runnable onProgress;
  private final Queue<Request> requests = new ArrayDeque<>(0);
  private long queuedBytes;
  private int runningCount;

  /** {@code onProgress} must call {@link #startRequests} in a later task. */
  RequestQueue(Connection connection, Runnable onProgress) {
    this.connection = connection;
    this.onProgress = onProgress;
  }

  /** Queues {@code task}, whose request has arrays of {@code requestBytes}, or refuses it. */
  void addTask(long requestId, long requestBytes, Task task) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      connection.send(
          requestId,
          new Refused(
              ErrorCode.OVERLOADED,
              "The connection's unanswered requests exceed "
                  + Units.formatBytes(MAX_QUEUED_BYTES)));
    } else {
      requests.add(new Request(OVERHEAD_BYTES + requestBytes, task));
      queuedBytes += OVERHEAD_BYTES + requestBytes;
    }
  }

  /** Queues a read of the store, whose reply is at most a frame. */
  void addRead(long requestId, long requestBytes, ReadQueue.Client reads, Supplier<Message> read) {
    addTask(
        requestId,
        requestBytes,
        onEnded ->
            reads.submitRead(
                Frames.MAX_PAYLOAD_BYTES,
                read,
                reply -> {
                  connection.send(requestId, reply);
                  onEnded.run();
                }));
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void startRequests() {
    while (!requests.isEmpty()
        && runningCount < (connection.getWindowPool().isScarce() ? 1 : MAX_RUNNING_COUNT)
        && connection.isWritable(Lane.BULK)
        && connection.isWritable(Lane.ORDERED)) {
      Request request = requests.remove();
      runningCount++;
      request
          .task()
          .startTask(
              () -> {
                runningCount--;
                queuedBytes -= request.sizeBytes();
                onProgress.run();
              });
    }
  }
}
