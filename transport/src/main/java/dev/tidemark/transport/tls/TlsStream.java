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

/**
 * TLS over a non-blocking channel. Reads and writes both advance the handshake, and neither blocks.
 * One thread uses it at a time.
 */
public final class TlsStream implements ByteChannel {
  private static final byte ALERT_RECORD_TYPE = 21;
  private static final byte HANDSHAKE_RECORD_TYPE = 22;

  /** The engine queues a reply to each key update, however many wait for room in the channel. */
  private static final int MAX_UNANSWERED_RECORDS = 16;

  private final ByteChannel channel;
  private final SSLEngine engine;
  private final ByteBuffer emptyBuffer = ByteBuffer.allocate(0);

  private final int packetBytes;
  private final int plaintextBytes;

  // Between calls, each buffer holds its unconsumed bytes from its position to its limit. It gets
  // its full size when it is used.
  private ByteBuffer encryptedInput = ByteBuffer.allocate(0);
  private ByteBuffer encryptedOutput = ByteBuffer.allocate(0);
  private ByteBuffer decryptedInput = ByteBuffer.allocate(0);
  private boolean firstByteChecked;
  private boolean engineFailed;
  private int unansweredRecordCount;

  public TlsStream(ByteChannel channel, SSLEngine engine) throws SSLException {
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

  /** Unless it fills {@code destination}, no complete record remains buffered here. */
  @Override
  public int read(ByteBuffer destination) throws IOException {
    int byteCount = 0;
    boolean channelDrained = false;
    while (true) {
      byteCount += ByteBuffers.transferBytes(decryptedInput, destination, Integer.MAX_VALUE);
      if (!destination.hasRemaining()) {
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
    advanceHandshake();
    boolean progress = true;
    while (progress && flushOutput() && source.hasRemaining()) {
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
      if (engineFailed) {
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
    advanceHandshake();
    if (!encryptedInput.hasRemaining()) {
      return false;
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

  private void advanceHandshake() throws IOException {
    while (true) {
      HandshakeStatus status = engine.getHandshakeStatus();
      if (status == HandshakeStatus.NEED_TASK) {
        runDelegatedTask();
      } else if (status == HandshakeStatus.NEED_WRAP
          && flushOutput()
          && encryptRecord(emptyBuffer)) {
        flushOutput();
      } else {
        return;
      }
    }
  }

  /**
   * The task parses the remote certificate, whose nesting can overflow the stack. The engine does
   * not handle an {@link Error}, and is unusable afterwards.
   */
  private void runDelegatedTask() throws SSLException {
    try {
      engine.getDelegatedTask().run();
    } catch (RuntimeException | StackOverflowError failure) {
      engineFailed = true;
      throw new SSLException("the handshake failed", failure);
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
