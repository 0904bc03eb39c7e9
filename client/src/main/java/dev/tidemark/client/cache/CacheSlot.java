package dev.tidemark.client.cache;

import dev.tidemark.base.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One locked subdirectory {@code slot-N} of a cache directory, with the files of its {@link
 * SlotLock}, {@code records}, {@code checkpoint} and {@code cluster}. Only the owner may access
 * them.
 */
final class CacheSlot implements CacheFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CacheSlot.class);
  private static final Pattern SLOT_NAME = Pattern.compile("slot-[0-9]+");
  private static final String CHECKPOINT_NAME = "checkpoint";
  private static final String LINEAGE_NAME = "cluster";
  private static final int STREAM_BUFFER_BYTES = 1 << 16;

  private final Path directory;
  private final SlotLock lock;
  private final RandomAccessFile recordFile;
  private final SharedThreads.Handle syncThread;
  private final BackgroundSync backgroundSync;
  private final RecordFileReader recordReader;

  private CacheSlot(Path directory, SlotLock lock) throws IOException {
    this.directory = directory;
    this.lock = lock;
    Path recordPath = directory.resolve("records");
    openPrivateFile(recordPath).close();
    recordFile = new RandomAccessFile(recordPath.toFile(), "rw");
    FileChannel recordChannel = recordFile.getChannel();
    try {
      recordReader = new RecordFileReader(recordPath);
      try {
        syncThread = BackgroundSync.SHARED_THREADS.acquire();
      } catch (IOException e) {
        recordReader.close();
        throw e;
      }
    } catch (IOException e) {
      recordFile.close();
      throw e;
    }
    backgroundSync = BackgroundSync.create(() -> recordChannel.force(false), syncThread);
  }

  /** Locks the free slot with the largest checkpoint, or a new slot if none is free and usable. */
  static CacheSlot lockWarmestSlot(Path cacheDirectory) throws IOException {
    createPrivateDirectories(cacheDirectory);
    Path root = cacheDirectory.toRealPath();
    Map<Path, Long> checkpointSizes = new TreeMap<>();
    for (Path slot : listSlots(root)) {
      checkpointSizes.put(slot, slot.resolve(CHECKPOINT_NAME).toFile().length());
    }
    List<Path> warmestFirst =
        checkpointSizes.entrySet().stream()
            .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList();
    for (Path directory : warmestFirst) {
      try {
        CacheSlot slot = tryLockSlot(directory);
        if (slot != null) {
          return slot;
        }
      } catch (IOException e) {
        LOG.warn("Skipping the cache slot {}: {}", directory, e.toString());
      }
    }
    for (int number = 0; ; number++) {
      Path directory = root.resolve("slot-" + number);
      CacheSlot slot = checkpointSizes.containsKey(directory) ? null : tryLockSlot(directory);
      if (slot != null) {
        return slot;
      }
    }
  }

  private static List<Path> listSlots(Path root) throws IOException {
    try (Stream<Path> children = Files.list(root)) {
      return children
          .filter(child -> SLOT_NAME.matcher(child.getFileName().toString()).matches())
          .toList();
    }
  }

  private static @Nullable CacheSlot tryLockSlot(Path directory) throws IOException {
    createPrivateDirectories(directory);
    SlotLock lock = SlotLock.tryAcquire(directory);
    if (lock == null) {
      return null;
    }
    try {
      return new CacheSlot(directory, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public void setRecordsLength(long sizeBytes) throws IOException {
    // The file is sparse.
    recordFile.setLength(sizeBytes);
    var _ = recordReader.openChannel();
  }

  @Override
  public void readRecords(long offset, MemorySegment target) throws IOException {
    recordReader.read(offset, target.asByteBuffer());
  }

  @Override
  public void writeRecords(long offset, MemorySegment source) throws IOException {
    writeToPageCache(offset, source);
    // Safety needs no sync. Without one, the kernel collects gigabytes of dirty pages and then
    // writes them at once, which stalls every other user of the disk (journal/disk-stalls.md).
    recordFile.getChannel().force(false);
  }

  @Override
  public void writeRecordsBehind(long offset, MemorySegment source) throws IOException {
    writeToPageCache(offset, source);
    backgroundSync.requestSync(Math.toIntExact(source.byteSize()));
  }

  private void writeToPageCache(long offset, MemorySegment source) throws IOException {
    ByteBuffer buffer = source.asByteBuffer();
    while (buffer.hasRemaining()) {
      recordFile.getChannel().write(buffer, offset + buffer.position());
    }
  }

  @Override
  public @Nullable InputStream openCheckpoint() throws IOException {
    Path path = directory.resolve(CHECKPOINT_NAME);
    return Files.exists(path)
        ? new BufferedInputStream(Files.newInputStream(path), STREAM_BUFFER_BYTES)
        : null;
  }

  @Override
  public void replaceCheckpoint(CheckpointWriter writer) throws IOException {
    Path temporaryPath = directory.resolve(CHECKPOINT_NAME + ".tmp");
    try {
      try (FileChannel channel = openPrivateFile(temporaryPath)) {
        OutputStream output =
            new BufferedOutputStream(
                Channels.newOutputStream(channel.truncate(0)), STREAM_BUFFER_BYTES);
        writer.writeTo(output);
        output.flush();
        channel.force(false);
      }
      // The directory is not synced: the previous checkpoint is as valid as this one.
      Files.move(temporaryPath, directory.resolve(CHECKPOINT_NAME), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  @Override
  public void deleteCheckpoint() throws IOException {
    Files.deleteIfExists(directory.resolve(CHECKPOINT_NAME));
  }

  @Override
  public String readLineage() throws IOException {
    Path path = directory.resolve(LINEAGE_NAME);
    return Files.exists(path) ? Files.readString(path) : "";
  }

  @Override
  public List<String> readSharedLineages() throws IOException {
    return readSharedFiles(LINEAGE_NAME, Integer.MAX_VALUE).stream()
        .map(content -> new String(content, StandardCharsets.UTF_8))
        .toList();
  }

  @Override
  public List<byte[]> readSharedCheckpoints(int maxBytes) throws IOException {
    return readSharedFiles(CHECKPOINT_NAME, maxBytes);
  }

  /** Returns the start of the file {@code name} of every slot, the newest first. */
  private List<byte[]> readSharedFiles(String name, int maxBytes) throws IOException {
    record SlotFile(byte[] content, FileTime time) {}
    List<SlotFile> files = new ArrayList<>();
    for (Path slot : listSlots(directory.resolveSibling(""))) {
      Path path = slot.resolve(name);
      try (InputStream input = Files.newInputStream(path)) {
        files.add(new SlotFile(input.readNBytes(maxBytes), Files.getLastModifiedTime(path)));
      } catch (IOException _) {
        // The slot is new or another user's.
      }
    }
    files.sort(Comparator.comparing(SlotFile::time).reversed());
    return files.stream().map(SlotFile::content).toList();
  }

  @Override
  public void replaceLineage(String text) throws IOException {
    // The temporary file that the replacement opens keeps these permissions.
    openPrivateFile(directory.resolve(LINEAGE_NAME + DurableFiles.TEMPORARY_SUFFIX)).close();
    DurableFiles.replaceFile(
        directory.resolve(LINEAGE_NAME),
        channel -> DurableFiles.writeFully(channel, StandardCharsets.UTF_8.encode(text), 0));
  }

  @Override
  public void close() throws IOException {
    try (lock;
        recordFile;
        syncThread) {
      recordReader.close();
    }
  }

  private static void createPrivateDirectories(Path path) throws IOException {
    Files.createDirectories(path, getPermissions(path, "rwx------"));
  }

  static FileChannel openPrivateFile(Path path) throws IOException {
    return FileChannel.open(
        path,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        getPermissions(path, "rw-------"));
  }

  private static FileAttribute<?>[] getPermissions(Path path, String permissions) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix")
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }
}
