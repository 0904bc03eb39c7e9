package dev.tidemark.objects.value;

import dev.tidemark.objects.schema.RecordShape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records that one write stores, and the {@link RetainedFields} of the replaced value that it
 * drops. {@code FieldLossCheck} judges them. It belongs to the calling thread.
 */
public final class RecordChanges {
  /**
   * A written record of {@code type} that has no unknown fields of its own.
   *
   * @param original the instance, or the one that {@code copyFields} made it from
   * @param isReplacement whether it is known which record it continues: its object's, an equal one
   *     in its position, or the argument of {@code copyFields}
   */
  public record PlainRecord(Class<?> type, Object original, boolean isReplacement) {}

  /** With {@code sourceOid}, an equal record of another object or map cancels no removal. */
  private record RecordKey(Object value, RetainedFields fields, long sourceOid) {}

  public final List<PlainRecord> plainRecords = new ArrayList<>();

  /** The unknown fields that the written instances have attached. */
  public final List<RetainedFields> attachedFields = new ArrayList<>();

  final @Nullable Decoded previous;
  final long snapshotTid;

  /** False if the transaction has seen no unknown fields, so that no record needs a match. */
  final boolean needsMatching;

  /** The records of {@link #previous} with unknown fields that have not been written again. */
  private final Map<RecordKey, Integer> removalCounts = new HashMap<>();

  /** Creates the changes of a write over {@code previous}, before any record is written. */
  public RecordChanges(@Nullable Decoded previous, long snapshotTid, boolean needsMatching) {
    this.previous = previous;
    this.snapshotTid = snapshotTid;
    this.needsMatching = needsMatching;
    if (previous != null && !previous.unknownFields().isEmpty()) {
      RetainedFields.listDetached(previous.unknownFields(), previous.value())
          .forEach(fields -> countRemoval(new Object(), fields));
      RecordShape.visitValues(
          previous.value(), item -> countRemoval(item, RetainedFields.find(item)));
    }
  }

  /** Notes a written {@code instance}, which has {@code ownFields} attached. */
  void addInstance(Object instance, @Nullable RetainedFields ownFields, boolean isReplacement) {
    if (ownFields == null) {
      plainRecords.add(new PlainRecord(instance.getClass(), instance, isReplacement));
    } else if (ownFields.source != null) {
      attachedFields.add(ownFields);
    } else if (!ownFields.isCleared()) {
      plainRecords.add(new PlainRecord(instance.getClass(), ownFields.getOriginal(instance), true));
    }
  }

  /** Notes that the record {@code original} is written again with its {@code fields}. */
  void keepFields(Object original, RetainedFields fields) {
    if (fields.source != null && !removalCounts.isEmpty()) {
      removalCounts.computeIfPresent(
          createKey(original, fields), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /** Adds the dropped fields to {@code droppedByType}. */
  public void addDroppedFields(Map<Class<?>, RetainedFields> droppedByType) {
    for (RecordKey key : removalCounts.keySet()) {
      droppedByType.merge(key.fields().type, key.fields(), RetainedFields::mergeValues);
    }
  }

  private void countRemoval(Object value, @Nullable RetainedFields fields) {
    if (fields != null && fields.source != null) {
      removalCounts.merge(createKey(value, fields), 1, Integer::sum);
    }
  }

  private static RecordKey createKey(Object value, RetainedFields fields) {
    return new RecordKey(value, fields, Objects.requireNonNull(fields.source).oid);
  }
}
