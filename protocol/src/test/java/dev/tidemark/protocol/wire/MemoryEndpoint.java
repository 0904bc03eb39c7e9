package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.Multiplexer;
import dev.tidemark.protocol.stream.WindowPool;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One end of a connection, whose bytes the test carries. Its clock stands still. */
final class MemoryEndpoint {
  final FrameWriter writer = new FrameWriter(new BufferCache());
  final WindowPool pool = new WindowPool(4 << 20);
  final List<Message> messages = new ArrayList<>();
  final Multiplexer multiplexer;
  long lastRequestId;

  MemoryEndpoint(FlowLimits limits) {
    writer.discardFrames();
    multiplexer =
        new Multiplexer(
            limits,
            pool,
            writer,
            (requestId, message) -> {
              lastRequestId = requestId;
              messages.add(message);
            },
            Runnable::run,
            () -> 0);
  }

  /** Returns all frames for which there is credit. */
  byte[] takeFrames() {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    do {
      multiplexer.writeQueuedFrames();
      multiplexer.writeCredit();
      frames.writeBytes(writer.takeBytes());
    } while (multiplexer.hasSendableFrame());
    return frames.toByteArray();
  }

  void receiveFrames(ByteBuffer input) {
    boolean consumed = true;
    while (consumed) {
      consumed = multiplexer.receiveFrame(input);
    }
  }

  /** Carries frames in both directions until none is left, and returns those of this end. */
  byte[] exchangeFrames(MemoryEndpoint other) {
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    for (byte[] frames = takeFrames(); frames.length > 0; frames = takeFrames()) {
      sent.writeBytes(frames);
      other.receiveFrames(ByteBuffer.wrap(frames));
      receiveFrames(ByteBuffer.wrap(other.takeFrames()));
    }
    return sent.toByteArray();
  }
}
