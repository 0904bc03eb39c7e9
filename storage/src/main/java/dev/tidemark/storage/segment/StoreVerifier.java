package dev.tidemark.storage.segment;

import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.BiPredicate;

/** Checks the files of a store that is not open, reading them in sequence and changing none. */
public final class StoreVerifier {
  private StoreVerifier() {}

  /**
   * Verifies the index and every record.
   *
   * @return 0, or the last TID if a superseded record is damaged, so that only that TID is readable
   * @throws DamagedRecordException naming the first file with a damaged index or current record
   */
  public static long verifyStore(Path directory) throws IOException {
    Manifest manifest = Manifest.readFrom(directory);
    try (StoreState store = new StoreState(directory, SegmentSettings.DEFAULT, manifest);
        Arena arena = Arena.ofConfined()) {
      MemorySegment scratchPage = arena.allocate(IndexPage.PAGE_BYTES);
      for (IndexPage.State page : manifest.pages()) {
        store.indexFiles.readPage(page, () -> scratchPage);
      }
      boolean intact = true;
      for (Segment segment : store.segments.getSegments()) {
        intact &= verifySegment(segment, store.index);
      }
      verifyChains(store);
      return intact ? 0 : store.lastTid;
    }
  }

  private static void verifyChains(StoreState store) {
    VersionReader reader = new VersionReader(store);
    for (long oid : store.index.listChains(_ -> true)) {
      var _ = reader.readVersion(oid, store.lastTid, true);
    }
  }

  /**
   * Returns whether every record is intact. Only a damaged segment loads index pages, to tell
   * whether the damage is in a current record.
   */
  private static boolean verifySegment(Segment segment, ObjectIndex index) throws IOException {
    try (FileChannel channel = FileChannel.open(segment.getPath());
        Arena arena = Arena.ofConfined()) {
      MemorySegment file =
          channel.map(
              FileChannel.MapMode.READ_ONLY, 0, Math.min(channel.size(), segment.sizeBytes), arena);
      BiPredicate<Long, Long> isCurrent = (oid, address) -> index.getWholeAddress(oid) == address;
      boolean intact =
          scanRecords(segment, file, (_, _) -> true).intactBytes() >= segment.sizeBytes;
      if (!intact
          && !segment.holdsPatches
          && scanRecords(segment, file, isCurrent).roundedBytes() < segment.liveBytes) {
        throw new DamagedRecordException(
            "Segment " + segment.getPath().getFileName() + " has a damaged current record");
      }
      return intact;
    }
  }

  private record Totals(long intactBytes, long roundedBytes) {}

  /** Sums the intact records whose OID and address {@code filter} accepts. */
  private static Totals scanRecords(
      Segment segment, MemorySegment file, BiPredicate<Long, Long> filter) {
    long intactBytes = 0;
    long roundedBytes = 0;
    for (long offset = 0; offset < file.byteSize(); ) {
      RecordHeader header = RecordHeader.parseHeader(file, offset);
      if (header == null || offset + header.getRecordBytes() > file.byteSize()) {
        offset++;
        continue;
      }
      long address = RecordAddress.encodeAddress(segment.id, offset, header.getRecordBytes());
      if (filter.test(header.oid(), address) && isPayloadIntact(header, file, offset)) {
        intactBytes += header.getRecordBytes();
        roundedBytes += RecordAddress.getRoundedBytes(address);
      }
      offset += header.getRecordBytes();
    }
    return new Totals(intactBytes, roundedBytes);
  }

  private static boolean isPayloadIntact(RecordHeader header, MemorySegment file, long offset) {
    return header.isDelete() || header.readPayload(file, offset) != null;
  }
}
