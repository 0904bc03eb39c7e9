package dev.tidemark.objects;

import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.CountMap;
import dev.tidemark.objects.query.CountMap.KeyCount;
import java.util.List;

/** Changes the {@link CountMap}s of a collection. */
final class CountWriter {
  private CountWriter() {}

  static void addAmounts(
      ObjectTransaction transaction, StoredIndex counts, List<KeyCount> amounts) {
    transaction.writeProtectedMap(
        counts.getHandle(),
        map -> amounts.forEach(amount -> map.add(amount.key(), amount.count())));
  }

  /** Adds {@code amount} to the count of the members, if {@code collection} has one. */
  static void addToMemberCount(
      ObjectTransaction transaction, StoredCollection collection, int amount) {
    StoredIndex memberCount = collection.findCounts(StoredCollection.MEMBER_COUNT_NAME);
    if (memberCount != null && amount != 0) {
      addAmounts(transaction, memberCount, List.of(new KeyCount(CountMap.TOTAL_KEY, amount)));
    }
  }
}
