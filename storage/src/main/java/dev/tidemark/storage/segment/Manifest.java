package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.ChecksummedFiles;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * A checkpoint: the complete state of a store after {@code lastTid}. Replacing this file is the
 * commit point, and opening discards whatever it does not name. Its format number covers all files
 * of the store.
 *
 * @param historyFloorTid a store copy has left out versions that end at or below this TID
 * @param packedIds the {@link HistoryPacker packed} segments' IDs, by those that they replace
 */
record Manifest(
    long lastTid,
    long historyBytes,
    int lastSegmentId,
    List<Segment.State> segments,
    Map<Long, Long> indexFileSizes,
    List<IndexPage.State> pages,
    long historyFloorTid,
    Map<Integer, Integer> packedIds) {
  static final String FILE_NAME = "manifest";
  private static final int FORMAT = 3;

  /** It lacks patches and the index's kind bits. Like format 2, it ends after the pages. */
  private static final int OLDEST_FORMAT = 1;

  /** Marks the ID of a segment of patches. */
  private static final int PATCHES_BIT = 1 << 31;

  private static final int MAX_ENTRY_BYTES = 40;

  /** Reads or creates the manifest, and deletes the files written after it. */
  static Manifest recoverDirectory(Disk disk, Path directory) throws IOException {
    StoreFiles.prepareDirectory(disk, directory);
    List<String> names = StoreFiles.listNames(disk, directory, "");
    Path file = directory.resolve(FILE_NAME);
    if (names.isEmpty()) {
      new Manifest(0, 0, 0, List.of(), Map.of(), List.of(), 0, Map.of()).writeTo(disk, directory);
    } else if (!disk.fileExists(file) && !disk.fileExists(MirroredFiles.getMirror(file))) {
      throw new DamagedRecordException(
          "Directory %s has files but no %s; it is damaged or is not an object store"
              .formatted(directory, FILE_NAME));
    }
    Manifest manifest = readFrom(disk, directory);
    // After a crash the mirror may be newer, and name the files that are deleted below.
    MirroredFiles.repairFile(disk, file);
    // The previous process may have died between renaming the manifest and syncing the rename.
    disk.syncDirectory(directory);
    Set<String> obsoleteNames = new HashSet<>(names);
    manifest.segments.forEach(segment -> obsoleteNames.remove(Segment.formatName(segment.id())));
    for (long fileId : manifest.indexFileSizes.keySet()) {
      String name = IndexFiles.formatName(fileId);
      obsoleteNames.remove(name);
      obsoleteNames.remove(MirroredFiles.getMirror(Path.of(name)).toString());
    }
    for (String name : obsoleteNames) {
      if (name.endsWith(Segment.SUFFIX) || name.endsWith(IndexFiles.SUFFIX)) {
        disk.deleteFile(directory.resolve(name));
      }
    }
    return manifest;
  }

  /** Makes the directory entries of the named files durable, and then the manifest. */
  void writeTo(Disk disk, Path directory) throws IOException {
    int entryCount = 2 + segments.size() + packedIds.size() + indexFileSizes.size() + pages.size();
    ByteBuffer buffer = ByteBuffer.allocate(entryCount * MAX_ENTRY_BYTES);
    buffer.putLong(lastTid).putLong(historyBytes).putInt(lastSegmentId).putInt(segments.size());
    for (Segment.State segment : segments) {
      buffer.putInt(segment.holdsPatches() ? segment.id() | PATCHES_BIT : segment.id());
      buffer.putLong(segment.createdTid()).putLong(segment.sizeBytes());
      buffer.putLong(segment.liveBytes()).putLong(segment.supersededTid());
    }
    buffer.putInt(indexFileSizes.size());
    indexFileSizes.forEach((fileId, sizeBytes) -> buffer.putLong(fileId).putLong(sizeBytes));
    buffer.putInt(pages.size());
    for (IndexPage.State page : pages) {
      buffer.putInt(page.number()).putInt(page.entryCount()).putLong(page.imageFileId());
      page.head().writeTo(buffer);
    }
    buffer.putLong(historyFloorTid).putInt(packedIds.size());
    packedIds.forEach((replacedId, packedId) -> buffer.putInt(replacedId).putInt(packedId));
    disk.syncDirectory(directory);
    MirroredFiles.writeFile(
        disk, directory.resolve(FILE_NAME), ChecksummedFiles.encodeFile(FORMAT, buffer.flip()));
  }

  static Manifest readFrom(Disk disk, Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    ByteBuffer buffer =
        ChecksummedFiles.decodeFile(
            file, MirroredFiles.readFile(disk, file), OLDEST_FORMAT, FORMAT);
    long lastTid = buffer.getLong();
    long historyBytes = buffer.getLong();
    int lastSegmentId = buffer.getInt();
    List<Segment.State> segments = new ArrayList<>();
    for (int count = buffer.getInt(); count > 0; count--) {
      int idWord = buffer.getInt();
      segments.add(
          new Segment.State(
              idWord & ~PATCHES_BIT,
              (idWord & PATCHES_BIT) != 0,
              buffer.getLong(),
              buffer.getLong(),
              buffer.getLong(),
              buffer.getLong()));
    }
    NavigableMap<Long, Long> indexFileSizes = new TreeMap<>();
    for (int count = buffer.getInt(); count > 0; count--) {
      indexFileSizes.put(buffer.getLong(), buffer.getLong());
    }
    List<IndexPage.State> pages = new ArrayList<>();
    for (int count = buffer.getInt(); count > 0; count--) {
      pages.add(
          new IndexPage.State(
              buffer.getInt(), buffer.getInt(), buffer.getLong(), Pointer.readPointer(buffer)));
    }
    long historyFloorTid = buffer.hasRemaining() ? buffer.getLong() : 0;
    Map<Integer, Integer> packedIds = new TreeMap<>();
    for (int count = buffer.hasRemaining() ? buffer.getInt() : 0; count > 0; count--) {
      packedIds.put(buffer.getInt(), buffer.getInt());
    }
    if (!MirroredFiles.isIntact(disk, file)) {
      checkMirrorIsCurrent(
          disk, directory, indexFileSizes.isEmpty() ? 0 : indexFileSizes.lastKey());
    }
    return new Manifest(
        lastTid,
        historyBytes,
        lastSegmentId,
        segments,
        indexFileSizes,
        pages,
        historyFloorTid,
        packedIds);
  }

  /**
   * Release 0.2 updates no mirror, so its checkpoint leaves an index file above {@code lastFileId}
   * that has none. Opening at the outdated mirror would delete the data of that checkpoint.
   */
  private static void checkMirrorIsCurrent(Disk disk, Path directory, long lastFileId)
      throws IOException {
    for (String name : StoreFiles.listNames(disk, directory, IndexFiles.SUFFIX)) {
      if (HexFormat.isHexDigit(name.charAt(0))
          && name.compareTo(IndexFiles.formatName(lastFileId)) > 0
          && !disk.fileExists(MirroredFiles.getMirror(directory.resolve(name)))) {
        throw new DamagedRecordException(
            "File %s is missing or damaged, and its mirror is outdated: release 0.2 has since written %s"
                .formatted(directory.resolve(FILE_NAME), name));
      }
    }
  }
}
