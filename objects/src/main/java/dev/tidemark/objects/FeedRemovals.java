package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the objects that have left the type of a {@link ChangeFeed}, and their previous values. */
final class FeedRemovals<T> {
  private static final int MAX_BATCH_BYTES = 16 << 20;

  private final TidemarkClient client;
  private final BatchLoader<T> loader;
  private final TypeFilter filter;

  FeedRemovals(TidemarkClient client, BatchLoader<T> loader, TypeFilter filter) {
    this.client = client;
    this.loader = loader;
    this.filter = filter;
  }

  /** Returns, by OID, those of {@code versions} that may have had the type and no longer do. */
  Map<Long, Optional<T>> findRemovals(List<ObjectVersion> versions) {
    Map<Long, Optional<T>> previousValues = new HashMap<>();
    Map<Long, LongArrayList> oidsByTid = new HashMap<>();
    LongArrayList retypedOids = new LongArrayList();
    for (ObjectVersion version : versions) {
      if (!version.exists()
          || (!testHeader(version, filter::isSelected)
              && testHeader(version, filter::wasSelected))) {
        previousValues.put(version.oid(), Optional.empty());
        oidsByTid.computeIfAbsent(version.startTid(), _ -> new LongArrayList()).add(version.oid());
        if (version.exists()) {
          retypedOids.add(version.oid());
        }
      }
    }
    oidsByTid.forEach((tid, oids) -> loadPreviousValues(tid, oids.toLongArray(), previousValues));
    // An object's own header decides, since an undo may have restored it after a deletion.
    retypedOids.forEach(oid -> previousValues.putIfAbsent(oid, Optional.empty()));
    return previousValues;
  }

  private void loadPreviousValues(
      long removalTid, long[] oids, Map<Long, Optional<T>> previousValues) {
    if (removalTid == 0) {
      return;
    }
    try (ReadTransaction past = client.beginAt(removalTid - 1)) {
      past.setCacheAdmission(false);
      long[] objectOids = BatchLoader.omitChunks(past, oids);
      LongSet keptOids = LongOpenHashSet.of(objectOids);
      Arrays.stream(oids).filter(oid -> !keptOids.contains(oid)).forEach(previousValues::remove);
      for (int start = 0; start < objectOids.length; ) {
        List<ObjectVersion> versions =
            past.loadVersionPrefix(
                MAX_BATCH_BYTES, Arrays.copyOfRange(objectOids, start, objectOids.length));
        versions.forEach(previous -> addPreviousValue(previous, previousValues));
        start += versions.size();
      }
    } catch (SnapshotTooOldException _) {
      // The removals stay without a value.
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
        throw refusal;
      }
      for (int index = 0; oids.length > 1 && index < oids.length; index++) {
        loadPreviousValues(removalTid, new long[] {oids[index]}, previousValues);
      }
    }
  }

  private void addPreviousValue(ObjectVersion previous, Map<Long, Optional<T>> previousValues) {
    try {
      Optional<T> value = loader.decode(previous);
      if (value.isPresent()) {
        previousValues.put(previous.oid(), value);
      } else if (!testHeader(previous, filter::wasSelected)) {
        previousValues.remove(previous.oid());
      }
    } catch (SchemaException _) {
      // An unreadable object may have been deleted for that reason, and must not stop the feed.
    }
  }

  private static boolean testHeader(ObjectVersion version, Predicate<ObjectHeader> test) {
    byte[] data = version.data();
    return data != null && ObjectCodec.testHeader(version.oid(), data, test);
  }
}
