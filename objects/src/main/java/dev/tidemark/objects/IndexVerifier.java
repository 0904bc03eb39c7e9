package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an index that is stored as complete, but is not {@linkplain
 * StoredCollection#isVerified verified}, holds every member. It reads only the members' headers, so
 * it needs neither their types nor the index's functions. Thread-safe.
 *
 * <p>Every write of a member adds it to each stored index. So an index that holds a member in one
 * snapshot holds it in all later ones, and a scan may use a newer snapshot for each batch.
 */
final class IndexVerifier {
  static final int BATCH_MEMBERS = 4096;

  private static final long END_OF_SCAN = -1;

  /**
   * What the members below {@code nextOid} show, for the snapshots from {@code snapshotTid} on.
   *
   * @param isCompleteById whether each scanned index holds all of those members
   */
  private record Scan(
      long generation, long snapshotTid, long nextOid, Map<Integer, Boolean> isCompleteById) {
    @Nullable Boolean findResult(ObjectSnapshot snapshot, StoredIndex index) {
      return (generation == snapshot.unwrap().getCacheGeneration()
              && snapshotTid <= snapshot.getSnapshotTid())
          ? isCompleteById.get(index.id())
          : null;
    }
  }

  private final ObjectDatabase database;
  private final Class<?> memberType;
  private volatile Scan lastScan = new Scan(0, 0, END_OF_SCAN, Map.of());

  IndexVerifier(ObjectDatabase database, Class<?> memberType) {
    this.database = database;
    this.memberType = memberType;
  }

  /** Returns whether {@code index} holds every member of {@code snapshot}. */
  boolean isComplete(ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    if (!collection.needsVerification(index)) {
      return index.state() == State.COMPLETE;
    }
    Boolean result = lastScan.findResult(snapshot, index);
    return result != null ? result : scanSnapshot(snapshot, collection, index);
  }

  /** Returns, by ID, whether each index that needs a verification holds every current member. */
  Map<Integer, Boolean> scanMembers(StoredCollection collection) {
    Scan scan = startScan(collection);
    while (scan.nextOid() != END_OF_SCAN) {
      Scan previous = scan;
      scan = database.read(snapshot -> scanBatch(snapshot, collection, previous));
    }
    lastScan = scan;
    return scan.isCompleteById();
  }

  /** Synchronized, so that concurrent queries share one scan. */
  private synchronized boolean scanSnapshot(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    Scan scan = lastScan;
    if (scan.findResult(snapshot, index) == null) {
      // A snapshot of its own keeps these reads out of a serializable transaction's checks.
      try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
        scan = startScan(collection);
        while (scan.nextOid() != END_OF_SCAN) {
          scan = scanBatch(separate, collection, scan);
        }
      }
      lastScan = scan;
    }
    return scan.isCompleteById().getOrDefault(index.id(), false);
  }

  private static Scan startScan(StoredCollection collection) {
    Map<Integer, Boolean> isCompleteById = new HashMap<>();
    collection.indexes().stream()
        .filter(collection::needsVerification)
        .forEach(index -> isCompleteById.put(index.id(), true));
    return new Scan(0, 0, 0, isCompleteById);
  }

  private Scan scanBatch(ObjectSnapshot snapshot, StoredCollection collection, Scan scan) {
    long[] oids = collection.listMemberOids(snapshot, scan.nextOid(), BATCH_MEMBERS);
    Map<Integer, Boolean> isCompleteById = new HashMap<>(scan.isCompleteById());
    BatchLoader<?> loader =
        new BatchLoader<>(snapshot, memberType, database.codec.createFilter(memberType));
    for (int position = 0; position < oids.length; ) {
      int end = Math.min(oids.length, position + loader.getBatchSize());
      for (ObjectVersion member : loader.loadPrefix(Arrays.copyOfRange(oids, position, end))) {
        isCompleteById.replaceAll((id, isComplete) -> isComplete && !isOmitted(member, id));
        position++;
      }
    }
    return new Scan(
        snapshot.unwrap().getCacheGeneration(),
        snapshot.getSnapshotTid(),
        oids.length < BATCH_MEMBERS ? END_OF_SCAN : oids[oids.length - 1] + 1,
        isCompleteById);
  }

  private static boolean isOmitted(ObjectVersion member, int indexId) {
    byte[] data = member.data();
    return data != null
        && ObjectCodec.testHeader(
            member.oid(),
            data,
            header ->
                header.membership() != null && header.membership().findChecksum(indexId).isEmpty());
  }
}
