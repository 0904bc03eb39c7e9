package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.store.LogEnvironment.MarkerDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves after a process restart that the disk is the one last written. The marker counts the
 * durable writes, before any vote or acknowledgment that depends on them leaves. It is kept in
 * memory-backed storage, which no backup or disk snapshot rolls back and which a reboot clears.
 * Only a verified server has one, and deleting one is always safe. It only saves time, so a server
 * runs without one if it must, but never leaves one behind that counts too few writes. A machine
 * has one for each cluster ID and member ID. Thread-safe.
 *
 * <pre>
 * version:i64 incarnation:i64 stateWriteCounter:i64 logWriteCounter:i64 index:i64
 * renewalMonotonicNanos:i64 renewalWallMillis:i64 (memberId:i32 token:i64){8} logDirectory:utf8
 * </pre>
 *
 * <p>A positive {@code index} is the membership index that release 0.1 wrote, and a negative one
 * the negated {@linkplain DurableLog#getUnanimousIndex unanimous index}. Version 2, of releases 0.1
 * to 0.3, has neither a time of renewal nor tokens. A token is that of a peer's {@link Deposit}.
 */
final class DiskMarker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMarker.class);
  private static final String SUFFIX = ".marker";
  private static final long FORMAT_VERSION = 3;
  private static final long UNDATED_FORMAT_VERSION = 2;
  private static final int RENEWAL_OFFSET = 40;
  private static final int TOKENS_OFFSET = 56;
  private static final int TOKEN_SLOT_BYTES = Integer.BYTES + Long.BYTES;
  private static final int HEADER_BYTES = TOKENS_OFFSET + 8 * TOKEN_SLOT_BYTES;
  private static final long NO_TOKEN = 0;
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  /** A log directory that this process cannot see may exist in another mount namespace. */
  private static final Duration MIN_STALE_AGE = Duration.ofDays(7);

  private final Disk disk;
  private final MarkerDirectory markerDirectory;
  private final String fileName;
  private final Path logDirectory;
  private final ByteBuffer fileContent;

  /** Null until the directory has been usable once. */
  private volatile @Nullable Path path;

  private @Nullable DiskFile file;
  private boolean active;
  private boolean warned;

  DiskMarker(Disk disk, MarkerDirectory markerDirectory, LogSettings settings) {
    this.disk = disk;
    this.markerDirectory = markerDirectory;
    fileName = settings.databaseId() + "-" + settings.memberId() + SUFFIX;
    logDirectory = settings.directory().toAbsolutePath();
    byte[] owner = logDirectory.toString().getBytes(StandardCharsets.UTF_8);
    fileContent = ByteBuffer.allocateDirect(HEADER_BYTES + owner.length);
    fileContent.putLong(0, FORMAT_VERSION).put(HEADER_BYTES, owner);
    try {
      path = markerDirectory.prepareDirectory().resolve(fileName);
    } catch (IOException e) {
      warnOnce(e);
    }
  }

  /** Creates {@code directory} on {@link Disk#SYSTEM}, and returns it if it can hold markers. */
  static Path prepareDirectory(Path directory) throws IOException {
    try {
      Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (UnsupportedOperationException e) {
      throw new IOException(directory + " does not support POSIX permissions", e);
    }
    if (!Set.of("tmpfs", "ramfs").contains(Files.getFileStore(directory).type())) {
      throw new IOException(directory + " is not on a tmpfs or ramfs file system");
    }
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.permissions().equals(OWNER_ONLY)
        || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self/")))) {
      throw new IOException(directory + " must be a directory of this user with permissions 0700");
    }
    deleteStaleMarkers(directory);
    return directory;
  }

  private static void deleteStaleMarkers(Path directory) throws IOException {
    try (var markers = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path marker : markers) {
        ByteBuffer content = isOld(marker) ? readMarker(Disk.SYSTEM, marker) : null;
        if (content != null && Files.notExists(decodeLogDirectory(content))) {
          Files.deleteIfExists(marker);
        }
      }
    }
  }

  private static boolean isOld(Path marker) {
    return System.currentTimeMillis() - marker.toFile().lastModified() > MIN_STALE_AGE.toMillis();
  }

  private static @Nullable ByteBuffer readMarker(Disk disk, Path marker) throws IOException {
    try {
      ByteBuffer content = ByteBuffer.wrap(disk.readFile(marker));
      boolean isValid =
          content.limit() > RENEWAL_OFFSET
              && (isUndated(content)
                  || (content.getLong(0) == FORMAT_VERSION && content.limit() > HEADER_BYTES));
      return isValid ? content : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static boolean isUndated(ByteBuffer content) {
    return content.getLong(0) == UNDATED_FORMAT_VERSION;
  }

  private @Nullable ByteBuffer readOwnMarker() throws IOException {
    Path marker = path;
    return marker == null ? null : readMarker(disk, marker);
  }

  /** Returns whether a disk with these counters holds every write that the marker has counted. */
  boolean provesDisk(long incarnation, long stateWriteCounter, long logWriteCounter)
      throws IOException {
    ByteBuffer content = readOwnMarker();
    return content != null
        && content.getLong(8) == incarnation
        && content.getLong(16) <= stateWriteCounter
        && content.getLong(24) <= logWriteCounter;
  }

  /** Returns whether this member has been verified on this machine since its last reboot. */
  boolean exists() throws IOException {
    return readOwnMarker() != null;
  }

  /** Returns the argument of the last {@link #recordRenewal} of any process, if there is one. */
  @Nullable HostTime findRenewalTime() throws IOException {
    ByteBuffer content = readOwnMarker();
    return content == null || isUndated(content)
        ? null
        : new HostTime(
            content.getLong(RENEWAL_OFFSET), content.getLong(RENEWAL_OFFSET + Long.BYTES));
  }

  /** Returns whether a log that ends at {@code logWriteCounter} lacks a write of this machine. */
  boolean provesLostLogWrite(long logWriteCounter) throws IOException {
    ByteBuffer content = readOwnMarker();
    if (content == null || content.getLong(24) <= logWriteCounter) {
      return false;
    }
    // Releases up to 0.3 let a copy in another directory run, and write the original's marker.
    return !isUndated(content) || isLogDirectory(decodeLogDirectory(content));
  }

  private boolean isLogDirectory(Path directory) throws IOException {
    return Files.exists(directory) && Files.isSameFile(directory, logDirectory);
  }

  private static Path decodeLogDirectory(ByteBuffer content) {
    content.position(isUndated(content) ? RENEWAL_OFFSET : HEADER_BYTES);
    return Path.of(StandardCharsets.UTF_8.decode(content).toString());
  }

  /** Returns the index of the last committed membership, which only release 0.1 wrote, or 0. */
  long readMembersIndex() throws IOException {
    return Math.max(0, readIndex());
  }

  long readUnanimousIndex() throws IOException {
    return Math.max(0, -readIndex());
  }

  private long readIndex() throws IOException {
    ByteBuffer content = readOwnMarker();
    return content == null ? 0 : content.getLong(32);
  }

  /** Stops publishing the counters, and returns whether there was a marker. */
  synchronized boolean deleteMarker() throws IOException {
    active = false;
    fileContent.put(TOKENS_OFFSET, new byte[HEADER_BYTES - TOKENS_OFFSET]);
    return deleteFile();
  }

  /** Takes over the tokens of the previous process. */
  synchronized void resumeTokens() throws IOException {
    ByteBuffer content = readOwnMarker();
    if (content != null) {
      fileContent.put(TOKENS_OFFSET, content, TOKENS_OFFSET, HEADER_BYTES - TOKENS_OFFSET);
    }
  }

  /** Replaces the token of {@code memberId}. Returns false if inactive, or if no slot is free. */
  synchronized boolean holdToken(int memberId, long token) throws IOException {
    int offset = findTokenSlot(memberId);
    if (active && offset >= 0) {
      fileContent.putInt(offset, memberId);
      writeCounter(offset + Integer.BYTES, token);
    }
    return active && offset >= 0;
  }

  /** Removes the token of {@code memberId} if it is {@code token}, and returns whether it was. */
  synchronized boolean removeToken(int memberId, long token) throws IOException {
    int offset = findTokenSlot(memberId);
    boolean isHeld = offset >= 0 && token != NO_TOKEN && getToken(offset) == token;
    if (isHeld) {
      writeCounter(offset + Integer.BYTES, NO_TOKEN);
    }
    return isHeld;
  }

  /** Frees the slots of the members that are not in {@code memberIds}. */
  synchronized void retainTokens(Set<Integer> memberIds) throws IOException {
    for (int offset = TOKENS_OFFSET; offset < HEADER_BYTES; offset += TOKEN_SLOT_BYTES) {
      if (!memberIds.contains(fileContent.getInt(offset))) {
        writeCounter(offset + Integer.BYTES, NO_TOKEN);
      }
    }
  }

  /** Returns the offset of the token of {@code memberId}, else that of a free slot, else -1. */
  private int findTokenSlot(int memberId) {
    int freeOffset = -1;
    for (int offset = TOKENS_OFFSET; offset < HEADER_BYTES; offset += TOKEN_SLOT_BYTES) {
      if (getToken(offset) == NO_TOKEN) {
        freeOffset = offset;
      } else if (fileContent.getInt(offset) == memberId) {
        return offset;
      }
    }
    return freeOffset;
  }

  private long getToken(int slotOffset) {
    return fileContent.getLong(slotOffset + Integer.BYTES);
  }

  synchronized long getLogWriteCounter() {
    return fileContent.getLong(24);
  }

  /** Publishes the counters from now on. */
  synchronized void activate(long incarnation) throws IOException {
    if (!active) {
      active = true;
      fileContent.putLong(8, incarnation);
      createFile();
    }
  }

  /** Creates an active marker again if it is missing, as after systemd's {@code RemoveIPC}. */
  synchronized void restoreIfMissing() throws IOException {
    Path marker = path;
    if (active && (file == null || marker == null || !disk.fileExists(marker))) {
      createFile();
    }
  }

  private void createFile() throws IOException {
    closeFile();
    try {
      Path marker = markerDirectory.prepareDirectory().resolve(fileName);
      path = marker;
      DiskFile created = disk.openFile(marker, OpenFlag.WRITE, OpenFlag.CREATE);
      file = created;
      created.writeFully(fileContent.clear(), 0);
      created.truncateFile(fileContent.limit());
      warned = false;
    } catch (IOException e) {
      abandonFile(e);
    }
  }

  /** Throws only if the outdated file cannot be deleted, since it would prove an old disk. */
  private void abandonFile(IOException cause) throws IOException {
    warnOnce(cause);
    deleteFile();
  }

  private boolean deleteFile() throws IOException {
    closeFile();
    Path marker = path;
    if (marker == null || !disk.fileExists(marker)) {
      return false;
    }
    disk.deleteFile(marker);
    return true;
  }

  private void warnOnce(IOException cause) {
    if (!warned) {
      warned = true;
      LOG.warn(
          "Cannot use the marker directory, so a restart needs verification by the other servers: {}",
          cause.toString());
    }
  }

  synchronized void recordStateWrite(long counter) throws IOException {
    writeCounter(16, counter);
  }

  synchronized void recordLogWrite(long counter) throws IOException {
    writeCounter(24, counter);
  }

  synchronized void recordUnanimousIndex(long index) throws IOException {
    writeCounter(32, -index);
  }

  synchronized void recordRenewal(HostTime time) throws IOException {
    fileContent.putLong(RENEWAL_OFFSET, time.monotonicNanos());
    writeCounter(RENEWAL_OFFSET + Long.BYTES, time.wallMillis());
  }

  private void writeCounter(int offset, long counter) throws IOException {
    fileContent.putLong(offset, counter);
    if (file != null) {
      try {
        file.writeFully(fileContent.clear(), 0);
      } catch (IOException e) {
        abandonFile(e);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      restoreIfMissing();
    } finally {
      active = false;
      closeFile();
    }
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
