package dev.tidemark.operations.backup;

import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.BackupManifest.WriterLease;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.BackupStorage.Revision;
import dev.tidemark.operations.repository.BackupStorage.Upload;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one writer of a backup's manifest. Three rules keep a backup intact although an earlier
 * writer may still run, and none depends on a clock:
 *
 * <ul>
 *   <li>The manifest is replaced only on the condition that this writer wrote or read it last.
 *   <li>No file name is written twice, and a manifest lists only the files of its predecessor and
 *       new ones of its writer.
 *   <li>A file is deleted only after a replacement that does not list it, and followed its
 *       creation.
 * </ul>
 *
 * <p>A directory's lock refuses a second writer. On S3 the manifest names its writer, who rewrites
 * it regularly; another process takes over only after {@link #LEASE_TIMEOUT} without a change.
 * Thread-safe.
 */
final class ManifestWriter implements AutoCloseable {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(1500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int DELETE_CONCURRENCY = 16;
  private static final String UNMATCHED_TAG = '"' + "0".repeat(32) + '"';

  /** Computes the next manifest. It may write pages. */
  interface Update {
    BackupManifest applyTo(BackupManifest manifest) throws IOException;
  }

  private final Repository repository;
  private final BackupStorage storage;
  private final String id = UUID.randomUUID().toString();
  private final ScheduledExecutorService renewalTimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-backup-lease").daemon().factory());

  /** Held from the creation of a file until the manifest lists it. Fair, for the cleanup's sake. */
  private final Lock creationLock = new ReentrantLock(true);

  private volatile @Nullable BackupManifest manifest;
  private volatile @Nullable CheckPosition newCheckPosition;
  private @Nullable String tag;
  private long writeCount;
  private long lastWriteNanos;
  private boolean holdsLease;

  /** Becomes the writer of the backup in {@code repository}, or of a new one if that is empty. */
  ManifestWriter(Repository repository) throws IOException, InterruptedException {
    this.repository = repository;
    storage = repository.getStorage();
    storage.prepareForWriting();
    Revision revision = repository.findManifest();
    if (revision != null) {
      revision = storage.isRemote() ? awaitLease(revision) : revision;
      manifest = BackupManifest.decode(repository, revision);
      tag = revision.tag();
    } else if (storage.isRemote()
        && !storage.listFiles().keySet().stream().allMatch(FileNames::isProbeFile)) {
      throw new CommandException(
          ExitCode.IN_USE,
          storage.formatLocation("") + " is not empty and has no " + Repository.MANIFEST);
    }
    if (storage.isRemote()) {
      checkConditionalWrites();
      long intervalMillis = POLL_INTERVAL.toMillis();
      var _ =
          renewalTimer.scheduleWithFixedDelay(
              this::renewLease, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * A store that ignores the conditions of writes would let two writers delete each other's files.
   */
  private void checkConditionalWrites() throws IOException {
    String name = FileNames.createProbeName();
    var _ = storage.tryReplaceFile(name, new byte[] {0}, null);
    boolean ignoresCondition =
        storage.tryReplaceFile(name, new byte[] {1}, null) != null
            || storage.tryReplaceFile(name, new byte[] {2}, UNMATCHED_TAG) != null;
    storage.deleteFile(name);
    if (ignoresCondition) {
      throw new CommandException(
          ExitCode.USAGE,
          "The object store of %s ignores If-Match or If-None-Match, so it cannot exclude a second writer of the backup"
              .formatted(storage.formatLocation("")));
    }
  }

  /** One change proves no live writer, because a killed one's last write may arrive late. */
  private Revision awaitLease(Revision first) throws IOException, InterruptedException {
    Revision latest = first;
    long maxPollCount = LEASE_TIMEOUT.dividedBy(POLL_INTERVAL);
    for (long pollCount = 0; pollCount < maxPollCount && hasWriter(latest); pollCount++) {
      Thread.sleep(POLL_INTERVAL);
      Revision previous = latest;
      latest = Objects.requireNonNullElse(repository.findManifest(), previous);
      if (!latest.tag().equals(previous.tag()) && hasWriter(latest)) {
        if (!previous.tag().equals(first.tag())) {
          throw createConflictError();
        }
        pollCount = 0;
      }
    }
    return latest;
  }

  private boolean hasWriter(Revision revision) {
    return !BackupManifest.decode(repository, revision).writer().id().isEmpty();
  }

  Repository getRepository() {
    return repository;
  }

  @Nullable BackupManifest findManifest() {
    return manifest;
  }

  BackupManifest getManifest() {
    BackupManifest present = manifest;
    if (present == null) {
      throw BackupManifest.createMissingError(repository);
    }
    return present;
  }

  CheckPosition getCheckPosition() {
    return Objects.requireNonNullElse(newCheckPosition, getManifest().checkPosition());
  }

  /** The next write saves it. */
  void setCheckPosition(CheckPosition position) {
    newCheckPosition = position;
  }

  synchronized BackupManifest updateManifest(Update update) throws IOException {
    return replaceManifest(update.applyTo(getManifest()));
  }

  synchronized BackupManifest replaceManifest(BackupManifest updated) throws IOException {
    writeManifest(updated, id);
    return getManifest();
  }

  private void writeManifest(BackupManifest updated, String writerId) throws IOException {
    BackupManifest leased =
        updated.withWriter(
            new WriterLease(writerId, ++writeCount),
            Objects.requireNonNullElse(newCheckPosition, updated.checkPosition()));
    String newTag = repository.tryReplaceManifest(leased, tag);
    for (String refusedTag = tag; newTag == null; ) {
      // A write of this process may have succeeded without an answer.
      Revision stored = repository.findManifest();
      if (stored == null || stored.tag().equals(refusedTag)) {
        break;
      }
      WriterLease storedLease = BackupManifest.decode(repository, stored).writer();
      if (storedLease.equals(leased.writer()) && !writerId.isEmpty()) {
        newTag = stored.tag();
      } else if (storedLease.id().equals(id)) {
        refusedTag = stored.tag();
        newTag = repository.tryReplaceManifest(leased, refusedTag);
      } else {
        break;
      }
    }
    holdsLease = newTag != null;
    if (newTag == null) {
      throw createConflictError();
    }
    tag = newTag;
    manifest = leased;
    lastWriteNanos = System.nanoTime();
    // Files are deleted, and a run succeeds, on the evidence of this manifest.
    var _ = BackupManifest.readFrom(repository);
  }

  private synchronized void renewLease() {
    try {
      if (holdsLease && System.nanoTime() - lastWriteNanos >= RENEWAL_INTERVAL.toNanos()) {
        writeManifest(getManifest(), id);
      }
    } catch (IOException | RuntimeException _) {
      // The next update reports a failure that lasts.
    }
  }

  /** A thread that writes files beside {@link #updateBetweenCreations} must hold this lock. */
  Lock getCreationLock() {
    return creationLock;
  }

  /** Updates the manifest while no other thread has a file that is not listed yet. */
  BackupManifest updateBetweenCreations(Update update) throws IOException {
    creationLock.lock();
    try {
      return updateManifest(update);
    } finally {
      creationLock.unlock();
    }
  }

  /**
   * Takes the lease, and deletes what interrupted writes have left. It deletes only what it has
   * listed before its write of the manifest, since a later writer's files follow that write.
   */
  void deleteUnlistedFiles() throws IOException {
    Set<String> names = new HashSet<>(storage.listFiles().keySet());
    List<Upload> uploads = storage.listUploads();
    BackupManifest written = updateBetweenCreations(present -> present);
    try {
      written.listFiles(repository).forEach(file -> names.remove(file.name()));
      BackupManifest.listBaseFiles(repository, written.pendingFiles())
          .forEach(file -> names.remove(file.name()));
    } catch (CommandException failure) {
      throw BackupChecker.addAdvice(failure);
    }
    deleteNames(names.stream().filter(FileNames::isDataFile));
    for (Upload upload : uploads) {
      if (FileNames.isDataFile(upload.getName())) {
        upload.abortUpload();
      }
    }
  }

  /**
   * Applies {@code update}, which replaces the list of pending files, and deletes that list's
   * pages.
   */
  void replacePendingFiles(Update update) throws IOException {
    List<ArchiveFile> replacedPages = getManifest().pendingFiles().pages();
    updateManifest(update);
    deleteFiles(replacedPages);
  }

  /** Deletes files that the last written manifest has dropped, or never listed. */
  void deleteFiles(Collection<ArchiveFile> files) {
    deleteNames(files.stream().map(ArchiveFile::name));
  }

  private void deleteNames(Stream<String> names) {
    Parallel.map(
            names,
            DELETE_CONCURRENCY,
            name -> {
              storage.deleteFile(name);
              return name;
            })
        .forEach(_ -> {});
  }

  private CommandException createConflictError() {
    return new CommandException(
        ExitCode.IN_USE,
        "%s is in use: another process has changed or deleted its %s"
            .formatted(storage.formatLocation(""), Repository.MANIFEST));
  }

  /** Releases the lease, so that the next writer need not wait. */
  @Override
  public void close() {
    renewalTimer.shutdownNow();
    synchronized (this) {
      try {
        if (holdsLease && storage.isRemote()) {
          writeManifest(getManifest(), "");
        }
      } catch (IOException | RuntimeException failure) {
        // The lease expires by itself, but a damaged manifest must not end with success.
        if (failure instanceof CommandException error
            && error.getExitCode() == ExitCode.CORRUPTION) {
          throw error;
        }
      } finally {
        holdsLease = false;
      }
    }
  }
}
