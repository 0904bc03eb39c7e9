package dev.tidemark.testing;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disk for tests and simulations that keeps only what POSIX promises. A power loss keeps a random
 * part of the unsynced sectors and directory changes. Equal seeds and calls give equal results.
 * Thread-safe.
 */
public final class MemoryDisk implements Disk {
  static final String IO_ERROR = "Input/output error";

  sealed interface Node permits MemoryFile, Directory {}

  private static final class Directory implements Node {
    final SortedMap<String, Node> entries = new TreeMap<>();
    final SortedMap<String, Node> durableEntries = new TreeMap<>();
  }

  private record Slot(Directory directory, String name) {
    @Nullable Node findNode() {
      return directory.entries.get(name);
    }
  }

  /**
   * An atomic change of directories: {@code node} enters {@code added}, and {@code removed} goes.
   */
  private record Change(@Nullable Slot removed, @Nullable Slot added, @Nullable Node node) {
    List<Slot> listSlots() {
      if (removed == null || added == null) {
        return List.of(Objects.requireNonNull(removed == null ? added : removed));
      }
      return List.of(removed, added);
    }

    void applyChange(boolean durable) {
      if (removed != null) {
        getEntries(removed, durable).remove(removed.name);
      }
      if (added != null) {
        getEntries(added, durable).put(added.name, Objects.requireNonNull(node));
      }
    }

    private static Map<String, Node> getEntries(Slot slot, boolean durable) {
      return durable ? slot.directory.durableEntries : slot.directory.entries;
    }
  }

  /** The files of a disk at one instant. */
  public static final class Image {
    private final Directory root;

    private Image(Directory root) {
      this.root = root;
    }
  }

  private final SplittableRandom random;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final Set<OpenFile> openFiles = new HashSet<>();
  private Directory root = new Directory();
  private long createdFileCount;
  private long capacityBytes = Long.MAX_VALUE;
  private long remainingOperationCount = Long.MAX_VALUE;
  private long remainingSyncCount = Long.MAX_VALUE;

  public MemoryDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * Lets {@code operationCount} more changes and syncs succeed, and fails all later ones until
   * {@link #killProcess} or {@link #losePower}. A synchronous write counts as a change and a sync.
   */
  public synchronized void haltAfter(long operationCount) {
    remainingOperationCount = operationCount;
  }

  /** Lets {@code syncCount} more file syncs succeed, and fails the next one as Linux does. */
  public synchronized void failSyncAfter(long syncCount) {
    remainingSyncCount = syncCount;
  }

  /** Makes a write fail with ENOSPC if the files would exceed {@code newCapacityBytes}. */
  public synchronized void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  public synchronized int getOpenFileCount() {
    return openFiles.size();
  }

  /** Closes every file and keeps the page cache. */
  public synchronized void killProcess() {
    openFiles.clear();
    remainingOperationCount = Long.MAX_VALUE;
  }

  /** Closes every file and drops a random part of what is not durable. */
  public synchronized void losePower() {
    killProcess();
    persistChanges(_ -> random.nextBoolean());
    unsyncedChanges.clear();
    dropCaches(root);
  }

  private void dropCaches(Directory directory) {
    directory.entries.clear();
    directory.entries.putAll(directory.durableEntries);
    for (Node node : directory.entries.values()) {
      switch (node) {
        case Directory child -> dropCaches(child);
        case MemoryFile file -> file.losePower(random);
      }
    }
  }

  /** Overwrites existing bytes on the device and in the page cache. */
  public synchronized void damageBytes(Path path, int offset, byte[] bytes) throws IOException {
    getFile(path).damageBytes(offset, bytes);
  }

  /** Makes reads of the sectors in this range fail with EIO until they are written again. */
  public synchronized void markUnreadable(Path path, int offset, int length) throws IOException {
    getFile(path).markUnreadable(offset, length);
  }

  /**
   * Returns an independent disk in the state after {@link #killProcess}, with the same unsynced
   * changes and no pending fault. This one stays usable for the tasks of the killed process.
   */
  public synchronized MemoryDisk forkDisk() {
    MemoryDisk fork = new MemoryDisk(random.nextLong());
    Map<Node, Node> forks = new HashMap<>();
    fork.root = (Directory) forkNode(root, forks);
    fork.createdFileCount = createdFileCount;
    for (Change change : unsyncedChanges) {
      fork.unsyncedChanges.add(
          new Change(
              forkSlot(change.removed, forks),
              forkSlot(change.added, forks),
              change.node == null ? null : forkNode(change.node, forks)));
    }
    return fork;
  }

  private static @Nullable Slot forkSlot(@Nullable Slot slot, Map<Node, Node> forks) {
    return slot == null ? null : new Slot((Directory) forkNode(slot.directory, forks), slot.name);
  }

  private static Node forkNode(Node node, Map<Node, Node> forks) {
    Node existing = forks.get(node);
    if (existing != null) {
      return existing;
    }
    Node fork = node instanceof MemoryFile file ? file.forkFile() : new Directory();
    forks.put(node, fork);
    if (node instanceof Directory source && fork instanceof Directory target) {
      source.entries.forEach((name, child) -> target.entries.put(name, forkNode(child, forks)));
      source.durableEntries.forEach(
          (name, child) -> target.durableEntries.put(name, forkNode(child, forks)));
    }
    return fork;
  }

  public synchronized Image takeImage() {
    return new Image(copyDirectory(root, new HashMap<>()));
  }

  /** Closes every file and rolls the disk back to {@code image}, which stays usable. */
  public synchronized void restoreImage(Image image) {
    killProcess();
    unsyncedChanges.clear();
    root = copyDirectory(image.root, new HashMap<>());
  }

  private static Directory copyDirectory(Directory source, Map<MemoryFile, MemoryFile> copies) {
    Directory copy = new Directory();
    source.entries.forEach(
        (name, node) ->
            copy.entries.put(
                name,
                switch (node) {
                  case Directory child -> copyDirectory(child, copies);
                  case MemoryFile file -> copies.computeIfAbsent(file, MemoryFile::copyFile);
                }));
    copy.durableEntries.putAll(copy.entries);
    return copy;
  }

  @Override
  public synchronized DiskFile openFile(Path path, OpenFlag... flags) throws IOException {
    if (List.of(flags).contains(OpenFlag.CREATE) && findNode(path) == null) {
      applyChange(new Change(null, getSlot(path), new MemoryFile(++createdFileCount)));
    }
    OpenFile file = new OpenFile(getFile(path), List.of(flags));
    openFiles.add(file);
    return file;
  }

  @Override
  public synchronized @Nullable FileStatus findStatus(Path path) {
    return switch (findNode(path)) {
      case null -> null;
      case Directory _ -> new FileStatus(true, false, 0, 1);
      case MemoryFile file ->
          new FileStatus(
              false,
              false,
              file.getSizeBytes(),
              (int) listLinks(root).filter(file::equals).count());
    };
  }

  @Override
  public synchronized FileIdentity readIdentity(Path file) throws IOException {
    return new FileIdentity(getFile(file).inode, 0);
  }

  @Override
  public synchronized List<Path> listDirectory(Path directory) throws IOException {
    return getDirectory(directory).entries.keySet().stream().map(directory::resolve).toList();
  }

  @Override
  public synchronized void createDirectory(Path directory) throws IOException {
    if (!(findNode(directory) instanceof Directory)) {
      applyChange(new Change(null, getFreeSlot(directory), new Directory()));
    }
  }

  @Override
  public synchronized void deleteFile(Path path) throws IOException {
    if (findNode(path) != null) {
      checkRemovable(path);
      applyChange(new Change(getSlot(path), null, null));
    }
  }

  @Override
  public synchronized void renameFile(Path source, Path target) throws IOException {
    checkRemovable(target);
    applyChange(new Change(getSlot(source), getSlot(target), getNode(source)));
  }

  @Override
  public synchronized void createLink(Path link, Path existing) throws IOException {
    applyChange(new Change(null, getFreeSlot(link), getFile(existing)));
  }

  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    Directory synced = getDirectory(directory);
    countOperation();
    persistChanges(
        change -> change.listSlots().stream().anyMatch(slot -> slot.directory.equals(synced)));
  }

  @Override
  public synchronized long getUsableBytes(Path directory) {
    if (capacityBytes == Long.MAX_VALUE) {
      return capacityBytes;
    }
    return Math.max(
        0, capacityBytes - listLinks(root).distinct().mapToLong(MemoryFile::getSizeBytes).sum());
  }

  private void applyChange(Change change) throws IOException {
    countOperation();
    change.applyChange(false);
    unsyncedChanges.add(change);
  }

  /** Makes the selected changes durable, with the earlier changes of the same names. */
  private void persistChanges(Predicate<Change> isSelected) {
    Set<Slot> slots = new HashSet<>();
    List<Change> persisted = new ArrayList<>();
    for (int index = unsyncedChanges.size() - 1; index >= 0; index--) {
      Change change = unsyncedChanges.get(index);
      if (isSelected.test(change) || !Collections.disjoint(slots, change.listSlots())) {
        slots.addAll(change.listSlots());
        persisted.add(unsyncedChanges.remove(index));
      }
    }
    persisted.reversed().forEach(change -> change.applyChange(true));
  }

  private void countOperation() throws IOException {
    if (remainingOperationCount == 0) {
      throw new IOException("The simulated disk has halted");
    }
    remainingOperationCount--;
  }

  private static Stream<MemoryFile> listLinks(Node node) {
    return switch (node) {
      case MemoryFile file -> Stream.of(file);
      case Directory directory ->
          directory.entries.values().stream().flatMap(MemoryDisk::listLinks);
    };
  }

  private @Nullable Node findNode(Path path) {
    Node node = root;
    for (Path name : path.toAbsolutePath().normalize()) {
      node = node instanceof Directory directory ? directory.entries.get(name.toString()) : null;
    }
    return node;
  }

  private Node getNode(Path path) throws IOException {
    Node node = findNode(path);
    if (node == null) {
      throw new NoSuchFileException(path.toString());
    }
    return node;
  }

  private MemoryFile getFile(Path path) throws IOException {
    if (getNode(path) instanceof MemoryFile file) {
      return file;
    }
    throw new FileSystemException(path.toString(), null, "Is a directory");
  }

  private Directory getDirectory(Path path) throws IOException {
    if (getNode(path) instanceof Directory directory) {
      return directory;
    }
    throw new NotDirectoryException(path.toString());
  }

  private Slot getSlot(Path path) throws IOException {
    Path absolute = path.toAbsolutePath().normalize();
    return new Slot(
        getDirectory(Objects.requireNonNull(absolute.getParent())),
        absolute.getFileName().toString());
  }

  private Slot getFreeSlot(Path path) throws IOException {
    Slot slot = getSlot(path);
    if (slot.findNode() != null) {
      throw new FileAlreadyExistsException(path.toString());
    }
    return slot;
  }

  private void checkRemovable(Path path) throws IOException {
    if (findNode(path) instanceof Directory directory && !directory.entries.isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
  }

  private final class OpenFile implements DiskFile {
    private final MemoryFile file;
    private final List<OpenFlag> flags;
    private boolean locked;

    OpenFile(MemoryFile file, List<OpenFlag> flags) {
      this.file = file;
      this.flags = flags;
    }

    @Override
    public boolean readFully(ByteBuffer buffer, long offset) throws IOException {
      synchronized (MemoryDisk.this) {
        checkOpen();
        return file.readBytes(buffer, offset, flags.contains(OpenFlag.DIRECT));
      }
    }

    @Override
    public void writeFully(ByteBuffer buffer, long offset) throws IOException {
      synchronized (MemoryDisk.this) {
        beginChange();
        if (flags.contains(OpenFlag.DIRECT) && (offset | buffer.remaining()) % BLOCK_BYTES != 0) {
          throw new IOException("Invalid argument: an unaligned direct write at offset " + offset);
        }
        long addedBytes = offset + buffer.remaining() - file.getSizeBytes();
        if (addedBytes > 0 && addedBytes > getUsableBytes(Path.of("/"))) {
          throw new IOException("No space left on device");
        }
        file.writeBytes(buffer, Math.toIntExact(offset));
        if (flags.contains(OpenFlag.SYNC)) {
          syncFile();
        }
      }
    }

    @Override
    public long getSizeBytes() throws IOException {
      synchronized (MemoryDisk.this) {
        checkOpen();
        return file.getSizeBytes();
      }
    }

    @Override
    public void truncateFile(long sizeBytes) throws IOException {
      synchronized (MemoryDisk.this) {
        beginChange();
        file.truncateFile(sizeBytes);
      }
    }

    @Override
    public void syncFile() throws IOException {
      synchronized (MemoryDisk.this) {
        checkOpen();
        countOperation();
        if (remainingSyncCount-- == 0) {
          file.markClean();
          throw new IOException(IO_ERROR);
        }
        file.syncFile();
      }
    }

    @Override
    public boolean tryLock() throws IOException {
      synchronized (MemoryDisk.this) {
        checkOpen();
        locked |= openFiles.stream().noneMatch(other -> other.locked && other.file.equals(file));
        return locked;
      }
    }

    @Override
    public void close() {
      synchronized (MemoryDisk.this) {
        openFiles.remove(this);
      }
    }

    private void beginChange() throws IOException {
      checkOpen();
      if (!flags.contains(OpenFlag.WRITE)) {
        throw new NonWritableChannelException();
      }
      countOperation();
    }

    private void checkOpen() throws IOException {
      if (!openFiles.contains(this)) {
        throw new ClosedChannelException();
      }
    }
  }
}
