package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.wire.EncodedMessage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Collects a message on the heap, and decodes it. */
public final class ReassemblingSink implements TransferSink {
  private final Queue<byte[]> chunks = new ArrayDeque<>();
  private final Consumer<Message> receiver;

  public ReassemblingSink(Consumer<Message> receiver) {
    this.receiver = receiver;
  }

  @Override
  public void writeChunk(byte[] chunk, Runnable onWritten) {
    chunks.add(chunk);
    onWritten.run();
  }

  @Override
  public void complete() {
    receiver.accept(EncodedMessage.decode(chunks));
  }

  @Override
  public void abort() {
    chunks.clear();
  }
}
