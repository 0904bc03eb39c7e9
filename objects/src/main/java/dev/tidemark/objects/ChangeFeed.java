package dev.tidemark.objects;

import dev.tidemark.client.Change;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.value.TypeFilter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the objects of one type that changed after a TID, as they are at the feed's snapshot,
 * without entering any cache. One thread uses it at a time.
 *
 * <p>An object that changed several times may appear more than once, with the same value. An object
 * that was replaced by a record of another type appears as deleted. A deletion whose previous
 * version is no longer retained has no type, and so appears in every feed.
 */
public final class ChangeFeed<T> implements AutoCloseable {
  /**
   * A created or changed object, or a deleted one if {@code value} is empty.
   *
   * @param previousValue for a deletion, the value just before it. It is empty if that is no longer
   *     retained, is damaged, or is no {@code T} that this code version can read
   */
  public record Item<T>(Ref<T> reference, Optional<T> value, Optional<T> previousValue) {
    public Item(Ref<T> reference, Optional<T> value) {
      this(reference, value, Optional.empty());
    }
  }

  private final ObjectSnapshot snapshot;
  private final BatchLoader<T> loader;
  private final FeedRemovals<T> removals;
  private final LongLinkedOpenHashSet pendingOids = new LongLinkedOpenHashSet();
  private @Nullable Iterator<Change> changes;

  /** The last commit whose OIDs entered {@link #pendingOids}. */
  private long queuedTid;

  private long resumeTid;

  ChangeFeed(ObjectSnapshot snapshot, long afterTid, Class<T> type, TypeFilter filter) {
    this.snapshot = snapshot;
    loader = new BatchLoader<>(snapshot, type, filter);
    removals = new FeedRemovals<>(snapshot.database.getClient(), loader, filter);
    queuedTid = afterTid;
    resumeTid = afterTid;
  }

  /**
   * Returns the next changes, or an empty list at the end. After an exception the call can be
   * repeated.
   *
   * @throws SnapshotTooOldException if the change log no longer reaches back to the start
   */
  public List<Item<T>> readBatch() {
    try (var _ = snapshot.enterCall()) {
      List<Item<T>> items = new ArrayList<>();
      do {
        if (pendingOids.isEmpty()) {
          queueChanges();
        }
        long[] oids = pendingOids.longStream().limit(loader.getBatchSize()).toArray();
        List<ObjectVersion> versions = loader.loadPrefix(oids);
        Map<Long, Optional<T>> previousValues = removals.findRemovals(versions);
        for (ObjectVersion version : versions) {
          Optional<T> value = loader.decode(version);
          Optional<T> previousValue = previousValues.get(version.oid());
          if (value.isPresent() || previousValue != null) {
            items.add(
                new Item<>(
                    new Ref<>(version.oid()),
                    value,
                    Objects.requireNonNullElse(previousValue, Optional.empty())));
          }
        }
        versions.forEach(version -> pendingOids.remove(version.oid()));
        if (pendingOids.isEmpty()) {
          resumeTid = queuedTid;
        }
      } while (items.isEmpty() && resumeTid < snapshot.getSnapshotTid());
      return items;
    }
  }

  /**
   * Returns the position to store and pass to the next {@code changesSince}, once the returned
   * batches are used. It takes a round trip.
   */
  public FeedPosition getPosition() {
    return FeedPosition.locateTid(snapshot.unwrap(), resumeTid);
  }

  /** Returns the bare TID of {@link #getPosition}, without a round trip. */
  public long getResumeTid() {
    return resumeTid;
  }

  /** Returns the feed's snapshot, to follow references. */
  public ObjectSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public void close() {
    snapshot.close();
  }

  /** Makes the feed return these objects first, before its position advances. */
  void queueOids(Collection<Long> oids) {
    pendingOids.addAll(oids);
  }

  private void queueChanges() {
    long snapshotTid = snapshot.getSnapshotTid();
    Iterator<Change> iterator =
        changes != null
            ? changes
            : snapshot.database.getClient().changesSince(queuedTid).iterator();
    changes = null; // An iterator that throws is not used again.
    while (queuedTid < snapshotTid && pendingOids.size() < loader.getBatchSize()) {
      Change change = iterator.hasNext() ? iterator.next() : null;
      if (change == null || change.tid() > snapshotTid) {
        queuedTid = snapshotTid;
      } else {
        Arrays.stream(change.oids()).forEach(pendingOids::add);
        queuedTid = change.tid();
      }
    }
    changes = iterator;
    pendingOids.retainAll(
        LongOpenHashSet.of(BatchLoader.omitChunks(snapshot.unwrap(), pendingOids.toLongArray())));
  }
}
