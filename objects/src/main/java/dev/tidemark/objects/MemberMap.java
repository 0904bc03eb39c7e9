package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.codec.KeyWriter;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;

/** The map with one entry for each member of a collection, by OID. It keeps them reachable. */
record MemberMap(Ref<?> root) {
  MemberMap(StoredCollection collection) {
    this(collection.members());
  }

  MapHandle getHandle() {
    return new MapHandle(root.oid(), StoredCollection.NODE_BYTES);
  }

  boolean containsMember(ObjectSnapshot snapshot, long oid) {
    return snapshot.openMap(getHandle()).findEntry(encodeKey(oid)) != null;
  }

  /** Returns the OIDs of the first {@code maxCount} members from {@code firstOid} on. */
  long[] listOids(ObjectSnapshot snapshot, long firstOid, int maxCount) {
    return readOids(snapshot, new KeyInterval(encodeKey(firstOid), null), false, maxCount);
  }

  /** Returns the {@code maxCount} highest OIDs of members. */
  long[] listLastOids(ObjectSnapshot snapshot, int maxCount) {
    return readOids(snapshot, KeyInterval.ALL, true, maxCount);
  }

  private long[] readOids(
      ObjectSnapshot snapshot, KeyInterval interval, boolean descending, int maxCount) {
    EntryCursor cursor =
        snapshot.openMap(getHandle()).openCursor(interval, descending, new FetchHint(maxCount, 0));
    return EntryStreams.streamCursor(cursor, maxCount, entry -> entry.referencedOids()[0])
        .mapToLong(Long::longValue)
        .toArray();
  }

  /** Returns the OID after the highest member's, or 0 if there is none. */
  long findEndOid(ObjectSnapshot snapshot) {
    long[] oids = listLastOids(snapshot, 1);
    return oids.length == 0 ? 0 : oids[0] + 1;
  }

  void addMember(ObjectTransaction transaction, long oid) {
    TreeEntry entry = new TreeEntry(encodeKey(oid), Encoded.NO_DATA, new long[] {oid});
    transaction.writeProtectedMap(getHandle(), map -> map.put(entry));
  }

  void removeMember(ObjectTransaction transaction, long oid) {
    transaction.writeProtectedMap(getHandle(), map -> map.remove(encodeKey(oid)));
  }

  private static byte[] encodeKey(long oid) {
    KeyWriter output = new KeyWriter();
    output.writeLong(oid);
    return output.toEncoded().data();
  }
}
