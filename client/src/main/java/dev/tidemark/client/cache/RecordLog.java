package dev.tidemark.client.cache;

import dev.tidemark.protocol.Envelope;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * An append-only, circular log of immutable records with addresses that only grow. The writer
 * thread appends to a memory buffer, which holds the newest records; background tasks copy them to
 * the file. If the buffer is as large as the log, only checkpoints write the file.
 *
 * <pre>
 *   tail                          flushed            head
 *    |------- file only -------|-----|----------------|
 *                              |&lt;------ buffer ------&gt;|
 * </pre>
 *
 * <p>The log is divided into segments of the buffer's size, and no record crosses their boundaries.
 *
 * <p>Readers take no lock. The writer announces in {@link #reservedAddress} how far it is about to
 * write, and a reader checks after its copy that the record was not overwritten. A pin publishes
 * the highest address that the writer may reserve; each side writes its own variable and then reads
 * the other's, so at least one of them backs off.
 */
final class RecordLog implements AutoCloseable {
  static final long NO_ADDRESS = -1;

  private static final int MAX_PIN_COUNT = 64;
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final long capacityBytes;
  private final long bufferBytes;
  private final NativeMemory memory;
  private final MemorySegment buffer;
  private final @Nullable LogFile file;
  private final BackgroundQueue background;
  private final LogState initialState;

  /** Records below this address were never in this process's buffer. */
  private final long firstBufferedAddress;

  private final AtomicLongArray pinLimits = new AtomicLongArray(MAX_PIN_COUNT);
  private final AtomicInteger pinCount = new AtomicInteger();
  private volatile boolean closed;
  private volatile long reservedAddress;
  private volatile long flushedAddress;

  private long tailAddress;
  private long headAddress;
  private long flushRequestedAddress;

  /** Waits for the disk. {@code capacityBytes} is a multiple of {@code bufferBytes}. */
  RecordLog(
      long capacityBytes,
      long bufferBytes,
      @Nullable LogFile file,
      BackgroundQueue background,
      LogState state) {
    this.capacityBytes = capacityBytes;
    this.bufferBytes = bufferBytes;
    this.file = file;
    this.background = background;
    initialState = state;
    memory = new NativeMemory(bufferBytes);
    buffer = memory.getSegment();
    tailAddress = state.tailAddress();
    headAddress = state.headAddress();
    reservedAddress = headAddress;
    flushedAddress = headAddress;
    flushRequestedAddress = headAddress;
    firstBufferedAddress = isFullyBuffered() ? 0 : headAddress;
    if (file != null && isFullyBuffered()) {
      file.read(0, buffer.asSlice(0, Math.min(headAddress, bufferBytes)));
    }
  }

  boolean isFullyBuffered() {
    return bufferBytes == capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getUsedBytes() {
    return headAddress - tailAddress;
  }

  /** Returns how much a {@link #requestFlush} would write. */
  long getUnflushedBytes() {
    return Math.min(headAddress - flushRequestedAddress, bufferBytes);
  }

  long getTailAddress() {
    return tailAddress;
  }

  long getFlushedAddress() {
    return flushedAddress;
  }

  long getMaxRecordBytes() {
    return Math.min(bufferBytes / 2, capacityBytes / 4);
  }

  boolean hasSpace(int recordBytes) {
    return findAppendAddress(recordBytes) + recordBytes <= tailAddress + capacityBytes;
  }

  /**
   * Returns the new record's address, or {@link #NO_ADDRESS} if a pin or unwritten records occupy
   * the buffer. The caller has checked {@link #hasSpace}, or is moving the tail record.
   */
  long append(RecordHeader header, MemorySegment envelope) {
    long address = findAppendAddress(header.getRecordBytes());
    long endAddress = address + header.getRecordBytes();
    if (!reserve(endAddress)) {
      return NO_ADDRESS;
    }
    if (address - headAddress >= RecordHeader.BYTES) {
      RecordHeader.createPadding((int) (address - headAddress))
          .write(buffer, headAddress % bufferBytes, initialState.getSeed(headAddress));
    }
    long offset = address % bufferBytes;
    MemorySegment.copy(envelope, 0, buffer, offset + RecordHeader.BYTES, envelope.byteSize());
    header.write(buffer, offset, initialState.getSeed(address));
    headAddress = endAddress;
    if (!isFullyBuffered()
        && headAddress - flushRequestedAddress >= Math.min(MAX_TRANSFER_BYTES, bufferBytes / 8)) {
      requestFlush();
    }
    return address;
  }

  void releaseBytes(long byteCount) {
    tailAddress += byteCount;
  }

  /** Queues a write of all appended records, and returns the state that describes them. */
  LogState requestFlush() {
    long endAddress = headAddress;
    if (file != null && endAddress > flushRequestedAddress) {
      background.submit(() -> flush(file, endAddress));
      flushRequestedAddress = endAddress;
    }
    return new LogState(
        tailAddress, endAddress, initialState.saltAddresses(), initialState.salts());
  }

  /** Returns the buffer from {@code address} to the end of its segment. */
  MemorySegment getBufferedBytes(long address) {
    return buffer.asSlice(address % bufferBytes);
  }

  /** Returns the bytes from {@code address} to the end of its segment. */
  long getRemainingSegmentBytes(long address) {
    return bufferBytes - address % bufferBytes;
  }

  /** Parses the start of {@code bytes}, and describes anything but a record as padding. */
  RecordHeader parseHeader(long address, MemorySegment bytes) {
    RecordHeader header =
        bytes.byteSize() < RecordHeader.BYTES
            ? null
            : RecordHeader.read(bytes, 0, initialState.getSeed(address));
    return header != null ? header : RecordHeader.createPadding(RecordHeader.ALIGNMENT);
  }

  /** Copies unverified bytes from the file. Waits for the disk. */
  void readFile(long address, MemorySegment target) {
    Objects.requireNonNull(file).read(address, target);
  }

  /** Returns whether the record at {@code address} was overwritten. Any thread. */
  boolean isOverwritten(long address) {
    VarHandle.acquireFence();
    return reservedAddress > address + capacityBytes;
  }

  /** Returns a verified copy of the entry's envelope, or null. Any thread. */
  byte @Nullable [] readEnvelope(IndexEntry entry) {
    long address = entry.getAddress();
    if (isBuffered(address)) {
      long offset = address % bufferBytes;
      RecordHeader header = RecordHeader.read(buffer, offset, initialState.getSeed(address));
      if (header != null && header.matchesEntry(entry)) {
        byte[] envelope = new byte[header.envelopeBytes()];
        MemorySegment.copy(
            buffer,
            offset + RecordHeader.BYTES,
            MemorySegment.ofArray(envelope),
            0,
            envelope.length);
        VarHandle.acquireFence();
        if (isBuffered(address)) {
          return isIntact(header, envelope) ? envelope : null;
        }
      }
    }
    if (file == null || isFullyBuffered() || isOverwritten(address)) {
      return null;
    }
    byte[] envelope = readEnvelopeFromFile(file, entry);
    return isOverwritten(address) ? null : envelope;
  }

  /** Returns null if the record is not in the buffer or all pins are in use. Any thread. */
  @Nullable PinnedVersion pin(IndexEntry entry) {
    long address = entry.getAddress();
    int pinIndex = isBuffered(address) ? acquirePin(address + bufferBytes) : -1;
    if (pinIndex < 0) {
      return null;
    }
    long offset = address % bufferBytes;
    RecordHeader header =
        isBuffered(address)
            ? RecordHeader.read(buffer, offset, initialState.getSeed(address))
            : null;
    if (header != null && header.matchesEntry(entry)) {
      ByteBuffer envelope =
          buffer.asSlice(offset + RecordHeader.BYTES, header.envelopeBytes()).asByteBuffer();
      if (envelope.getInt(0) == header.envelopeChecksum() && Envelope.isIntact(envelope)) {
        return new PinnedVersion(
            entry.startTid(), envelope.asReadOnlyBuffer(), () -> releasePin(pinIndex));
      }
    }
    releasePin(pinIndex);
    return null;
  }

  /** Refuses new pins. The memory is freed now, or by the thread that releases the last pin. */
  @Override
  public void close() {
    closed = true;
    if (pinCount.get() == 0) {
      memory.close();
    }
  }

  private byte @Nullable [] readEnvelopeFromFile(LogFile source, IndexEntry entry) {
    long address = entry.getAddress();
    MemorySegment headerBytes = MemorySegment.ofArray(new byte[RecordHeader.BYTES]);
    source.read(address, headerBytes);
    RecordHeader header = RecordHeader.read(headerBytes, 0, initialState.getSeed(address));
    if (header == null || !header.matchesEntry(entry)) {
      return null;
    }
    byte[] envelope = new byte[header.envelopeBytes()];
    source.read(address + RecordHeader.BYTES, MemorySegment.ofArray(envelope));
    return isIntact(header, envelope) ? envelope : null;
  }

  private static boolean isIntact(RecordHeader header, byte[] envelope) {
    return Envelope.isIntact(envelope)
        && Envelope.getChecksum(envelope) == header.envelopeChecksum();
  }

  private boolean isBuffered(long address) {
    return address >= firstBufferedAddress && reservedAddress <= address + bufferBytes;
  }

  private long findAppendAddress(int recordBytes) {
    long remainingBytes = getRemainingSegmentBytes(headAddress);
    return recordBytes <= remainingBytes ? headAddress : headAddress + remainingBytes;
  }

  private boolean reserve(long endAddress) {
    if (!isFullyBuffered() && endAddress > flushedAddress + bufferBytes) {
      requestFlush();
      if (endAddress > flushedAddress + bufferBytes) {
        return false;
      }
    }
    reservedAddress = endAddress;
    if (pinCount.get() > 0) {
      for (int index = 0; index < MAX_PIN_COUNT; index++) {
        long limit = pinLimits.get(index);
        if (limit != 0 && limit < endAddress) {
          reservedAddress = headAddress;
          return false;
        }
      }
    }
    VarHandle.storeStoreFence();
    return true;
  }

  private int acquirePin(long limit) {
    pinCount.incrementAndGet();
    for (int index = 0; index < MAX_PIN_COUNT && !closed; index++) {
      if (pinLimits.get(index) == 0 && pinLimits.compareAndSet(index, 0, limit)) {
        return index;
      }
    }
    decrementPinCount();
    return -1;
  }

  private void releasePin(int index) {
    pinLimits.setRelease(index, 0);
    decrementPinCount();
  }

  private void decrementPinCount() {
    if (pinCount.decrementAndGet() == 0 && closed) {
      memory.close();
    }
  }

  /** A fully buffered log may overwrite records meanwhile; those fail verification later. */
  private void flush(LogFile target, long endAddress) {
    long address = Math.max(flushedAddress, endAddress - bufferBytes);
    while (address < endAddress) {
      long byteCount =
          Math.min(
              Math.min(endAddress - address, MAX_TRANSFER_BYTES),
              getRemainingSegmentBytes(address));
      target.write(address, buffer.asSlice(address % bufferBytes, byteCount), !isFullyBuffered());
      address += byteCount;
      flushedAddress = address;
    }
  }
}
