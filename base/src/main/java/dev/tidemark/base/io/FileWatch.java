package dev.tidemark.base.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that another process has deleted, renamed or replaced a file. Writes and syncs through an
 * open descriptor still succeed after that, but the next start does not find their data.
 *
 * <p>It remembers the inode of each watched path. {@link Disk#SYSTEM} reports this process's own
 * changes: a removal before its system call, and a creation after it. A path that has another inode
 * while its entry is still present was therefore changed by another process.
 *
 * <p>Small files that are only ever replaced as a whole are kept in memory and written again, since
 * a stop without one of them would make all the others useless. Thread-safe.
 */
public final class FileWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);
  private static final List<FileWatch> WATCHES = new CopyOnWriteArrayList<>();

  /** Renames share it. A restoration excludes them, or it could overwrite newer content. */
  static final ReadWriteLock RENAME_LOCK = new ReentrantReadWriteLock();

  /** Compared by identity, because a new file may reuse the inode of its predecessor. */
  private static final class Inode {
    /** Null if the file was already missing when its creation was reported. */
    final @Nullable Object fileKey;

    /** Null unless the file is restorable. */
    final byte @Nullable [] content;

    Inode(@Nullable Object fileKey, byte @Nullable [] content) {
      this.content = content;
      this.fileKey = fileKey;
    }
  }

  /** A watched path that no longer names its file. */
  public record LostFile(Path path, String reason) {}

  private final Set<Path> roots;
  private final Set<Path> restorablePaths;
  private final Map<Path, Inode> inodesByPath = new ConcurrentHashMap<>();

  private FileWatch(Collection<Path> roots, Collection<Path> restorablePaths) {
    this.restorablePaths =
        restorablePaths.stream().map(FileWatch::normalizePath).collect(Collectors.toSet());
    this.roots = roots.stream().map(FileWatch::normalizePath).collect(Collectors.toSet());
  }

  /**
   * Watches each of {@code roots} from when it exists, and the files directly inside those that are
   * directories. This process must not be changing them during the call.
   *
   * @param restorablePaths those of the watched files that are written again when they are lost
   */
  public static FileWatch watchPaths(Collection<Path> roots, Collection<Path> restorablePaths) {
    FileWatch watch = new FileWatch(roots, restorablePaths);
    watch.roots.stream().filter(Files::exists).forEach(watch::addPath);
    WATCHES.add(watch);
    return watch;
  }

  /** Reports a file that this process has created without {@link Disk#SYSTEM}. */
  public static void recordCreation(Path path) {
    WATCHES.forEach(watch -> watch.addPath(normalizePath(path)));
  }

  static void recordRemoval(Path path) {
    WATCHES.forEach(watch -> watch.removePath(normalizePath(path)));
  }

  private void addPath(Path path) {
    boolean isRoot = roots.contains(path);
    if (!isRoot
        && (!roots.contains(path.getParent())
            || path.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX))) {
      return;
    }
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (isRoot || !attributes.isDirectory()) {
        byte[] content = restorablePaths.contains(path) ? Files.readAllBytes(path) : null;
        inodesByPath.putIfAbsent(path, new Inode(attributes.fileKey(), content));
      }
      if (isRoot && attributes.isDirectory()) {
        // Hidden files belong to other programs, such as editors and the NFS client.
        Disk.SYSTEM.listDirectory(path).stream()
            .filter(entry -> !entry.getFileName().toString().startsWith("."))
            .forEach(this::addPath);
      }
    } catch (IOException _) {
      inodesByPath.putIfAbsent(path, new Inode(null, null));
    }
  }

  private void removePath(Path path) {
    inodesByPath.remove(path);
    if (roots.contains(path)) {
      inodesByPath.keySet().removeIf(watched -> watched.startsWith(path));
    }
  }

  /**
   * Returns the watched paths that another process has changed and that cannot be restored. Costs
   * one stat call per path.
   */
  public List<LostFile> findLostFiles() {
    return checkPaths(_ -> true);
  }

  /** Like {@link #findLostFiles()}, for what any watch covers in {@code directory}. */
  public static List<LostFile> findLostFiles(Path directory) {
    Path prefix = normalizePath(directory);
    return WATCHES.stream()
        .flatMap(watch -> watch.checkPaths(path -> path.startsWith(prefix)).stream())
        .toList();
  }

  /** Returns an error message for {@code lostFiles}, which is not empty. */
  public static String describeLoss(List<LostFile> lostFiles) {
    return "%s %s while the server was running (%s paths in all). Find the program that changes the data directory before you restart the server"
        .formatted(lostFiles.getFirst().path(), lostFiles.getFirst().reason(), lostFiles.size());
  }

  private List<LostFile> checkPaths(Predicate<Path> isSelected) {
    List<LostFile> lostFiles =
        inodesByPath.entrySet().stream()
            .filter(entry -> isSelected.test(entry.getKey()))
            .map(entry -> checkPath(entry.getKey(), entry.getValue()))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LostFile::path))
            .toList();
    // Whatever now has the name of a lost directory is not this process's to write to.
    boolean hasLostDirectory =
        lostFiles.stream()
            .anyMatch(
                lost -> roots.contains(lost.path()) && !restorablePaths.contains(lost.path()));
    List<LostFile> remaining = new ArrayList<>();
    for (LostFile lost : lostFiles) {
      if (hasLostDirectory || !tryRestoreFile(lost)) {
        remaining.add(lost);
      }
    }
    return remaining;
  }

  private boolean tryRestoreFile(LostFile lost) {
    Path path = lost.path();
    RENAME_LOCK.writeLock().lock();
    try {
      Inode inode = inodesByPath.get(path);
      if (inode == null || checkPath(path, inode) == null) {
        return true; // This process has replaced or deleted it meanwhile.
      }
      if (inode.content == null) {
        return false;
      }
      // The file's owner may be writing the usual temporary file.
      Path temporaryPath =
          path.resolveSibling(path.getFileName() + ".restored" + DurableFiles.TEMPORARY_SUFFIX);
      Files.write(temporaryPath, inode.content);
      DurableFiles.syncFile(temporaryPath);
      DurableFiles.moveAtomically(temporaryPath, path);
      LOG.warn("{} {} by another process, and has been written again", path, lost.reason());
      return true;
    } catch (IOException failure) {
      LOG.warn("Cannot write {} again: {}", path, failure.toString());
      return false;
    } finally {
      RENAME_LOCK.writeLock().unlock();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable LostFile checkPath(Path path, Inode expected) {
    String reason;
    try {
      Object fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      if (Objects.equals(fileKey, expected.fileKey)) {
        return null;
      }
      reason = "was replaced";
    } catch (NoSuchFileException _) {
      reason = "was deleted or renamed";
    } catch (IOException failure) {
      reason = "became inaccessible (" + failure.getMessage() + ")";
    }
    return inodesByPath.get(path) == expected ? new LostFile(path, reason) : null;
  }

  private static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
  }

  @Override
  public void close() {
    WATCHES.remove(this);
    inodesByPath.clear();
  }
}
