package dev.tidemark.operations.repository;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveLock;
import dev.tidemark.storage.segment.PageCache;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A backup in a directory of a local or mounted file system. */
public final class DirectoryStorage implements BackupStorage {
  private final Path directory;
  private @Nullable ArchiveLock lock;

  public DirectoryStorage(Path directory) {
    this.directory = directory;
  }

  @Override
  public String formatLocation(String name) {
    return directory.resolve(name).toString();
  }

  @Override
  public boolean isRemote() {
    return false;
  }

  @Override
  public void prepareForWriting() throws IOException {
    lock = Archive.lockDirectory(directory);
  }

  @Override
  public void writeFile(String name, ContentWriter writer) throws IOException {
    Path file = directory.resolve(name);
    Path parent = Objects.requireNonNull(file.toAbsolutePath().getParent());
    synchronized (this) {
      DurableFiles.createDirectories(parent);
    }
    try {
      SyncedFiles.writeFile(file, writer);
      PageCache.evictFile(file);
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(file);
      throw failure;
    }
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return Files.newInputStream(directory.resolve(name));
  }

  /** Follows links, so that a part of a backup may be on another volume. */
  @Override
  public Map<String, Long> listFiles() throws IOException {
    Map<String, Long> sizesByName = new HashMap<>();
    Files.walkFileTree(
        directory,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizesByName.put(directory.relativize(file).toString(), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          // The file was deleted meanwhile, or is as unreadable as lost+found.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return sizesByName;
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public List<Upload> listUploads() {
    return List.of(); // An interrupted write leaves an ordinary file.
  }

  @Override
  public boolean fileExists(String name) {
    return Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  public boolean tryCreateMarker(String name) throws IOException {
    try {
      SyncedFiles.writeFile(directory.resolve(name), _ -> {});
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  @Override
  public @Nullable Revision findRevision(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.exists(file)) {
      return null;
    }
    byte[] content = Files.readAllBytes(file);
    return new Revision(content, computeTag(content));
  }

  /** The writer's lock makes the comparison and the replacement atomic. */
  @Override
  public @Nullable String tryReplaceFile(String name, byte[] content, @Nullable String expectedTag)
      throws IOException {
    Revision present = findRevision(name);
    if (!Objects.equals(expectedTag, present == null ? null : present.tag())) {
      return null;
    }
    DurableFiles.replaceFile(directory.resolve(name), content);
    PageCache.evictFile(directory.resolve(name));
    return computeTag(content);
  }

  private static String computeTag(byte[] content) {
    return UUID.nameUUIDFromBytes(content).toString();
  }

  @Override
  public @Nullable Closeable tryLock(String name) {
    Path path = directory.resolve(name);
    try {
      DiskFile file = Disk.SYSTEM.openFile(path, OpenFlag.WRITE, OpenFlag.CREATE);
      boolean locked = false;
      try {
        locked = file.tryLock();
      } finally {
        if (!locked) {
          file.close();
        }
      }
      return locked ? () -> releaseLock(path, file) : null;
    } catch (OverlappingFileLockException _) {
      return null;
    } catch (IOException _) {
      return () -> {}; // The directory is read-only or has no locks.
    }
  }

  private static void releaseLock(Path path, DiskFile file) throws IOException {
    try (file) {
      Disk.SYSTEM.deleteFile(path);
    }
  }

  @Override
  public void close() {
    if (lock != null) {
      lock.close();
    }
  }
}
