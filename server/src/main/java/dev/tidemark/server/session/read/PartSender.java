package dev.tidemark.server.session.read;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a message whose last array it reads a part at a time, as the connection takes them. So a
 * slow client costs an offset, whatever the size. The connection's scheduler owns it.
 */
public final class PartSender {
  private static final int MAX_PART_FRAMES = 4;

  /** Reads an array in consecutive parts, one at a time, on a thread that may block. */
  public interface Source {
    /** Returns exactly {@code byteCount} bytes from {@code offset}, or null if it cannot. */
    byte @Nullable [] readPart(int offset, int byteCount);
  }

  private final Connection connection;
  private final Lane lane;
  private final OutgoingTransfer transfer;
  private final int arrayBytes;
  private final ReadQueue.Client reads;
  private final Source source;
  private final Consumer<Boolean> onEnded;
  private final Runnable onProgress;
  private int offset;
  private boolean reading;

  /**
   * Opens the transfer, as {@link Connection#openTransfer} does.
   *
   * @param onEnded receives true after the last part, or false if a failed read has cancelled it
   * @param onProgress follows each read, and must lead to {@link #sendNextPart} and a flush
   */
  public PartSender(
      Connection connection,
      long requestId,
      Message header,
      int arrayBytes,
      ReadQueue.Client reads,
      Source source,
      Consumer<Boolean> onEnded,
      Runnable onProgress) {
    this.connection = connection;
    this.lane = Objects.requireNonNull(Lane.findLane(header));
    this.transfer = connection.openTransfer(requestId, header, arrayBytes);
    this.arrayBytes = arrayBytes;
    this.reads = reads;
    this.source = source;
    this.onEnded = onEnded;
    this.onProgress = onProgress;
  }

  /** Returns whether it waits for a read, and not for the client. */
  public boolean isReading() {
    return reading;
  }

  /** Starts the next read if the connection needs it. Call it until the end. */
  public void sendNextPart() {
    if (reading || !transfer.needsPart()) {
      return;
    }
    int maxBytes =
        Math.clamp(
            connection.getWindowPool().getMaxReadBytes() / LargeVersionQueue.MAX_TRANSFERS,
            connection.getFrameBytes() / 16,
            MAX_PART_FRAMES * connection.getFrameBytes());
    int partBytes =
        connection.getWindowPool().isScarce()
            ? Math.clamp(connection.getCredit(lane), connection.getFrameBytes() / 16, maxBytes)
            : maxBytes;
    int partOffset = offset;
    int byteCount = Math.min(partBytes, arrayBytes - offset);
    reading = true;
    reads.submitRead(
        byteCount,
        () -> Optional.ofNullable(source.readPart(partOffset, byteCount)),
        this::writePart);
  }

  private void writePart(Optional<byte[]> part) {
    reading = false;
    if (part.isEmpty()) {
      transfer.cancel();
      onEnded.accept(false);
    } else {
      offset += part.get().length;
      transfer.writePart(ByteBuffer.wrap(part.get()));
      if (offset == arrayBytes) {
        onEnded.accept(true);
      }
    }
    onProgress.run();
  }
}
