package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the objects that have left the type of a {@link ChangeFeed}, and returns about {@link
 * BatchLoader#BATCH_BYTES} of their previous values at a time.
 */
final class FeedRemovals<T> {
  /** The version before a removal. {@code mayHaveType} is true if that version is unavailable. */
  private record Previous<T>(boolean mayHaveType, Optional<T> value, int sizeBytes) {}

  /** The values of this batch, and those of later ones that came with them. */
  private static final int MAX_HELD_BYTES = 2 * BatchLoader.BATCH_BYTES;

  private final TidemarkClient client;
  private final BatchLoader<T> loader;
  private final TypeFilter filter;
  private final Map<Long, Previous<T>> previousByOid = new HashMap<>();
  private long heldBytes;

  FeedRemovals(TidemarkClient client, BatchLoader<T> loader, TypeFilter filter) {
    this.client = client;
    this.loader = loader;
    this.filter = filter;
  }

  /** Loads the previous values for the first of {@code versions}, and returns that prefix. */
  List<ObjectVersion> loadPrefix(List<ObjectVersion> versions) {
    List<ObjectVersion> removals = versions.stream().filter(this::isRemoval).toList();
    long prefixBytes = 0;
    for (int index = 0; index < removals.size(); index++) {
      ObjectVersion removal = removals.get(index);
      boolean isHeld = previousByOid.containsKey(removal.oid());
      // The second half of a batch is not worth a round trip.
      if (prefixBytes >= (isHeld ? BatchLoader.BATCH_BYTES : BatchLoader.BATCH_BYTES / 2)) {
        return versions.subList(0, versions.indexOf(removal));
      }
      if (!isHeld) {
        loadPrevious(
            removal.startTid(),
            selectNextOids(removals.subList(index, removals.size())),
            Math.min(BatchLoader.BATCH_BYTES - prefixBytes, MAX_HELD_BYTES - heldBytes));
      }
      prefixBytes += Objects.requireNonNull(previousByOid.get(removal.oid())).sizeBytes();
    }
    return versions;
  }

  /** Returns the item for a version of {@link #loadPrefix} that may have had the type. */
  Optional<ChangeFeed.Item<T>> findRemoval(ObjectVersion version) {
    Previous<T> previous = previousByOid.get(version.oid());
    // An object's own header decides, since an undo may have restored it after a deletion.
    return previous != null && (previous.mayHaveType() || version.exists())
        ? Optional.of(
            new ChangeFeed.Item<>(new Ref<>(version.oid()), Optional.empty(), previous.value()))
        : Optional.empty();
  }

  void releasePrevious(long oid) {
    Previous<T> previous = previousByOid.remove(oid);
    heldBytes -= previous == null ? 0 : previous.sizeBytes();
  }

  private boolean isRemoval(ObjectVersion version) {
    return !version.exists()
        || (!testHeader(version, filter::isSelected) && testHeader(version, filter::wasSelected));
  }

  /**
   * Returns the OIDs to load with the first of {@code removals}: those that the same commit
   * removed. Behind a removal by another commit, it takes only those within one batch, by the mean
   * size of the held values. Later ones would take the memory that the other commits need first.
   */
  private long[] selectNextOids(List<ObjectVersion> removals) {
    long removalTid = removals.getFirst().startTid();
    long countPerBatch =
        (long) BatchLoader.BATCH_BYTES * previousByOid.size() / Math.max(1, heldBytes);
    long adjacentCount =
        removals.stream().takeWhile(removal -> removal.startTid() == removalTid).count();
    return removals.stream()
        .limit(Math.max(adjacentCount, countPerBatch))
        .filter(removal -> removal.startTid() == removalTid)
        .mapToLong(ObjectVersion::oid)
        .filter(oid -> !previousByOid.containsKey(oid))
        .toArray();
  }

  /** Adds the previous versions of the first of {@code oids}, up to about {@code maxBytes}. */
  private void loadPrevious(long removalTid, long[] oids, long maxBytes) {
    if (removalTid == 0) {
      addUnavailable(oids);
      return;
    }
    try (ReadTransaction past = client.beginAt(removalTid - 1)) {
      past.setCacheAdmission(false);
      long[] typedOids = BatchLoader.selectTypedOids(past, oids);
      LongSet keptOids = LongOpenHashSet.of(typedOids);
      Arrays.stream(oids)
          .filter(oid -> !keptOids.contains(oid))
          .forEach(oid -> addPrevious(oid, new Previous<>(false, Optional.empty(), 0)));
      for (ObjectVersion previous : past.loadVersionPrefix(maxBytes, typedOids)) {
        addPrevious(previous.oid(), decodePrevious(previous));
      }
    } catch (SnapshotTooOldException _) {
      addUnavailable(oids);
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
        throw refusal;
      }
      if (oids.length == 1) {
        addUnavailable(oids);
      } else {
        loadPrevious(removalTid, Arrays.copyOf(oids, oids.length / 2), maxBytes);
      }
    }
  }

  private void addUnavailable(long[] oids) {
    for (long oid : oids) {
      addPrevious(oid, new Previous<>(true, Optional.empty(), 0));
    }
  }

  private void addPrevious(long oid, Previous<T> previous) {
    if (previousByOid.putIfAbsent(oid, previous) == null) {
      heldBytes += previous.sizeBytes();
    }
  }

  private Previous<T> decodePrevious(ObjectVersion previous) {
    byte[] data = previous.data();
    try {
      Optional<T> value = loader.decode(previous);
      return value.isPresent() && data != null
          ? new Previous<>(true, value, data.length)
          : new Previous<>(testHeader(previous, filter::wasSelected), Optional.empty(), 0);
    } catch (SchemaException _) {
      // An unreadable object may have been deleted for that reason, and must not stop the feed.
      return new Previous<>(true, Optional.empty(), 0);
    }
  }

  private static boolean testHeader(ObjectVersion version, Predicate<ObjectHeader> test) {
    byte[] data = version.data();
    return data != null && ObjectCodec.testHeader(version.oid(), data, test);
  }
}
