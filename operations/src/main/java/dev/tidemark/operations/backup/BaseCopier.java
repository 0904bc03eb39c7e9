package dev.tidemark.operations.backup;

import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.admin.NodeRepair;
import dev.tidemark.server.backup.BackupProtocol;
import dev.tidemark.server.backup.BackupProtocol.Export;
import dev.tidemark.server.backup.BackupProtocol.ExportedFile;
import dev.tidemark.server.backup.BackupProtocol.Inspection;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Text;
import dev.tidemark.storage.segment.SegmentChecker;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies a base into a backup by streaming one server's files, several at once. It verifies the
 * records of segments as they pass, and the server verifies the index. A repeated copy keeps the
 * files that the server still has.
 */
final class BaseCopier {
  /** Smaller files are cheaper to copy again than to record one by one. */
  private static final long MIN_RECORDED_BYTES = 4 << 20;

  private static final int CHUNKS_IN_FLIGHT = 3;
  private static final long RENEWAL_INTERVAL_SECONDS = 30;

  /**
   * A base that the manifest does not list yet.
   *
   * @param end the last commit that it holds or needs, in the history of the server that it copies
   */
  record CopiedBase(Base base, HistoryPosition end) {}

  private final Cluster cluster;
  private final ManifestWriter writer;
  private final Repository repository;

  /** The files of this base's attempts that are stored, whether or not the manifest lists them. */
  private final Queue<BaseFile> storedFiles = new ConcurrentLinkedQueue<>();

  BaseCopier(Cluster cluster, ManifestWriter writer) {
    this.cluster = cluster;
    this.writer = writer;
    repository = writer.getRepository();
    storedFiles.addAll(writer.getManifest().pendingFiles().readItems(repository, BaseFile.class));
  }

  /** Copies the first server that has intact files. */
  CopiedBase copyBase() {
    return cluster.callAnyServer(
        server -> {
          try {
            return copyServer(server);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  /** Copies a second time if {@code server} can repair the damage of the first copy. */
  private CopiedBase copyServer(ControlClient server) throws IOException {
    for (boolean repaired = false; ; repaired = true) {
      HistoryPosition position = writer.getManifest().position();
      // Refuses another history, and lets the export reach the start of the increments.
      HistoryCommands.locate(server, position, position.tid());
      long timeMicros = Tids.fromInstant(Instant.now());
      Export export = BackupProtocol.createExport(server);
      ScheduledExecutorService renewalTimer =
          Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
      try {
        var _ =
            renewalTimer.scheduleWithFixedDelay(
                () -> BackupProtocol.renewExport(server, export),
                RENEWAL_INTERVAL_SECONDS,
                RENEWAL_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        // Asked after the export, so the files hold every version above this horizon.
        long horizonTid = HistoryCommands.locate(server, position, position.tid()).horizonTid();
        LongAccumulator lostPredecessorTid = new LongAccumulator(Math::max, 0);
        boolean intact = copyFiles(server.getAddress(), export, lostPredecessorTid);
        Inspection inspection = inspectExport(server, export, intact);
        long[] damagedOids = inspection.damagedOids();
        if (damagedOids.length == 0) {
          // The repair of a header loses the object's history, and may leave no damaged file.
          long intactTid = Math.max(inspection.intactTid(), lostPredecessorTid.get());
          if (intactTid > horizonTid) {
            System.err.println(
                "A superseded record is damaged or absent on the server, so the new base covers no TID below "
                    + intactTid);
          }
          long firstTid = Math.max(horizonTid, intactTid);
          Base base = new Base(firstTid, export.checkpointTid(), timeMicros, writeFileList());
          long endTid = Math.max(base.computeReplayTid(), export.storeTid());
          return new CopiedBase(base, HistoryCommands.locate(server, position, endTid).position());
        }
        // A cluster repairs one server's damaged record from another; a restored one could not.
        if (repaired || !NodeRepair.requestRepair(server, damagedOids)) {
          throw reportDamage("Object %s has a damaged current record".formatted(damagedOids[0]));
        }
      } finally {
        Workers.stopExecutor(renewalTimer);
        BackupProtocol.releaseExport(server, export);
      }
      System.err.println("The server has repaired damaged records, so the backup copies it again");
    }
  }

  private static Inspection inspectExport(ControlClient server, Export export, boolean intact) {
    Inspection inspection;
    try {
      inspection = BackupProtocol.inspectExport(server, export, !intact);
    } catch (ControlException failure) {
      throw failure.getCode() == ErrorCode.DAMAGED_RECORD
          ? reportDamage(String.valueOf(failure.getMessage()))
          : failure;
    }
    if (!intact && inspection.intactTid() < export.storeTid()) {
      throw reportDamage(
          "A segment was damaged when it was copied, but not when it was read again");
    }
    return inspection;
  }

  private static ControlException reportDamage(String reason) {
    String message =
        "The server's files are damaged, so the backup needs another server: " + reason;
    System.err.println(Text.escape(message));
    return new ControlException(ErrorCode.DAMAGED_RECORD, message);
  }

  /**
   * Makes {@link #storedFiles} a copy of {@code export}. Returns whether all segments are intact.
   *
   * @param lostPredecessorTid receives {@link SegmentChecker#getLostPredecessorTid} of every file,
   *     whether it is copied or kept
   */
  private boolean copyFiles(String address, Export export, LongAccumulator lostPredecessorTid)
      throws IOException {
    List<ExportedFile> files = export.files();
    Set<String> keptPaths = discardOtherFiles(files, lostPredecessorTid);
    Progress progress =
        new Progress("Copying", files.stream().mapToLong(ExportedFile::sizeBytes).sum());
    List<Integer> missingIndexes = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      if (keptPaths.contains(files.get(index).path())) {
        progress.skipWork(files.get(index).sizeBytes());
      } else {
        missingIndexes.add(index);
      }
    }
    missingIndexes.sort(Comparator.comparingLong(index -> -files.get(index).sizeBytes()));
    // Each worker takes a connection, so that the transfer uses several of the server's event
    // loops.
    Queue<ControlClient> idleConnections = new ConcurrentLinkedQueue<>();
    try {
      return !Workers.mapItems(
              missingIndexes,
              index -> {
                ControlClient server =
                    Objects.requireNonNullElseGet(
                        idleConnections.poll(), () -> cluster.connect(address));
                try {
                  return copyFile(server, export, index, progress, lostPredecessorTid);
                } finally {
                  idleConnections.add(server);
                }
              })
          .contains(false);
    } finally {
      idleConnections.forEach(ControlClient::close);
    }
  }

  /** Deletes the stored files that are not among {@code files}, and returns the others' paths. */
  private Set<String> discardOtherFiles(
      List<ExportedFile> files, LongAccumulator lostPredecessorTid) throws IOException {
    Map<String, ExportedFile> sourcesByPath =
        files.stream().collect(Collectors.toMap(ExportedFile::path, file -> file));
    Predicate<BaseFile> isKept =
        file -> {
          ExportedFile source = sourcesByPath.get(file.path());
          return source != null
              && file.version().equals(source.version())
              && verifyKeptFile(file.file(), source, lostPredecessorTid);
        };
    List<BaseFile> otherFiles =
        Workers.mapItems(
                List.copyOf(storedFiles), file -> Optional.of(file).filter(isKept.negate()))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (!otherFiles.isEmpty()) {
      storedFiles.removeAll(Set.copyOf(otherFiles));
      PagedList<BaseFile> keptFiles = writeFileList();
      writer.replacePendingFiles(manifest -> manifest.withBases(manifest.bases(), keptFiles));
      writer.deleteFiles(otherFiles.stream().map(BaseFile::file).toList());
    }
    return storedFiles.stream().map(BaseFile::path).collect(Collectors.toSet());
  }

  /** Returns whether {@code file}, an earlier copy of {@code source}, matches its checksum. */
  private boolean verifyKeptFile(
      ArchiveFile file, ExportedFile source, LongAccumulator lostPredecessorTid) {
    SegmentChecker checker = new SegmentChecker(source.recordBytes());
    try {
      repository.copyFile(file, checker.wrapOutput(OutputStream.nullOutputStream()), _ -> {});
      lostPredecessorTid.accumulate(checker.getLostPredecessorTid());
      return true;
    } catch (IOException _) {
      return false;
    } catch (CommandException failure) {
      if (failure.getExitCode() != ExitCode.CORRUPTION) {
        throw failure;
      }
      return false;
    }
  }

  /** Returns false for a segment with a damaged record. */
  private boolean copyFile(
      ControlClient server,
      Export export,
      int fileIndex,
      Progress progress,
      LongAccumulator lostPredecessorTid)
      throws IOException {
    ExportedFile source = export.files().get(fileIndex);
    SegmentChecker checker = new SegmentChecker(source.recordBytes());
    ArchiveFile file =
        repository.writeFile(
            FileNames.createBaseName(source.path()),
            output -> {
              try (ChunkReader chunks = new ChunkReader(server, export, fileIndex)) {
                for (ByteBuffer chunk; (chunk = chunks.readChunk()) != null; ) {
                  checker.addBytes(chunk.array(), chunk.arrayOffset(), chunk.limit());
                  output.write(chunk.array(), chunk.arrayOffset(), chunk.limit());
                  progress.advance(chunk.limit());
                }
              }
            });
    lostPredecessorTid.accumulate(checker.getLostPredecessorTid());
    boolean intact = checker.isIntact();
    BaseFile stored = new BaseFile(source.path(), intact ? source.version() : "", file);
    storedFiles.add(stored);
    if (source.sizeBytes() >= MIN_RECORDED_BYTES) {
      writer.updateManifest(
          manifest ->
              manifest.withBases(
                  manifest.bases(), manifest.pendingFiles().addItems(repository, List.of(stored))));
    }
    return intact;
  }

  private PagedList<BaseFile> writeFileList() throws IOException {
    return PagedList.<BaseFile>createEmpty().addItems(repository, List.copyOf(storedFiles));
  }

  /** Reads one file in order, with several requests in flight. */
  private static final class ChunkReader implements AutoCloseable {
    private final ControlClient server;
    private final Export export;
    private final int fileIndex;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Future<ByteBuffer>> requests = new ArrayDeque<>();
    private long nextOffset;

    ChunkReader(ControlClient server, Export export, int fileIndex) {
      this.server = server;
      this.export = export;
      this.fileIndex = fileIndex;
    }

    /** Returns null at the end. */
    @Nullable ByteBuffer readChunk() throws IOException {
      long sizeBytes = export.files().get(fileIndex).sizeBytes();
      while (requests.size() < CHUNKS_IN_FLIGHT && nextOffset < sizeBytes) {
        long offset = nextOffset;
        requests.add(
            executor.submit(() -> BackupProtocol.readChunk(server, export, fileIndex, offset)));
        nextOffset += BackupProtocol.CHUNK_BYTES;
      }
      return requests.isEmpty() ? null : Workers.awaitResult(requests.remove());
    }

    @Override
    public void close() {
      Workers.stopExecutor(executor);
    }
  }
}
