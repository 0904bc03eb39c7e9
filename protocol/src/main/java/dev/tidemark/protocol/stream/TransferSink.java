package dev.tidemark.protocol.stream;

/**
 * Receives a message that exceeds one frame, chunk by chunk. The chunks concatenate to the
 * message's encoding. It is called on the connection's scheduler, and must not block.
 */
public interface TransferSink {
  /** For a request that has been refused. Its sender stops when the refusal arrives. */
  TransferSink DISCARD =
      new TransferSink() {
        @Override
        public void writeChunk(byte[] chunk, Runnable onWritten) {
          onWritten.run();
        }

        @Override
        public void complete() {}

        @Override
        public void abort() {}
      };

  /**
   * Takes the next {@code chunk}.
   *
   * @param onWritten returns the chunk's credit to the sender. Any thread runs it once, also after
   *     {@link #abort}, when the sink no longer refers to {@code chunk}
   */
  void writeChunk(byte[] chunk, Runnable onWritten);

  /** Follows the last chunk. */
  void complete();

  /** The sender has cancelled the message, or the connection has closed. */
  void abort();

  /** Returns a sink that writes {@code suffix} to this one after the last chunk. */
  default TransferSink withSuffix(byte[] suffix) {
    TransferSink target = this;
    return equals(DISCARD)
        ? DISCARD
        : new TransferSink() {
          @Override
          public void writeChunk(byte[] chunk, Runnable onWritten) {
            target.writeChunk(chunk, onWritten);
          }

          @Override
          public void complete() {
            target.writeChunk(suffix, () -> {});
            target.complete();
          }

          @Override
          public void abort() {
            target.abort();
          }
        };
  }
}
