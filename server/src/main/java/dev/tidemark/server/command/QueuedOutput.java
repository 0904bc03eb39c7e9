package dev.tidemark.server.command;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A stream whose writers never wait for its reader, so that a stalled log collector stops no
 * server. What exceeds the queue is dropped, and the output then says how much. Thread-safe.
 */
public final class QueuedOutput extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final PrintStream target;
  private final ByteArrayOutputStream queue = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean writing;

  QueuedOutput(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().name("tidemark-diagnostics").daemon().start(this::copyQueue);
  }

  /** Puts a queue in front of standard error. A caller that halts the JVM drains it first. */
  public static QueuedOutput wrapStandardError() {
    QueuedOutput output = new QueuedOutput(System.err);
    System.setErr(new PrintStream(output, false, System.err.charset()));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(output::drainQueue, "tidemark-diagnostics-exit"));
    return output;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || length > MAX_QUEUED_BYTES - queue.size()) {
      droppedBytes += length;
    } else {
      queue.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits until the queue is written, but at most two seconds. */
  public synchronized void drainQueue() {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    try {
      while ((writing || hasOutput()) && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasOutput() {
    return queue.size() > 0 || droppedBytes > 0;
  }

  private void copyQueue() {
    try {
      while (true) {
        target.writeBytes(takeOutput());
        target.flush();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] takeOutput() throws InterruptedException {
    writing = false;
    notifyAll();
    while (!hasOutput()) {
      wait();
    }
    if (droppedBytes > 0) {
      queue.writeBytes(
          "%ntidemark: dropped %s bytes of diagnostics, because standard error was not read%n"
              .formatted(droppedBytes)
              .getBytes(target.charset()));
      droppedBytes = 0;
    }
    byte[] output = queue.toByteArray();
    queue.reset();
    writing = true;
    return output;
  }
}
