package dev.tidemark.transport.socket;

import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.ByteBuffers;
import dev.tidemark.protocol.wire.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;

/**
 * The bytes that one connection has read and not consumed. It borrows its buffer, and grows it only
 * after bytes have filled it, never for a length that a frame claims.
 */
final class InputBuffer {
  private static final int MIN_BYTES = 4 << 10;
  private static final int MAX_BYTES = 2 * Frames.MAX_FRAME_BYTES;

  private final BufferCache buffers;
  private final ByteBuffer emptyBuffer = ByteBuffer.allocate(0);
  private ByteBuffer bytes = emptyBuffer;

  /** Whether the last read filled the buffer, so that the channel may have more. */
  private boolean filled;

  InputBuffer(BufferCache buffers) {
    this.buffers = buffers;
  }

  /** Returns the buffer, which holds the bytes from its position to its limit. */
  ByteBuffer getBytes() {
    return bytes;
  }

  boolean wasFilled() {
    return filled;
  }

  /** Reads once, and returns the result of {@link ReadableByteChannel#read}. */
  int readFrom(ReadableByteChannel channel) throws IOException {
    int capacity = bytes.capacity();
    if (bytes.remaining() == capacity || (filled && capacity < MAX_BYTES)) {
      bytes = buffers.takeBuffer(Math.clamp(2L * capacity, MIN_BYTES, MAX_BYTES)).put(bytes);
    } else if (bytes.position() == 0) {
      bytes.position(bytes.limit()).limit(capacity);
    } else {
      bytes.compact();
    }
    try {
      return channel.read(bytes);
    } finally {
      filled = !bytes.hasRemaining();
      bytes.flip();
    }
  }

  void releaseIfEmpty() {
    if (!bytes.hasRemaining()) {
      discardBytes();
    }
  }

  /** Shrinks the buffer to its contents. */
  void trimBuffer() {
    if (bytes.remaining() < bytes.capacity()) {
      ByteBuffer trimmed = ByteBuffers.trimBuffer(bytes);
      buffers.returnBuffer(bytes);
      bytes = trimmed;
    }
  }

  void discardBytes() {
    buffers.returnBuffer(bytes);
    bytes = emptyBuffer;
  }
}
