package dev.tidemark.testkit.checker;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one process's histories, timed by {@link System#nanoTime}, to a directory. Thread-safe.
 *
 * <p>A background thread writes full buffers, so that the disk does not add to measured latencies.
 * If its queue is full, the recording thread writes instead. The files are synced gradually, since
 * the kernel would otherwise write gigabytes at once and delay the syncs of a server on that disk.
 */
public final class HistoryRecorder implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int MAX_QUEUED_BUFFERS = 4096;

  /**
   * After this many bytes of buffers in all files, the one with the most unsynced bytes is synced.
   */
  static final int SYNC_INTERVAL_BYTES = 1 << 20;

  interface FileSyncer {
    void syncFile(Path path, FileDescriptor descriptor) throws IOException;
  }

  private final Path directory;
  private final boolean writeThrough;
  private final FileSyncer syncer;
  private final String clockId;
  private final AtomicLong flushedBytes = new AtomicLong();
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
    // Unlike a channel, a descriptor stays open if the syncing thread is interrupted.
    this(directory, writeThrough, (_, descriptor) -> descriptor.sync());
  }

  HistoryRecorder(Path directory, boolean writeThrough, FileSyncer syncer) throws IOException {
    this.syncer = syncer;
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
      Writer writer = new Writer(path);
      writers.add(writer);
      HistoryFile.writeHeader(writer.output, clockId);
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

  private void syncFileIfDue(int addedBytes) {
    if (flushedBytes.addAndGet(addedBytes) % SYNC_INTERVAL_BYTES >= addedBytes) {
      return;
    }
    Writer largest =
        Collections.max(writers, Comparator.comparingLong(writer -> writer.unsyncedBytes.get()));
    largest.unsyncedBytes.set(0);
    try {
      syncer.syncFile(largest.path, largest.output.getFD());
    } catch (IOException e) {
      failure.compareAndSet(null, e);
    }
  }

  private final class Writer {
    private final Path path;
    private final FileOutputStream output;
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    Writer(Path path) throws IOException {
      this.path = path;
      output = new FileOutputStream(path.toFile());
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
      executor.execute(
          () -> {
            write(full);
            unsyncedBytes.addAndGet(full.position());
            syncFileIfDue(full.position());
          });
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
