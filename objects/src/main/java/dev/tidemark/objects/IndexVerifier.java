package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.KeyInterval;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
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
  private static final Scan NO_SCAN =
      new Scan(0, 0, END_OF_SCAN, NO_OID, Map.of(), Map.of(), FormerMembers.NONE);

  /**
   * What the members below {@code nextOid} show, for the snapshots from {@code snapshotTid} on.
   *
   * @param firstUnlistedOid the first OID at which the map of members is damaged, or {@code NO_OID}
   * @param isCompleteById whether each scanned index holds all of those members that are readable
   * @param damagedOidsById the damaged members that each index is not known to hold
   * @param formerMembers shared by all batches of the scan
   */
  private record Scan(
      long generation,
      long snapshotTid,
      long nextOid,
      long firstUnlistedOid,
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

  /**
   * Servers of version 0.2 saved no write after this TID, so no later scan finds more former
   * members.
   */
  private final long openingTid;

  private volatile Scan lastScan = NO_SCAN;

  /** The last scan of a snapshot before {@link #openingTid}. It is valid only for that snapshot. */
  private volatile Scan lastHistoricalScan = NO_SCAN;

  IndexVerifier(
      ObjectDatabase database, long collectionOid, Declarations<?> declarations, long openingTid) {
    this.openingTid = openingTid;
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

  private Scan getCachedScan(ObjectSnapshot snapshot) {
    if (snapshot.getSnapshotTid() >= openingTid) {
      return lastScan;
    }
    Scan scan = lastHistoricalScan;
    return scan.snapshotTid() == snapshot.getSnapshotTid() ? scan : NO_SCAN;
  }

  private Scan getOrRunScan(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    Scan scan = getCachedScan(snapshot);
    return scan.findResult(snapshot, index) == null
        ? scanSnapshot(snapshot, collection, index)
        : scan;
  }

  /** Synchronized, so that concurrent queries share one scan. */
  private synchronized Scan scanSnapshot(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex index) {
    Scan scan = getCachedScan(snapshot);
    if (scan.findResult(snapshot, index) == null) {
      // A snapshot of its own keeps these reads out of a serializable transaction's checks.
      try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
        scan = startScan(collection);
        while (scan.nextOid() != END_OF_SCAN) {
          scan = scanBatch(separate, collection, scan);
        }
      }
      if (snapshot.getSnapshotTid() >= openingTid) {
        lastScan = scan;
      } else {
        lastHistoricalScan = scan;
      }
    }
    return scan;
  }

  private Scan startScan(StoredCollection collection) {
    Map<Integer, Boolean> isCompleteById = new HashMap<>();
    collection.indexes().stream()
        .filter(collection::needsVerification)
        .forEach(index -> isCompleteById.put(index.id(), true));
    return new Scan(0, 0, 0, NO_OID, isCompleteById, Map.of(), new FormerMembers(collectionOid));
  }

  private Scan scanBatch(ObjectSnapshot snapshot, StoredCollection collection, Scan scan) {
    MemberBatch batch = MemberBatch.listBatch(snapshot, collection, scan.nextOid(), BATCH_MEMBERS);
    Map<Integer, Boolean> isCompleteById = new HashMap<>(scan.isCompleteById());
    List<Long> damagedOids =
        batch.visitMembers(
            snapshot,
            collectionOid,
            declarations.memberType,
            member -> {
              isCompleteById.replaceAll((id, isComplete) -> isComplete && !isOmitted(member, id));
              scan.formerMembers().addIfFormerMember(member);
            });
    boolean isLastBatch = batch.isLast();
    long firstUnlistedOid =
        (scan.firstUnlistedOid() == NO_OID && !batch.hasOnlyMembers())
            ? scan.nextOid()
            : scan.firstUnlistedOid();
    if (isLastBatch && firstUnlistedOid != NO_OID) {
      long[] oids =
          snapshot.readWithoutCacheAdmission(
              () -> listIndexedOids(snapshot, collection, firstUnlistedOid));
      var _ =
          new MemberBatch(oids, true, true)
              .visitMembers(
                  snapshot,
                  collectionOid,
                  declarations.memberType,
                  scan.formerMembers()::addIfUnlistedFormerMember);
    }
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
        isLastBatch ? END_OF_SCAN : batch.getNextOid(),
        firstUnlistedOid,
        isCompleteById,
        damagedOidsById,
        scan.formerMembers());
  }

  /** Returns those of {@code oids} that have an entry in {@code stored}. */
  private Set<Long> findIndexedOids(ObjectSnapshot snapshot, StoredIndex stored, Set<Long> oids) {
    return streamIndexedOids(snapshot, stored)
        .boxed()
        .filter(oids::contains)
        .distinct()
        .limit(oids.size())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the sorted OIDs from {@code firstOid} on that have an entry in a declared, unverified
   * index. It reads each index up to its first damaged node.
   */
  private long[] listIndexedOids(
      ObjectSnapshot snapshot, StoredCollection collection, long firstOid) {
    LongSet oids = new LongOpenHashSet();
    for (StoredIndex index : collection.indexes()) {
      if (collection.needsVerification(index) && declarations.declaresName(index.name())) {
        try {
          streamIndexedOids(snapshot, index).filter(oid -> oid >= firstOid).forEach(oids::add);
        } catch (RefusedException refusal) {
          if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
            throw refusal;
          }
        }
      }
    }
    return oids.longStream().sorted().toArray();
  }

  private LongStream streamIndexedOids(ObjectSnapshot snapshot, StoredIndex stored) {
    Index<?, ?, ?> index = declarations.getDeclaration(stored);
    return EntryStreams.streamCursor(
            snapshot.openMap(stored.getHandle()).openCursor(KeyInterval.ALL, false))
        .mapToLong(entry -> MemberEntries.readMemberOid(index, entry));
  }

  private boolean isOmittedInSnapshot(ObjectSnapshot snapshot, long oid, int indexId) {
    try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
      return isOmitted(separate.unwrap().loadVersions(oid).getFirst(), indexId);
    }
  }

  private boolean isOmitted(ObjectVersion member, int indexId) {
    byte[] data = member.data();
    return data != null
        && ObjectCodec.testHeader(
            member.oid(),
            data,
            header ->
                header.membership() != null
                    && header.membership().collectionOid() == collectionOid
                    && header.membership().findChecksum(indexId).isEmpty());
  }
}
