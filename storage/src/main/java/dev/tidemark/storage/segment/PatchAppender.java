package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.storage.Patch;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Appends a commit's patches to their stream. A commit may have hundreds of about 70 bytes each, so
 * they are encoded into one buffer and appended together. The store's write lock guards it.
 */
final class PatchAppender {
  private static final int BATCH_SIZE = 64;

  private final StoreState store;
  private final ByteBuffer buffer =
      ByteBuffer.allocate(BATCH_SIZE * RecordAddress.SMALL_PATCH_RECORD_BYTES);
  private final IndexPage[] pages = new IndexPage[BATCH_SIZE];
  private final long[] previousAddresses = new long[BATCH_SIZE];
  private final long[] addresses = new long[BATCH_SIZE];

  PatchAppender(StoreState store) {
    this.store = store;
  }

  /**
   * Returns the number of appended bytes.
   *
   * @param wholeWriter stores a patch whose chain is full as a whole version. It returns false if
   *     the chain is damaged, which the patch then extends
   */
  long appendPatches(long tid, List<Patch> patches, Predicate<Patch> wholeWriter) {
    long byteCount = 0;
    for (int start = 0; start < patches.size(); start += BATCH_SIZE) {
      List<Patch> batch = patches.subList(start, Math.min(patches.size(), start + BATCH_SIZE));
      appendBatch(tid, batch, wholeWriter);
      byteCount += buffer.position();
    }
    return byteCount;
  }

  private void appendBatch(long tid, List<Patch> batch, Predicate<Patch> wholeWriter) {
    // In a loop of their own, the cache misses of the index overlap.
    for (int index = 0; index < batch.size(); index++) {
      Patch patch = batch.get(index);
      IndexPage page = Objects.requireNonNull(store.index.findPage(patch.oid()));
      patch.checkBase(page.getTid(patch.oid()));
      pages[index] = page;
      previousAddresses[index] = page.getAddress(patch.oid());
    }
    Segment segment = store.patchWriter.prepareSegment(store.lastTid);
    long startOffset = segment.sizeBytes;
    buffer.clear();
    for (int index = 0; index < batch.size(); index++) {
      long previousAddress = previousAddresses[index];
      if (RecordAddress.getChainLength(previousAddress) < Patch.MAX_CHAIN_LENGTH
          || !wholeWriter.test(batch.get(index))) {
        long offset = startOffset + buffer.position();
        RecordHeader header = encodeRecord(tid, batch.get(index), previousAddress);
        addresses[index] = RecordAddress.encodePatchAddress(segment.id, offset, header);
      } else {
        addresses[index] = RecordAddress.NONE;
      }
    }
    store.patchWriter.appendBytes(
        MemorySegment.ofArray(buffer.array()).asSlice(0, buffer.position()));
    for (int index = 0; index < batch.size(); index++) {
      if (addresses[index] != RecordAddress.NONE) {
        publishRecord(tid, batch.get(index).oid(), pages[index], addresses[index], segment);
      }
    }
  }

  private RecordHeader encodeRecord(long tid, Patch patch, long previousAddress) {
    Invariant.check(
        patch.getOperationBytes() <= Patch.MAX_OPERATION_BYTES,
        "a patch fits its record",
        patch.oid(),
        patch.getOperationBytes());
    int headerOffset = buffer.position();
    int payloadOffset = headerOffset + RecordHeader.MIN_BYTES;
    patch.encode(tid, buffer.position(payloadOffset));
    RecordHeader header =
        RecordHeader.createHeader(
            patch.oid(),
            tid,
            buffer.array(),
            payloadOffset,
            buffer.position(),
            previousAddress,
            RecordAddress.NONE);
    header.writeHeader(buffer, headerOffset);
    return header;
  }

  /**
   * Appends a payload of the {@link DeltaCodec}, and returns the number of appended bytes.
   *
   * @param baseAddress that of the object's current record, or of its last whole one
   */
  long appendDelta(long tid, long oid, byte[] payload, long baseAddress) {
    long previousAddress = store.index.getAddress(oid);
    RecordHeader header =
        RecordHeader.createHeader(oid, tid, payload, previousAddress, baseAddress);
    Segment segment = store.patchWriter.prepareSegment(store.lastTid);
    long address = RecordAddress.encodePatchAddress(segment.id, segment.sizeBytes, header);
    store.patchWriter.appendBytes(MemorySegment.ofArray(header.encodeHeader()));
    store.patchWriter.appendBytes(MemorySegment.ofArray(payload));
    publishRecord(tid, oid, Objects.requireNonNull(store.index.findPage(oid)), address, segment);
    if (header.skipAddress() == store.index.getWholeAddress(oid)) {
      moveChainIfAging(tid, oid, header.skipAddress(), segment);
    }
    return header.getRecordBytes();
  }

  /**
   * After a delta on the whole record, only earlier versions need the earlier patches. So the chain
   * may count in that delta's {@code segment}, and only objects that become idle are ever merged.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // The write lock admits one writer.
  private void moveChainIfAging(long tid, long oid, long baseAddress, Segment segment) {
    Segment previousSegment = store.segments.getSegmentById(store.index.getChainSegmentId(oid));
    if (previousSegment.aging && previousSegment.sealed) {
      segment.liveBytes++;
      store.index.putChain(oid, segment.id, baseAddress);
      previousSegment.retainUntil(tid);
      previousSegment.liveBytes--;
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The write lock admits one writer.
  private void publishRecord(long tid, long oid, IndexPage page, long address, Segment segment) {
    if (RecordAddress.getChainLength(address) == 1) {
      store.index.putChain(oid, segment.id, page.getAddress(oid));
      segment.liveBytes++;
    }
    store.index.putEntry(page, oid, IndexPage.encodeTidWord(tid, page.getKind(oid)), address);
  }
}
