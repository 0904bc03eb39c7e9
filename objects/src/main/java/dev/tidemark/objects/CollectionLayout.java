package dev.tidemark.objects;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.value.ObjectHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where an indexed collection is stored, for tools that measure its space or grant it.
 *
 * @param oid its definitions, to which every member refers
 * @param memberMapOid the root of the map that lists its members
 * @param indexNamesByRootOid an index that is being dropped may share its name with another. It
 *     also has the maps of counts
 */
public record CollectionLayout(
    String name, long oid, long memberMapOid, Map<Long, String> indexNamesByRootOid) {
  private static final int SAMPLED_MEMBER_COUNT = 1000;

  /** Returns the collections that have a name, in its order. A database of plain bytes has none. */
  public static List<CollectionLayout> listLayouts(TidemarkClient client) {
    List<CollectionLayout> layouts = new ArrayList<>();
    try (ObjectSnapshot snapshot = ObjectDatabase.open(client).beginLatest()) {
      readCollections(snapshot)
          .forEach((name, collection) -> layouts.add(createLayout(name, collection)));
    }
    return layouts;
  }

  /**
   * Returns the stored names of the types with which the collection was created, and of those of
   * its {@link #SAMPLED_MEMBER_COUNT} members with the highest OIDs.
   */
  public Set<String> readTypeNames(TidemarkClient client) {
    try (ObjectSnapshot snapshot = ObjectDatabase.open(client).beginLatest()) {
      StoredCollection stored = CollectionVersion.getVersion(snapshot, oid).stored;
      Set<String> typeNames = new TreeSet<>(stored.memberTypes());
      IndexBatches.visitIntactObjects(
          snapshot,
          new MemberMap(stored).listLastOids(snapshot, SAMPLED_MEMBER_COUNT),
          member -> {
            ObjectHeader header = ObjectHeader.findHeader(member);
            // A limited writer can list any object in the map of members.
            if (header != null
                && member.kind().isProtected()
                && Arrays.stream(member.referencedOids())
                    .limit(1)
                    .anyMatch(first -> first == oid)) {
              typeNames.add(header.typeName());
            }
          });
      return typeNames;
    }
  }

  /** Returns the collections by the names of their roots. */
  static Map<String, CollectionVersion> readCollections(ObjectSnapshot snapshot) {
    Map<String, CollectionVersion> collections = new LinkedHashMap<>();
    byte[] rootData = snapshot.unwrap().loadVersion(TidemarkClient.ROOT_OID).data();
    if (rootData != null && ObjectHeader.isTypedObject(rootData)) {
      for (Map.Entry<String, Ref<?>> root : snapshot.getRoots().entrySet()) {
        long oid = root.getValue().oid();
        if (ObjectHeader.isCollection(snapshot.unwrap().loadVersion(oid))) {
          collections.put(root.getKey(), CollectionVersion.getVersion(snapshot, oid));
        }
      }
    }
    return collections;
  }

  private static CollectionLayout createLayout(String name, CollectionVersion collection) {
    StoredCollection stored = collection.stored;
    Map<Long, String> indexNames = new LinkedHashMap<>();
    stored.indexes().forEach(index -> indexNames.put(index.root().oid(), index.name()));
    stored
        .counts()
        .forEach(counts -> indexNames.put(counts.root().oid(), counts.formatCountsName()));
    return new CollectionLayout(name, collection.oid, stored.members().oid(), indexNames);
  }
}
