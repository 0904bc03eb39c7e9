package dev.tidemark.server.commit.spool;

import dev.tidemark.base.Units;
import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Where votes and reservations stay while they wait for anything (F1): in a bounded part of the
 * heap, and beyond that in unlinked files. Nobody waits for the spool; a request that does not fit
 * is refused. Requests that wait for locks or for their clients get at most half of the files, so
 * the votes that they wait for find room. Thread-safe.
 */
public final class Spool {
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** Each file has a mapping, of which Linux allows a process 65,530. */
  private static final int MAX_FILE_COUNT = 4096;

  private static final int MIN_CONGESTED_FILE_COUNT = 64;

  /** A larger request is an upload, for which a file is no sign of congestion. */
  private static final int MAX_SMALL_FILE_BYTES = 64 << 10;

  /**
   * Buffers take at most this fraction of the heap's part, and leave the rest to small requests.
   */
  private static final int BUFFER_SHARE_DIVISOR = 4;

  /** What a request in a file retains in the heap. */
  private static final int HEAP_BYTES_PER_FILE = 4096;

  /** The files leave two thirds of the available disk space to the commits themselves. */
  private static final int DISK_SHARE_DIVISOR = 3;

  /** What a single request leaves of a disk that is below its minimum of free space. */
  private static final long MAX_KEPT_FREE_BYTES = 64 << 20;

  private static final String FILE_NAME = "spool" + DurableFiles.TEMPORARY_SUFFIX;

  /** Where the files are created. Each has a name there only for a moment. */
  public record Directory(Disk disk, Path path) {}

  private final Directory directory;
  private final long heapCapacityBytes;
  private final int maxFileCount;
  private final LongSupplier freeDiskBytes;
  private final long minFreeDiskBytes;
  private final Object creationLock = new Object();
  private final SharedLimit heapBytes = new SharedLimit();

  /** The heap outside buffers. Its owners are clients, while each forwarded upload has its own. */
  private final SharedLimit clientHeapBytes = new SharedLimit();

  private final SharedLimit fileBytes = new SharedLimit();
  private final SharedLimit fileCount = new SharedLimit();
  private final Set<FileBuffer> unclosedFiles = new LinkedHashSet<>();
  private final Executor diskExecutor;
  private final WaiterBudget waiterBudget;
  private long heapBufferBytes;
  private int smallFileCount;
  private long unwrittenBytes;
  private long waitingFileBytes;
  private int waitingFileCount;
  private long peakHeapBytes;

  public Spool(
      Directory directory,
      long heapCapacityBytes,
      LongSupplier freeDiskBytes,
      long minFreeDiskBytes,
      Executor diskExecutor) {
    this.diskExecutor = diskExecutor;
    this.directory = directory;
    this.heapCapacityBytes = heapCapacityBytes;
    this.maxFileCount = Math.clamp(heapCapacityBytes / 4 / HEAP_BYTES_PER_FILE, 64, MAX_FILE_COUNT);
    // Below the use from which countCongestedOwners reports congestion.
    this.waiterBudget = new WaiterBudget(heapCapacityBytes / 8 * 3);
    this.freeDiskBytes = freeDiskBytes;
    this.minFreeDiskBytes = minFreeDiskBytes;
  }

  /** Charges {@code sizeBytes} of heap if that is small and within the owner's share. */
  public boolean tryChargeHeap(long ownerId, long sizeBytes) {
    return tryChargeHeap(ownerId, sizeBytes, heapCapacityBytes / 2);
  }

  /** Like {@link #tryChargeHeap}, with room that a backlog of messages does not take. */
  public boolean tryChargeLocks(long ownerId, long sizeBytes) {
    return tryChargeHeap(ownerId, sizeBytes, heapCapacityBytes / 16 * 11);
  }

  /** Returns how many clients share the heap's part if small requests overflow it, or else 0. */
  public synchronized int countCongestedOwners() {
    boolean isCongested =
        heapBytes.getUsedAmount() >= heapCapacityBytes / 16 * 7
            && smallFileCount >= MIN_CONGESTED_FILE_COUNT;
    return isCongested ? clientHeapBytes.getOwnerCount() : 0;
  }

  public WaiterBudget getWaiterBudget() {
    return waiterBudget;
  }

  /** Returns the largest charge that the heap's part takes. */
  public long getMaxHeapChargeBytes() {
    return heapCapacityBytes / 16;
  }

  /** Charges the heap of a small message until it is written to a file. */
  public synchronized void chargeUnwrittenMessage(long ownerId, long sizeBytes)
      throws SpoolException {
    if (heapBytes.getUsedAmount() + sizeBytes > heapCapacityBytes / 4 * 3) {
      throw createFullException();
    }
    addClientHeapBytes(ownerId, sizeBytes);
  }

  public synchronized void releaseHeap(long ownerId, long sizeBytes) {
    heapBytes.addAmount(ownerId, -sizeBytes);
    clientHeapBytes.addAmount(ownerId, -sizeBytes);
  }

  /** Returns an empty buffer, without any I/O. */
  public SpoolBuffer allocateBuffer(long ownerId, int sizeBytes) throws SpoolException {
    return tryChargeHeapBuffer(ownerId, HeapBuffer.computeHeapBytes(sizeBytes))
        ? new HeapBuffer(this, ownerId, sizeBytes)
        : allocateFile(ownerId, sizeBytes);
  }

  /** Returns a sealed buffer with {@code content}. It may wait for the disk. */
  public SpoolBuffer storeBytes(long ownerId, byte[] content) throws SpoolException {
    SpoolBuffer buffer = allocateBuffer(ownerId, content.length);
    try {
      buffer.writeBytes(0, content);
      buffer.seal();
      return buffer;
    } catch (SpoolException e) {
      buffer.release();
      throw e;
    }
  }

  /** Returns the disk space that is allocated, but not yet missing from the free space. */
  public synchronized long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  public synchronized long getFileBytes() {
    return fileBytes.getUsedAmount();
  }

  public synchronized long getHeapBytes() {
    return heapBytes.getUsedAmount() + HEAP_BYTES_PER_FILE * fileCount.getUsedAmount();
  }

  public synchronized long getPeakHeapBytes() {
    return peakHeapBytes;
  }

  /** Frees the files, including those of tasks that a stopped server no longer runs. */
  public void close() {
    List<FileBuffer> openFiles;
    synchronized (this) {
      openFiles = List.copyOf(unclosedFiles);
    }
    openFiles.forEach(FileBuffer::closeFile);
  }

  /** Returns a new file that has no name. */
  DiskFile createFile() throws IOException {
    synchronized (creationLock) {
      return directory.disk().createUnlinkedFile(directory.path().resolve(FILE_NAME));
    }
  }

  /** Runs {@code task}, which may wait for the disk, on another thread. */
  void executeOnDiskThread(Runnable task) {
    diskExecutor.execute(task);
  }

  synchronized void releaseHeapBuffer(long ownerId, long sizeBytes) {
    heapBufferBytes -= sizeBytes;
    heapBytes.addAmount(ownerId, -sizeBytes);
  }

  synchronized void recordClosed(FileBuffer file) {
    unclosedFiles.remove(file);
  }

  synchronized void recordSealed(FileBuffer file) {
    unwrittenBytes -= file.unwritten ? file.sizeBytes : 0;
    file.unwritten = false;
  }

  synchronized void markWaiting(FileBuffer file) throws SpoolException {
    if (file.waiting) {
      return;
    }
    // A vote has two files, and may always wait alone.
    if (waitingFileCount >= 2
        && (waitingFileCount >= maxFileCount / 2
            || waitingFileBytes + file.sizeBytes > getFileCapacityBytes() / 2)) {
      throw createFullException();
    }
    file.waiting = true;
    waitingFileCount++;
    waitingFileBytes += file.sizeBytes;
  }

  synchronized void releaseFile(FileBuffer file) {
    recordSealed(file);
    fileBytes.addAmount(file.ownerId, -file.sizeBytes);
    fileCount.addAmount(file.ownerId, -1);
    smallFileCount -= file.sizeBytes <= MAX_SMALL_FILE_BYTES ? 1 : 0;
    if (file.waiting) {
      waitingFileCount--;
      waitingFileBytes -= file.sizeBytes;
    }
  }

  private synchronized SpoolBuffer allocateFile(long ownerId, int sizeBytes) throws SpoolException {
    long freeBytes = freeDiskBytes.getAsLong() - unwrittenBytes;
    // A vote and its locks may use the margin: whether a commit fits is for the majority to decide.
    boolean hasRoom =
        fileCount.getUsedAmount() < 2
            ? sizeBytes <= freeBytes - Math.min(minFreeDiskBytes / 2, MAX_KEPT_FREE_BYTES)
            : fileCount.hasRoom(ownerId, 1, maxFileCount)
                && fileBytes.hasRoom(ownerId, sizeBytes, getFileCapacityBytes());
    if (!hasRoom && fileCount.getUsedAmount() == 0) {
      throw new SpoolException(
          ErrorCode.DISK_FULL,
          "The server's disk has %s free, which is too little to receive a request of %s"
              .formatted(Units.formatBytes(freeBytes), Units.formatBytes(sizeBytes)));
    }
    if (!hasRoom) {
      throw createFullException();
    }
    FileBuffer file = new FileBuffer(this, ownerId, sizeBytes);
    unclosedFiles.add(file);
    fileBytes.addAmount(ownerId, sizeBytes);
    fileCount.addAmount(ownerId, 1);
    smallFileCount += sizeBytes <= MAX_SMALL_FILE_BYTES ? 1 : 0;
    unwrittenBytes += sizeBytes;
    peakHeapBytes = Math.max(peakHeapBytes, getHeapBytes());
    return file;
  }

  private synchronized boolean tryChargeHeapBuffer(long ownerId, long sizeBytes) {
    boolean fits =
        heapBufferBytes + sizeBytes <= heapCapacityBytes / BUFFER_SHARE_DIVISOR
            && hasHeapRoom(ownerId, sizeBytes, heapCapacityBytes / 2);
    if (fits) {
      heapBufferBytes += sizeBytes;
      addHeapBytes(ownerId, sizeBytes);
    }
    return fits;
  }

  private synchronized boolean tryChargeHeap(long ownerId, long sizeBytes, long limitBytes) {
    boolean fits = hasHeapRoom(ownerId, sizeBytes, limitBytes);
    if (fits) {
      addClientHeapBytes(ownerId, sizeBytes);
    }
    return fits;
  }

  private boolean hasHeapRoom(long ownerId, long sizeBytes, long limitBytes) {
    return sizeBytes <= getMaxHeapChargeBytes()
        && heapBytes.hasRoom(ownerId, sizeBytes, limitBytes);
  }

  private void addClientHeapBytes(long ownerId, long sizeBytes) {
    clientHeapBytes.addAmount(ownerId, sizeBytes);
    addHeapBytes(ownerId, sizeBytes);
  }

  private long getFileCapacityBytes() {
    long writtenBytes = fileBytes.getUsedAmount() - unwrittenBytes;
    long availableBytes = freeDiskBytes.getAsLong() + writtenBytes - minFreeDiskBytes;
    return Math.min(MAX_FILE_BYTES, availableBytes / DISK_SHARE_DIVISOR);
  }

  private void addHeapBytes(long ownerId, long sizeBytes) {
    heapBytes.addAmount(ownerId, sizeBytes);
    peakHeapBytes = Math.max(peakHeapBytes, getHeapBytes());
  }

  private SpoolException createFullException() {
    return new SpoolException(
        ErrorCode.OVERLOADED,
        "The server's spool is full: waiting requests take %s of heap, and %s in %s files"
            .formatted(
                Units.formatBytes(getHeapBytes()),
                Units.formatBytes(getFileBytes()),
                fileCount.getUsedAmount()));
  }
}
