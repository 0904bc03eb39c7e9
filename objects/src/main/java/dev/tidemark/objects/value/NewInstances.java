package dev.tidemark.objects.value;

import dev.tidemark.objects.schema.RecordShape;
import dev.tidemark.objects.value.RecordChanges.PlainRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The types of which one transaction has written an instance of unknown origin. Such an instance
 * may be the copy of a record whose {@link RetainedFields} the transaction meets only later. Most
 * transactions meet none, so the writes are examined lazily. One thread uses it at a time.
 */
public final class NewInstances {
  private static final int MAX_PENDING_BYTES = 4 << 20;
  private static final int WRITE_OVERHEAD_BYTES = 64;

  private final List<RecordChanges> pendingWrites = new ArrayList<>();
  private final Set<Class<?>> types = new HashSet<>();
  private long pendingBytes;

  /** Adds a write of {@code sizeBytes}. {@code wasRead} accepts the instances that were read. */
  public void addWrite(RecordChanges write, int sizeBytes, Predicate<Object> wasRead) {
    pendingWrites.add(write);
    pendingBytes +=
        WRITE_OVERHEAD_BYTES
            + Math.max(sizeBytes, write.previous == null ? 0 : write.previous.sizeBytes());
    if (pendingBytes > MAX_PENDING_BYTES) {
      var _ = collectTypes(wasRead);
    }
  }

  public boolean isEmpty() {
    return pendingWrites.isEmpty() && types.isEmpty();
  }

  public Set<Class<?>> collectTypes(Predicate<Object> wasRead) {
    pendingWrites.forEach(write -> addTypes(write, wasRead));
    pendingWrites.clear();
    pendingBytes = 0;
    return types;
  }

  private void addTypes(RecordChanges write, Predicate<Object> wasRead) {
    Set<Object> replacedRecords = null;
    for (PlainRecord written : write.plainRecords) {
      if (written.isReplacement()
          || types.contains(written.type())
          || wasRead.test(written.original())) {
        continue;
      }
      // Before a transaction meets unknown fields, a write does not match equal records.
      if (replacedRecords == null) {
        replacedRecords = collectRecords(write.previous);
      }
      if (!replacedRecords.contains(written.original())) {
        types.add(written.type());
      }
    }
  }

  private static Set<Object> collectRecords(@Nullable Decoded decoded) {
    Set<Object> records = new HashSet<>();
    RecordShape.visitValues(
        decoded == null ? null : decoded.value(),
        item -> {
          if (item instanceof Record) {
            records.add(item);
          }
        });
    return records;
  }
}
