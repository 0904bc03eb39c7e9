package dev.tidemark.server.commit.spool;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.stream.TransferSink;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Writes an arriving message to a {@link SpoolBuffer}. The steps for a file run in order on other
 * threads, one at a time, so that an upload holds up no event loop and at most one other thread.
 * Exactly one of the two callbacks runs, on any thread.
 */
public final class SpoolWriter implements TransferSink {
  private interface Write {
    void run() throws SpoolException;
  }

  private final SpoolBuffer buffer;
  private final Consumer<SpoolBuffer> onComplete;
  private final Consumer<SpoolException> onFailure;
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private int receivedBytes;

  /** Whether the buffer is released or passed on. Only the steps use it. */
  private boolean ended;

  /** {@code onComplete} gets the sealed buffer with its reference, and may read it. */
  public SpoolWriter(
      SpoolBuffer buffer, Consumer<SpoolBuffer> onComplete, Consumer<SpoolException> onFailure) {
    this.buffer = buffer;
    this.onComplete = onComplete;
    this.onFailure = onFailure;
  }

  @Override
  public void writeChunk(byte[] chunk, Runnable onWritten) {
    int offset = receivedBytes;
    receivedBytes += chunk.length;
    addStep(
        () -> {
          tryWrite(() -> buffer.writeBytes(offset, chunk));
          onWritten.run();
        });
  }

  @Override
  public void complete() {
    addStep(
        () -> {
          tryWrite(buffer::seal);
          if (!ended) {
            ended = true;
            onComplete.accept(buffer);
          }
        });
  }

  @Override
  public void abort() {
    addStep(() -> fail(new SpoolException(ErrorCode.UNAVAILABLE, "The upload was interrupted")));
  }

  private void tryWrite(Write write) {
    try {
      if (!ended) {
        write.run();
      }
    } catch (SpoolException e) {
      fail(e);
    }
  }

  private void fail(SpoolException cause) {
    if (!ended) {
      ended = true;
      buffer.release();
      onFailure.accept(cause);
    }
  }

  private void addStep(Runnable step) {
    if (!buffer.isOnDisk()) {
      step.run();
      return;
    }
    synchronized (steps) {
      steps.add(step);
      if (steps.size() > 1) {
        return;
      }
    }
    buffer.spool.executeOnDiskThread(this::runSteps);
  }

  /**
   * A step stays in the queue while it runs, which tells {@link #addStep} that a thread is busy.
   */
  private void runSteps() {
    Runnable step;
    synchronized (steps) {
      step = steps.element();
    }
    while (step != null) {
      step.run();
      synchronized (steps) {
        steps.remove();
        step = steps.peek();
      }
    }
  }
}
