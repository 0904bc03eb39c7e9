package dev.tidemark.objects;

import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the collection of a damaged object, whose header cannot name it. */
final class CollectionSearch {
  private CollectionSearch() {}

  /** Returns the collection that lists {@code oid} as a member, or null. */
  static @Nullable CollectionVersion findCollection(ObjectSnapshot snapshot, long oid) {
    Set<Ref<?>> known = new LinkedHashSet<>(snapshot.getCollections());
    snapshot.database.collectionByOid.values().forEach(opened -> known.add(opened.definitions));
    if (known.contains(new Ref<>(oid))) {
      return null;
    }
    CollectionVersion collection = findAmong(snapshot, known, oid);
    // The list in object 0 is lost if that was replaced at the byte level.
    return collection == null && listProtectedOids(snapshot, oid).length > 0
        ? findAmong(snapshot, scanCollections(snapshot), oid)
        : collection;
  }

  private static @Nullable CollectionVersion findAmong(
      ObjectSnapshot snapshot, Collection<Ref<?>> candidates, long oid) {
    for (Ref<?> definitions : candidates) {
      CollectionVersion collection = CollectionVersion.findVersion(snapshot, definitions.oid());
      if (collection != null
          && (new MemberMap(collection.stored).containsMember(snapshot, oid)
              || collection.stored.previousMembers().stream()
                  .anyMatch(root -> new MemberMap(root).containsMember(snapshot, oid)))) {
        return collection;
      }
    }
    return null;
  }

  /** Reads every protected object, without adding read checks to {@code snapshot}. */
  private static List<Ref<?>> scanCollections(ObjectSnapshot snapshot) {
    List<Ref<?>> collections = new ArrayList<>();
    try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
      separate.unwrap().setCacheAdmission(false);
      long endOid = snapshot.database.getClient().claimOids(0);
      for (long[] oids = BatchLoader.listObjects(separate, 0, endOid);
          oids.length > 0;
          oids = BatchLoader.listObjects(separate, oids[oids.length - 1] + 1, endOid)) {
        IndexBatches.visitIntactObjects(
            separate,
            listProtectedOids(separate, oids),
            object -> {
              if (ObjectHeader.isCollection(object)) {
                collections.add(new Ref<>(object.oid()));
              }
            });
      }
    }
    return collections;
  }

  /** The store knows the kind of a damaged object too. */
  private static long[] listProtectedOids(ObjectSnapshot snapshot, long... oids) {
    return snapshot.unwrap().describeObjects(oids).stream()
        .filter(object -> object.kind() == ObjectKind.PROTECTED)
        .mapToLong(ObjectDescription::oid)
        .toArray();
  }
}
