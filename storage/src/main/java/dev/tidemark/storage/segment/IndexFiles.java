package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FullDisks;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import dev.tidemark.storage.segment.IndexChunk.RunVisitor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The immutable files of {@link IndexChunk}s. Each has a mirror, which supplies its damaged chunks.
 * Any thread reads pages; the store's checkpoint lock guards the rest.
 */
final class IndexFiles implements AutoCloseable {
  static final String SUFFIX = ".index";

  private static final Logger logger = LoggerFactory.getLogger(IndexFiles.class);

  private final StoreEnvironment environment;
  private final Path directory;
  private final NavigableMap<Long, Long> sizesByFileId = new ConcurrentSkipListMap<>();
  private final List<Long> obsoleteFileIds = new ArrayList<>();
  private final Map<Path, StoreFile> openFiles = new ConcurrentHashMap<>();

  /** The pages that {@link #scrubPage} has yet to check, because a pass or a read asked for it. */
  private final NavigableSet<Integer> pendingPageNumbers = new ConcurrentSkipListSet<>();

  IndexFiles(StoreEnvironment environment, Path directory, Map<Long, Long> sizesByFileId) {
    this.environment = environment;
    this.directory = directory;
    this.sizesByFileId.putAll(sizesByFileId);
  }

  static String formatName(long fileId) {
    return HexFormat.of().toHexDigits(fileId) + SUFFIX;
  }

  Path getPath(long fileId) {
    return directory.resolve(formatName(fileId));
  }

  StoreFile createFile(Path path) {
    return environment.openFile(path, StoreFile.Mode.CREATE);
  }

  /** Returns the file and its mirror. */
  List<Path> listCopies(long fileId) {
    return List.of(getPath(fileId), MirroredFiles.getMirror(getPath(fileId)));
  }

  NavigableMap<Long, Long> getSizesByFileId() {
    return sizesByFileId;
  }

  /** Returns the size without the mirrors. */
  long getSizeBytes() {
    return sizesByFileId.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Verifies the page's chain, and only then applies it to zeroed memory from {@code allocator}.
   */
  MemorySegment readPage(
      IndexPage.State state, Supplier<MemorySegment> allocator, RunVisitor visitor) {
    try (Arena arena = Arena.ofConfined()) {
      List<MemorySegment> chunks = new ArrayList<>();
      var _ = readChunks(state, 0, arena, chunks);
      MemorySegment entries = allocator.get();
      chunks.reversed().forEach(chunk -> IndexChunk.applyChunk(chunk, entries, visitor));
      return entries;
    }
  }

  /**
   * Applies the page's chunks in the files from {@code firstFileId} on to {@code entries}, and adds
   * their slots to {@code slots}. Returns the rest of the chain.
   */
  Pointer readNewestChunks(
      IndexPage.State state, long firstFileId, MemorySegment entries, BitSet slots) {
    try (Arena arena = Arena.ofConfined()) {
      List<MemorySegment> chunks = new ArrayList<>();
      Pointer rest = readChunks(state, firstFileId, arena, chunks);
      chunks.reversed().forEach(chunk -> IndexChunk.applyChunk(chunk, entries, slots::set));
      return rest;
    }
  }

  private Pointer readChunks(
      IndexPage.State state, long firstFileId, Arena arena, List<MemorySegment> chunks) {
    Pointer pointer = state.head();
    while (!pointer.equals(Pointer.NONE) && pointer.fileId() >= firstFileId) {
      MemorySegment chunk = arena.allocate(pointer.length());
      pointer = readChunk(pointer, state.number(), chunk, () -> requestScrub(state.number()));
      chunks.add(chunk);
    }
    return pointer;
  }

  /** Fills {@code chunk} from the first intact copy, and returns its predecessor. */
  private Pointer readChunk(
      Pointer pointer, int pageNumber, MemorySegment chunk, Runnable onMirrorRead) {
    for (Path path : listCopies(pointer.fileId())) {
      try {
        openFiles
            .computeIfAbsent(path, _ -> environment.openFile(path, StoreFile.Mode.READ))
            .readBytes(chunk, pointer.offset());
        Pointer previous = IndexChunk.verifyChunk(chunk, pageNumber);
        if (previous != null) {
          if (!path.equals(getPath(pointer.fileId()))) {
            onMirrorRead.run();
          }
          return previous;
        }
        logger.warn("The chunk at offset {} of {} is damaged", pointer.offset(), path);
      } catch (DamagedRecordException missing) {
        logger.warn(missing.getMessage());
      }
    }
    throw new DamagedRecordException(
        "Index file %s is damaged at offset %s; rebuild this server from a peer or a backup"
            .formatted(getPath(pointer.fileId()), pointer.offset()));
  }

  void requestScrub(int pageNumber) {
    pendingPageNumbers.add(pageNumber);
  }

  /** Removes and returns the number of a page to scrub, or returns null. */
  @Nullable Integer pollPendingPage() {
    return pendingPageNumbers.pollFirst();
  }

  /** Reads both copies of the page's chunks from the device, and overwrites the damaged ones. */
  void scrubPage(IndexPage.State state) {
    for (Pointer pointer = state.head(); !pointer.equals(Pointer.NONE); ) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment chunk = arena.allocate(pointer.length());
        Pointer previous = readChunk(pointer, state.number(), chunk, () -> {});
        ByteBuffer content = ByteBuffer.wrap(chunk.toArray(ValueLayout.JAVA_BYTE));
        for (Path path : listCopies(pointer.fileId())) {
          scrubChunk(path, pointer.offset(), content.clear());
        }
        pointer = previous;
      }
    }
  }

  private void scrubChunk(Path path, long offset, ByteBuffer content) {
    try {
      if (!isOnDevice(path, offset, content)) {
        logger.warn("Rewriting the damaged chunk at offset {} of {}", offset, path);
        try (DiskFile file = environment.disk.openFile(path, OpenFlag.WRITE, OpenFlag.SYNC)) {
          file.writeFully(content, offset);
        }
      }
    } catch (NoSuchFileException _) {
      // createMissingCopy writes the whole file at a start.
    } catch (IOException failure) {
      logger.error("Cannot scrub the chunk at offset {} of {}", offset, path, failure);
    }
  }

  private boolean isOnDevice(Path path, long offset, ByteBuffer content) throws IOException {
    DiskFile file = environment.disk.openFile(path, OpenFlag.DIRECT);
    try (file) {
      ByteBuffer stored = ByteBuffer.allocate(content.remaining());
      return file.readFully(stored, offset) && stored.flip().equals(content);
    } catch (IOException _) {
      return false; // An unreadable sector.
    }
  }

  /** Writes the missing one of a file and its mirror, as after an upgrade from release 0.2. */
  void createMissingCopy(long fileId) throws IOException {
    List<Path> copies = listCopies(fileId);
    List<Path> existingFirst =
        environment.disk.fileExists(copies.getFirst()) ? copies : copies.reversed();
    Path target = existingFirst.getLast();
    if (environment.disk.fileExists(existingFirst.getFirst())
        && !environment.disk.fileExists(target)) {
      Path temporary = target.resolveSibling(target.getFileName() + DurableFiles.TEMPORARY_SUFFIX);
      FullDisks.writeWhenSpace(
          target,
          () -> {
            StoreFiles.copyZeroFilled(environment.disk, existingFirst.getFirst(), temporary);
            environment.disk.renameDurably(temporary, target);
            return target;
          });
    }
  }

  /**
   * Adds a file that replaces those from {@code firstMergedId} on. They stay until {@link
   * #deleteFilesBefore}.
   */
  void addFile(long fileId, long sizeBytes, long firstMergedId) {
    Map<Long, Long> mergedFiles = sizesByFileId.tailMap(firstMergedId);
    obsoleteFileIds.addAll(mergedFiles.keySet());
    mergedFiles.clear();
    sizesByFileId.put(fileId, sizeBytes);
  }

  /** Deletes the merged files and those below {@code fileId}, to which no page may point. */
  void deleteFilesBefore(long fileId) throws IOException {
    obsoleteFileIds.addAll(sizesByFileId.headMap(fileId).keySet());
    sizesByFileId.headMap(fileId).clear();
    while (!obsoleteFileIds.isEmpty()) {
      long obsoleteId = obsoleteFileIds.removeLast();
      for (Path path : listCopies(obsoleteId)) {
        StoreFile file = openFiles.remove(path);
        if (file != null) {
          file.close();
        }
        environment.disk.deleteFile(path);
      }
    }
  }

  @Override
  public void close() {
    openFiles.values().forEach(StoreFile::close);
    openFiles.clear();
  }
}
