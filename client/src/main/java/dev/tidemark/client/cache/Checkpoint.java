package dev.tidemark.client.cache;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A stored index and the history position through which its open entries are valid.
 *
 * <pre>
 * file:    format:4  header block  entry block ...  empty block
 * block:   length:4  bytes  crc32c:4 (of the bytes of this and all earlier blocks)
 * header:  databaseId:16  epochId:16  tid:8  layout:24  entryCount:4  log state  log state
 *          [clusterId:16]
 * entry:   oid  startTid  (endTid - startTid, or 0 if open)  location  frequency     (varints)
 * </pre>
 *
 * <p>The index is read while the writer thread changes it. That is safe because the position was
 * taken first: an entry that is open when it is read was open at the position, and each entry is
 * clamped to the position.
 *
 * @param clusterId the cluster of {@code position}; null up to release 0.4, which ignores it
 * @param entryCount an estimate, with which a reader sizes its index
 */
record Checkpoint(
    HistoryPosition position,
    @Nullable UUID clusterId,
    LogLayout layout,
    int entryCount,
    List<LogState> logStates) {
  /** "TMC" and the version of the formats of both cache files. */
  private static final int FORMAT = 0x544d4302;

  /** Has the same layout, but its readers do not know the object kinds of release 0.4. */
  private static final int FIRST_FORMAT = 0x544d4301;

  /** Has room for 65,000 salts, of which each start of a client adds one to each log. */
  static final int MAX_HEADER_BYTES = 1 << 20;

  private static final int MAX_BLOCK_BYTES = 1 << 24;
  private static final int ENTRIES_PER_BLOCK = 4096;
  private static final int MAX_ENTRY_BYTES = 5 * Varints.MAX_BYTES;
  private static final int LOG_COUNT = 2;

  void write(OutputStream stream, RangeTable table, FrequencySketch sketch) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    CRC32C crc = new CRC32C();
    output.writeInt(FORMAT);
    writeBlock(output, encodeHeader(), crc);
    ByteBuffer block =
        ByteBuffer.allocate(Math.min(ENTRIES_PER_BLOCK, table.getSlotCount()) * MAX_ENTRY_BYTES);
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      IndexEntry current = table.readSlot(slot);
      IndexEntry entry = current == null ? null : current.clampTo(position.tid());
      if (entry != null && isRecordStored(entry)) {
        if (block.remaining() < MAX_ENTRY_BYTES) {
          writeBlock(output, block, crc);
        }
        Varints.put(block, entry.oid());
        Varints.put(block, entry.startTid());
        Varints.put(block, entry.isOpen() ? 0 : entry.endTid() - entry.startTid());
        Varints.put(block, entry.location());
        Varints.put(block, sketch.getFrequency(entry.oid()));
      }
    }
    if (block.position() > 0) {
      writeBlock(output, block, crc);
    }
    writeBlock(output, block, crc);
    output.flush();
  }

  /**
   * Fills {@code index} and {@code sketch}. Returns null for another format or layout.
   *
   * @throws IOException if the file is damaged; the caller then clears {@code index}
   */
  static @Nullable Checkpoint read(
      InputStream stream, LogLayout expectedLayout, RangeIndex index, FrequencySketch sketch)
      throws IOException {
    DataInputStream input = new DataInputStream(stream);
    CRC32C crc = new CRC32C();
    Checkpoint checkpoint = readHeader(input, crc);
    if (checkpoint == null || !checkpoint.layout.equals(expectedLayout)) {
      return null;
    }
    index.ensureCapacity(checkpoint.entryCount + checkpoint.entryCount / 8L);
    boolean keepsAllEntries = index.fitsAtLimit(checkpoint.entryCount);
    for (ByteBuffer block = readBlock(input, crc);
        block.hasRemaining();
        block = readBlock(input, crc)) {
      while (block.hasRemaining()) {
        long oid = Varints.get(block);
        long startTid = Varints.get(block);
        long tidCount = Varints.get(block);
        long endTid = tidCount == 0 ? Version.OPEN : startTid + tidCount;
        IndexEntry entry = new IndexEntry(oid, startTid, endTid, Varints.get(block));
        int frequency = (int) Varints.get(block);
        if (keepsAllEntries) {
          index.put(entry);
        } else if (!index.tryPutInHashOrder(entry, entry.isOpen() && frequency > 1)) {
          continue;
        }
        sketch.setFrequency(oid, frequency);
      }
    }
    return checkpoint;
  }

  /** Returns the header in the first bytes of a file, or null if they hold no intact one. */
  static @Nullable Checkpoint tryDecodeHeader(byte[] start) {
    try {
      return readHeader(new DataInputStream(new ByteArrayInputStream(start)), new CRC32C());
    } catch (IOException _) {
      return null;
    }
  }

  private static @Nullable Checkpoint readHeader(DataInputStream input, CRC32C crc)
      throws IOException {
    int format = input.readInt();
    if (format < FIRST_FORMAT || format > FORMAT) {
      return null;
    }
    ByteBuffer header = readBlock(input, crc);
    if (!header.hasRemaining()) {
      throw new IOException("The checkpoint's header is empty");
    }
    return decodeHeader(header);
  }

  /** Excludes records appended after the flush: the next process reuses their addresses. */
  private boolean isRecordStored(IndexEntry entry) {
    LogState state = logStates.get(entry.getLogId());
    return entry.isAbsence()
        || (entry.getAddress() >= state.tailAddress() && entry.getAddress() < state.headAddress());
  }

  private ByteBuffer encodeHeader() {
    int saltCount = logStates.stream().mapToInt(state -> state.salts().length).sum();
    ByteBuffer header = ByteBuffer.allocate(128 + 2 * Long.BYTES * saltCount);
    for (UUID id : List.of(position.databaseId(), position.epochId())) {
      header.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    }
    header.putLong(position.tid());
    header.putLong(layout.mainBytes()).putLong(layout.mainBufferBytes());
    header.putLong(layout.probationBytes()).putInt(entryCount);
    for (LogState state : logStates) {
      header.putLong(state.tailAddress()).putLong(state.headAddress()).putInt(state.salts().length);
      Arrays.stream(state.saltAddresses()).forEach(header::putLong);
      Arrays.stream(state.salts()).forEach(header::putLong);
    }
    if (clusterId != null) {
      header
          .putLong(clusterId.getMostSignificantBits())
          .putLong(clusterId.getLeastSignificantBits());
    }
    return header;
  }

  private static Checkpoint decodeHeader(ByteBuffer header) {
    HistoryPosition position =
        new HistoryPosition(
            new UUID(header.getLong(), header.getLong()),
            new UUID(header.getLong(), header.getLong()),
            header.getLong());
    LogLayout layout = new LogLayout(header.getLong(), header.getLong(), header.getLong());
    int entryCount = header.getInt();
    List<LogState> logStates = new ArrayList<>();
    while (logStates.size() < LOG_COUNT) {
      long tailAddress = header.getLong();
      long headAddress = header.getLong();
      int saltCount = header.getInt();
      logStates.add(
          new LogState(
              tailAddress,
              headAddress,
              LongStream.generate(header::getLong).limit(saltCount).toArray(),
              LongStream.generate(header::getLong).limit(saltCount).toArray()));
    }
    UUID clusterId = header.hasRemaining() ? new UUID(header.getLong(), header.getLong()) : null;
    return new Checkpoint(position, clusterId, layout, entryCount, logStates);
  }

  private static void writeBlock(DataOutputStream output, ByteBuffer block, CRC32C crc)
      throws IOException {
    crc.update(block.array(), block.arrayOffset(), block.position());
    output.writeInt(block.position());
    output.write(block.array(), block.arrayOffset(), block.position());
    output.writeInt((int) crc.getValue());
    block.clear();
  }

  private static ByteBuffer readBlock(DataInputStream input, CRC32C crc) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_BLOCK_BYTES) {
      throw new IOException("A checkpoint block has the invalid length " + length);
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    crc.update(bytes);
    if (input.readInt() != (int) crc.getValue()) {
      throw new IOException("A checkpoint block of " + length + " bytes fails its checksum");
    }
    return ByteBuffer.wrap(bytes);
  }
}
