package dev.tidemark.objects;

import dev.tidemark.client.Change;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectDescription;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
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

  /** Above this, an object that several commits have changed is loaded again. */
  private static final int MAX_HANDLED_OIDS = 1 << 17;

  private final ObjectSnapshot snapshot;
  private final BatchLoader<T> loader;
  private final FeedRemovals<T> removals;

  /** The OIDs to return, in order, each with the position before the commit that queued it. */
  private final Long2LongLinkedOpenHashMap pendingOids = new Long2LongLinkedOpenHashMap();

  /** How many of the first {@link #pendingOids} are known to be worth loading. */
  private int selectedCount;

  /** The versions of the first {@link #pendingOids}. */
  private final List<ObjectVersion> loadedVersions = new ArrayList<>();

  /** The OIDs that an unread commit names again, each with the TID of the last such commit. */
  private final Long2LongMap handledOids = new Long2LongOpenHashMap();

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
      List<Item<T>> items;
      do {
        if (pendingOids.isEmpty()) {
          queueChanges();
        }
        if (selectedCount == 0) {
          selectOids();
        }
        if (loadedVersions.isEmpty()) {
          loadedVersions.addAll(loader.loadPrefix(listPendingOids(selectedCount)));
        }
        items = takeItems();
        resumeTid = pendingOids.isEmpty() ? queuedTid : pendingOids.get(pendingOids.firstLongKey());
      } while (items.isEmpty()
          && (!pendingOids.isEmpty() || resumeTid < snapshot.getSnapshotTid()));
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
    oids.forEach(oid -> pendingOids.putIfAbsent((long) oid, resumeTid));
  }

  private void queueChanges() {
    long snapshotTid = snapshot.getSnapshotTid();
    Iterator<Change> iterator =
        changes != null
            ? changes
            : snapshot.database.getClient().changesSince(queuedTid).iterator();
    changes = null; // An iterator that throws is not used again.
    while (queuedTid < snapshotTid && pendingOids.size() < Limits.MAX_REQUEST_OIDS) {
      Change change = iterator.hasNext() ? iterator.next() : null;
      if (change == null || change.tid() > snapshotTid) {
        queuedTid = snapshotTid;
      } else {
        for (long oid : change.oids()) {
          if (!handledOids.containsKey(oid)) {
            pendingOids.putIfAbsent(oid, queuedTid);
          } else if (handledOids.get(oid) <= change.tid()) {
            handledOids.remove(oid);
          }
        }
        queuedTid = change.tid();
      }
    }
    changes = iterator;
  }

  /** Removes the OIDs that cannot be typed objects from the first {@link #pendingOids}. */
  private void selectOids() {
    for (ObjectDescription object :
        snapshot.unwrap().describeObjects(listPendingOids(Limits.MAX_REQUEST_OIDS))) {
      if (object.startTid() > queuedTid && handledOids.size() < MAX_HANDLED_OIDS) {
        handledOids.put(object.oid(), object.startTid());
      }
      if (BatchLoader.mayBeTyped(object)) {
        selectedCount++;
      } else {
        pendingOids.remove(object.oid());
      }
    }
  }

  private long[] listPendingOids(int maxCount) {
    return pendingOids.keySet().longStream().limit(maxCount).toArray();
  }

  /** Removes the first {@link #loadedVersions}, unless it throws, and returns their items. */
  private List<Item<T>> takeItems() {
    List<ObjectVersion> versions = removals.loadPrefix(loadedVersions);
    List<Item<T>> items = new ArrayList<>();
    for (ObjectVersion version : versions) {
      loader
          .decode(version)
          .map(value -> new Item<>(new Ref<T>(version.oid()), Optional.of(value)))
          .or(() -> removals.findRemoval(version))
          .ifPresent(items::add);
    }
    for (ObjectVersion version : versions) {
      pendingOids.remove(version.oid());
      removals.releasePrevious(version.oid());
    }
    selectedCount -= versions.size();
    loadedVersions.subList(0, versions.size()).clear();
    return items;
  }
}
