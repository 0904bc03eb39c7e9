package dev.tidemark.objects;

import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The part of a collection that a conflict concerns.
 *
 * @param index null unless it is an index or a map of counts
 * @param key null unless a key of that index is known
 */
public record ConflictSubject(String collection, @Nullable String index, @Nullable String key) {
  /** Returns null unless {@code rootOid} is a map of {@code stored}. */
  static @Nullable ConflictSubject findInMaps(
      StoredCollection stored, long rootOid, byte @Nullable [] key) {
    for (StoredIndex index : stored.indexes()) {
      if (index.root().oid() == rootOid) {
        return new ConflictSubject(
            stored.name(), index.name(), key == null ? null : formatKey(index, key));
      }
    }
    for (StoredIndex counts : stored.counts()) {
      if (counts.root().oid() == rootOid) {
        return new ConflictSubject(stored.name(), counts.formatCountsName(), null);
      }
    }
    return stored.members().oid() == rootOid
        ? new ConflictSubject(stored.name(), null, null)
        : null;
  }

  String formatText() {
    return "collection "
        + collection
        + (index == null ? "" : ", index " + index)
        + (key == null ? "" : ", key " + key);
  }

  private static String formatKey(StoredIndex index, byte[] key) {
    try {
      if (index.definition().isPresent()) {
        return index.getDefinition().key().getKeyLayout().formatValue(key);
      }
    } catch (IndexOutOfBoundsException _) {
      // The conflict has only the start of a long key.
    }
    return "0x" + HexFormat.of().formatHex(key);
  }
}
