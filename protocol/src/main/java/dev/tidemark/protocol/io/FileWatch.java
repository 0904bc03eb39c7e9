package dev.tidemark.protocol.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that another process has deleted, renamed or replaced a file. Writes and syncs through an
 * open descriptor still succeed after that, but the next start does not find their data.
 *
 * <p>It remembers the inode of each watched path. {@link Disk#SYSTEM} reports this process's own
 * changes: a removal before its system call, and a creation after it. A path that has another inode
 * while its entry is still present was therefore changed by another process. Thread-safe.
 */
public final class FileWatch implements AutoCloseable {
  private static final List<FileWatch> WATCHES = new CopyOnWriteArrayList<>();

  /** Compared by identity, because a new file may reuse the inode of its predecessor. */
  private static final class Inode {
    /** Null if the file was already missing when its creation was reported. */
    final @Nullable Object fileKey;

    Inode(@Nullable Object fileKey) {
      this.fileKey = fileKey;
    }
  }

  /** A watched path that no longer names its file. */
  public record LostFile(Path path, String reason) {}

  private final Set<Path> roots;
  private final Map<Path, Inode> inodesByPath = new ConcurrentHashMap<>();

  private FileWatch(Collection<Path> roots) {
    this.roots = roots.stream().map(FileWatch::normalizePath).collect(Collectors.toSet());
  }

  /**
   * Watches each of {@code roots} from when it exists, and the files directly inside those that are
   * directories. This process must not be changing them during the call.
   */
  public static FileWatch watchPaths(Collection<Path> roots) {
    FileWatch watch = new FileWatch(roots);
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
        inodesByPath.putIfAbsent(path, new Inode(attributes.fileKey()));
      }
      if (isRoot && attributes.isDirectory()) {
        // Hidden files belong to other programs, such as editors and the NFS client.
        Disk.SYSTEM.listDirectory(path).stream()
            .filter(entry -> !entry.getFileName().toString().startsWith("."))
            .forEach(this::addPath);
      }
    } catch (IOException _) {
      inodesByPath.putIfAbsent(path, new Inode(null));
    }
  }

  private void removePath(Path path) {
    inodesByPath.remove(path);
    if (roots.contains(path)) {
      inodesByPath.keySet().removeIf(watched -> watched.startsWith(path));
    }
  }

  /** Returns the watched paths that another process has changed. Costs one stat call per path. */
  public List<LostFile> findLostFiles() {
    return checkPaths(_ -> true).toList();
  }

  /** Like {@link #findLostFiles()}, for what any watch covers in {@code directory}. */
  public static List<LostFile> findLostFiles(Path directory) {
    Path prefix = normalizePath(directory);
    return WATCHES.stream()
        .flatMap(watch -> watch.checkPaths(path -> path.startsWith(prefix)))
        .toList();
  }

  /** Returns an error message for {@code lostFiles}, which is not empty. */
  public static String describeLoss(List<LostFile> lostFiles) {
    return "%s %s while the server was running (%s paths in all). Find the program that changes the data directory before you restart the server"
        .formatted(lostFiles.getFirst().path(), lostFiles.getFirst().reason(), lostFiles.size());
  }

  private Stream<LostFile> checkPaths(Predicate<Path> isSelected) {
    return inodesByPath.entrySet().stream()
        .filter(entry -> isSelected.test(entry.getKey()))
        .map(entry -> checkPath(entry.getKey(), entry.getValue()))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LostFile::path));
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
