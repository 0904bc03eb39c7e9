package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.FileStatus;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.FullDisks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a log directory. They are filled with zeros before their first use and
 * reused after a purge, so that a synchronous write changes no file system metadata. Thread-safe.
 */
final class SegmentFiles {
  private static final String PREFIX = "segment-";
  private static final int SPARE_COUNT = 2;
  private static final int FILL_CHUNK_BYTES = 256 << 10;
  private static final long MAX_SURPLUS_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A run of deletions stalls the disk, but a catch-up can leave 12,000 surplus files. */
  private static final int MAX_DELETION_COUNT = 4;

  private static final int SPARE_FILES_PER_DELETION = 64;

  private final Disk disk;
  private final RandomGenerator random;
  private final LongSupplier nanoClock;
  private final Path directory;
  private final int segmentBytes;
  private final Deque<Path> spareFiles = new ArrayDeque<>();

  /** Files are reused in turn, so their own ages would never show a surplus. */
  private long lastWithoutSurplusNanos;

  private volatile SegmentList list;
  private volatile boolean allocationPaused;

  SegmentFiles(LogEnvironment environment, Path directory, int segmentBytes) throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    disk = environment.disk();
    random = environment.random();
    nanoClock = environment.nanoClock();
    lastWithoutSurplusNanos = nanoClock.getAsLong();
    List<Path> paths = listSegmentFiles(directory);
    list = SegmentList.linkSegments(readHeaders(paths));
    Set<Path> unusedPaths = new LinkedHashSet<>(paths);
    list.segments().forEach(segment -> unusedPaths.remove(segment.path()));
    unusedPaths.forEach(this::addSpareFile);
  }

  private List<Segment> readHeaders(List<Path> paths) throws IOException {
    List<Segment> found = new ArrayList<>();
    ByteBuffer buffer = Blocks.allocateBuffer(Blocks.BLOCK_BYTES);
    for (Path path : paths) {
      Optional.ofNullable(Segment.readHeader(disk, path, buffer)).ifPresent(found::add);
    }
    return found;
  }

  /**
   * Selects the newest segments that hold {@code index} before a missing one, from the log
   * directory or one that {@link #preserveFiles} created below {@code preservedParent}. Directories
   * are not merged, because a lost segment's sequence number can be reused. No write may follow.
   */
  void selectSegmentsBefore(long index, Path preservedParent) throws IOException {
    List<Path> sourceDirectories = new ArrayList<>(List.of(directory));
    if (disk.fileExists(preservedParent)) {
      sourceDirectories.addAll(disk.listDirectory(preservedParent));
    }
    SegmentList newest = new SegmentList(List.of());
    for (Path sourceDirectory : sourceDirectories) {
      FileStatus status = disk.findStatus(sourceDirectory);
      if (status != null && status.directory()) {
        SegmentList candidate =
            SegmentList.linkSegmentsBefore(readHeaders(listSegmentFiles(sourceDirectory)), index);
        if (getLastSequence(candidate) > getLastSequence(newest)) {
          newest = candidate;
        }
      }
    }
    list = newest;
  }

  private static long getLastSequence(SegmentList list) {
    return list.segments().isEmpty() ? 0 : list.segments().getLast().sequence();
  }

  private List<Path> listSegmentFiles(Path sourceDirectory) throws IOException {
    return disk.listDirectory(sourceDirectory).stream()
        .filter(path -> path.getFileName().toString().startsWith(PREFIX))
        .toList();
  }

  /**
   * Links every segment file into a new directory below {@code parent}, and returns it. A linked
   * file is never reused, so the records that a recovery drops stay there.
   */
  Path preserveFiles(Path parent) throws IOException {
    Path target = parent.resolve(createRandomName());
    disk.createDirectories(target);
    for (Path path : listSegmentFiles(directory)) {
      disk.createLink(target.resolve(path.getFileName()), path);
    }
    disk.syncDirectory(target);
    return target;
  }

  Disk getDisk() {
    return disk;
  }

  Path getDirectory() {
    return directory;
  }

  SegmentList getList() {
    return list;
  }

  /** Synchronized, because the list is empty within an {@link #addSegment} that starts the log. */
  synchronized long getFirstSequence() {
    return list.segments().getFirst().sequence();
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  /** Returns a spare file or, if {@link #prepareSpareFiles} has left none, an empty one. */
  Path takeFile() throws IOException {
    for (Path spare = pollSpareFile(); spare != null; spare = pollSpareFile()) {
      FileStatus status = disk.findStatus(spare);
      if (status != null && status.linkCount() == 1) {
        return spare;
      }
      disk.deleteFile(spare);
    }
    return FullDisks.writeWhenSpace(directory, () -> createFile(0));
  }

  private synchronized @Nullable Path pollSpareFile() {
    return spareFiles.pollFirst();
  }

  synchronized void addSegment(Segment segment) {
    if (segment.startsLog()) {
      releaseSegments(list.segments().size());
    }
    List<Segment> segments = new ArrayList<>(list.segments());
    segments.add(segment);
    list = new SegmentList(segments);
  }

  /** Releases the segments that recovery from {@code index} does not need, but for a reserve. */
  synchronized void purgeThrough(long index, long retainedBytes) {
    long obsoleteBytes = (long) countObsoleteSegments(index) * segmentBytes;
    releaseSegments((int) Math.max(0, (obsoleteBytes - retainedBytes) / segmentBytes));
  }

  /**
   * Repeats the purges of earlier processes, which released the segments before {@code
   * firstSequence} and left their headers valid. Keeps those that recovery from {@code index}
   * needs.
   */
  synchronized void repeatPurges(long firstSequence, long index) {
    long purgedCount =
        list.segments().stream().filter(segment -> segment.sequence() < firstSequence).count();
    releaseSegments((int) Math.min(purgedCount, countObsoleteSegments(index)));
  }

  private int countObsoleteSegments(long index) {
    CommitPoint point = list.findCommitPoint(index);
    return point == null || point.index() > index ? 0 : list.findPosition(point.index() + 1);
  }

  private void releaseSegments(int count) {
    if (count > 0) {
      List<Segment> segments = list.segments();
      list = new SegmentList(segments.subList(count, segments.size()));
      segments.subList(0, count).forEach(segment -> addSpareFile(segment.path()));
    }
  }

  /**
   * Creates the missing spare files and deletes some surplus ones. Blocks; one caller at a time.
   */
  void maintainSpareFiles() throws IOException {
    prepareSpareFiles(allocationPaused ? 0 : SPARE_COUNT);
    int spareCount = countSpareFiles();
    boolean isSpaceScarce = disk.getUsableBytes(directory) < (long) spareCount * segmentBytes;
    int deletionCount = Math.min(MAX_DELETION_COUNT, 1 + spareCount / SPARE_FILES_PER_DELETION);
    for (Path surplus;
        deletionCount-- > 0 && (surplus = takeSurplusFile(isSpaceScarce)) != null; ) {
      disk.deleteFile(surplus);
    }
  }

  synchronized long computeReleasableBytes(long index, long retainedBytes) {
    long obsoleteBytes = (long) countObsoleteSegments(index) * segmentBytes;
    return Math.max(0, obsoleteBytes - retainedBytes)
        + (long) Math.max(0, spareFiles.size() - SPARE_COUNT) * segmentBytes;
  }

  void setAllocationPaused(boolean paused) {
    allocationPaused = paused;
  }

  boolean isOutOfFiles() {
    return allocationPaused && countSpareFiles() == 0;
  }

  /** Returns the size of the segments and the spare files. */
  synchronized long getSizeBytes() {
    return (long) (list.segments().size() + spareFiles.size()) * segmentBytes;
  }

  /**
   * Creates spare files until there are {@code count}, as long as the space for one more remains.
   * Each start takes a file, so a crash loop would otherwise fill the disk.
   */
  void prepareSpareFiles(int count) throws IOException {
    while (countSpareFiles() < count && disk.getUsableBytes(directory) >= 2L * segmentBytes) {
      addSpareFile(createFile(segmentBytes));
    }
  }

  private synchronized int countSpareFiles() {
    return spareFiles.size();
  }

  private synchronized void addSpareFile(Path path) {
    spareFiles.addLast(path);
  }

  private synchronized @Nullable Path takeSurplusFile(boolean isSpaceScarce) {
    long nowNanos = nanoClock.getAsLong();
    if (spareFiles.size() <= SPARE_COUNT) {
      lastWithoutSurplusNanos = nowNanos;
      return null;
    }
    return isSpaceScarce || nowNanos - lastWithoutSurplusNanos > MAX_SURPLUS_NANOS
        ? spareFiles.removeFirst()
        : null;
  }

  private String createRandomName() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private Path createFile(int bytes) throws IOException {
    Path path = directory.resolve(PREFIX + createRandomName());
    try (DiskFile file = disk.openFile(path, OpenFlag.WRITE, OpenFlag.CREATE, OpenFlag.DIRECT)) {
      ByteBuffer zeros = Blocks.allocateBuffer(Math.min(bytes, FILL_CHUNK_BYTES));
      for (long offset = 0; offset < bytes; offset += zeros.capacity()) {
        file.writeFully(zeros.clear(), offset);
      }
      file.syncFile();
    } catch (IOException e) {
      disk.deleteFile(path);
      throw e;
    }
    disk.syncDirectory(directory);
    return path;
  }
}
