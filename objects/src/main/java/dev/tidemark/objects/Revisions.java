package dev.tidemark.objects;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.ObjectRevision;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.protocol.CommitRecord;
import java.util.List;
import java.util.Optional;

/** Decodes the results of {@link CommitHistory#listRevisions}. */
final class Revisions {
  private Revisions() {}

  static <T> List<Revision<T>> listObjectRevisions(
      ObjectDatabase database, Ref<T> reference, int limit) {
    return database
        .getClient()
        .getHistory()
        .listRevisions(reference.oid())
        .limit(checkLimit(limit))
        .map(revision -> Revisions.<T>decodeRevision(database, revision))
        .toList();
  }

  static <K, V> List<Revision<V>> listEntryRevisions(
      ObjectDatabase database, PersistentSortedMap<K, V> map, K key, int limit) {
    return database
        .getClient()
        .getHistory()
        .listRevisions(map.handle, map.encodeKey(key))
        .limit(checkLimit(limit))
        .map(
            revision ->
                Revision.create(
                    revision.commit(),
                    Optional.ofNullable(revision.entry())
                        .map(entry -> map.decodePastValue(database, entry))))
        .toList();
  }

  @SuppressWarnings("unchecked")
  private static <T> Revision<T> decodeRevision(ObjectDatabase database, ObjectRevision revision) {
    ObjectVersion version = revision.version();
    return Revision.create(
        revision
            .commit()
            .orElseGet(() -> CommitDetails.fromRecord(version.startTid(), CommitRecord.EMPTY)),
        Optional.ofNullable(version.data())
            .map(data -> (T) database.codec.decodeObject(version.oid(), data).value()));
  }

  private static int checkLimit(int limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("limit must not be negative, but is " + limit);
    }
    return limit;
  }
}
