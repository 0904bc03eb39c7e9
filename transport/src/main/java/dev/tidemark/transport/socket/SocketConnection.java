package dev.tidemark.transport.socket;

import dev.tidemark.base.Units;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.wire.ByteBuffers;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.MalformedFrameException;
import dev.tidemark.protocol.wire.Preamble;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import dev.tidemark.transport.tls.TlsStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, outgoing or accepted, with framing, TLS and back-pressure. Confined to its
 * scheduler. Its owner calls {@link #start} with the established socket, and then {@link
 * #handleReadiness} for each of the socket's events.
 */
public final class SocketConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketConnection.class);

  static final String EVICTION_REASON =
      "The buffers of all connections exceed their share of the heap, and this one has stalled longest";

  private static final int HIGH_WATER_BYTES = 256 << 10;
  private static final int LOW_WATER_BYTES = 128 << 10;

  /** Frames of this size are written without waiting for a flush. */
  private static final int MAX_UNFLUSHED_BYTES = 48 << 10;

  private static final int INITIAL_INPUT_BYTES = 4 << 10;
  private static final int MAX_RETAINED_INPUT_BYTES = 128 << 10;

  /** A TLS engine's state during a handshake, with one partly received message of 32 KiB. */
  private static final int HANDSHAKE_BYTES = 48 << 10;

  /** After so many bytes, the scheduler's other work comes first. */
  private static final int MAX_INPUT_BYTES_PER_TURN = 512 << 10;

  /**
   * A large message sends one chunk in each turn, and one more for each such time that the turn had
   * to wait. An overloaded loop would otherwise starve backups and store copies
   * (journal/backup.md).
   */
  private static final long MAX_NANOS_PER_CHUNK = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int MAX_CHUNKS_PER_TURN = 32;
  private static final long STALL_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final String remoteAddress;
  private final FrameReader reader;
  private final FrameWriter writer = new FrameWriter();
  private final Function<Connection, ConnectionHandler> acceptor;
  private final Consumer<String> closeListener;
  private final long stallTimeoutNanos;

  private volatile @Nullable PolledSocket socket;
  private @Nullable TlsStream tls;
  private @Nullable TlsCredentials credentials;
  private @Nullable ConnectionHandler handler;
  private BufferBudget.@Nullable Account account;
  private Role remoteRole = Role.READ;
  private @Nullable String closeReason;

  /** Holds the undelivered bytes from its position to its limit. */
  private ByteBuffer input = ByteBuffer.allocate(0);

  private boolean preambleReceived;
  private boolean reading = true;
  private boolean polledByCaller;
  private boolean readScheduled;
  private boolean deliveredSinceReadComplete;
  private boolean stallCheckScheduled;

  private boolean socketFull;

  /** Whether the socket became full while the {@link BufferBudget} was under pressure. */
  private boolean congested;

  private boolean writeFailed;
  private boolean writableEventPending;
  private boolean resumeScheduled;
  private long resumeScheduledNanos;

  /** The bytes of unchunked bulk messages that were framed ahead of the next waiting chunk. */
  private long bulkBytesSinceChunk;

  private long queuedRequestBytes;
  private long receivedBytes;
  private long sentBytes;
  private boolean readInterest;
  private boolean writeInterest;

  /**
   * Creates a connection that buffers its messages until {@link #start}.
   *
   * @param acceptor creates the handler, once the remote end has sent a valid preamble
   * @param closeListener receives the reason of the close, even if there is no handler
   * @param stallTimeout how long the preamble, or the next chunk of a message, may take
   */
  public SocketConnection(
      Scheduler scheduler,
      String remoteAddress,
      FrameReader reader,
      Function<Connection, ConnectionHandler> acceptor,
      Consumer<String> closeListener,
      Duration stallTimeout) {
    this.scheduler = scheduler;
    this.remoteAddress = remoteAddress;
    this.reader = reader;
    this.acceptor = acceptor;
    this.closeListener = closeListener;
    this.stallTimeoutNanos = stallTimeout.toNanos();
  }

  /** Charges this connection's memory to {@code budget}. Call it before {@link #start}. */
  void setBudget(BufferBudget budget) {
    account = budget.openAccount(new Buffers());
  }

  /** Sets the credentials that keep checking the remote certificate after the handshake. */
  void setCredentials(@Nullable TlsCredentials credentials) {
    this.credentials = credentials;
  }

  /** Takes over a connected socket that has no interest set, with TLS unless the engine is null. */
  public void start(PolledSocket connected, @Nullable SSLEngine engine) {
    socket = connected;
    try {
      tls = engine == null ? null : new TlsStream(connected, engine);
    } catch (SSLException failure) {
      abort(describeFailure(failure));
    }
    flush();
    scheduler.schedule(
        stallTimeoutNanos,
        () -> {
          if (!preambleReceived) {
            abort("No protocol preamble within " + stallTimeoutNanos / 1_000_000 + " ms");
          }
        });
  }

  /** Reads and writes what the socket allows, and sets its interest again. */
  public void handleReadiness() {
    readInterest = false;
    writeInterest = false;
    if (socketFull) {
      socketFull = false;
      congested = false;
      writeFrames();
      scheduleResume();
    }
    if (!polledByCaller) {
      readInput();
    }
    updateInterest();
  }

  /** Closes without flushing. The first reason is the one that the handler receives. */
  public void abort(String reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    try {
      if (socket != null) {
        getChannel().close();
      }
    } catch (IOException | RuntimeException _) {
      // Only the last alert of TLS is lost.
    }
    scheduler.execute(() -> reportClosed(reason));
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public String getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public Role getRemoteRole() {
    return remoteRole;
  }

  @Override
  public void send(long requestId, Message message) {
    if (closeReason != null) {
      return;
    }
    if (writer.getChunkedBytes() > 0 && message instanceof Message.Bulk) {
      writeBetweenChunks(requestId, message);
    } else {
      writer.write(requestId, message);
    }
    if (writer.getBufferedBytes() >= MAX_UNFLUSHED_BYTES) {
      writeFrames();
      updateInterest();
      updateCharge();
    }
    writableEventPending |= !isWritable();
  }

  @Override
  public void flush() {
    if (closeReason != null || socket == null) {
      return;
    }
    if (preambleReceived && scheduler instanceof InlineScheduler inline) {
      inline.recordRequest(this);
    }
    if (canWriteChunk()) {
      writeChunk();
    }
    writeFrames();
    writableEventPending |= !isWritable();
    updateInterest();
    updateCharge();
    scheduleResume();
  }

  @Override
  public boolean isWritable() {
    return getUnsentBytes() < HIGH_WATER_BYTES && !congested && !writer.hasSharedArray();
  }

  @Override
  public boolean isOrderedWritable() {
    return writer.getBufferedBytes() < HIGH_WATER_BYTES && !writer.hasSharedArray();
  }

  @Override
  public boolean isReceivingLargeFrame() {
    return preambleReceived
        && input.remaining() >= Integer.BYTES
        && input.getInt(input.position()) > Frames.LARGE_FRAME_BYTES;
  }

  @Override
  public long getUnsentBytes() {
    return writer.getBufferedBytes() + writer.getChunkedBytes();
  }

  @Override
  public long getReceivedChunkCount() {
    return reader.getChunkCount();
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public long getSentBytes() {
    return sentBytes;
  }

  @Override
  public void setQueuedRequestBytes(long byteCount) {
    queuedRequestBytes = byteCount;
  }

  @Override
  public void setReading(boolean reading) {
    if (this.reading != reading) {
      this.reading = reading;
      updateInterest();
      if (reading) {
        scheduler.execute(this::readInput);
      }
    }
  }

  @Override
  public void close() {
    flush();
    abort("Closed locally");
  }

  boolean isClosed() {
    return closeReason != null;
  }

  /** Makes the handler receive the close even if the connection is never established. */
  void createHandler() {
    if (handler == null) {
      handler = acceptor.apply(this);
    }
  }

  /** While a caller polls, the socket's input causes no readiness event. */
  void setPolledByCaller(boolean polled) {
    polledByCaller = polled;
    updateInterest();
  }

  /** See {@link PolledSocket#awaitReadable}. It needs no lock. */
  boolean awaitReadable(long timeoutNanos) {
    PolledSocket current = socket;
    return current != null && current.isOpen() && current.awaitReadable(timeoutNanos);
  }

  /** Delivers the messages that have arrived, without blocking. */
  void readInput() {
    if (socket == null) {
      return;
    }
    try {
      readMessages();
      if (deliveredSinceReadComplete && closeReason == null && handler != null) {
        deliveredSinceReadComplete = false;
        handler.onReadComplete();
      }
    } catch (SSLPeerUnverifiedException | CertificateException failure) {
      closeWithGoodbye(ErrorCode.PERMISSION_DENIED, describeFailure(failure));
    } catch (IOException failure) {
      abort(describeFailure(failure));
    } catch (MalformedFrameException failure) {
      closeWithGoodbye(failure.getCode(), describeFailure(failure));
    } catch (RuntimeException | Error failure) {
      // A frame may have been consumed without effect, so the stream must not continue.
      closeAfterFailure(failure);
    }
    // The handshake may have ended, or have produced output.
    if (tls != null && (!preambleReceived || tls.hasPendingOutput())) {
      flush();
    }
    if (!stallCheckScheduled && reader.isReassembling()) {
      stallCheckScheduled = true;
      scheduleStallCheck(reader.getChunkCount(), 0);
    }
    updateCharge();
  }

  static String describeFailure(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (failure instanceof SSLException) {
      Throwable cause = failure.getCause();
      return cause instanceof SSLException
          ? describeFailure(cause)
          : ConnectionHandler.TLS_FAILURE_PREFIX
              + (cause == null ? message : describeFailure(cause));
    }
    return message;
  }

  private ByteChannel getChannel() {
    return tls != null ? tls : Objects.requireNonNull(socket);
  }

  private void readMessages() throws IOException, CertificateException {
    deliverMessages();
    int turnBytes = 0;
    boolean filled = true;
    while (filled && reading && closeReason == null) {
      if (turnBytes >= MAX_INPUT_BYTES_PER_TURN) {
        scheduleRead();
        return;
      }
      int byteCount = fillInput();
      if (byteCount < 0) {
        abort(
            preambleReceived
                ? "Closed by the remote end"
                : "Closed by the remote end before its preamble; it may require TLS or be at its connection limit");
        return;
      }
      turnBytes += byteCount;
      receivedBytes += byteCount;
      filled = input.limit() == input.capacity();
      deliverMessages();
    }
  }

  /** Grows the buffer only after bytes have filled it, never for a length that a frame claims. */
  private int fillInput() throws IOException {
    int capacity = input.capacity();
    if (input.remaining() == capacity
        || (input.limit() == capacity && capacity < MAX_RETAINED_INPUT_BYTES)) {
      input = ByteBuffer.allocate(Math.max(INITIAL_INPUT_BYTES, 2 * capacity)).put(input);
    } else if (input.position() == 0) {
      input.position(input.limit()).limit(capacity);
    } else {
      input.compact();
    }
    try {
      return getChannel().read(input);
    } finally {
      input.flip();
    }
  }

  private void deliverMessages() throws SSLPeerUnverifiedException, CertificateException {
    if (!preambleReceived && closeReason == null && Preamble.read(input)) {
      remoteRole = tls == null ? Role.SERVER : authenticatePeer(tls.getEngine());
      preambleReceived = true;
      createHandler();
      flush();
    }
    while (preambleReceived && handler != null && reading && closeReason == null) {
      Message message = reader.read(input);
      if (message == null) {
        break;
      }
      deliveredSinceReadComplete = true;
      handler.onMessage(reader.getRequestId(), message);
    }
    if (!input.hasRemaining() && input.capacity() > MAX_RETAINED_INPUT_BYTES) {
      input = ByteBuffer.allocate(MAX_RETAINED_INPUT_BYTES).flip();
    }
  }

  /** The close is transient, because a new connection may present a renewed certificate. */
  private Role authenticatePeer(SSLEngine engine)
      throws SSLPeerUnverifiedException, CertificateException {
    Objects.requireNonNull(credentials)
        .watchPeer(
            engine,
            Objects.requireNonNull(socket)::isOpen,
            reason -> scheduler.execute(() -> closeWithGoodbye(ErrorCode.UNAVAILABLE, reason)));
    return CertificateRoles.getRemoteRole(engine.getSession());
  }

  /** No readiness event covers the input that TLS has buffered. */
  private void scheduleRead() {
    if (!readScheduled) {
      readScheduled = true;
      scheduler.executeAfterInput(
          () -> {
            readScheduled = false;
            readInput();
          });
    }
  }

  /**
   * Writes a bulk {@code message}, and one waiting chunk per {@link Frames#CHUNK_BYTES} of
   * unchunked ones, which could otherwise keep {@link #canWriteChunk} false indefinitely. Only a
   * writable connection adds the chunk, so the buffered frames grow by at most one chunk.
   */
  private void writeBetweenChunks(long requestId, Message message) {
    boolean wasWritable = isWritable();
    int previousBufferedBytes = writer.getBufferedBytes();
    writer.write(requestId, message);
    bulkBytesSinceChunk += writer.getBufferedBytes() - previousBufferedBytes;
    if (wasWritable && bulkBytesSinceChunk >= Frames.CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeChunk() {
    writer.writeChunk();
    bulkBytesSinceChunk = 0;
  }

  private boolean canWriteChunk() {
    return writer.getChunkedBytes() > 0
        && writer.getBufferedBytes() < MAX_UNFLUSHED_BYTES
        && !socketFull
        && !writeFailed
        && closeReason == null;
  }

  private void writeFrames() {
    if (socket == null || socketFull || writeFailed || closeReason != null) {
      return;
    }
    try {
      if (tls != null) {
        sentBytes += writer.drainTo(tls);
        socketFull = tls.hasPendingOutput();
      } else if (writer.getBufferedBytes() > 0) {
        sentBytes += writer.drainTo(getChannel());
        socketFull = writer.getBufferedBytes() > 0;
      }
      congested = socketFull && account != null && account.isUnderPressure();
      writableEventPending |= congested;
    } catch (SSLException | RuntimeException failure) {
      abort(describeFailure(failure));
    } catch (IOException failure) {
      // The remote end may have sent its reason before it closed.
      writeFailed = true;
      scheduler.execute(
          () -> {
            readInput();
            abort(describeFailure(failure));
          });
    }
  }

  private void updateInterest() {
    PolledSocket current = socket;
    boolean readable = reading && !polledByCaller;
    if (current != null
        && closeReason == null
        && (readable != readInterest || socketFull != writeInterest)) {
      readInterest = readable;
      writeInterest = socketFull;
      try {
        current.setInterest(readInterest, writeInterest);
      } catch (IOException failure) {
        abort(describeFailure(failure));
      }
    }
  }

  /** Continues in a later task, so that a large message shares the loop with other connections. */
  private void scheduleResume() {
    if (!resumeScheduled && (canWriteChunk() || isWritableEventDue())) {
      resumeScheduled = true;
      resumeScheduledNanos = scheduler.getNanos();
      scheduler.executeAfterInput(this::resumeWriting);
    }
  }

  private boolean isWritableEventDue() {
    return writableEventPending
        && !congested
        && !writer.hasSharedArray()
        && closeReason == null
        && getUnsentBytes() < LOW_WATER_BYTES;
  }

  private void resumeWriting() {
    resumeScheduled = false;
    long waitedNanos = scheduler.getNanos() - resumeScheduledNanos;
    long chunkCount = Math.min(1 + waitedNanos / MAX_NANOS_PER_CHUNK, MAX_CHUNKS_PER_TURN);
    for (; chunkCount > 0 && canWriteChunk(); chunkCount--) {
      flush();
    }
    if (isWritableEventDue() && handler != null) {
      writableEventPending = false;
      try {
        handler.onWritable();
      } catch (RuntimeException | Error failure) {
        closeAfterFailure(failure);
      }
    }
  }

  private void closeAfterFailure(Throwable failure) {
    closeWithGoodbye(ErrorCode.UNAVAILABLE, "Unexpected " + failure.getClass().getSimpleName());
    LOGGER.error(
        "Closed the connection with {} after an unexpected failure", remoteAddress, failure);
  }

  private void updateCharge() {
    if (account != null) {
      account.setSharedArray(closeReason == null ? writer.getSharedArray() : null);
      // Requests from a client that reads no reply are no progress.
      account.updateCharge(getHeldBytes(), socketFull ? sentBytes : sentBytes + receivedBytes);
    }
  }

  private long getHeldBytes() {
    if (closeReason != null) {
      return 0;
    }
    long tlsBytes =
        tls == null ? 0 : tls.getHeldBytes() + (preambleReceived ? 0L : HANDSHAKE_BYTES);
    return input.capacity()
        + writer.getHeldBytes()
        + tlsBytes
        + (socketFull ? queuedRequestBytes : 0);
  }

  /** Keeps a sender that stops in the middle of a large message from holding its memory. */
  private void scheduleStallCheck(long chunkCount, long stalledNanos) {
    if (stalledNanos >= stallTimeoutNanos || (stalledNanos > 0 && reader.isMemoryScarce())) {
      closeWithGoodbye(
          ErrorCode.UNAVAILABLE,
          "No chunk of a partly received message within "
              + Units.formatDuration(Duration.ofNanos(stalledNanos)));
      return;
    }
    scheduler.schedule(
        STALL_CHECK_NANOS,
        () -> {
          stallCheckScheduled = reader.isReassembling();
          if (stallCheckScheduled) {
            boolean stalled = reading && reader.getChunkCount() == chunkCount;
            scheduleStallCheck(
                reader.getChunkCount(), stalled ? stalledNanos + STALL_CHECK_NANOS : 0);
          }
        });
  }

  private void closeWithGoodbye(ErrorCode code, String reason) {
    try {
      send(0, new Goodbye(code, reason));
      flush();
    } finally {
      abort(reason);
    }
  }

  private void reportClosed(String reason) {
    discardBuffers();
    updateCharge();
    closeListener.accept(reason);
    if (handler != null) {
      handler.onClosed(reason);
      // Timers keep this connection reachable for a while.
      handler = null;
    }
  }

  private void discardBuffers() {
    input = ByteBuffer.allocate(0);
    tls = null;
    reader.discard();
    writer.discard();
  }

  private final class Buffers implements BufferBudget.Holder {
    @Override
    public long trimBuffers() {
      input = ByteBuffers.trimBuffer(input);
      writer.trimBuffer();
      if (tls != null) {
        tls.trimBuffers();
      }
      return getHeldBytes();
    }

    @Override
    public void evictConnection() {
      abort(EVICTION_REASON);
      discardBuffers();
    }
  }
}
