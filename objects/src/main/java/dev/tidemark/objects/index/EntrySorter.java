package dev.tidemark.objects.index;

import dev.tidemark.base.Varints;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.index.ScannedEntries.OneEntry;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts entries by index, key and member, in bounded memory. Sorted runs go to one unlinked file in
 * {@code java.io.tmpdir}, as compressed and checksummed blocks. Any threads add entries; then one
 * thread at a time reads them.
 */
public final class EntrySorter implements AutoCloseable {
  private static final Comparator<OneEntry> ORDER =
      Comparator.comparingInt(OneEntry::indexNumber)
          .thenComparing(scanned -> scanned.entry().key(), Arrays::compareUnsigned)
          .thenComparingLong(OneEntry::oid);

  private static final int BLOCK_BYTES = 32 << 10;

  /** The objects and array headers of one entry. It also bounds the encoded numbers. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private record Block(long offset, int length) {}

  private final long maxBufferBytes;

  // Guarded by this.
  private final List<List<Block>> runs = new ArrayList<>();
  private List<OneEntry> buffer = new ArrayList<>();
  private long bufferBytes;
  private long totalBytes;
  private @Nullable FileChannel file;

  /** The runs' cursors by their next entry, once reading has started. */
  private @Nullable Queue<RunCursor> cursors;

  public EntrySorter(long maxBufferBytes) {
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Returns the heap that all entries would take. It is above the size of the file. */
  public synchronized long getTotalBytes() {
    return totalBytes;
  }

  public void addEntry(OneEntry scanned) {
    List<OneEntry> fullBuffer;
    synchronized (this) {
      buffer.add(scanned);
      bufferBytes += getSizeBytes(scanned);
      totalBytes += getSizeBytes(scanned);
      if (bufferBytes < maxBufferBytes) {
        return;
      }
      fullBuffer = buffer;
      buffer = new ArrayList<>();
      bufferBytes = 0;
    }
    writeRun(fullBuffer);
  }

  /** Returns up to {@code maxCount} of the next entries, all of one index, or null at the end. */
  public @Nullable List<OneEntry> readBatch(int maxCount) {
    Queue<RunCursor> queue = cursors != null ? cursors : startMerge();
    List<OneEntry> batch = new ArrayList<>();
    while (batch.size() < maxCount
        && !queue.isEmpty()
        && (batch.isEmpty()
            || batch.getFirst().indexNumber() == queue.element().head.indexNumber())) {
      RunCursor cursor = queue.remove();
      batch.add(cursor.head);
      if (cursor.entries.hasNext()) {
        cursor.head = cursor.entries.next();
        queue.add(cursor);
      }
    }
    return batch.isEmpty() ? null : batch;
  }

  @Override
  public synchronized void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private synchronized Queue<RunCursor> startMerge() {
    Queue<RunCursor> queue = new PriorityQueue<>(Comparator.comparing(run -> run.head, ORDER));
    runs.forEach(run -> queue.add(new RunCursor(new RunReader(run.iterator()))));
    if (!buffer.isEmpty()) {
      buffer.sort(ORDER);
      queue.add(new RunCursor(buffer.iterator()));
    }
    cursors = queue;
    return queue;
  }

  private void writeRun(List<OneEntry> entries) {
    entries.sort(ORDER);
    List<Block> run = new ArrayList<>();
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (OneEntry scanned : entries) {
      if (block.remaining() < getSizeBytes(scanned)) {
        run.add(writeBlock(block));
      }
      TreeEntry entry = scanned.entry();
      Varints.put(block, scanned.indexNumber());
      Varints.put(block, scanned.oid());
      Varints.put(block, scanned.tid());
      // The only reference of an index entry is to its member.
      Varints.put(block, entry.referencedOids().length);
      Varints.put(block, entry.key().length);
      Varints.put(block.put(entry.key()), entry.value().length);
      block.put(entry.value());
    }
    run.add(writeBlock(block));
    synchronized (this) {
      runs.add(run);
    }
  }

  /** Writes and clears {@code block}. */
  private Block writeBlock(ByteBuffer block) {
    byte[] data = new byte[block.position()];
    block.flip().get(data).clear();
    ByteBuffer stored =
        ByteBuffer.wrap(Compression.compress(Envelope.encode(data, Encoded.NO_OIDS)));
    synchronized (this) {
      try {
        FileChannel channel = getFile();
        Block written = new Block(channel.position(), stored.remaining());
        while (stored.hasRemaining()) {
          channel.write(stored);
        }
        return written;
      } catch (IOException e) {
        throw describeFailure(e);
      }
    }
  }

  private synchronized ByteBuffer readBlock(Block block) {
    try {
      ByteBuffer stored = ByteBuffer.allocate(block.length());
      for (int readBytes = 0; stored.hasRemaining() && readBytes >= 0; ) {
        readBytes = getFile().read(stored, block.offset() + stored.position());
      }
      if (!Envelope.isIntact(stored.array())) {
        throw new IOException("the block at offset " + block.offset() + " is damaged");
      }
      return Envelope.viewData(ByteBuffer.wrap(Compression.expand(stored.array())));
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private FileChannel getFile() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("tidemark-sort", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }

  private static int getSizeBytes(OneEntry scanned) {
    return ENTRY_OVERHEAD_BYTES + scanned.entry().getSizeBytes();
  }

  private static UncheckedIOException describeFailure(IOException cause) {
    return new UncheckedIOException(
        "An index build cannot use its temporary file in java.io.tmpdir (%s): %s. Provide 1 GiB there, and call it again"
            .formatted(System.getProperty("java.io.tmpdir"), cause),
        cause);
  }

  private static final class RunCursor {
    final Iterator<OneEntry> entries;
    OneEntry head;

    RunCursor(Iterator<OneEntry> entries) {
      this.entries = entries;
      head = entries.next();
    }
  }

  private final class RunReader implements Iterator<OneEntry> {
    private final Iterator<Block> blocks;
    private ByteBuffer input = ByteBuffer.allocate(0);

    RunReader(Iterator<Block> blocks) {
      this.blocks = blocks;
    }

    @Override
    public boolean hasNext() {
      return input.hasRemaining() || blocks.hasNext();
    }

    @Override
    public OneEntry next() {
      input = input.hasRemaining() ? input : readBlock(blocks.next());
      int indexNumber = (int) Varints.get(input);
      long oid = Varints.get(input);
      long tid = Varints.get(input);
      long[] references = Varints.get(input) == 0 ? Encoded.NO_OIDS : new long[] {oid};
      return new OneEntry(
          indexNumber, oid, tid, new TreeEntry(readBytes(), readBytes(), references));
    }

    private byte[] readBytes() {
      byte[] bytes = new byte[(int) Varints.get(input)];
      input.get(bytes);
      return bytes;
    }
  }
}
