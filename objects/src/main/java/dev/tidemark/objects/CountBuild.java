package dev.tidemark.objects;

import dev.tidemark.objects.index.StoredCollection.MapDescriptor;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.CountMap.KeyCount;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Makes the counts of a complete index, or of the members, exact (M13). Every writer changes the
 * entries and their counts by the same amounts. So what a counter lacks in one snapshot it lacks in
 * every later one, until a build adds it. The descriptor numbers the commits of builds, so that no
 * two add the same amount.
 */
record CountBuild(ObjectDatabase database, long collectionOid, StoredIndex counts) {
  private static final int BATCH_SIZE = 4096;

  /** Returns once the counts are complete or dropped, or if their index is not complete. */
  void finishBuild() {
    boolean isDone = false;
    while (!isDone) {
      try (ObjectSnapshot snapshot = database.beginLatest()) {
        snapshot.unwrap().setCacheAdmission(false);
        isDone = addCorrections(snapshot);
      }
    }
  }

  /** Returns false if another build has interfered. */
  private boolean addCorrections(ObjectSnapshot snapshot) {
    CollectionVersion collection = CollectionVersion.getVersion(snapshot, collectionOid);
    if (!collection.stored.counts().contains(counts) || !collection.hasCompleteSource(counts)) {
      return true;
    }
    Iterator<KeyCount> corrections = collection.computeCountCorrections(snapshot, counts);
    for (long sequence = snapshot.get(getDescriptor()).nextOid(); ; sequence++) {
      List<KeyCount> batch = new ArrayList<>();
      while (batch.size() < BATCH_SIZE && corrections.hasNext()) {
        batch.add(corrections.next());
      }
      boolean isLast = !corrections.hasNext();
      long expectedSequence = sequence;
      boolean isAdded = database.run(tx -> addBatch(tx, expectedSequence, batch, isLast));
      if (!isAdded || isLast) {
        return isAdded;
      }
    }
  }

  private boolean addBatch(
      ObjectTransaction transaction, long expectedSequence, List<KeyCount> batch, boolean isLast) {
    if (!IndexBatches.beginBatch(transaction, collectionOid).stored.counts().contains(counts)
        || transaction.get(getDescriptor()).nextOid() != expectedSequence) {
      return false;
    }
    IndexBatches.storeProgress(transaction, getDescriptor(), expectedSequence + 1);
    CountWriter.addAmounts(transaction, counts, batch);
    if (isLast) {
      new IndexLifecycle(transaction, collectionOid).finishCounts(counts);
    }
    return true;
  }

  private Ref<MapDescriptor> getDescriptor() {
    return counts.descriptor().orElseThrow();
  }
}
