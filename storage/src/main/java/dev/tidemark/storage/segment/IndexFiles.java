package dev.tidemark.storage.segment;

import dev.tidemark.protocol.io.Disk;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * The immutable files of {@link IndexChunk}s, one per checkpoint. Any thread reads pages; the
 * store's checkpoint lock guards the rest.
 */
final class IndexFiles implements AutoCloseable {
  static final String SUFFIX = ".index";

  private final Path directory;
  private final NavigableMap<Long, Long> sizesByFileId = new ConcurrentSkipListMap<>();
  private final Map<Long, NativeFile> openFiles = new ConcurrentHashMap<>();

  IndexFiles(Path directory, Map<Long, Long> sizesByFileId) {
    this.directory = directory;
    this.sizesByFileId.putAll(sizesByFileId);
  }

  static String formatName(long fileId) {
    return HexFormat.of().toHexDigits(fileId) + SUFFIX;
  }

  Path getPath(long fileId) {
    return directory.resolve(formatName(fileId));
  }

  NavigableMap<Long, Long> getSizesByFileId() {
    return sizesByFileId;
  }

  long getSizeBytes() {
    return sizesByFileId.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Verifies the page's chain, and only then applies it to zeroed memory from {@code allocator}.
   */
  MemorySegment readPage(IndexPage.State state, Supplier<MemorySegment> allocator) {
    try (Arena arena = Arena.ofConfined()) {
      List<MemorySegment> chunks = new ArrayList<>();
      for (Pointer pointer = state.head(); !pointer.equals(Pointer.NONE); ) {
        MemorySegment chunk = arena.allocate(pointer.length());
        openFiles
            .computeIfAbsent(pointer.fileId(), fileId -> NativeFile.openFile(getPath(fileId)))
            .readBytes(chunk, pointer.offset());
        Pointer previous = IndexChunk.verifyChunk(chunk, state.number());
        if (previous == null) {
          throw new DamagedRecordException(
              "Index file %s is damaged at offset %s; rebuild this server from a peer or a backup"
                  .formatted(getPath(pointer.fileId()), pointer.offset()));
        }
        chunks.add(chunk);
        pointer = previous;
      }
      MemorySegment entries = allocator.get();
      chunks.reversed().forEach(chunk -> IndexChunk.applyChunk(chunk, entries));
      return entries;
    }
  }

  /** Deletes the files below {@code fileId}, to which no page may point. */
  void deleteFilesBefore(long fileId) throws IOException {
    for (long obsoleteId : List.copyOf(sizesByFileId.headMap(fileId).keySet())) {
      sizesByFileId.remove(obsoleteId);
      NativeFile file = openFiles.remove(obsoleteId);
      if (file != null) {
        file.close();
      }
      Disk.SYSTEM.deleteFile(getPath(obsoleteId));
    }
  }

  @Override
  public void close() {
    openFiles.values().forEach(NativeFile::close);
    openFiles.clear();
  }
}
