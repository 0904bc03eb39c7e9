package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Reads the objects of one type in OID order, at one snapshot, without entering any cache. One
 * thread uses it at a time. It pins the snapshot while open; a closed scan can be resumed from
 * {@link #getPosition} for as long as the servers retain history.
 */
public final class ObjectScan<T> implements AutoCloseable {
  /** A scanned object. */
  public record Item<T>(Ref<T> reference, T value) {}

  private final ObjectSnapshot snapshot;
  private final BatchLoader<T> loader;
  private ScanPosition position;

  ObjectScan(ObjectSnapshot snapshot, ScanPosition position, Class<T> type, TypeFilter filter) {
    this.snapshot = snapshot;
    this.position = position;
    loader = new BatchLoader<>(snapshot, type, filter);
  }

  /**
   * Returns the next objects, about a megabyte of them at most, or an empty list at the end. After
   * an exception the call can be repeated.
   */
  public List<Item<T>> readBatch() {
    List<Item<T>> items = new ArrayList<>();
    while (items.isEmpty() && !position.isFinished()) {
      long endOid =
          Math.min(position.nextOid() + loader.getBatchSize(), position.endOidExclusive());
      List<ObjectVersion> versions =
          loader.loadPrefix(LongStream.range(position.nextOid(), endOid).toArray());
      for (ObjectVersion version : versions) {
        loader
            .decode(version)
            .ifPresent(value -> items.add(new Item<>(new Ref<>(version.oid()), value)));
      }
      position =
          new ScanPosition(
              position.snapshotTid(), versions.getLast().oid() + 1, position.endOidExclusive());
    }
    return items;
  }

  /** Returns the position after the last returned batch. */
  public ScanPosition getPosition() {
    return position;
  }

  /** Returns the scan's snapshot, to follow references. */
  public ObjectSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
