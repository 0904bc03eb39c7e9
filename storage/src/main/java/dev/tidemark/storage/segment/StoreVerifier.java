package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.DamagedRecordException;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Checks the files of a store that is not open, reading them in sequence and changing none. */
public final class StoreVerifier {

  /**
   * The damage of a store whose manifest and index are intact.
   *
   * @param intactTid the lowest snapshot that needs no damaged or missing superseded record
   * @param damagedOids the objects whose current version is unreadable, in ascending order
   */
  public record Report(long intactTid, long[] damagedOids) {}

  private StoreVerifier() {}

  /**
   * Verifies the index and every record, and returns {@link Report#intactTid}.
   *
   * @throws DamagedRecordException if the manifest, the index or a current record is damaged
   */
  public static long verifyStore(Path directory) throws IOException {
    return verifyStore(directory, _ -> {});
  }

  /** Passes any {@link Report#damagedOids} to {@code damageListener} before it throws for them. */
  public static long verifyStore(Path directory, Consumer<long[]> damageListener)
      throws IOException {
    Report report = inspectStore(directory, () -> {});
    if (report.damagedOids().length > 0) {
      damageListener.accept(report.damagedOids());
      throw new DamagedRecordException(
          "Object %s has a damaged current record (%s objects in all)"
              .formatted(report.damagedOids()[0], report.damagedOids().length));
    }
    return report.intactTid();
  }

  /**
   * Reads the index and every record.
   *
   * @param cancellationCheck runs before each segment, and may throw
   * @throws DamagedRecordException if the manifest or the index is damaged
   */
  public static Report inspectStore(Path directory, Runnable cancellationCheck) throws IOException {
    return inspectStore(directory, /* readsSegments= */ true, cancellationCheck);
  }

  /** Unless {@code readsSegments}, the caller has verified every segment file that exists. */
  static Report inspectStore(Path directory, boolean readsSegments, Runnable cancellationCheck)
      throws IOException {
    Manifest manifest = Manifest.readFrom(Disk.SYSTEM, directory);
    try (StoreState store =
            new StoreState(StoreEnvironment.SYSTEM, directory, SegmentSettings.DEFAULT, manifest);
        Arena arena = Arena.ofConfined()) {
      MemorySegment scratchPage = arena.allocate(IndexPage.PAGE_BYTES);
      for (IndexPage.State page : manifest.pages()) {
        cancellationCheck.run();
        store.indexFiles.readPage(page, () -> scratchPage, IndexChunk.RunVisitor.NONE);
      }
      long intactTid = manifest.historyFloorTid();
      IntSet damagedSegmentIds = new IntOpenHashSet();
      for (var entry : store.segments.computeRetentionTids().entrySet()) {
        cancellationCheck.run();
        Segment segment = entry.getKey();
        boolean missing = Files.notExists(segment.getPath());
        if (missing && entry.getValue() <= store.lastTid) {
          // A manifest also lists reclaimed segments.
          intactTid = Math.max(intactTid, entry.getValue());
        } else if (missing || (readsSegments && !scanSegment(segment))) {
          damagedSegmentIds.add(segment.id);
          intactTid = store.lastTid;
        }
      }
      boolean loadsRecords = readsSegments || !damagedSegmentIds.isEmpty();
      return new Report(
          intactTid, loadsRecords ? listDamagedOids(store, damagedSegmentIds) : new long[0]);
    }
  }

  /** Loads every chain of patches, and every current record in {@code damagedSegmentIds}. */
  private static long[] listDamagedOids(StoreState store, IntSet damagedSegmentIds) {
    LongArrayList candidates = store.index.listChains(_ -> true);
    if (!damagedSegmentIds.isEmpty()) {
      store.index.visitOids(
          oid -> {
            long address = store.index.getAddress(oid);
            if (damagedSegmentIds.contains(RecordAddress.getSegmentId(address))
                && !RecordAddress.isPatch(address)) {
              candidates.add(oid);
            }
          });
    }
    VersionReader reader = new VersionReader(store);
    return candidates
        .longStream()
        .filter(oid -> !isReadable(reader, oid, store.lastTid))
        .sorted()
        .toArray();
  }

  private static boolean isReadable(VersionReader reader, long oid, long tid) {
    try {
      return reader.readVersion(oid, tid, true) != null;
    } catch (DamagedRecordException _) {
      return false;
    }
  }

  /** Returns whether every record is intact. */
  private static boolean scanSegment(Segment segment) throws IOException {
    try (FileChannel channel = FileChannel.open(segment.getPath());
        Arena arena = Arena.ofConfined()) {
      MemorySegment file =
          channel.map(
              FileChannel.MapMode.READ_ONLY, 0, Math.min(channel.size(), segment.sizeBytes), arena);
      for (long offset = 0; offset < segment.sizeBytes; ) {
        RecordHeader header = RecordHeader.parseHeader(file, offset);
        if (header == null || (!header.isDelete() && header.readPayload(file, offset) == null)) {
          return false;
        }
        offset += header.getRecordBytes();
      }
      return true;
    }
  }
}
