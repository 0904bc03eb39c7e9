package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.TypedObjects;
import dev.tidemark.tree.KeyInterval;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an index that is stored as complete, but is not {@linkplain
 * StoredCollection#isVerified verified}, holds every member. It reads only the members' headers, so
 * it needs neither their types nor the index's functions. An entry in the index substitutes for the
 * header of a damaged member. Thread-safe.
 *
 * <p>Every write of a member adds it to each stored index. So an index that holds a member in one
 * snapshot holds it in all later ones, and a scan may use a newer snapshot for each batch.
 */
final class IndexVerifier {
  static final int BATCH_MEMBERS = 4096;

  private static final long END_OF_SCAN = -1;
  private static final long NO_OID = -1;

  /**
   * What the members below {@code nextOid} show, for the snapshots from {@code snapshotTid} on.
   *
   * @param isCompleteById whether each scanned index holds all of those members that are readable
   * @param damagedOidsById the damaged members that each index is not known to hold
   * @param formerMembers shared by all batches of the scan
   */
  private record Scan(
      long generation,
      long snapshotTid,
      long nextOid,
      Map<Integer, Boolean> isCompleteById,
      Map<Integer, Set<Long>> damagedOidsById,
      FormerMembers formerMembers) {
    Set<Long> getDamagedOids(int indexId) {
      return damagedOidsById.getOrDefault(indexId, Set.of());
    }

    @Nullable Boolean findResult(ObjectSnapshot snapshot, StoredIndex index) {
      return (generation == snapshot.unwrap().getCacheGeneration()
              && snapshotTid <= snapshot.getSnapshotTid())
          ? isCompleteById.get(index.id())
          : null;
    }
  }

  /**
   * The result of a scan of all current members.
   *
   * @param isCompleteById whether each index that needs a verification holds every member. It has
   *     no result for an index that may lack only damaged members
   */
  record ScanResult(Map<Integer, Boolean> isCompleteById, FormerMembers formerMembers) {}

  private final ObjectDatabase database;
  private final long collectionOid;
  private final Declarations<?> declarations;
  private volatile Scan lastScan =
      new Scan(0, 0, END_OF_SCAN, Map.of(), Map.of(), FormerMembers.NONE);

  IndexVerifier(ObjectDatabase database, long collectionOid, Declarations<?> declarations) {
    this.database = database;
    this.collectionOid = collectionOid;
    this.declarations = declarations;
  }

  /**
   * Returns whether {@code index} holds every member of {@code snapshot}.
   *
   * @throws RefusedException if a damaged member has no entry in an unverified {@code index}: it
   *     may have no key, or have been omitted
   */
  boolean isComplete(ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    return isCompleteExcept(snapshot, collection, index, NO_OID);
  }

  /** Like {@link #isComplete}, but ignores damage of the member {@code replacedOid}. */
  boolean isCompleteExcept(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index, long replacedOid) {
    if (!collection.needsVerification(index)) {
      return index.state() == State.COMPLETE;
    }
    Scan scan = getOrRunScan(snapshot, collection, index);
    return scan.isCompleteById().getOrDefault(index.id(), false)
        && scan.getDamagedOids(index.id()).stream()
            .noneMatch(oid -> oid != replacedOid && isOmittedInSnapshot(snapshot, oid, index.id()));
  }

  /** Returns the objects whose entries a query of {@code index} must skip. */
  FormerMembers findFormerMembers(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    return collection.needsVerification(index)
        ? getOrRunScan(snapshot, collection, index).formerMembers()
        : FormerMembers.NONE;
  }

  ScanResult scanMembers(StoredCollection collection) {
    Scan scan = startScan(collection);
    while (scan.nextOid() != END_OF_SCAN) {
      Scan previous = scan;
      scan = database.read(snapshot -> scanBatch(snapshot, collection, previous));
    }
    lastScan = scan;
    Map<Integer, Boolean> isCompleteById = new HashMap<>(scan.isCompleteById());
    scan.damagedOidsById().keySet().forEach(id -> isCompleteById.remove(id, true));
    return new ScanResult(isCompleteById, scan.formerMembers());
  }

  private Scan getOrRunScan(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    Scan scan = lastScan;
    return scan.findResult(snapshot, index) == null
        ? scanSnapshot(snapshot, collection, index)
        : scan;
  }

  /** Synchronized, so that concurrent queries share one scan. */
  private synchronized Scan scanSnapshot(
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
    return scan;
  }

  private static Scan startScan(StoredCollection collection) {
    Map<Integer, Boolean> isCompleteById = new HashMap<>();
    collection.indexes().stream()
        .filter(collection::needsVerification)
        .forEach(index -> isCompleteById.put(index.id(), true));
    return new Scan(0, 0, 0, isCompleteById, Map.of(), new FormerMembers());
  }

  private Scan scanBatch(ObjectSnapshot snapshot, StoredCollection collection, Scan scan) {
    MemberBatch batch = MemberBatch.listBatch(snapshot, collection, scan.nextOid(), BATCH_MEMBERS);
    long[] oids = batch.oids();
    Map<Integer, Boolean> isCompleteById = new HashMap<>(scan.isCompleteById());
    Class<?> memberType = declarations.memberType;
    BatchLoader<?> loader =
        new BatchLoader<>(snapshot, memberType, database.codec.createFilter(memberType));
    List<Long> damagedOids = new ArrayList<>();
    int refusedEnd = 0; // The members of a refused request are loaded one at a time.
    for (int position = 0; position < oids.length; ) {
      int end =
          Math.min(oids.length, position + (position < refusedEnd ? 1 : loader.getBatchSize()));
      try {
        for (ObjectVersion member : loader.loadPrefix(Arrays.copyOfRange(oids, position, end))) {
          if (batch.hasOnlyMembers() || hasMembership(member)) {
            isCompleteById.replaceAll((id, isComplete) -> isComplete && !isOmitted(member, id));
            scan.formerMembers().addIfFormerMember(member);
          }
          position++;
        }
      } catch (RefusedException refusal) {
        if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
          throw refusal;
        }
        if (end - position == 1) {
          damagedOids.add(oids[position++]);
        } else {
          refusedEnd = end;
        }
      }
    }
    if (!batch.hasOnlyMembers()) {
      damagedOids.clear(); // They may include the damaged node, which no commit can replace.
    }
    boolean isLastBatch = batch.isLast();
    Map<Integer, Set<Long>> damagedOidsById = new HashMap<>();
    for (StoredIndex index : collection.indexes()) {
      if (isCompleteById.getOrDefault(index.id(), false)) {
        Set<Long> unverifiedOids = new HashSet<>(scan.getDamagedOids(index.id()));
        unverifiedOids.addAll(damagedOids);
        if (isLastBatch && !unverifiedOids.isEmpty() && declarations.declaresName(index.name())) {
          unverifiedOids.removeAll(
              snapshot.readWithoutCacheAdmission(
                  () -> findIndexedOids(snapshot, index, unverifiedOids)));
        }
        if (!unverifiedOids.isEmpty()) {
          damagedOidsById.put(index.id(), unverifiedOids);
        }
      }
    }
    return new Scan(
        snapshot.unwrap().getCacheGeneration(),
        snapshot.getSnapshotTid(),
        isLastBatch ? END_OF_SCAN : oids[oids.length - 1] + 1,
        isCompleteById,
        damagedOidsById,
        scan.formerMembers());
  }

  /** Returns those of {@code oids} that have an entry in {@code stored}. */
  private Set<Long> findIndexedOids(ObjectSnapshot snapshot, StoredIndex stored, Set<Long> oids) {
    Index<?, ?, ?> index = declarations.getDeclaration(stored);
    return EntryStreams.streamCursor(
            snapshot.openMap(stored.getHandle()).openCursor(KeyInterval.ALL, false))
        .map(entry -> MemberEntries.readMemberOid(index, entry))
        .filter(oids::contains)
        .distinct()
        .limit(oids.size())
        .collect(Collectors.toSet());
  }

  private boolean hasMembership(ObjectVersion version) {
    byte[] data = version.data();
    return data != null && TypedObjects.findCollectionOid(ByteBuffer.wrap(data)) == collectionOid;
  }

  private static boolean isOmittedInSnapshot(ObjectSnapshot snapshot, long oid, int indexId) {
    try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
      return isOmitted(separate.unwrap().loadVersions(oid).getFirst(), indexId);
    }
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
