package dev.tidemark.replication.microraft.store;

import dev.tidemark.replication.LogPosition;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Consecutive entries: the unit of a disk write and of replication.
 *
 * @param previousTerm the term of the entry at {@code previousIndex}
 * @param commitIndex an index known to be committed, which may lie beyond the entries
 */
public record Batch(long previousIndex, int previousTerm, long commitIndex, List<Entry> entries) {
  /** The encoded size of a batch without entries. */
  static final int HEADER_BYTES = 24;

  public long getLastIndex() {
    return previousIndex + entries.size();
  }

  public int getLastTerm() {
    return entries.isEmpty() ? previousTerm : entries.getLast().term();
  }

  /** Returns the term of the entry at {@code index}, from {@code previousIndex} to the last. */
  int getTerm(long index) {
    return index == previousIndex
        ? previousTerm
        : entries.get((int) (index - previousIndex - 1)).term();
  }

  /**
   * Returns whether the log that this batch is part of cannot have an entry at {@code position}.
   */
  public boolean contradictsEntry(LogPosition position) {
    if (position.index() > getLastIndex()) {
      return getTerm(getLastIndex()) > position.term();
    }
    return position.index() >= previousIndex && getTerm(position.index()) != position.term();
  }

  public int getEncodedBytes() {
    int bytes = HEADER_BYTES;
    for (Entry entry : entries) {
      bytes += entry.getEncodedBytes();
    }
    return bytes;
  }

  /** Returns the entries from {@code firstIndex}, which must be present, to {@code maxIndex}. */
  Batch slice(long firstIndex, long maxIndex) {
    int start = (int) (firstIndex - 1 - previousIndex);
    int end = (int) (Math.min(maxIndex, getLastIndex()) - previousIndex);
    return new Batch(
        firstIndex - 1, getTerm(firstIndex - 1), commitIndex, entries.subList(start, end));
  }

  public void writeTo(ByteBuf output) {
    output.writeLong(previousIndex).writeInt(previousTerm).writeLong(commitIndex);
    Entry.writeEntries(output, entries);
  }

  public static Batch readFrom(ByteBuf input) {
    long previousIndex = input.readLong();
    return new Batch(
        previousIndex,
        input.readInt(),
        input.readLong(),
        Entry.readEntries(input, previousIndex + 1));
  }
}
