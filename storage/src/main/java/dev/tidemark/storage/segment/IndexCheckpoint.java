package dev.tidemark.storage.segment;

import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import dev.tidemark.storage.segment.IndexPage.Delta;
import dev.tidemark.storage.segment.IndexPage.State;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Writes one index file: the changed entries of every page, merged with the newest files and with
 * new images as an {@link IndexMergePlan} decides. A chunk is merged from the stored chain, not
 * copied from memory, where later commits are changing the page.
 */
final class IndexCheckpoint {
  private final IndexFiles files;
  private final List<StoreFile> copies;
  private final long fileId;
  private final MemorySegment buffer;
  private final Arena arena;

  /** Allocated at its first use, since most checkpoints merge nothing. */
  private MemorySegment mergedEntries = MemorySegment.NULL;

  private final BitSet mergedSlots = new BitSet();

  private long sizeBytes;
  private long writtenBytes;

  private IndexCheckpoint(
      IndexFiles files, List<StoreFile> copies, long fileId, int bufferBytes, Arena arena) {
    this.files = files;
    this.copies = copies;
    this.fileId = fileId;
    buffer = arena.allocate(bufferBytes);
    this.arena = arena;
  }

  /** Durably stores {@code deltas}, one for every page, and returns the pages' new states. */
  static List<State> writeCheckpoint(IndexFiles files, List<Delta> deltas, int bufferBytes) {
    if (deltas.stream().allMatch(delta -> delta.updates().isEmpty())) {
      return deltas.stream().map(delta -> delta.page().getStoredState()).toList();
    }
    NavigableMap<Long, Long> sizes = files.getSizesByFileId();
    long fileId = sizes.isEmpty() ? 1 : sizes.lastKey() + 1;
    IndexMergePlan plan = IndexMergePlan.createPlan(sizes, deltas);
    try (Arena arena = Arena.ofConfined();
        // First, because Manifest attributes a new file without a mirror to release 0.2.
        StoreFile mirror = files.createFile(MirroredFiles.getMirror(files.getPath(fileId)));
        StoreFile file = files.createFile(files.getPath(fileId))) {
      IndexCheckpoint checkpoint =
          new IndexCheckpoint(files, List.of(file, mirror), fileId, bufferBytes, arena);
      Map<IndexPage, State> states = checkpoint.writePages(deltas, plan);
      checkpoint.flushBuffer();
      checkpoint.copies.forEach(StoreFile::syncData);
      files.addFile(fileId, checkpoint.sizeBytes, plan.firstMergedFileId());
      states.forEach(IndexPage::setStoredState);
      return List.copyOf(states.values());
    }
  }

  private Map<IndexPage, State> writePages(List<Delta> deltas, IndexMergePlan plan) {
    Map<IndexPage, State> states = new LinkedHashMap<>();
    for (Delta delta : deltas) {
      State state = delta.page().getStoredState();
      boolean isNew = state.head().equals(Pointer.NONE);
      long firstFileId = plan.renewedPages().contains(delta.page()) ? 0 : plan.firstMergedFileId();
      boolean merges = !isNew && state.head().fileId() >= firstFileId;
      if (merges || !delta.updates().isEmpty()) {
        state =
            new State(
                state.number(),
                delta.entryCount(),
                isNew || state.imageFileId() >= firstFileId ? fileId : state.imageFileId(),
                merges ? writeMergedChunk(state, delta, firstFileId) : writeDelta(state, delta));
      }
      states.put(delta.page(), state);
    }
    return states;
  }

  private Pointer writeDelta(State state, Delta delta) {
    long[] updates = delta.updates().elements();
    IndexChunk chunk = new IndexChunk(state.number(), state.head(), delta.updates().size() / 3);
    for (int index = 0; index < delta.updates().size(); index += 3) {
      chunk.addEntry((int) updates[index], updates[index + 1], updates[index + 2]);
    }
    return appendChunk(chunk.finishChunk());
  }

  /** Replaces the page's chunks in the files from {@code firstFileId} on. */
  private Pointer writeMergedChunk(State state, Delta delta, long firstFileId) {
    if (mergedEntries.byteSize() == 0) {
      mergedEntries = arena.allocate(IndexPage.PAGE_BYTES, Long.BYTES);
    }
    mergedSlots.clear();
    Pointer previous = files.readNewestChunks(state, firstFileId, mergedEntries, mergedSlots);
    long[] updates = delta.updates().elements();
    for (int index = 0; index < delta.updates().size(); index += 3) {
      mergedSlots.set((int) updates[index]);
      mergedEntries.setAtIndex(IndexPage.WORD, 2 * updates[index], updates[index + 1]);
      mergedEntries.setAtIndex(IndexPage.WORD, 2 * updates[index] + 1, updates[index + 2]);
    }
    // A removed entry must hide those of older chunks, and an image has none.
    boolean keepsRemovals = !previous.equals(Pointer.NONE);
    IndexChunk chunk = new IndexChunk(state.number(), previous, mergedSlots.cardinality());
    for (int slot = mergedSlots.nextSetBit(0); slot >= 0; slot = mergedSlots.nextSetBit(slot + 1)) {
      long tid = mergedEntries.getAtIndex(IndexPage.WORD, 2L * slot);
      if (tid != 0 || keepsRemovals) {
        chunk.addEntry(slot, tid, mergedEntries.getAtIndex(IndexPage.WORD, 2L * slot + 1));
      }
    }
    return appendChunk(chunk.finishChunk());
  }

  private Pointer appendChunk(MemorySegment chunk) {
    Pointer pointer = new Pointer(fileId, sizeBytes, (int) chunk.byteSize());
    for (long offset = 0; offset < chunk.byteSize(); ) {
      long bufferedBytes = sizeBytes - writtenBytes;
      long length = Math.min(chunk.byteSize() - offset, buffer.byteSize() - bufferedBytes);
      MemorySegment.copy(chunk, offset, buffer, bufferedBytes, length);
      offset += length;
      sizeBytes += length;
      if (bufferedBytes + length == buffer.byteSize()) {
        flushBuffer();
      }
    }
    return pointer;
  }

  private void flushBuffer() {
    for (StoreFile file : copies) {
      file.writeBytes(buffer.asSlice(0, sizeBytes - writtenBytes), writtenBytes);
      file.startWriteBack(writtenBytes, sizeBytes - writtenBytes, true);
    }
    writtenBytes = sizeBytes;
  }
}
