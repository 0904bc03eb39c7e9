package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.storage.StoreStoppedException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A stream of records into consecutive segments. The appending thread only copies into a ring
 * buffer, and waits if that is full. The writer's own thread moves aligned chunks to the file and
 * at once to the device: large writes allocate the page cache cheaply, and a checkpoint finds no
 * backlog that would delay the replicated log's syncs.
 *
 * <p>The caller serializes appends. The monitor is only for waiting.
 */
final class SegmentWriter implements AutoCloseable {
  /** What a writer's segments hold. */
  enum Stream {
    HOT("store-writer"),
    /** Keeps at most one chunk in the device's queue. */
    COLD("store-cold-writer"),
    PATCHES("store-patch-writer");

    private final String threadName;

    Stream(String threadName) {
      this.threadName = threadName;
    }
  }

  private final SegmentTable table;
  private final MemorySegment ring;
  private final long chunkBytes;
  private final Stream stream;
  private final Queue<Segment> unwrittenSegments = new ConcurrentLinkedQueue<>();

  /** Null if the callers write the chunks. */
  private final @Nullable Thread thread;

  private @Nullable Segment activeSegment;
  private long targetSegmentBytes;
  private volatile long appendedPosition;
  private volatile long writtenPosition;
  private volatile @Nullable Throwable failure;
  private long requestedPosition;
  private boolean closed;

  SegmentWriter(
      Stream stream,
      SegmentTable table,
      SegmentSettings settings,
      StoreEnvironment environment,
      Arena arena) {
    this.table = table;
    this.stream = stream;
    ring = Libc.mapMemory(settings.bufferBytes(), true, arena);
    chunkBytes = settings.chunkBytes();
    thread =
        environment.startsThreads
            ? Thread.ofPlatform().name(stream.threadName).daemon().unstarted(this::writeChunks)
            : null;
    if (thread != null) {
      thread.start();
    }
  }

  boolean writesPatches() {
    return stream == Stream.PATCHES;
  }

  /** Returns the active segment, which is new if the previous one is full. {@code tid} dates it. */
  Segment prepareSegment(long tid) {
    if (activeSegment != null && activeSegment.sizeBytes >= targetSegmentBytes) {
      sealSegment();
    }
    if (activeSegment == null) {
      targetSegmentBytes = table.getTargetSegmentBytes();
      activeSegment = table.createSegment(this, appendedPosition, tid);
      unwrittenSegments.add(activeSegment);
    }
    return activeSegment;
  }

  void sealSegment() {
    if (activeSegment != null) {
      activeSegment.sealed = true;
      activeSegment = null;
      wakeThreads();
    }
  }

  /** Returns the address of a record of {@code recordBytes} that is appended next. */
  long getNextAddress(int recordBytes) {
    Segment segment = Objects.requireNonNull(activeSegment);
    return RecordAddress.encodeAddress(segment.id, segment.sizeBytes, recordBytes);
  }

  void appendBytes(MemorySegment source) {
    Segment segment = Objects.requireNonNull(activeSegment);
    for (long offset = 0; offset < source.byteSize(); ) {
      long position = appendedPosition;
      long ringOffset = position % ring.byteSize();
      long length =
          Math.min(Math.min(source.byteSize() - offset, chunkBytes), ring.byteSize() - ringOffset);
      awaitWritten(position + length - ring.byteSize());
      MemorySegment.copy(source, offset, ring, ringOffset, length);
      offset += length;
      long sizeBytes = position + length - segment.getStreamPosition();
      appendedPosition = position + length;
      segment.sizeBytes = sizeBytes;
      if (sizeBytes % chunkBytes < length) {
        wakeThreads();
      }
    }
  }

  StoreFile createFile(Path path) {
    return table.getSpareFiles().takeFile(path);
  }

  long getAppendedPosition() {
    return appendedPosition;
  }

  long getWrittenPosition() {
    return writtenPosition;
  }

  /** Copies from the ring. Returns false if the bytes may have been overwritten meanwhile. */
  boolean copyBufferedBytes(long position, MemorySegment target) {
    for (long offset = 0; offset < target.byteSize(); ) {
      long ringOffset = (position + offset) % ring.byteSize();
      long length = Math.min(target.byteSize() - offset, ring.byteSize() - ringOffset);
      MemorySegment.copy(ring, ringOffset, target, offset, length);
      offset += length;
    }
    VarHandle.acquireFence();
    return writtenPosition <= position;
  }

  /** Waits until the files hold all bytes appended before the call. */
  void flushBytes() {
    awaitWritten(appendedPosition);
  }

  private void awaitWritten(long position) {
    if (writtenPosition < position) {
      synchronized (this) {
        requestedPosition = Math.max(requestedPosition, position);
        notifyAll();
        if (thread == null) {
          writeDueChunks();
        }
        while (writtenPosition < position) {
          checkFailure();
          Invariant.check(!closed, "the store is open");
          awaitNotification();
        }
      }
    }
  }

  void checkFailure() {
    Throwable cause = failure;
    if (cause != null) {
      throw new StoreStoppedException(String.valueOf(cause.getMessage()), cause);
    }
  }

  /** Does the work of the writer's thread, in an environment without threads. */
  synchronized void writeDueChunks() {
    try {
      for (long endPosition;
          failure == null && !closed && (endPosition = findChunkEnd()) != writtenPosition; ) {
        writeChunk(unwrittenSegments.element(), endPosition);
      }
    } catch (UncheckedIOException e) {
      failure = e;
    }
  }

  private void writeChunks() {
    try {
      while (true) {
        long endPosition;
        synchronized (this) {
          notifyAll();
          for (endPosition = findChunkEnd();
              endPosition == writtenPosition && !closed;
              endPosition = findChunkEnd()) {
            awaitNotification();
          }
          if (closed) {
            return;
          }
        }
        writeChunk(unwrittenSegments.element(), endPosition);
      }
    } catch (RuntimeException | Error e) {
      failure = e;
      wakeThreads();
    }
  }

  /** Returns the end of the next chunk to write, or the written position if none is due. */
  private long findChunkEnd() {
    for (Segment segment;
        (segment = unwrittenSegments.peek()) != null;
        unwrittenSegments.remove()) {
      // Read in this order, the position belongs to this segment unless it is sealed.
      long endPosition = appendedPosition;
      boolean sealed = segment.sealed;
      if (sealed) {
        endPosition = segment.getStreamPosition() + segment.sizeBytes;
      }
      if (!sealed || endPosition > writtenPosition) {
        long offset = writtenPosition - segment.getStreamPosition();
        long boundary = writtenPosition + chunkBytes - offset % chunkBytes;
        boolean due = sealed || endPosition >= boundary || requestedPosition > writtenPosition;
        return due ? Math.min(endPosition, boundary) : writtenPosition;
      }
    }
    return writtenPosition;
  }

  private void writeChunk(Segment segment, long endPosition) {
    StoreFile file = segment.getFile();
    long startPosition = writtenPosition;
    for (long position = startPosition; position < endPosition; ) {
      long ringOffset = position % ring.byteSize();
      long length = Math.min(endPosition - position, ring.byteSize() - ringOffset);
      file.writeBytes(ring.asSlice(ringOffset, length), position - segment.getStreamPosition());
      position += length;
    }
    file.startWriteBack(
        startPosition - segment.getStreamPosition(),
        endPosition - startPosition,
        stream == Stream.COLD);
    writtenPosition = endPosition;
  }

  private synchronized void wakeThreads() {
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop") // Both callers loop.
  private void awaitNotification() {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for " + stream.threadName, e);
    }
  }

  /** Stops the thread without writing the buffered bytes. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    if (thread != null) {
      Threads.joinThread(thread);
    }
  }
}
