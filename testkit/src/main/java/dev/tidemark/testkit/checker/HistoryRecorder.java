package dev.tidemark.testkit.checker;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one process's histories, timed by {@link System#nanoTime}, to a directory. Thread-safe.
 *
 * <p>A background thread writes full buffers, so that the disk does not add to measured latencies.
 * If its queue is full, the recording thread writes instead.
 */
public final class HistoryRecorder implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int MAX_QUEUED_BUFFERS = 4096;

  private final Path directory;
  private final boolean writeThrough;
  private final String clockId;
  private final List<Writer> writers = new CopyOnWriteArrayList<>();
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_BUFFERS),
          Thread.ofPlatform().name("history-writer").daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  /**
   * Creates the directory if needed.
   *
   * @param writeThrough whether an event reaches the kernel before its recording returns, so that
   *     the histories stay checkable if this process is killed
   */
  public HistoryRecorder(Path directory, boolean writeThrough) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.writeThrough = writeThrough;
    // Machines cloned from one memory image share a boot ID, hence the host name.
    clockId =
        Files.readString(Path.of("/proc/sys/kernel/hostname")).strip()
            + "/"
            + Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
  }

  public Path getDirectory() {
    return directory;
  }

  /** Starts the history of one client instance. A name already in use gets a numeric suffix. */
  public synchronized Consumer<HistoryEvent> openHistory(String name) {
    Path path = directory.resolve(name + HistoryFile.SUFFIX);
    for (int instance = 2; Files.exists(path); instance++) {
      path = directory.resolve(name + "." + instance + HistoryFile.SUFFIX);
    }
    try {
      OutputStream output = new FileOutputStream(path.toFile());
      Writer writer = new Writer(output);
      writers.add(writer);
      HistoryFile.writeHeader(output, clockId);
      return writer::append;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create history " + path, e);
    }
  }

  /** Completes all histories, and throws if any event could not be written. */
  @Override
  public void close() throws IOException {
    writers.forEach(Writer::flush);
    executor.close();
    for (Writer writer : writers) {
      writer.output.close();
    }
    IOException cause = failure.get();
    if (cause != null) {
      throw new IOException("The histories in " + directory + " are incomplete: " + cause, cause);
    }
  }

  private final class Writer {
    private final OutputStream output;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    Writer(OutputStream output) {
      this.output = output;
    }

    synchronized void append(HistoryEvent event) {
      int maxByteCount = HistoryCodec.getMaxByteCount(event);
      if (buffer.remaining() < maxByteCount) {
        flush();
        buffer = ByteBuffer.allocate(Math.max(BUFFER_BYTES, maxByteCount));
      }
      HistoryCodec.encode(event, buffer);
      if (writeThrough) {
        write(buffer);
        buffer.clear();
      }
    }

    synchronized void flush() {
      ByteBuffer full = buffer;
      buffer = ByteBuffer.allocate(0);
      executor.execute(() -> write(full));
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private void write(ByteBuffer events) {
      try {
        synchronized (output) {
          output.write(events.array(), 0, events.position());
        }
      } catch (IOException e) {
        failure.compareAndSet(null, e);
      }
    }
  }
}
