package dev.tidemark.operations.backup;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.CborRecords;
import dev.tidemark.operations.backup.Increment.DatedCommit;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.server.admin.CommitPages;
import dev.tidemark.server.admin.HistoryCommands.Location;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Text;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Extends a backup's chain of commits from {@link CommitPages}. One thread uses it. */
final class IncrementWriter implements AutoCloseable {
  /** A backup that is far behind saves its progress after this much. A restore buffers a file. */
  static final long MAX_INCREMENT_BYTES = 32L << 20;

  /** A following backup extends its last increment up to this size, to keep the files few. */
  private static final long MIN_INCREMENT_BYTES = 1L << 20;

  private static final int COMPRESSION_LEVEL = 1;
  private static final int COMPRESSION_THREAD_COUNT = 4;

  /** A restore that has read a manifest has this long to read its last increment. */
  private static final Duration DELETION_DELAY = Duration.ofMinutes(1);

  private record ReplacedFile(ArchiveFile file, long timeNanos) {}

  private final Queue<ReplacedFile> replacedFiles = new ArrayDeque<>();
  private final Cluster cluster;
  private final ManifestWriter writer;
  private final Repository repository;
  private final long maxIncrementBytes;

  /** Keeps the commits after the chain's end available one by one, between two calls. */
  private @Nullable ReadTransaction endPin;

  IncrementWriter(Cluster cluster, ManifestWriter writer, long maxIncrementBytes) {
    this.cluster = cluster;
    this.writer = writer;
    this.maxIncrementBytes = maxIncrementBytes;
    repository = writer.getRepository();
  }

  /** Starts the chain anew at the latest commit, for a backup that has no base. */
  void restartChain() throws IOException {
    ReadTransaction pin = cluster.pinLatest();
    replacePin(pin);
    BackupManifest present = writer.findManifest();
    writer.replaceManifest(
        BackupManifest.createEmpty(
            cluster.locate(null, pin.getSnapshotTid()),
            present == null ? PagedList.createEmpty() : present.pendingFiles()));
  }

  /** Adds every commit saved before this call. */
  void addIncrements() throws IOException {
    HistoryPosition start = writer.getManifest().position();
    ReadTransaction end = cluster.pinLatest();
    try {
      long targetTid = end.getSnapshotTid();
      cluster.locate(start, targetTid); // Refuses another history.
      Progress progress = new Progress("Adding commits", targetTid - start.tid());
      do {
        writer.getCreationLock().lock();
        try (ReadTransaction _ = cluster.beginScan(writer.getManifest().position().tid())) {
          addIncrement(targetTid, progress);
        } finally {
          writer.getCreationLock().unlock();
        }
      } while (writer.getManifest().position().tid() < targetTid);
    } catch (IOException | RuntimeException failure) {
      end.close();
      throw failure;
    }
    replacePin(end);
    deleteReplacedFiles(DELETION_DELAY);
  }

  private void replacePin(@Nullable ReadTransaction pin) {
    if (endPin != null) {
      endPin.close();
    }
    endPin = pin;
  }

  /** Extends the backup durably toward {@code targetTid}. */
  private void addIncrement(long targetTid, Progress progress) throws IOException {
    HistoryPosition start = writer.getManifest().position();
    if (targetTid <= start.tid()) {
      Location end = cluster.locate(start, start.tid());
      writer.updateManifest(manifest -> manifest.withEnd(manifest.increments(), end));
      return;
    }
    Increment prefix = findSmallLastIncrement();
    Increment added = writeIncrement(prefix, start, targetTid);
    boolean extended = added.afterTid() < start.tid();
    // A restore during the increment would have mixed two histories in it.
    Location end = cluster.locate(start, added.lastTid());
    writer.updateManifest(
        manifest -> {
          PagedList<Increment> kept = manifest.increments();
          kept = extended ? kept.removeLastItem() : kept;
          return manifest.withEnd(kept.addItems(repository, List.of(added)), end);
        });
    progress.advance(added.lastTid() - start.tid(), added.file().sizeBytes());
    if (extended && prefix != null) {
      replacedFiles.add(new ReplacedFile(prefix.file(), System.nanoTime()));
    }
  }

  /** Deletes the files that were replaced at least {@code minAge} ago. */
  private void deleteReplacedFiles(Duration minAge) {
    List<ArchiveFile> files = new ArrayList<>();
    while (!replacedFiles.isEmpty()
        && System.nanoTime() - replacedFiles.element().timeNanos() >= minAge.toNanos()) {
      files.add(replacedFiles.remove().file());
    }
    writer.deleteFiles(files);
  }

  private @Nullable Increment findSmallLastIncrement() {
    List<Increment> tail = writer.getManifest().increments().tail();
    Increment last = tail.isEmpty() ? null : tail.getLast();
    return last != null
            && last.exact()
            && last.hasCurrentFormat()
            && last.file().sizeBytes() < MIN_INCREMENT_BYTES
        ? last
        : null;
  }

  /**
   * Writes every version if any server can still read them, or else those at {@code targetTid},
   * with a warning.
   */
  private Increment writeIncrement(
      @Nullable Increment prefix, HistoryPosition start, long targetTid) {
    String gapReason;
    try {
      return downloadFromAnyServer(prefix, start, targetTid, /* exact= */ true);
    } catch (ControlException refusal) {
      if (refusal.getCode() == ErrorCode.DAMAGED_RECORD) {
        gapReason = "no server can read one of their versions: " + refusal.getMessage();
      } else if (isExpiry(refusal)) {
        gapReason =
            "the servers' history did not reach back to the previous run. Run more often, use --follow, or raise history.retention; 'tidemark status' shows how far history reaches";
      } else {
        throw refusal;
      }
    }
    try {
      Increment increment = downloadFromAnyServer(null, start, targetTid, /* exact= */ false);
      System.err.println(
          "Warning: the commits between TIDs %s and %s cannot be restored, only those two ends, because %s"
              .formatted(increment.afterTid(), increment.lastTid(), Text.escape(gapReason)));
      return increment;
    } catch (ControlException refusal) {
      if (!isExpiry(refusal)) {
        throw refusal;
      }
      throw new CommandException(
          ExitCode.FAILURE,
          "The servers no longer hold the changes after TID %s; start a backup in a new directory or prefix"
              .formatted(start.tid()));
    }
  }

  private static boolean isExpiry(ControlException refusal) {
    return refusal.getCode() == ErrorCode.SNAPSHOT_TOO_OLD
        || refusal.getCode() == ErrorCode.CHANGES_EXPIRED;
  }

  private Increment downloadFromAnyServer(
      @Nullable Increment prefix, HistoryPosition start, long targetTid, boolean exact) {
    var request = new CommitPages.Request(start, start.tid() + 1, 0, targetTid, exact);
    return cluster.callAnyServer(
        server -> {
          try {
            return downloadIncrement(server, prefix, request);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private Increment downloadIncrement(
      ControlClient server, @Nullable Increment prefix, CommitPages.Request request)
      throws IOException {
    long afterTid = prefix == null ? request.firstTid() - 1 : prefix.afterTid();
    // Only the end of an inexact increment is a consistent state.
    CommitDownload download =
        new CommitDownload(server, request, request.exact() ? maxIncrementBytes : Long.MAX_VALUE);
    TimeRange times = new TimeRange(prefix, request.exact());
    ArchiveFile file =
        repository.writeFile(
            FileNames.createIncrementName(afterTid),
            output -> {
              if (prefix != null) {
                // Zstandard frames can be concatenated, and so can CBOR sequences.
                copyPrefix(prefix, output);
              }
              try (OutputStream compressed =
                  new ZstdOutputStreamNoFinalizer(output, COMPRESSION_LEVEL)
                      .setWorkers(COMPRESSION_THREAD_COUNT)) {
                CborRecords.<StoredCommit>writeRecords(
                    compressed, sink -> download.copyTo(sink.andThen(times::addCommit)));
              }
            });
    return new Increment(afterTid, download.getLastTid(), request.exact(), times.listEnds(), file);
  }

  private void copyPrefix(Increment prefix, OutputStream output) throws IOException {
    try {
      output.write(repository.readFile(prefix.file()));
    } catch (CommandException failure) {
      throw BackupChecker.addAdvice(failure);
    }
  }

  @Override
  public void close() {
    replacePin(null);
    try {
      deleteReplacedFiles(Duration.ZERO);
    } catch (UncheckedIOException | CommandException _) {
      // The next run deletes unlisted files.
    }
  }

  /** Computes {@link Increment#datedEnds}. */
  private static final class TimeRange {
    private boolean ordered;
    private @Nullable DatedCommit first;
    private @Nullable DatedCommit last;

    TimeRange(@Nullable Increment prefix, boolean exact) {
      ordered = exact && (prefix == null || !prefix.datedEnds().isEmpty());
      if (ordered && prefix != null) {
        first = prefix.datedEnds().getFirst();
        last = prefix.datedEnds().getLast();
      }
    }

    void addCommit(StoredCommit commit) {
      CommitRecord record = CommitRecord.wrapBytes(commit.record());
      CommitTime time = Objects.requireNonNullElse(record.getTime(), CommitTime.UNKNOWN);
      ordered &=
          TimeTarget.isUndisputed(time, record.getClientMicros())
              && (last == null || last.micros() <= time.micros());
      last = new DatedCommit(commit.tid(), time.micros());
      first = first == null ? last : first;
    }

    List<DatedCommit> listEnds() {
      return ordered && first != null && last != null ? List.of(first, last) : List.of();
    }
  }
}
