package dev.tidemark.objects;

import dev.tidemark.client.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commit of a transaction whose writes together could lose {@link UnknownFields}, as a
 * move of a modified record to another key, map or object does. One thread uses it at a time.
 */
final class FieldLossCheck {
  final ReadRecords readRecords = new ReadRecords();
  private final RecordOrigins origins = new RecordOrigins();
  private final ObjectDatabase database;
  private final Transaction transaction;
  private final RecordChanges changes;
  private boolean hasRemovedFields;
  private boolean isScheduled;

  FieldLossCheck(ObjectDatabase database, Transaction transaction) {
    this.database = database;
    this.transaction = transaction;
    changes = createChanges();
  }

  /** Returns the empty changes of one write. */
  RecordChanges createChanges() {
    long snapshotTid = transaction.getSnapshotTid();
    return new RecordChanges(
        snapshotTid,
        readRecords,
        origins,
        source -> {
          // A snapshot of its own lacks this transaction's writes, and adds no read check.
          try (ObjectSnapshot separate =
              new ObjectSnapshot(
                  database, ObjectSnapshot.beginSeparateRead(database.getClient(), transaction))) {
            return source.isUnchanged(separate);
          }
        });
  }

  /**
   * Adds the {@code writeChanges} of a write of {@code sizeBytes} over {@code previous}, in the
   * object or map {@code targetOid}.
   */
  void recordWrite(
      long targetOid, RecordChanges writeChanges, int sizeBytes, @Nullable Decoded previous) {
    int totalBytes = sizeBytes + (previous == null ? 0 : previous.sizeBytes());
    changes.addChanges(writeChanges, totalBytes);
    origins.addOrigins(writeChanges.computeOrigins(targetOid), totalBytes);
    scheduleCheck(previous);
  }

  /** Adds the removal of an object or a map entry with {@code value}. */
  void recordRemoval(Decoded value) {
    if (!value.unknownFields().isEmpty()) {
      RecordChanges removal = createChanges();
      removal.removeRecords(value);
      changes.addChanges(removal, value.sizeBytes());
      scheduleCheck(value);
    }
  }

  /** Adds the removal of a value that the application may have read in an earlier transaction. */
  void recordUnreadRemoval(Supplier<Decoded> decoder) {
    Decoded value;
    try {
      value = decoder.get();
    } catch (SchemaException _) {
      return; // This code version cannot read the value, so it has no copy of it.
    }
    recordRemoval(value);
  }

  /** The check waits for the commit, because a later write may store a removed record again. */
  private void scheduleCheck(@Nullable Decoded removed) {
    hasRemovedFields |= removed != null && !removed.unknownFields().isEmpty();
    if (hasRemovedFields && !isScheduled) {
      isScheduled = true;
      transaction.beforeCommit(
          () -> {
            isScheduled = false; // A later hook may write.
            changes.checkNoFieldLost();
          });
    }
  }
}
