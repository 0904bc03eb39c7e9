package dev.tidemark.agent;

import dev.tidemark.protocol.CommitId;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.Semaphore;

/** The framing of one worker's socket, as docs/agent.md describes it. */
final class WorkerChannel {
  /** The first byte of a reply. The wire carries the ordinal: append only. */
  enum Status {
    OK,
    CONFLICT,
    UNAVAILABLE,
    SNAPSHOT_TOO_OLD,
    OUTCOME_UNKNOWN,
    ERROR,
    DANGLING_REFERENCE,
    OBJECT_DELETED
  }

  private static final int COMMIT_ID_BYTES = 24;
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  /** The JDK copies each transfer through a native buffer of its size, which the thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  private static final long POLL_NANOS = 1000 * Long.getLong("tidemark.agentPollMicros", 200);

  /** Polling is for idle cores, so at most a quarter of them do it. */
  private static final Semaphore POLLERS =
      new Semaphore(Runtime.getRuntime().availableProcessors() / 4);

  private final SocketChannel socket;
  final DataInputStream in;

  WorkerChannel(SocketChannel socket) {
    this.socket = socket;
    this.in =
        new DataInputStream(new BufferedInputStream(Channels.newInputStream(socket), 32 << 10));
  }

  /**
   * Returns the first byte of the next request, or -1 at the end. It polls briefly before it
   * blocks, because waking this thread takes longer than a load from the cache (journal/zodb.md).
   */
  @SuppressWarnings("ThreadPriorityCheck") // The worker may be waiting for this core.
  int readOpcode() throws IOException {
    if (POLLERS.tryAcquire()) {
      try {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < POLL_NANOS && in.available() == 0) {
          Thread.yield();
        }
      } finally {
        POLLERS.release();
      }
    }
    return in.read();
  }

  /** Reads a count or length, and refuses it before anything is allocated for it. */
  int readCount(int limit) throws IOException {
    int count = in.readInt();
    if (count < 0 || count > limit) {
      throw new ProtocolException("A count or length is " + count + "; the limit is " + limit);
    }
    return count;
  }

  byte[] readBytes(int limit) throws IOException {
    return readExactBytes(readCount(limit));
  }

  byte[] readExactBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
      in.readFully(bytes, offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
    }
    return bytes;
  }

  long[] readLongs(int count) throws IOException {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = in.readLong();
    }
    return values;
  }

  @SuppressWarnings("EnumOrdinal") // The protocol defines a status by its ordinal.
  static ByteBuffer createReply(Status status, int bodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + bodyBytes)
        .putInt(bodyBytes)
        .put((byte) status.ordinal());
  }

  static ByteBuffer createReply(long value) {
    return createReply(Status.OK, Long.BYTES).putLong(value);
  }

  static ByteBuffer createReply(Status status, CommitId commitId) {
    return createReply(status, COMMIT_ID_BYTES)
        .putLong(commitId.baseTid())
        .putLong(commitId.clientId())
        .putLong(commitId.sequence());
  }

  static ByteBuffer createReply(Status status, Exception failure) {
    byte[] message = String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8);
    return createReply(status, message.length).put(message);
  }

  static ByteBuffer putUuid(ByteBuffer buffer, UUID id) {
    return buffer.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
  }

  /** Ends the stream of requests, from any thread. Replies can still be sent. */
  void shutdownInput() throws IOException {
    socket.shutdownInput();
  }

  void send(ByteBuffer reply) throws IOException {
    int endOffset = reply.flip().limit();
    while (reply.position() < endOffset) {
      socket.write(reply.limit(Math.min(endOffset, reply.position() + MAX_TRANSFER_BYTES)));
    }
  }
}
