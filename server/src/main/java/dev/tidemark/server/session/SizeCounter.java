package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.MeasuredSize;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.IndexVisitor;
import dev.tidemark.storage.StoreReader;
import java.io.UncheckedIOException;

/** Sums a store's index, without reading a record. Commits may be applied meanwhile. */
final class SizeCounter implements IndexVisitor {
  private long objectCount;
  private long totalBytes;

  private SizeCounter() {}

  static Message measureSize(StoreReader store) {
    SizeCounter counter = new SizeCounter();
    try {
      for (long oid = 0; oid != StoreReader.END_OF_INDEX; ) {
        oid = store.visitIndexPage(oid, counter);
      }
    } catch (DamagedRecordException | UncheckedIOException failure) {
      return new Refused(ErrorCode.DAMAGED_RECORD, "Cannot read the object index: " + failure);
    }
    return new MeasuredSize(counter.objectCount, counter.totalBytes);
  }

  @Override
  public void visitObject(long oid, long tid, ObjectKind kind, long sizeBytes) {
    if (oid < Limits.END_CLIENT_OID) {
      objectCount += kind.isObject() && !kind.isBlobPart() ? 1 : 0;
      totalBytes += sizeBytes;
    }
  }
}
