package dev.tidemark.base.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operating system's file systems. It reports its own changes to {@link FileWatch}. */
final class SystemDisk implements Disk {
  /** Bounds the aligned native buffer of such a read. */
  private static final int MAX_UNALIGNED_READ_BYTES = 1 << 20;

  /** The JDK aligns direct I/O to the file system's block size, which is slow to look up. */
  private final Map<Object, Long> blockSizesByDevice = new ConcurrentHashMap<>();

  /** The devices on which a direct open has succeeded. */
  private final Set<Object> directDevices = ConcurrentHashMap.newKeySet();

  @Override
  public DiskFile openFile(Path path, OpenFlag... flags) throws IOException {
    Set<OpenOption> options = new HashSet<>(Set.of(StandardOpenOption.READ));
    boolean direct = false;
    for (OpenFlag flag : flags) {
      switch (flag) {
        case WRITE -> options.add(StandardOpenOption.WRITE);
        case CREATE -> options.add(StandardOpenOption.CREATE);
        case SYNC -> options.add(StandardOpenOption.DSYNC);
        case DIRECT -> direct = true;
      }
    }
    FileChannel directChannel = direct ? tryOpenDirect(path, options) : null;
    FileChannel channel = directChannel != null ? directChannel : FileChannel.open(path, options);
    if (options.contains(StandardOpenOption.CREATE)) {
      FileWatch.recordCreation(path);
    }
    return new ChannelFile(channel, directChannel != null);
  }

  /** A tmpfs has no device from which its page cache could differ. */
  @Override
  public void checkDirectIo(Path file) throws IOException {
    FileStore fileSystem = Files.getFileStore(file);
    try {
      if (!fileSystem.type().equals("tmpfs")) {
        openDirect(file, Set.of(StandardOpenOption.READ)).close();
      }
    } catch (IOException | UnsupportedOperationException e) {
      // Commands print only the innermost IOException, so this one has no cause.
      throw new IOException(
          ("%s is on a file system (%s) without O_DIRECT in blocks of 4 KiB, on which a failed sync"
                  + " could lose commits undetected. Move it to another, such as ext4 or XFS. Cause: %s")
              .formatted(file, fileSystem.type(), e.getMessage()));
    }
  }

  /**
   * Returns null if the file system does not support direct I/O in blocks of 4 KiB. Where it does,
   * a failure is thrown, so that a transient one never makes a reader trust the page cache.
   */
  private @Nullable FileChannel tryOpenDirect(Path path, Set<OpenOption> options)
      throws IOException {
    try {
      return openDirect(path, options);
    } catch (IOException | UnsupportedOperationException failure) {
      if (directDevices.contains(Files.getAttribute(getParent(path), "unix:dev"))) {
        throw failure;
      }
      return null;
    }
  }

  private FileChannel openDirect(Path path, Set<OpenOption> options) throws IOException {
    Path directory = getParent(path);
    Object device = Files.getAttribute(directory, "unix:dev");
    Long blockSize = blockSizesByDevice.get(device);
    if (blockSize == null) {
      blockSize = Files.getFileStore(directory).getBlockSize();
      blockSizesByDevice.put(device, blockSize);
    }
    if (BLOCK_BYTES % blockSize != 0) {
      throw new IOException("its block size is " + blockSize + " bytes");
    }
    Set<OpenOption> directOptions = new HashSet<>(options);
    directOptions.add(getDirectOption());
    FileChannel channel = FileChannel.open(path, directOptions);
    directDevices.add(device);
    return channel;
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  /** The JDK exports this option, but naming it draws a warning that cannot be suppressed. */
  private static OpenOption getDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The module jdk.unsupported is required for direct I/O", e);
    }
  }

  @Override
  public @Nullable FileStatus findStatus(Path path) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return new FileStatus(
          attributes.isDirectory(),
          Files.isSymbolicLink(path),
          attributes.size(),
          (int) Files.getAttribute(path, "unix:nlink"));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public FileIdentity readIdentity(Path file) throws IOException {
    return new FileIdentity(
        (long) Files.getAttribute(file, "unix:ino"),
        Files.readAttributes(file, BasicFileAttributes.class)
            .creationTime()
            .to(TimeUnit.NANOSECONDS));
  }

  @Override
  public List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    try {
      Files.createDirectory(directory);
      FileWatch.recordCreation(directory);
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(directory)) {
        throw e;
      }
    }
  }

  @Override
  public void deleteFile(Path path) throws IOException {
    FileWatch.recordRemoval(path);
    Files.deleteIfExists(path);
  }

  @Override
  public void renameFile(Path source, Path target) throws IOException {
    FileWatch.RENAME_LOCK.readLock().lock();
    try {
      FileWatch.recordRemoval(source);
      FileWatch.recordRemoval(target);
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      FileWatch.recordCreation(target);
    } finally {
      FileWatch.RENAME_LOCK.readLock().unlock();
    }
  }

  @Override
  public void createLink(Path link, Path existing) throws IOException {
    Files.createLink(link, existing);
    FileWatch.recordCreation(link);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    DurableFiles.syncFile(directory);
  }

  @Override
  public long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  private record ChannelFile(FileChannel channel, boolean direct) implements DiskFile {
    @Override
    public boolean readFully(ByteBuffer buffer, long offset) throws IOException {
      if (!direct) {
        return DurableFiles.readFully(channel, buffer, offset);
      }
      if (buffer.isDirect()
          && (offset | buffer.remaining()) % BLOCK_BYTES == 0
          && buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) == 0) {
        return readBlocks(buffer, offset);
      }
      while (buffer.hasRemaining()) {
        int skippedBytes = (int) (offset % BLOCK_BYTES);
        int byteCount = Math.min(buffer.remaining(), MAX_UNALIGNED_READ_BYTES);
        // JDK 25 leaks its temporary buffer at each direct read into the heap.
        try (Arena arena = Arena.ofConfined()) {
          long blockCount = Math.ceilDiv(skippedBytes + byteCount, BLOCK_BYTES);
          ByteBuffer blocks = arena.allocate(blockCount * BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
          readBlocks(blocks, offset - skippedBytes);
          int readBytes = Math.clamp(blocks.position() - skippedBytes, 0, byteCount);
          buffer.put(blocks.slice(skippedBytes, readBytes));
          if (readBytes < byteCount) {
            return false;
          }
        }
        offset += byteCount;
      }
      return true;
    }

    /** A partial block is the end of the file, and a read after it would be unaligned. */
    private boolean readBlocks(ByteBuffer buffer, long offset) throws IOException {
      while (buffer.hasRemaining()) {
        int byteCount = channel.read(buffer, offset);
        if (byteCount <= 0 || byteCount % BLOCK_BYTES != 0) {
          return false;
        }
        offset += byteCount;
      }
      return true;
    }

    @Override
    public void writeFully(ByteBuffer buffer, long offset) throws IOException {
      DurableFiles.writeFully(channel, buffer, offset);
    }

    @Override
    public long getSizeBytes() throws IOException {
      return channel.size();
    }

    @Override
    public void truncateFile(long sizeBytes) throws IOException {
      channel.truncate(sizeBytes);
    }

    @Override
    public void syncFile() throws IOException {
      channel.force(true);
    }

    @Override
    public ByteBuffer mapFile(Arena arena) throws IOException {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).asByteBuffer();
    }

    @Override
    public boolean tryLock() throws IOException {
      return channel.tryLock() != null;
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
