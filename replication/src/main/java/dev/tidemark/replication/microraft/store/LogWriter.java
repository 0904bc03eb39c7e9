package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.LatencyRecorder;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.FullDisks;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.store.Segment.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes queued entries in steps on an executor, one synchronous write per batch, so that a slow
 * disk never delays a heartbeat. A caller that needs the entries durable runs the steps itself, so
 * it never depends on the executor. The methods belong to the Raft thread, which touches the files
 * only while the queue is empty. {@link DurableLog#getApplicableIndex} bounds the queue.
 */
final class LogWriter implements AutoCloseable {
  static final int MAX_RECORD_BYTES =
      Blocks.roundUp(
          (int) StampedRecords.getStoredBytes(ReplicatedLog.MAX_ENTRY_BYTES + Blocks.BLOCK_BYTES));

  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int RECENT_WRITE_COUNT = 3;

  private final SegmentFiles files;
  private final StateFile stateFile;
  private final DiskMarker marker;
  private final DurableLog.Listener listener;
  private final LogEnvironment environment;
  private final boolean standalone;

  /** Held for a whole step. Taken before this object's monitor. */
  private final ReentrantLock stepLock = new ReentrantLock();

  // Guarded by this. An entry leaves the queue once it is durable.
  private final Deque<Entry> queue = new ArrayDeque<>();
  private CommitPoint commitPoint = CommitPoint.EMPTY;
  private @Nullable Throwable failure;
  private boolean scheduled;
  private boolean closed;

  // Guarded by stepLock while the queue is not empty, else owned by the Raft thread.
  private ByteBuffer buffer = Blocks.allocateBuffer(2 * Blocks.BLOCK_BYTES);
  private @Nullable DiskFile file;
  private long offset;
  private int durableTerm;
  private long nextReportNanos;
  private final long[] recentWriteNanos = new long[RECENT_WRITE_COUNT];
  private int recentWriteSlot;
  private long controlIndex;
  private CommitPoint durablePoint = CommitPoint.EMPTY;
  private RejoinNonces durableNonces = RejoinNonces.EMPTY;

  final LatencyRecorder writeLatency = new LatencyRecorder();
  private volatile long durableIndex;
  private volatile int recentWriteMicros;
  private final AtomicLong queuedBytes = new AtomicLong();

  /**
   * If {@code standalone}, no peer has the records. Each then gets parity, and counts as durable
   * only once {@code stateFile} has its end, so that later damage is never taken for a torn write.
   */
  LogWriter(
      LogEnvironment environment,
      SegmentFiles files,
      StateFile stateFile,
      DiskMarker marker,
      DurableLog.Listener listener,
      boolean standalone) {
    this.environment = environment;
    this.files = files;
    this.stateFile = stateFile;
    this.marker = marker;
    this.listener = listener;
    this.standalone = standalone;
    nextReportNanos = environment.nanoClock().getAsLong();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  int getRecentWriteMicros() {
    return recentWriteMicros;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  void submitEntries(List<Entry> entries, CommitPoint point) {
    synchronized (this) {
      for (Entry entry : entries) {
        queue.addLast(entry);
        queuedBytes.addAndGet(entry.getEncodedBytes());
      }
      commitPoint = point;
      if (scheduled || closed) {
        return;
      }
      scheduled = true;
    }
    environment.writerExecutor().execute(this::runScheduledStep);
  }

  /** Writes the queued entries on the calling thread, after the write in flight. */
  void flushEntries() throws IOException {
    stepLock.lock();
    try {
      while (hasWork()) {
        runStep();
      }
    } finally {
      stepLock.unlock();
    }
    synchronized (this) {
      if (failure != null) {
        throw new IOException("An earlier write to the log failed", failure);
      }
    }
  }

  /** Durably replaces all entries above the end of {@code tail}. The writer must be idle. */
  void continueAfter(LogTail tail, boolean startsLog) throws IOException {
    CommitPoint end = tail.getLatestPoint();
    durableNonces = end.nonces();
    controlIndex = end.index();
    startSegment(end.index(), end.term(), tail.getCommitPoint(), startsLog);
  }

  /** Durably replaces all entries with {@code point}. The writer must be idle. */
  void restartAt(CommitPoint point) throws IOException {
    durableNonces = point.nonces();
    controlIndex = point.index();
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
            path,
            Blocks.FORMAT_VERSION,
            lastSequence + 1,
            environment.random().nextLong(),
            startsLog,
            previousIndex,
            standalone,
            point);
    if (file != null) {
      file.close();
    }
    DiskFile opened = Blocks.openForWriting(environment.disk(), path);
    file = opened;
    FullDisks.writeWhenSpace(
        path,
        () -> {
          segment.writeHeader(opened, buffer);
          return segment;
        });
    stateFile.saveSegmentSequence(segment.sequence());
    files.addSegment(segment);
    offset = segment.getFirstRecordOffset();
    marker.recordLogWrite(segment.getWriteCounter(offset));
    durablePoint = point;
    durableTerm = previousTerm;
    durableIndex = previousIndex;
    listener.onSpareFileTaken();
  }

  private void runScheduledStep() {
    runStep();
    synchronized (this) {
      scheduled = hasWork();
      if (!scheduled) {
        return;
      }
    }
    environment.writerExecutor().execute(this::runScheduledStep);
  }

  private synchronized boolean hasWork() {
    return !queue.isEmpty() && failure == null && !closed;
  }

  /** Writes one batch, if there is one. */
  private void runStep() {
    stepLock.lock();
    try {
      List<Entry> entries;
      CommitPoint point;
      synchronized (this) {
        if (!hasWork()) {
          return;
        }
        entries = peekEntries();
        point = commitPoint;
      }
      long startNanos = environment.nanoClock().getAsLong();
      writeBatch(new Batch(durableIndex, durableTerm, point.index(), entries), point);
      recordWriteTime(startNanos);
      synchronized (this) {
        entries.forEach(_ -> queuedBytes.addAndGet(-queue.removeFirst().getEncodedBytes()));
      }
      listener.onDurable();
    } catch (IOException | RuntimeException | Error e) {
      synchronized (this) {
        failure = e;
      }
      listener.onWriteFailure(e);
    } finally {
      stepLock.unlock();
    }
  }

  /** Its warning tells a slow disk from the other causes of slow commits, at most once a second. */
  private void recordWriteTime(long startNanos) {
    long endNanos = environment.nanoClock().getAsLong();
    writeLatency.recordNanos(endNanos - startNanos);
    recentWriteSlot = (recentWriteSlot + 1) % RECENT_WRITE_COUNT;
    recentWriteNanos[recentWriteSlot] = endNanos - startNanos;
    long minNanos = Long.MAX_VALUE;
    for (long nanos : recentWriteNanos) {
      minNanos = Math.min(minNanos, nanos);
    }
    recentWriteMicros = Math.clamp(TimeUnit.NANOSECONDS.toMicros(minNanos), 0, Integer.MAX_VALUE);
    if (endNanos - startNanos >= SLOW_WRITE_NANOS && endNanos - nextReportNanos >= 0) {
      nextReportNanos = endNanos + TimeUnit.SECONDS.toNanos(1);
      LOG.warn(
          "A log write took {} ms; the disk is slow or busy",
          TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos));
    }
  }

  /** Returns the first queued entry and as many more as fit in a record and the segment. */
  private List<Entry> peekEntries() {
    long segmentBytes =
        files.getSegmentBytes() - offset - files.getList().segments().getLast().getParityBytes();
    long freeBytes =
        StampedRecords.getCapacity(Math.min(MAX_RECORD_BYTES, segmentBytes))
            - Segment.RECORD_OVERHEAD_BYTES;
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
    Segment last = files.getList().segments().getLast();
    int recordBytes = Segment.RECORD_OVERHEAD_BYTES + batch.getEncodedBytes() - Batch.HEADER_BYTES;
    if (offset > last.getFirstRecordOffset()
        && offset + last.getPaddedBytes(recordBytes) > files.getSegmentBytes()) {
      startSegment(durableIndex, durableTerm, durablePoint, false);
    }
    Segment segment = files.getList().segments().getLast();
    buffer = Blocks.ensureCapacity(buffer, (int) segment.getPaddedBytes(recordBytes));
    DiskFile current = Objects.requireNonNull(file);
    offset +=
        FullDisks.writeWhenSpace(
            segment.path(),
            () ->
                segment.writeBatch(current, offset, buffer, new StoredBatch(controlIndex, batch)));
    long writeCounter = segment.getWriteCounter(offset);
    if (standalone) {
      FullDisks.writeWhenSpace(
          files.getDirectory(),
          () -> {
            stateFile.saveLogWriteCounter(writeCounter);
            return writeCounter;
          });
    }
    marker.recordLogWrite(writeCounter);
    for (Entry entry : batch.entries()) {
      durableNonces = durableNonces.advanceTo(entry);
      if (entry.kind() != Entry.Kind.COMMAND) {
        controlIndex = entry.index();
      }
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

  /** Finishes the write in flight and drops the other queued entries, as a crash would. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
    }
    stepLock.lock();
    try {
      if (file != null) {
        file.close();
      }
    } finally {
      stepLock.unlock();
    }
  }
}
