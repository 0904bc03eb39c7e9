package dev.tidemark.objects;

import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up together the unique keys that several members are about to take, so that their writes
 * need no round trips. It belongs to the calling thread.
 */
final class UniqueKeyPrefetch {
  private final CollectionVersion collection;
  private final List<StoredIndex> uniqueIndexes;
  private final Map<String, List<byte[]>> keysByIndexName = new HashMap<>();

  UniqueKeyPrefetch(CollectionVersion collection) {
    this.collection = collection;
    uniqueIndexes =
        collection.indexes.stream()
            .filter(index -> index.getDefinition().kind() == Kind.UNIQUE)
            .toList();
  }

  /**
   * Adds the keys of the member {@code data}, and returns them by the names of their indexes.
   *
   * @param previousData if not null, the indexes whose fields are unchanged from it are omitted
   */
  Map<String, byte[]> addMember(long oid, byte @Nullable [] previousData, byte[] data) {
    if (uniqueIndexes.isEmpty()) {
      return Map.of();
    }
    Map<String, byte[]> keys = new HashMap<>();
    KeyEvaluator before =
        previousData == null ? null : collection.createEvaluator(oid, previousData);
    KeyEvaluator after = collection.createEvaluator(oid, data);
    for (StoredIndex index : uniqueIndexes) {
      if (before == null || !collection.hasEqualFields(index, before, after)) {
        MemberEntries.computeEntries(index, oid, after)
            .visitEntries(entry -> keys.put(index.name(), entry.key()));
      }
    }
    keys.forEach(
        (name, key) -> keysByIndexName.computeIfAbsent(name, _ -> new ArrayList<>()).add(key));
    return keys;
  }

  /** Looks up the keys that were added since the last call. */
  void loadKeys(ObjectTransaction transaction) {
    for (StoredIndex index : uniqueIndexes) {
      List<byte[]> keys = keysByIndexName.remove(index.name());
      if (keys != null) {
        transaction.openMap(index.getHandle()).loadPaths(keys);
        collection
            .stored
            .listReplacedIndexes(index.name())
            .forEach(replaced -> transaction.openMap(replaced.getHandle()).loadPaths(keys));
      }
    }
  }
}
