package dev.tidemark.agent;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps blobs as read-only files, which workers open by path. A file gets its name only when it is
 * complete and synced, and is verified before it is served. The least recently requested ones are
 * deleted first. Every file can be downloaded again, so the directory may be deleted at any time.
 * Thread-safe.
 */
public final class BlobCache {
  private static final Logger LOG = LoggerFactory.getLogger(BlobCache.class);

  /** A worker may open a path long after its request, so these stay even above the capacity. */
  private static final Duration MIN_RETENTION = Duration.ofMinutes(10);

  /** An older partial file belongs to a process that has died. */
  private static final Duration MAX_PARTIAL_FILE_AGE = Duration.ofDays(7);

  /** What a file counts at least, which bounds their number. */
  private static final long MIN_CHARGE_BYTES = 64 << 10;

  private record Entry(long chargeBytes, Instant requestTime, @Nullable BlobFile file) {}

  private final Path directory;
  private final Path partialDirectory;
  private final long capacityBytes;
  private final WorkerAccess access;
  private final InstantSource clock;

  // Guarded by this object's monitor. The entries are in the order of their last requests.
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Map<String, CompletableFuture<Path>> downloads = new HashMap<>();
  private long chargedBytes;

  private BlobCache(Path directory, long capacityBytes, WorkerAccess access, InstantSource clock) {
    this.directory = directory.toAbsolutePath().normalize();
    this.partialDirectory = this.directory.resolve("partial");
    this.capacityBytes = capacityBytes;
    this.access = access;
    this.clock = clock;
  }

  /** Creates {@code directory}, or takes over its files. */
  public static BlobCache open(
      Path directory, long capacityBytes, WorkerAccess access, InstantSource clock)
      throws IOException {
    BlobCache cache = new BlobCache(directory, capacityBytes, access, clock);
    cache.openDirectory();
    return cache;
  }

  /**
   * Opens a subdirectory of the client's {@code cacheDirectory}. Each user has its own, so that an
   * agent of another user leaves no obstacle. If it is unusable, only requests for blobs fail.
   */
  public static BlobCache openInCacheDirectory(
      Path cacheDirectory, long capacityBytes, WorkerAccess access, InstantSource clock) {
    Path directory = cacheDirectory.resolve("blobs-" + System.getProperty("user.name"));
    BlobCache cache = new BlobCache(directory, capacityBytes, access, clock);
    try {
      cache.openDirectory();
      access.permitTraversal(cacheDirectory);
    } catch (IOException e) {
      LOG.warn(
          "Workers may be unable to use blobs in {}; set --blob-directory: {}",
          directory,
          e.toString());
    }
    return cache;
  }

  private void openDirectory() throws IOException {
    createDirectories();
    deleteAbandonedFiles();
    for (Path path : listFiles(directory)) {
      if (path.toString().endsWith(BlobFile.SUFFIX)) {
        BlobFile file = new BlobFile(path);
        recordRequest(file.getBlobName(), Files.size(path), file);
      }
    }
  }

  /**
   * Returns the file of the blob {@code name}, and downloads it from {@code content} if it is
   * missing or damaged. Requests for one name share a verification and a download. {@code content}
   * is called before this returns, or never.
   */
  CompletableFuture<Path> requestFile(String name, long sizeBytes, Supplier<InputStream> content)
      throws IOException {
    CompletableFuture<Path> download = new CompletableFuture<>();
    BlobFile cachedFile;
    synchronized (this) {
      Entry entry = entries.get(name);
      cachedFile = entry == null ? null : entry.file();
      recordRequest(name, sizeBytes, cachedFile);
      if (cachedFile != null && cachedFile.isVerifiedAt(clock.instant())) {
        return CompletableFuture.completedFuture(cachedFile.getPath());
      }
      CompletableFuture<Path> running = downloads.putIfAbsent(name, download);
      if (running != null) {
        return running;
      }
    }
    try {
      InputStream input = content.get();
      Thread.ofVirtual().start(() -> runDownload(name, sizeBytes, cachedFile, input, download));
    } catch (RuntimeException e) {
      endDownload(name);
      download.completeExceptionally(e);
    }
    return download;
  }

  private void runDownload(
      String name,
      long sizeBytes,
      @Nullable BlobFile cachedFile,
      InputStream input,
      CompletableFuture<Path> download) {
    try {
      BlobFile file = cachedFile;
      try (input) {
        if (file == null || !file.verifyContent(sizeBytes, clock)) {
          file = writeFile(name, input);
        }
        recordRequest(name, sizeBytes, file);
      } catch (IOException e) {
        throw new UncheckedIOException(
            "Cannot write the blob file %s%s in %s: %s"
                .formatted(name, BlobFile.SUFFIX, directory, e),
            e);
      } finally {
        endDownload(name);
      }
      download.complete(file.getPath());
    } catch (Throwable e) {
      download.completeExceptionally(e);
    }
  }

  private synchronized void endDownload(String name) {
    downloads.remove(name);
  }

  private BlobFile writeFile(String name, InputStream input) throws IOException {
    if (!Files.isDirectory(partialDirectory)) {
      createDirectories();
    }
    Path partialFile = Files.createTempFile(partialDirectory, null, null);
    try {
      Checksum checksum = new CRC32C();
      try (FileChannel output = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
        input.transferTo(new CheckedOutputStream(Channels.newOutputStream(output), checksum));
        output.force(false);
      }
      access.setPermissions(partialFile, "r--", "r--");
      Path path = directory.resolve(BlobFile.formatFileName(name, checksum));
      BlobFile file = new BlobFile(Files.move(partialFile, path, StandardCopyOption.ATOMIC_MOVE));
      file.recordDownload(clock);
      return file;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private synchronized void recordRequest(String name, long sizeBytes, @Nullable BlobFile file)
      throws IOException {
    Instant now = clock.instant();
    Entry entry = new Entry(Math.max(MIN_CHARGE_BYTES, sizeBytes), now, file);
    Entry previous = entries.remove(name);
    entries.put(name, entry);
    chargedBytes += entry.chargeBytes() - (previous == null ? 0 : previous.chargeBytes());
    Iterator<Entry> oldestFirst = entries.values().iterator();
    while (chargedBytes > capacityBytes) {
      Entry oldest = oldestFirst.next();
      if (oldest.requestTime().plus(MIN_RETENTION).isAfter(now)) {
        return;
      }
      if (oldest.file() != null) {
        Files.deleteIfExists(oldest.file().getPath());
      }
      chargedBytes -= oldest.chargeBytes();
      oldestFirst.remove();
    }
  }

  private synchronized void createDirectories() throws IOException {
    access.createTraversableDirectories(directory);
    access.setPermissions(directory, "rwx", "r-x");
    access.setPermissions(Files.createDirectories(partialDirectory), "rwx", "---");
  }

  private void deleteAbandonedFiles() throws IOException {
    Instant minWriteTime = clock.instant().minus(MAX_PARTIAL_FILE_AGE);
    for (Path file : listFiles(partialDirectory)) {
      try {
        if (Files.isRegularFile(file)
            && Files.getLastModifiedTime(file).toInstant().isBefore(minWriteTime)) {
          Files.delete(file);
        }
      } catch (NoSuchFileException _) {
        // Another agent has completed or deleted it meanwhile.
      }
    }
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }
}
