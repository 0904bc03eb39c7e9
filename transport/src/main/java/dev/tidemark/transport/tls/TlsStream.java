package dev.tidemark.transport.tls;

import dev.tidemark.protocol.wire.ByteBuffers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS over a non-blocking channel. Reads and writes both advance the handshake, and neither blocks.
 * One thread uses it at a time. While a {@link HandshakeExecutor} has a task, both transfer
 * nothing, because the task holds the engine's lock.
 */
public final class TlsStream implements ByteChannel {
  private static final byte ALERT_RECORD_TYPE = 21;
  private static final byte HANDSHAKE_RECORD_TYPE = 22;

  /** The engine queues a reply to each key update, however many wait for room in the channel. */
  private static final int MAX_UNANSWERED_RECORDS = 16;

  private final ByteChannel channel;
  private final SSLEngine engine;
  private final @Nullable HandshakeExecutor executor;
  private final ByteBuffer emptyBuffer = ByteBuffer.allocate(0);

  private final int packetBytes;
  private final int plaintextBytes;

  // Between calls, each buffer holds its unconsumed bytes from its position to its limit. It gets
  // its full size when it is used.
  private ByteBuffer encryptedInput = ByteBuffer.allocate(0);
  private ByteBuffer encryptedOutput = ByteBuffer.allocate(0);
  private ByteBuffer decryptedInput = ByteBuffer.allocate(0);
  private boolean firstByteChecked;
  private boolean nextTaskUrgent;
  private volatile boolean taskPending;
  private volatile @Nullable Throwable taskFailure;
  private int unansweredRecordCount;

  public TlsStream(ByteChannel channel, SSLEngine engine) throws SSLException {
    this(channel, engine, null);
  }

  /** Without an {@code executor}, the handshake's tasks run within reads and writes. */
  public TlsStream(ByteChannel channel, SSLEngine engine, @Nullable HandshakeExecutor executor)
      throws SSLException {
    this.executor = executor;
    this.channel = channel;
    this.engine = engine;
    packetBytes = engine.getSession().getPacketBufferSize();
    plaintextBytes = engine.getSession().getApplicationBufferSize();
    engine.beginHandshake();
  }

  /** Returns the size of the buffers. */
  public int getHeldBytes() {
    return encryptedInput.capacity() + encryptedOutput.capacity() + decryptedInput.capacity();
  }

  /** Shrinks the buffers to their contents. */
  public void trimBuffers() {
    encryptedInput = ByteBuffers.trimBuffer(encryptedInput);
    encryptedOutput = ByteBuffers.trimBuffer(encryptedOutput);
    decryptedInput = ByteBuffers.trimBuffer(decryptedInput);
  }

  public SSLEngine getEngine() {
    return engine;
  }

  /** Returns whether encrypted bytes wait for room in the channel; {@link #write} sends them. */
  public boolean hasPendingOutput() {
    return encryptedOutput.hasRemaining();
  }

  /** Returns whether the handshake waits for its executor, and not for the channel. */
  public boolean hasPendingTask() {
    return taskPending;
  }

  /**
   * Unless it fills {@code destination} or submits a task, no complete record remains buffered
   * here.
   */
  @Override
  public int read(ByteBuffer destination) throws IOException {
    int byteCount = 0;
    boolean channelDrained = false;
    while (true) {
      byteCount += ByteBuffers.transferBytes(decryptedInput, destination, Integer.MAX_VALUE);
      if (!destination.hasRemaining() || !advanceHandshake()) {
        return byteCount;
      }
      if (engine.isInboundDone()) {
        return byteCount > 0 ? byteCount : -1;
      }
      if (decryptRecord()) {
        continue;
      }
      int readCount = channelDrained ? 0 : readChannel();
      if (readCount <= 0) {
        return byteCount > 0 ? byteCount : readCount;
      }
      channelDrained = encryptedInput.limit() < encryptedInput.capacity();
    }
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int startPosition = source.position();
    boolean progress = advanceHandshake();
    while (flushOutput() && progress && source.hasRemaining()) {
      progress = encryptRecord(source);
    }
    return source.position() - startPosition;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Sends the closing or fatal alert if the channel has room, and closes the channel. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (taskPending || taskFailure != null) {
        return;
      }
      engine.closeOutbound();
      boolean progress = true;
      while (progress && flushOutput()) {
        progress = encryptRecord(emptyBuffer);
      }
    }
  }

  private int readChannel() throws IOException {
    int readCount;
    encryptedInput = ByteBuffers.resizeBuffer(encryptedInput, packetBytes);
    try {
      readCount = channel.read(encryptedInput.compact());
    } finally {
      encryptedInput.flip();
    }
    if (readCount > 0 && !firstByteChecked) {
      firstByteChecked = true;
      byte recordType = encryptedInput.get(0);
      if (recordType != HANDSHAKE_RECORD_TYPE && recordType != ALERT_RECORD_TYPE) {
        throw new SSLException("the remote end does not use TLS");
      }
    }
    return readCount;
  }

  /** Returns whether a record was consumed. Requires {@code decryptedInput} to be empty. */
  private boolean decryptRecord() throws IOException {
    if (!encryptedInput.hasRemaining()) {
      return false;
    }
    if (executor != null && !nextTaskUrgent) {
      nextTaskUrgent = TlsEngines.claimsPrivilege(encryptedInput);
    }
    boolean replyBlocked =
        hasPendingOutput() && engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP;
    decryptedInput = ByteBuffers.resizeBuffer(decryptedInput, plaintextBytes);
    SSLEngineResult result;
    try {
      result = engine.unwrap(encryptedInput, decryptedInput.clear());
    } finally {
      decryptedInput.flip();
    }
    if (result.getStatus() == Status.BUFFER_OVERFLOW || encryptedInput.remaining() == packetBytes) {
      throw new SSLException("a record exceeds " + packetBytes + " bytes");
    }
    if (!replyBlocked) {
      unansweredRecordCount = 0;
    } else if (result.bytesConsumed() > 0
        && result.bytesProduced() == 0
        && ++unansweredRecordCount > MAX_UNANSWERED_RECORDS) {
      throw new SSLException("the remote end sends handshake messages but reads no reply");
    }
    return result.bytesConsumed() > 0;
  }

  /** Returns whether a record was produced. Requires {@code encryptedOutput} to be empty. */
  private boolean encryptRecord(ByteBuffer source) throws SSLException {
    encryptedOutput = ByteBuffers.resizeBuffer(encryptedOutput, packetBytes);
    try {
      return engine.wrap(source, encryptedOutput.clear()).bytesProduced() > 0;
    } finally {
      encryptedOutput.flip();
    }
  }

  /** Returns false if the engine is not usable until a pending task has ended. */
  private boolean advanceHandshake() throws IOException {
    while (!taskPending) {
      if (taskFailure != null) {
        throw new SSLException("the handshake failed", taskFailure);
      }
      HandshakeStatus status = engine.getHandshakeStatus();
      if (status == HandshakeStatus.NEED_TASK) {
        startTask(engine.getDelegatedTask());
      } else if (status == HandshakeStatus.NEED_WRAP
          && flushOutput()
          && encryptRecord(emptyBuffer)) {
        flushOutput();
      } else {
        return true;
      }
    }
    return false;
  }

  private void startTask(Runnable task) {
    taskPending = true;
    if (executor == null) {
      runTask(task);
    } else {
      executor.submitTask(() -> runTask(task), nextTaskUrgent);
      nextTaskUrgent = true;
    }
  }

  /**
   * The task parses the remote certificate, whose nesting can overflow the stack. The engine does
   * not handle an {@link Error}, and is unusable afterwards.
   */
  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | StackOverflowError failure) {
      taskFailure = failure;
    } finally {
      taskPending = false;
    }
  }

  /** Returns whether all encrypted bytes have been sent. */
  private boolean flushOutput() throws IOException {
    if (encryptedOutput.hasRemaining()) {
      channel.write(encryptedOutput);
    }
    return !encryptedOutput.hasRemaining();
  }
}
