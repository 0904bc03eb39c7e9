package dev.tidemark.replication.microraft.store;

import dev.tidemark.protocol.Invariant;
import dev.tidemark.protocol.io.FullDisks;
import dev.tidemark.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes queued entries on its own thread, one synchronous write per batch, so that a slow disk
 * never delays a heartbeat. The methods belong to the Raft thread, which touches the files only
 * while the writer is idle. {@link DurableLog#getApplicableIndex} bounds the queue.
 */
final class LogWriter implements AutoCloseable {
  static final int MAX_RECORD_BYTES =
      Blocks.roundUp(
          (int) StampedRecords.getStoredBytes(ReplicatedLog.MAX_ENTRY_BYTES + Blocks.BLOCK_BYTES));

  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final SegmentFiles files;
  private final StateFile stateFile;
  private final DiskMarker marker;
  private final DurableLog.Listener listener;
  private final SecureRandom random = new SecureRandom();
  private final ByteBuffer buffer = Blocks.allocateBuffer(MAX_RECORD_BYTES);
  private final Thread thread;

  // Guarded by this. An entry leaves the queue once it is durable.
  private final Deque<Entry> queue = new ArrayDeque<>();
  private CommitPoint commitPoint = CommitPoint.EMPTY;
  private @Nullable Throwable failure;
  private boolean closed;

  // Owned by the writer thread while the queue is not empty, else by the Raft thread.
  private @Nullable FileChannel file;
  private long offset;
  private int durableTerm;
  private long nextReportNanos = System.nanoTime();
  private CommitPoint durablePoint = CommitPoint.EMPTY;
  private RejoinNonces durableNonces = RejoinNonces.EMPTY;

  private volatile long durableIndex;
  private final AtomicLong queuedBytes = new AtomicLong();

  LogWriter(
      SegmentFiles files,
      StateFile stateFile,
      DiskMarker marker,
      DurableLog.Listener listener,
      String threadName) {
    this.files = files;
    this.stateFile = stateFile;
    this.marker = marker;
    this.listener = listener;
    this.thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::writeBatches);
  }

  void start() {
    thread.start();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  synchronized void submitEntries(List<Entry> entries, CommitPoint point) {
    for (Entry entry : entries) {
      queue.addLast(entry);
      queuedBytes.addAndGet(entry.getEncodedBytes());
    }
    commitPoint = point;
    notifyAll();
  }

  synchronized void awaitIdle() throws IOException {
    while (!queue.isEmpty() && failure == null) {
      awaitChange();
    }
    if (failure != null) {
      throw new IOException("An earlier write to the log failed", failure);
    }
  }

  /** Durably replaces all entries above the end of {@code tail}. The writer must be idle. */
  void continueAfter(LogTail tail, boolean startsLog) throws IOException {
    CommitPoint end = tail.getLatestPoint();
    durableNonces = end.nonces();
    startSegment(end.index(), end.term(), tail.getCommitPoint(), startsLog);
  }

  /** Durably replaces all entries with {@code point}. The writer must be idle. */
  void restartAt(CommitPoint point) throws IOException {
    durableNonces = point.nonces();
    startSegment(point.index(), point.term(), point, true);
  }

  private void startSegment(
      long previousIndex, int previousTerm, CommitPoint point, boolean startsLog)
      throws IOException {
    List<Segment> segments = files.getList().segments();
    long lastSequence = segments.isEmpty() ? 0 : segments.getLast().sequence();
    Path path = files.takeFile();
    Segment segment =
        new Segment(
            path, lastSequence + 1, random.nextLong(), startsLog, previousIndex, point, true);
    if (file != null) {
      file.close();
    }
    FileChannel opened = Blocks.openFile(path);
    file = opened;
    FullDisks.writeWhenSpace(
        path,
        () -> {
          segment.writeHeader(opened, buffer);
          return segment;
        });
    stateFile.saveSegmentSequence(segment.sequence());
    files.addSegment(segment);
    offset = Blocks.BLOCK_BYTES;
    marker.recordLogWrite(segment.getWriteCounter(offset));
    durablePoint = point;
    durableTerm = previousTerm;
    durableIndex = previousIndex;
    listener.onSpareFileTaken();
  }

  private void writeBatches() {
    try {
      while (true) {
        List<Entry> entries;
        CommitPoint point;
        synchronized (this) {
          while (queue.isEmpty() && !closed) {
            awaitChange();
          }
          if (closed) {
            return;
          }
          entries = peekEntries();
          point = commitPoint;
        }
        long startNanos = System.nanoTime();
        writeBatch(new Batch(durableIndex, durableTerm, point.index(), entries), point);
        reportIfSlow(startNanos);
        synchronized (this) {
          entries.forEach(_ -> queuedBytes.addAndGet(-queue.removeFirst().getEncodedBytes()));
          notifyAll();
        }
        listener.onDurable();
      }
    } catch (IOException | RuntimeException | Error e) {
      synchronized (this) {
        failure = e;
        notifyAll();
      }
      listener.onWriteFailure(e);
    }
  }

  /** Tells a slow disk from the other causes of slow commits, at most once a second. */
  private void reportIfSlow(long startNanos) {
    long endNanos = System.nanoTime();
    if (endNanos - startNanos >= SLOW_WRITE_NANOS && endNanos - nextReportNanos >= 0) {
      nextReportNanos = endNanos + TimeUnit.SECONDS.toNanos(1);
      LOG.warn(
          "A log write took {} ms; the disk is slow or busy",
          TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos));
    }
  }

  /** Returns the first queued entry and as many more as fit in the buffer and the segment. */
  private List<Entry> peekEntries() {
    long freeBytes =
        StampedRecords.getCapacity(Math.min(MAX_RECORD_BYTES, files.getSegmentBytes() - offset));
    freeBytes -= Blocks.RECORD_HEADER_BYTES + Batch.HEADER_BYTES;
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : queue) {
      freeBytes -= entry.getEncodedBytes();
      if (freeBytes < 0 && !entries.isEmpty()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private void writeBatch(Batch batch, CommitPoint point) throws IOException {
    Invariant.check(
        batch.entries().getFirst().index() == durableIndex + 1,
        "entries are written in order",
        batch.entries().getFirst().index(),
        durableIndex);
    if (offset > Blocks.BLOCK_BYTES
        && offset
                + StampedRecords.getStoredBytes(
                    Blocks.RECORD_HEADER_BYTES + batch.getEncodedBytes())
            > files.getSegmentBytes()) {
      startSegment(durableIndex, durableTerm, durablePoint, false);
    }
    Segment segment = files.getList().segments().getLast();
    FileChannel current = Objects.requireNonNull(file);
    offset +=
        FullDisks.writeWhenSpace(
            segment.path(),
            () ->
                StampedRecords.writeRecord(
                    current, offset, buffer, segment.salt(), batch::writeTo));
    marker.recordLogWrite(segment.getWriteCounter(offset));
    for (Entry entry : batch.entries()) {
      durableNonces = durableNonces.advanceTo(entry);
    }
    if (point.index() <= batch.getLastIndex()) {
      durablePoint = point;
    } else if (point.membersIndex() <= batch.getLastIndex()) {
      // The disk lags behind the commits. Without a recent point, no segment could be purged.
      durablePoint =
          new CommitPoint(
              batch.getLastIndex(),
              batch.getLastTerm(),
              point.membersIndex(),
              point.members(),
              durableNonces);
    }
    durableTerm = batch.getLastTerm();
    durableIndex = batch.getLastIndex();
  }

  @SuppressWarnings("WaitNotInLoop") // The callers loop.
  private void awaitChange() {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for the log writer", e);
    }
  }

  /** Finishes the write in flight and drops the other queued entries, as a crash would. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (file != null) {
      file.close();
    }
  }
}
