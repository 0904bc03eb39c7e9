package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.Transaction;
import dev.tidemark.tree.KeyInterval;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commit of a transaction whose writes together could lose {@link UnknownFields}, as a
 * move of a modified record to another key, map or object does. One thread uses it at a time.
 */
final class FieldLossCheck {
  private final ObjectDatabase database;
  private final Transaction transaction;
  private final RecordChanges changes;
  private final Map<MapHandle, KeyInterval> readKeysByMap = new HashMap<>();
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
        source -> {
          // A snapshot of its own lacks this transaction's writes, and adds no read check.
          try (ObjectSnapshot separate = database.beginAt(snapshotTid)) {
            return source.findValue(separate);
          }
        });
  }

  /** Adds the {@code writeChanges} of the write that replaced {@code previous}. */
  void recordWrite(RecordChanges writeChanges, @Nullable Decoded previous) {
    changes.addChanges(writeChanges);
    scheduleCheck(previous);
  }

  /** Adds the removal of a map entry with {@code value}. */
  void recordRemoval(Decoded value) {
    changes.removeRecords(value, false);
    scheduleCheck(value);
  }

  /**
   * Adds the removal of a value that the application may have read in an earlier transaction. It is
   * retained only if it has unknown fields, so that a bulk removal needs no memory for the others.
   */
  void recordUnreadRemoval(Supplier<Decoded> decoder) {
    Decoded value;
    try {
      value = decoder.get();
    } catch (SchemaException _) {
      return; // This code version cannot read the value, so it has no copy of it.
    }
    if (!value.unknownFields().isEmpty()) {
      recordRemoval(value.recordRead(transaction.getSnapshotTid()));
    }
  }

  /** Notes that the application got the value of {@code key}, which has unknown fields. */
  void recordReadKey(MapHandle map, byte[] key) {
    readKeysByMap.merge(
        map,
        KeyInterval.ofKey(key),
        (interval, added) ->
            new KeyInterval(
                Arrays.compareUnsigned(key, interval.lowKey()) < 0 ? key : interval.lowKey(),
                Arrays.compareUnsigned(key, interval.highKey()) < 0
                    ? interval.highKey()
                    : added.highKey()));
  }

  /**
   * Returns the smallest interval with those keys, or null if there are none. A bulk removal must
   * record every entry in it, because the application may write their copies.
   */
  @Nullable KeyInterval findReadKeys(MapHandle map) {
    return readKeysByMap.get(map);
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
