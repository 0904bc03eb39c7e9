package dev.tidemark.objects;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.NewInstances;
import dev.tidemark.objects.value.ReadRecords;
import dev.tidemark.objects.value.RecordChanges;
import dev.tidemark.objects.value.RecordChanges.PlainRecord;
import dev.tidemark.objects.value.RetainedFields;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.objects.value.ValueSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the writes of one transaction that could lose {@link RetainedFields}. A modified copy of
 * a record cannot be told from a different record, so neither rule guesses. Both cover the types
 * that share a sealed interface with the record's.
 *
 * <ol>
 *   <li>Once the transaction has seen a record with unknown fields, it writes no new instance of
 *       that type, except as a {@linkplain PlainRecord#isReplacement replacement}. The commit
 *       applies this to the writes before that.
 *   <li>If it drops unknown fields, by removing or moving their record, every written instance of
 *       that type is one that it read, is still stored as it was read, has those fields, or is a
 *       result of {@code clearFields}. Each write is checked alone, and their sum at the commit.
 * </ol>
 *
 * Until it sees unknown fields, it only appends to bounded lists. One thread uses it at a time.
 */
final class FieldLossCheck {
  /** Limits the encoded size of the writes whose {@link #pendingRecords} are retained. */
  private static final int MAX_PENDING_BYTES = 4 << 20;

  private static final int WRITE_OVERHEAD_BYTES = 64;

  private final long snapshotTid;
  private final Predicate<ValueSource> unchangedSourceTest;
  private final Consumer<Runnable> commitHookRegistrar;
  private final ReadRecords readRecords = new ReadRecords();
  private final NewInstances newInstances = new NewInstances();

  /** By type, the fields of the first record that was read, replaced, removed or written. */
  private final Map<Class<?>, RetainedFields> seenFields = new HashMap<>();

  /** By type, the {@linkplain RetainedFields#mergeValues union} of all dropped fields. */
  private final Map<Class<?>, RetainedFields> droppedFields = new HashMap<>();

  /** The written fields that were read in an earlier snapshot. */
  private final List<RetainedFields> earlierFields = new ArrayList<>();

  /** The written records that have not been looked up in {@link #readRecords} yet. */
  private final List<PlainRecord> pendingRecords = new ArrayList<>();

  /** The types of the other written records that are not known to have been read. */
  private final Set<Class<?>> unreadTypes = new HashSet<>();

  private long pendingBytes;
  private boolean isScheduled;

  FieldLossCheck(ObjectDatabase database, Transaction transaction) {
    this(
        transaction.getSnapshotTid(),
        source -> {
          // A snapshot of its own lacks this transaction's writes, and adds no read check.
          try (ReadTransaction separate =
              ObjectSnapshot.beginSeparateRead(database.getClient(), transaction)) {
            return source.isUnchanged(separate);
          }
        },
        transaction::beforeCommit);
  }

  /** Creates the check of one encoding outside any transaction, where no instance is outdated. */
  FieldLossCheck() {
    this(0, _ -> true, _ -> {});
  }

  private FieldLossCheck(
      long snapshotTid,
      Predicate<ValueSource> unchangedSourceTest,
      Consumer<Runnable> commitHookRegistrar) {
    this.snapshotTid = snapshotTid;
    this.unchangedSourceTest = unchangedSourceTest;
    this.commitHookRegistrar = commitHookRegistrar;
  }

  /** Notes that the application may get {@code value} from this transaction. */
  void recordRead(Decoded value) {
    recordSeen(value.unknownFields());
    readRecords.addValue(value, !seenFields.isEmpty());
  }

  /**
   * Returns the result of {@code encoder}, which encodes the replacement of {@code previous}.
   *
   * @throws SchemaException if that write could lose unknown fields; it then counts as no write
   */
  Encoded encodeWrite(@Nullable Decoded previous, Function<RecordChanges, Encoded> encoder) {
    if (previous != null) {
      recordSeen(previous.unknownFields());
    }
    RecordChanges changes = new RecordChanges(previous, snapshotTid, !seenFields.isEmpty());
    Encoded encoded = encoder.apply(changes);
    recordSeen(changes.attachedFields);
    if (!seenFields.isEmpty()) {
      checkWrite(changes);
    }
    newInstances.addWrite(changes, encoded.data().length, this::wasRead);
    pendingRecords.addAll(changes.plainRecords);
    pendingBytes += WRITE_OVERHEAD_BYTES + encoded.data().length;
    if (pendingBytes > MAX_PENDING_BYTES) {
      classifyPendingRecords();
    }
    return encoded;
  }

  /** Adds the removal of an object or a map entry with {@code value}. */
  void recordRemoval(Decoded value) {
    if (!value.unknownFields().isEmpty()) {
      recordSeen(value.unknownFields());
      checkWrite(new RecordChanges(value, snapshotTid, true));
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

  private void recordSeen(List<RetainedFields> seen) {
    for (RetainedFields fields : seen) {
      if (seenFields.putIfAbsent(fields.type, fields) == null && !newInstances.isEmpty()) {
        scheduleCommitCheck();
      }
    }
  }

  /** Applies both rules to one write, and then adds it to the sum that the commit checks. */
  private void checkWrite(RecordChanges changes) {
    Map<Class<?>, RetainedFields> dropped = new HashMap<>();
    changes.addDroppedFields(dropped);
    for (PlainRecord written : changes.plainRecords) {
      RetainedFields fields =
          findFields(written.isReplacement() ? dropped : seenFields, written.type());
      if (fields != null && !readRecords.containsInstance(written.original())) {
        throw fields.createAmbiguityException();
      }
    }
    List<RetainedFields> earlier =
        changes.attachedFields.stream().filter(fields -> fields.isOlderThan(snapshotTid)).toList();
    checkEarlierFields(earlier, dropped);
    earlierFields.addAll(earlier);
    changes.addDroppedFields(droppedFields);
    if (!droppedFields.isEmpty()) {
      scheduleCommitCheck();
    }
  }

  private void scheduleCommitCheck() {
    if (!isScheduled) {
      isScheduled = true;
      commitHookRegistrar.accept(this::checkAllWrites);
    }
  }

  private void checkAllWrites() {
    isScheduled = false; // A later hook may write.
    classifyPendingRecords();
    checkTypes(unreadTypes, droppedFields);
    checkTypes(newInstances.collectTypes(this::wasRead), seenFields);
    checkEarlierFields(earlierFields, droppedFields);
  }

  private static void checkTypes(Set<Class<?>> types, Map<Class<?>, RetainedFields> fieldsByType) {
    for (Class<?> type : types) {
      RetainedFields fields = findFields(fieldsByType, type);
      if (fields != null) {
        throw fields.createAmbiguityException();
      }
    }
  }

  /** An instance whose source has changed may be an outdated version of a dropped record. */
  private void checkEarlierFields(
      List<RetainedFields> written, Map<Class<?>, RetainedFields> droppedByType) {
    Map<ValueSource, Boolean> isUnchangedBySource = new HashMap<>();
    for (RetainedFields earlier : written) {
      if (findFields(droppedByType, earlier.type) != null
          && !isUnchangedBySource.computeIfAbsent(
              Objects.requireNonNull(earlier.source), unchangedSourceTest::test)) {
        droppedByType.values().forEach(earlier::checkContains);
      }
    }
  }

  /** Without unknown fields it skips the lookup, which can only cause a refusal. */
  private boolean wasRead(Object instance) {
    return !seenFields.isEmpty() && readRecords.containsInstance(instance);
  }

  private void classifyPendingRecords() {
    for (PlainRecord written : pendingRecords) {
      if (!unreadTypes.contains(written.type()) && !wasRead(written.original())) {
        unreadTypes.add(written.type());
      }
    }
    pendingRecords.clear();
    pendingBytes = 0;
  }

  /** Returns the fields of a record that an instance of {@code type} can replace. */
  private static @Nullable RetainedFields findFields(
      Map<Class<?>, RetainedFields> fieldsByType, Class<?> type) {
    for (RetainedFields fields : fieldsByType.values()) {
      if (TypeFilter.canReplace(type, fields.type)) {
        return fields;
      }
    }
    return null;
  }
}
