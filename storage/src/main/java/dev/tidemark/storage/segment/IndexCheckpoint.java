package dev.tidemark.storage.segment;

import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import dev.tidemark.storage.segment.IndexPage.Delta;
import dev.tidemark.storage.segment.IndexPage.State;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Writes one index file: the changed entries of every page, and new images of the pages with the
 * oldest ones. The rotation keeps chains short and lets the oldest files go. An image is merged
 * from the stored chain, not copied from memory, where later commits are changing the page.
 */
final class IndexCheckpoint {
  /** About this many checkpoints renew every image, which bounds the length of a chain. */
  private static final int ROTATION_CHECKPOINTS = 128;

  /** The cost of merging a sparse page, in bytes of a dense one. */
  private static final long MIN_IMAGE_COST_BYTES = 64 << 10;

  private final IndexFiles files;
  private final List<StoreFile> copies;
  private final long fileId;
  private final MemorySegment buffer;
  private final Arena arena;

  /** Allocated at its first use, since most checkpoints renew no image. */
  private MemorySegment image = MemorySegment.NULL;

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
    try (Arena arena = Arena.ofConfined();
        // First, because Manifest attributes a new file without a mirror to release 0.2.
        StoreFile mirror = files.createFile(MirroredFiles.getMirror(files.getPath(fileId)));
        StoreFile file = files.createFile(files.getPath(fileId))) {
      IndexCheckpoint checkpoint =
          new IndexCheckpoint(files, List.of(file, mirror), fileId, bufferBytes, arena);
      Map<IndexPage, State> states = checkpoint.writePages(deltas);
      checkpoint.flushBuffer();
      checkpoint.copies.forEach(StoreFile::syncData);
      sizes.put(fileId, checkpoint.sizeBytes);
      states.forEach(IndexPage::setStoredState);
      return List.copyOf(states.values());
    }
  }

  private Map<IndexPage, State> writePages(List<Delta> deltas) {
    Set<IndexPage> renewedPages = selectRenewedPages(deltas);
    Map<IndexPage, State> states = new LinkedHashMap<>();
    for (Delta delta : deltas) {
      State state = delta.page().getStoredState();
      if (renewedPages.contains(delta.page())) {
        state = new State(state.number(), delta.entryCount(), fileId, writeImage(state, delta));
      } else if (!delta.updates().isEmpty()) {
        long imageFileId = state.head().equals(Pointer.NONE) ? fileId : state.imageFileId();
        state =
            new State(state.number(), delta.entryCount(), imageFileId, writeDelta(state, delta));
      }
      states.put(delta.page(), state);
    }
    return states;
  }

  private Set<IndexPage> selectRenewedPages(List<Delta> deltas) {
    long imageBytes = deltas.stream().mapToLong(IndexCheckpoint::getImageCost).sum();
    long deltaBytes = deltas.stream().mapToLong(delta -> delta.updates().size()).sum() * Long.BYTES;
    long budgetBytes = 0;
    if (files.getSizeBytes() > imageBytes * 3 / 2) {
      budgetBytes = Math.max(2 * deltaBytes, imageBytes / ROTATION_CHECKPOINTS);
    } else if (files.getSizesByFileId().size() >= ROTATION_CHECKPOINTS / 2) {
      budgetBytes = imageBytes / ROTATION_CHECKPOINTS;
    }
    List<Delta> oldestFirst = new ArrayList<>(deltas);
    oldestFirst.removeIf(delta -> delta.page().getStoredState().head().equals(Pointer.NONE));
    oldestFirst.sort(
        Comparator.comparingLong(delta -> delta.page().getStoredState().imageFileId()));
    Set<IndexPage> pages = new HashSet<>();
    for (Iterator<Delta> iterator = oldestFirst.iterator();
        budgetBytes > 0 && iterator.hasNext(); ) {
      Delta delta = iterator.next();
      pages.add(delta.page());
      budgetBytes -= getImageCost(delta);
    }
    return pages;
  }

  private static long getImageCost(Delta delta) {
    return Math.max(MIN_IMAGE_COST_BYTES, (long) delta.entryCount() * IndexPage.ENTRY_BYTES);
  }

  private Pointer writeDelta(State state, Delta delta) {
    long[] updates = delta.updates().elements();
    IndexChunk chunk = new IndexChunk(state.number(), state.head(), delta.updates().size() / 3);
    for (int index = 0; index < delta.updates().size(); index += 3) {
      chunk.addEntry((int) updates[index], updates[index + 1], updates[index + 2]);
    }
    return appendChunk(chunk.finishChunk());
  }

  private Pointer writeImage(State state, Delta delta) {
    if (image.byteSize() == 0) {
      image = arena.allocate(IndexPage.PAGE_BYTES, Long.BYTES);
    }
    files.readPage(state, () -> image.fill((byte) 0));
    long[] updates = delta.updates().elements();
    for (int index = 0; index < delta.updates().size(); index += 3) {
      image.setAtIndex(IndexPage.WORD, 2 * updates[index], updates[index + 1]);
      image.setAtIndex(IndexPage.WORD, 2 * updates[index] + 1, updates[index + 2]);
    }
    IndexChunk chunk = new IndexChunk(state.number(), Pointer.NONE, delta.entryCount());
    for (int slot = 0; slot < IndexPage.SLOT_COUNT; slot++) {
      long tid = image.getAtIndex(IndexPage.WORD, 2L * slot);
      if (tid != 0) {
        chunk.addEntry(slot, tid, image.getAtIndex(IndexPage.WORD, 2L * slot + 1));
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
