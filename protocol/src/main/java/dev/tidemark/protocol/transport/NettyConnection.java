package dev.tidemark.protocol.transport;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Units;
import dev.tidemark.protocol.tls.CertificateRoles;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, confined to its event loop. The handler is created, for an accepted
 * connection, only when the remote end has sent a valid preamble.
 */
// Channel operations report failure through exceptionCaught and the close future.
@SuppressWarnings("FutureReturnValueIgnored")
@ChannelHandler.Sharable // Only for replaceChannel.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  /** Frames are handed to the channel in buffers of about this size, which the allocator pools. */
  private static final int MAX_BUFFERED_BYTES = 48 << 10;

  /**
   * A large message sends one chunk in each turn, and one more for each such time that the turn had
   * to wait. An overloaded loop would otherwise starve backups and store copies
   * (journal/backup.md).
   */
  private static final long MAX_NANOS_PER_CHUNK = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int MAX_CHUNKS_PER_TURN = 32;

  private static final long STALL_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final AtomicLong NEXT_REFUSAL_LOG_NANOS = new AtomicLong(System.nanoTime());

  private final Scheduler scheduler;
  private final String remoteAddress;
  private final FrameReader reader;
  private final FrameWriter writer;
  private final Function<Connection, ConnectionHandler> acceptor;
  private final long stallTimeoutNanos;

  private Channel channel;
  private @Nullable ConnectionHandler handler;
  private Role remoteRole = Role.READ;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private boolean preambleReceived;
  private boolean reading = true;
  private boolean deliveredSinceReadComplete;
  private boolean writableEventPending;
  private boolean resumeScheduled;
  private long resumeScheduledNanos;
  private boolean stallCheckScheduled;
  private @Nullable String closeReason;

  NettyConnection(
      Channel channel,
      Scheduler scheduler,
      String remoteAddress,
      FrameReader reader,
      Function<Connection, ConnectionHandler> acceptor,
      long stallTimeoutNanos) {
    this.channel = channel;
    this.scheduler = scheduler;
    this.remoteAddress = remoteAddress;
    this.reader = reader;
    this.writer = new FrameWriter();
    this.acceptor = acceptor;
    this.stallTimeoutNanos = stallTimeoutNanos;
  }

  /** Joins the registered channel's pipeline. */
  void attach() {
    joinPipeline(channel);
    scheduler.schedule(
        stallTimeoutNanos,
        () -> {
          if (!preambleReceived) {
            abort(
                "No protocol preamble within "
                    + TimeUnit.NANOSECONDS.toMillis(stallTimeoutNanos)
                    + " ms");
          }
        });
  }

  /** Continues on a registered channel after the previous one has failed to connect. */
  void replaceChannel(Channel replacement) {
    Channel failed = channel;
    channel = replacement;
    replacement.config().setAutoRead(reading);
    joinPipeline(replacement);
    failed.close();
  }

  boolean isAborted() {
    return closeReason != null;
  }

  private void joinPipeline(Channel joined) {
    joined.pipeline().addLast(this);
    // Closing can complete inside a call from the handler, so the event is a separate task.
    joined
        .closeFuture()
        .addListener(
            _ ->
                scheduler.execute(
                    () -> {
                      if (joined.equals(channel)) {
                        reportClosed();
                      }
                    }));
  }

  void createHandler() {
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
  public void send(long requestId, Message message) {
    if (closeReason != null) {
      return;
    }
    writer.write(requestId, message);
    if (writer.getBufferedBytes() >= MAX_BUFFERED_BYTES) {
      writeBufferedFrames();
    }
    writableEventPending |= !isWritable();
  }

  @Override
  public void flush() {
    if (closeReason != null || !channel.isActive()) {
      return;
    }
    writeBufferedFrames();
    if (writer.getChunkedBytes() > 0 && channel.isWritable()) {
      writer.writeChunk();
      writeBufferedFrames();
    }
    writableEventPending |= !isWritable();
    channel.flush();
    scheduleResume();
  }

  @Override
  public boolean isWritable() {
    return writer.getBufferedBytes() + writer.getChunkedBytes() < channel.bytesBeforeUnwritable();
  }

  @Override
  public boolean isOrderedWritable() {
    // Chunks fill the channel to its high water mark and one chunk more; this limit is above that.
    return writer.getBufferedBytes() + channel.bytesBeforeWritable()
        < channel.config().getWriteBufferHighWaterMark();
  }

  @Override
  public void setReading(boolean reading) {
    if (this.reading == reading || closeReason != null) {
      return;
    }
    this.reading = reading;
    channel.config().setAutoRead(reading);
    if (reading && input.isReadable()) {
      scheduler.execute(
          () -> {
            deliverMessages();
            completeRead();
          });
    }
  }

  @Override
  public void close() {
    flush();
    abort("Closed locally");
  }

  /** Closes without flushing. The first reason is the one that the handler receives. */
  void abort(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    flush();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf received = (ByteBuf) bytes;
    if (closeReason != null) {
      received.release();
      return;
    }
    input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, received);
    deliverMessages();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    completeRead();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleResume();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    abort(describeFailure(failure));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // The TLS handler closes the channel itself, after it has sent its alert.
    if (event instanceof SslHandshakeCompletionEvent handshake
        && !handshake.isSuccess()
        && closeReason == null) {
      closeReason = describeFailure(handshake.cause());
      scheduler.execute(channel::close);
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof NotSslRecordException) {
      return ConnectionHandler.TLS_FAILURE_PREFIX + "the remote end does not use TLS";
    }
    String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof SSLException
        && !(cause instanceof SslHandshakeTimeoutException
            || cause instanceof SslClosedEngineException)) {
      return ConnectionHandler.TLS_FAILURE_PREFIX
          + (cause.getCause() == null ? message : describeFailure(cause.getCause()));
    }
    return message;
  }

  /** Until the channel is active, its pipeline may still lack the TLS handler. */
  private void writeBufferedFrames() {
    if (writer.getBufferedBytes() > 0 && channel.isActive()) {
      channel.write(Unpooled.wrappedBuffer(writer.takeBytes()), channel.voidPromise());
    }
  }

  /** Continues in a later task, so that a large message shares the loop with other connections. */
  private void scheduleResume() {
    if (!resumeScheduled
        && (writableEventPending || writer.getChunkedBytes() > 0)
        && channel.isWritable()) {
      resumeScheduled = true;
      resumeScheduledNanos = scheduler.getNanos();
      scheduler.executeAfterInput(this::resumeWriting);
    }
  }

  private void resumeWriting() {
    resumeScheduled = false;
    long waitedNanos = scheduler.getNanos() - resumeScheduledNanos;
    long chunkCount = Math.min(1 + waitedNanos / MAX_NANOS_PER_CHUNK, MAX_CHUNKS_PER_TURN);
    for (; chunkCount > 0 && writer.getChunkedBytes() > 0; chunkCount--) {
      flush();
    }
    if (writableEventPending && closeReason == null && handler != null && isWritable()) {
      writableEventPending = false;
      handler.onWritable();
    }
  }

  private void deliverMessages() {
    ByteBuffer bytes = input.nioBuffer().slice();
    try {
      if (!preambleReceived && closeReason == null && FrameReader.readPreamble(bytes)) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        remoteRole =
            tls == null ? Role.SERVER : CertificateRoles.getRemoteRole(tls.engine().getSession());
        preambleReceived = true;
        createHandler();
      }
      while (preambleReceived && handler != null && reading && closeReason == null) {
        Message message = reader.read(bytes);
        if (message == null) {
          break;
        }
        deliveredSinceReadComplete = true;
        handler.onMessage(reader.getRequestId(), message);
      }
    } catch (SSLPeerUnverifiedException | CertificateException failure) {
      closeWithGoodbye(ErrorCode.PERMISSION_DENIED, describeFailure(failure));
    } catch (MalformedFrameException failure) {
      closeWithGoodbye(failure.getCode(), describeFailure(failure));
    } catch (RuntimeException failure) {
      LOGGER.error(
          "Closing the connection with {} after an unexpected failure", remoteAddress, failure);
      closeWithGoodbye(ErrorCode.UNAVAILABLE, "Unexpected " + failure.getClass().getSimpleName());
    }
    if (input.skipBytes(bytes.position()).isReadable()) {
      input.discardSomeReadBytes();
    } else {
      releaseInput();
    }
    scheduleStallCheck();
  }

  private void completeRead() {
    if (deliveredSinceReadComplete && closeReason == null && handler != null) {
      deliveredSinceReadComplete = false;
      handler.onReadComplete();
    }
  }

  private void scheduleStallCheck() {
    if (!stallCheckScheduled && reader.isReassembling()) {
      stallCheckScheduled = true;
      scheduleStallCheck(reader.getChunkCount(), 0);
    }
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
    send(0, new Goodbye(code, reason));
    flush();
    abort(reason);
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  private void reportClosed() {
    String reason =
        Objects.requireNonNullElse(
            closeReason,
            preambleReceived
                ? "Closed by the remote end"
                : "Closed by the remote end before its preamble; it may require TLS or be at its connection limit");
    closeReason = reason;
    releaseInput();
    reader.discard();
    writer.discard();
    if (handler != null) {
      handler.onClosed(reason);
    } else if (reason.startsWith(ConnectionHandler.TLS_FAILURE_PREFIX)) {
      logRefusal(reason);
    }
  }

  /** Logs at most one line in ten seconds, because anyone can cause a refusal. */
  private void logRefusal(String reason) {
    long dueNanos = NEXT_REFUSAL_LOG_NANOS.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos >= 0
        && NEXT_REFUSAL_LOG_NANOS.compareAndSet(
            dueNanos, nowNanos + TimeUnit.SECONDS.toNanos(10))) {
      LOGGER.warn(
          "Refused a connection from {}: {}", remoteAddress, reason.replaceAll("\\p{C}", "?"));
    }
  }
}
