package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.stream.Multiplexer;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.protocol.wire.MalformedFrameException;
import dev.tidemark.protocol.wire.Preamble;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.HandshakeExecutor;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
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
 * One TCP connection, outgoing or accepted. It moves frames between a {@link SocketStream} and a
 * {@link Multiplexer}, and shares its scheduler with other connections. Its owner calls {@link
 * #start} with the established socket, and then {@link #handleReadiness} for each of the socket's
 * events.
 */
public final class SocketConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketConnection.class);

  /** After so many bytes, the scheduler's other work comes first. */
  private static final int MAX_INPUT_BYTES_PER_TURN = 512 << 10;

  /**
   * Queued frames are written one batch in each turn, and one more for each such time that the turn
   * had to wait. An overloaded loop would otherwise starve backups and store copies
   * (journal/backup.md).
   */
  private static final long MAX_NANOS_PER_BATCH = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int MAX_BATCHES_PER_TURN = 32;

  /** It exists from the loading of this class on, so its use needs no heap. */
  private static final String FAILURE_REASON = "Unexpected failure";

  private final Scheduler scheduler;
  private final String remoteAddress;
  private final ConnectionSettings settings;
  private final Function<Connection, ConnectionHandler> acceptor;
  private final Consumer<String> closeListener;
  private final SocketStream stream;
  private final Multiplexer multiplexer;
  private final ConnectionMemory memory;

  private @Nullable ConnectionHandler handler;
  private Role remoteRole = Role.READ;
  private String remoteName = "";
  private String remoteKeyId = "";
  private @Nullable String closeReason;

  private boolean preambleReceived;
  private boolean reading = true;
  private boolean polledByCaller;
  private boolean readScheduled;
  private boolean readRunning;
  private boolean deliveredSinceReadComplete;

  /** Whether this end has added frames that no handler is going to flush. */
  private boolean flushNeeded;

  private boolean writeFailed;
  private boolean orderedAwaited;
  private boolean bulkAwaited;
  private boolean resumeScheduled;
  private long resumeScheduledNanos;

  /**
   * Creates a connection that buffers its messages until {@link #start}.
   *
   * @param acceptor creates the handler, once the remote end has sent a valid preamble
   * @param closeListener receives the reason of the close, even if there is no handler
   */
  public SocketConnection(
      Scheduler scheduler,
      String remoteAddress,
      ConnectionSettings settings,
      Function<Connection, ConnectionHandler> acceptor,
      Consumer<String> closeListener) {
    this.scheduler = scheduler;
    this.remoteAddress = remoteAddress;
    this.settings = settings;
    this.acceptor = acceptor;
    this.closeListener = closeListener;
    stream = new SocketStream(settings);
    multiplexer =
        new Multiplexer(
            settings.limits(),
            settings.pool(),
            stream.output,
            new FrameListener(),
            scheduler,
            scheduler::getNanos);
    memory = new ConnectionMemory(this, stream, multiplexer, settings);
  }

  /** Takes over a connected socket that has no interest set, with TLS unless the engine is null. */
  public void start(PolledSocket connected, @Nullable SSLEngine engine) {
    start(connected, engine, null);
  }

  /** After each of its tasks, {@code executor} must schedule {@link #resumeHandshake}. */
  void start(
      PolledSocket connected, @Nullable SSLEngine engine, @Nullable HandshakeExecutor executor) {
    try {
      stream.start(connected, engine, executor);
    } catch (SSLException failure) {
      abort(describeFailure(failure));
    }
    flush();
    scheduler.schedule(
        settings.stallTimeout().toNanos(),
        () -> {
          if (!preambleReceived) {
            abort("No protocol preamble within " + settings.stallTimeout().toMillis() + " ms");
          }
        });
  }

  /** Reads and writes what the socket allows, and sets its interest again. */
  public void handleReadiness() {
    if (stream.recordReadiness()) {
      flush();
    }
    if (!polledByCaller) {
      readInput();
    }
    updateInterest();
  }

  void resumeHandshake() {
    readInput();
    updateInterest();
  }

  /** Closes without flushing. The first reason is the one that the handler receives. */
  public void abort(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      stream.closeSocket();
      scheduler.execute(() -> reportClosed(reason));
    }
  }

  /** Makes the handler receive the close even if the connection is never established. */
  public void createHandler() {
    if (handler == null) {
      handler = acceptor.apply(this);
    }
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
  public String getRemoteName() {
    return remoteName;
  }

  @Override
  public String getRemoteKeyId() {
    return remoteKeyId;
  }

  @Override
  public void send(long requestId, Message message) {
    if (closeReason == null) {
      multiplexer.send(requestId, message);
      writeFullBatch();
    }
  }

  @Override
  public void sendEncoded(long requestId, ByteBuffer encoding, Runnable onReleased) {
    if (closeReason == null) {
      multiplexer.sendEncoded(requestId, encoding, onReleased);
      writeFullBatch();
    } else {
      onReleased.run();
    }
  }

  @Override
  public OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes) {
    return multiplexer.openTransfer(requestId, header, arrayBytes);
  }

  @Override
  public boolean cancelTransfer(long requestId) {
    boolean cancelled = multiplexer.cancelTransfer(requestId);
    if (cancelled) {
      requestFlush();
    }
    return cancelled;
  }

  @Override
  public void flush() {
    if (preambleReceived && closeReason == null && scheduler instanceof InlineScheduler inline) {
      inline.recordRequest(this);
    }
    writeBatch();
  }

  @Override
  public boolean isWritable(Lane lane) {
    boolean writable = closeReason == null && multiplexer.isWritable(lane);
    orderedAwaited |= !writable && lane == Lane.ORDERED;
    bulkAwaited |= !writable && lane == Lane.BULK;
    return writable;
  }

  @Override
  public int getCredit(Lane lane) {
    return multiplexer.getCredit(lane);
  }

  @Override
  public int getFrameBytes() {
    return settings.limits().frameBytes();
  }

  @Override
  public WindowPool getWindowPool() {
    return settings.pool();
  }

  @Override
  public void setHandlerBytes(long byteCount) {
    memory.setHandlerBytes(byteCount);
  }

  @Override
  public boolean isReceivingOrderedTransfer() {
    return multiplexer.isReceivingOrderedTransfer();
  }

  @Override
  public long getUnsentBytes() {
    return multiplexer.getUnsentBytes();
  }

  @Override
  public long getUnsentBytesThrough(long requestId) {
    return multiplexer.getUnsentBytesThrough(requestId);
  }

  @Override
  public void requestAcknowledgement() {
    if (closeReason == null && preambleReceived) {
      multiplexer.measureRoundTrip();
    }
  }

  @Override
  public long getAcknowledgementCount() {
    return multiplexer.getAcknowledgementCount();
  }

  @Override
  public long getReceivedBytes() {
    return stream.getReceivedBytes();
  }

  @Override
  public long getSentBytes() {
    return stream.getSentBytes();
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
    if (closeReason == null) {
      multiplexer.writeFinalFrames();
    }
    writeBatch();
    abort("Closed locally");
  }

  void setCredentials(@Nullable TlsCredentials credentials) {
    stream.setCredentials(credentials);
  }

  boolean isClosed() {
    return closeReason != null;
  }

  boolean isReading() {
    return reading;
  }

  /** While a caller polls, the socket's input causes no readiness event. */
  void setPolledByCaller(boolean polled) {
    polledByCaller = polled;
    updateInterest();
  }

  /** See {@link PolledSocket#awaitReadable}. It needs no lock. */
  boolean awaitReadable(long timeoutNanos) {
    return stream.awaitReadable(timeoutNanos);
  }

  /** Delivers the messages that have arrived, without blocking. */
  void readInput() {
    if (!stream.isStarted()) {
      return;
    }
    readRunning = true;
    try {
      readFrames();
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
    } finally {
      readRunning = false;
    }
    stream.input.releaseIfEmpty();
    if (flushNeeded
        || stream.needsWriteAfterRead()
        || multiplexer.isCreditRequested()
        || stream.output.getBufferedBytes() > 0) {
      writeBatch();
    } else {
      memory.updateCharge();
      scheduleResume();
    }
  }

  void closeWithGoodbye(ErrorCode code, String reason) {
    try {
      send(0, new Goodbye(code, reason));
      writeBatch();
    } finally {
      abort(reason);
    }
  }

  void discardBuffers() {
    multiplexer.discardMessages();
    stream.discardBuffers();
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

  private void readFrames() throws IOException, CertificateException {
    consumeFrames();
    for (int turnBytes = 0; reading && closeReason == null; ) {
      if (turnBytes >= MAX_INPUT_BYTES_PER_TURN) {
        scheduleRead();
        return;
      }
      int byteCount = stream.read();
      if (byteCount < 0) {
        abort(
            preambleReceived
                ? "Closed by the remote end"
                : "Closed by the remote end before its preamble; it may require TLS, be overloaded, or be at its connection limit");
        return;
      }
      turnBytes += byteCount;
      consumeFrames();
      if (!stream.input.wasFilled()) {
        return;
      }
      if (multiplexer.isCreditRequested()) {
        writeBatch();
      }
    }
  }

  private void consumeFrames() throws SSLPeerUnverifiedException, CertificateException {
    ByteBuffer input = stream.input.getBytes();
    if (!preambleReceived && closeReason == null && Preamble.read(input)) {
      // The close is transient, because a new connection may present a renewed certificate.
      remoteRole =
          stream.completeHandshake(
              reason -> scheduler.execute(() -> closeWithGoodbye(ErrorCode.UNAVAILABLE, reason)));
      remoteName = stream.getRemoteName();
      remoteKeyId = stream.getRemoteKeyId();
      preambleReceived = true;
      createHandler();
      multiplexer.measureRoundTrip();
      flush();
    }
    boolean consumed = preambleReceived;
    while (consumed && reading && closeReason == null) {
      consumed = multiplexer.receiveFrame(input);
    }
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

  private void writeFullBatch() {
    if (stream.output.getBufferedBytes() >= settings.limits().getWriteBatchBytes()) {
      writeBatch();
    }
  }

  /** Writes the buffered frames, with the credit and the queued frames that fit beside them. */
  private void writeBatch() {
    if (closeReason != null || !stream.isStarted()) {
      return;
    }
    flushNeeded = false;
    if (canWrite()) {
      multiplexer.writeQueuedFrames();
      multiplexer.writeCredit();
      writeSocket();
    }
    updateInterest();
    if (!readRunning) {
      memory.updateCharge();
    }
    scheduleResume();
  }

  private boolean canWrite() {
    return !stream.isFull() && !writeFailed && closeReason == null && stream.isStarted();
  }

  private void writeSocket() {
    try {
      stream.write();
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
    try {
      if (closeReason == null) {
        stream.updateInterest(reading && !polledByCaller);
      }
    } catch (IOException failure) {
      abort(describeFailure(failure));
    }
  }

  private void requestFlush() {
    flushNeeded = true;
    if (!readRunning) {
      scheduleResume();
    }
  }

  /** Continues in a later task, so that a large message shares the loop with other connections. */
  private void scheduleResume() {
    if (!resumeScheduled && (canWriteBatch() || isWritableEventDue())) {
      resumeScheduled = true;
      resumeScheduledNanos = scheduler.getNanos();
      scheduler.executeAfterInput(this::resumeWriting);
    }
  }

  /** Before the preamble, TLS may accept no bytes although the socket is not full. */
  private boolean canWriteBatch() {
    return (flushNeeded || multiplexer.hasSendableFrame()) && preambleReceived && canWrite();
  }

  private boolean isWritableEventDue() {
    return closeReason == null
        && (multiplexer.isPartNeeded()
            || (orderedAwaited && multiplexer.isWritable(Lane.ORDERED))
            || (bulkAwaited && multiplexer.isWritable(Lane.BULK)));
  }

  private void resumeWriting() {
    long waitedNanos = scheduler.getNanos() - resumeScheduledNanos;
    long batchCount = Math.min(1 + waitedNanos / MAX_NANOS_PER_BATCH, MAX_BATCHES_PER_TURN);
    try {
      for (; batchCount > 0 && canWriteBatch(); batchCount--) {
        writeBatch();
      }
      if (isWritableEventDue() && handler != null) {
        orderedAwaited &= !multiplexer.isWritable(Lane.ORDERED);
        bulkAwaited &= !multiplexer.isWritable(Lane.BULK);
        multiplexer.clearPartNeeded();
        handler.onWritable();
      }
    } catch (RuntimeException | Error failure) {
      closeAfterFailure(failure);
    } finally {
      resumeScheduled = false;
    }
    scheduleResume();
  }

  private void closeAfterFailure(Throwable failure) {
    try {
      closeWithGoodbye(ErrorCode.UNAVAILABLE, "Unexpected " + failure.getClass().getSimpleName());
    } finally {
      abort(FAILURE_REASON);
    }
    LOGGER.error(
        "Closed the connection with {} after an unexpected failure", remoteAddress, failure);
  }

  private void reportClosed(String reason) {
    discardBuffers();
    memory.updateCharge();
    closeListener.accept(reason);
    if (handler != null) {
      handler.onClosed(reason);
      // Timers keep this connection reachable for a while.
      handler = null;
    }
  }

  private final class FrameListener implements Multiplexer.Listener {
    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof Refused) {
        cancelTransfer(requestId);
      }
      deliveredSinceReadComplete = true;
      Objects.requireNonNull(handler).onMessage(requestId, message);
    }

    @Override
    public void onChunk(long requestId) {
      Objects.requireNonNull(handler).onChunk(requestId);
    }

    @Override
    public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
      deliveredSinceReadComplete = true;
      return Objects.requireNonNull(handler).openSink(requestId, type, totalBytes);
    }

    @Override
    public void onFramesAdded() {
      requestFlush();
    }
  }
}
