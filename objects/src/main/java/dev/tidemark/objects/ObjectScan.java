package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.value.TypeFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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

  /** From {@link #listedIndex} on, the first OIDs after {@link #position} that may exist. */
  private long[] listedOids = new long[0];

  private int listedIndex;

  ObjectScan(ObjectSnapshot snapshot, ScanPosition position, Class<T> type, TypeFilter filter) {
    this.snapshot = snapshot;
    this.position = position;
    loader = new BatchLoader<>(snapshot, type, filter);
  }

  /** Returns the position at which a scan of all objects starts, at the current snapshot. */
  static ScanPosition planScan(TidemarkClient client) {
    FeedPosition start =
        client.read(
            (ReadTransaction snapshot) ->
                FeedPosition.locateTid(snapshot, snapshot.getSnapshotTid()));
    return new ScanPosition(start.tid(), 0, client.claimOids(0), start.epochId());
  }

  /** Begins the snapshot of {@code position}, in the history in which it was checked. */
  static ReadTransaction beginSnapshot(TidemarkClient client, ScanPosition position) {
    try (ReadTransaction checked = position.toFeedPosition().beginCheckedRead(client)) {
      ReadTransaction snapshot = client.beginAt(position.snapshotTid());
      if (!snapshot.getClusterId().equals(checked.getClusterId())) {
        snapshot.close();
        throw position.toFeedPosition().createDivergedError();
      }
      return snapshot;
    }
  }

  /**
   * Returns the next objects, about a megabyte of them at most, or an empty list at the end. After
   * an exception the call can be repeated.
   */
  public List<Item<T>> readBatch() {
    try (var _ = snapshot.enterCall()) {
      List<Item<T>> items = new ArrayList<>();
      while (items.isEmpty() && !position.isFinished()) {
        long[] oids = listNextOids();
        List<ObjectVersion> versions = oids.length == 0 ? List.of() : loader.loadPrefix(oids);
        for (ObjectVersion version : versions) {
          loader
              .decode(version)
              .ifPresent(value -> items.add(new Item<>(new Ref<>(version.oid()), value)));
        }
        listedIndex += versions.size();
        long nextOid =
            versions.isEmpty() ? position.endOidExclusive() : versions.getLast().oid() + 1;
        position =
            new ScanPosition(
                position.snapshotTid(), nextOid, position.endOidExclusive(), position.epochId());
      }
      return items;
    }
  }

  /** Returns the next OIDs, or none if the rest of the range has no object. */
  private long[] listNextOids() {
    if (listedIndex == listedOids.length) {
      listedOids =
          BatchLoader.listObjects(snapshot, position.nextOid(), position.endOidExclusive());
      listedIndex = 0;
    }
    return Arrays.copyOfRange(listedOids, listedIndex, listedOids.length);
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
