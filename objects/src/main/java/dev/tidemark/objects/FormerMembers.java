package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.TypedObjects;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The objects in a collection's map of members that a byte-level write deleted, or replaced with
 * data that has no membership in it. Servers of version 0.2 saved such writes, and the indexes kept
 * the entries. Thread-safe after the last addition.
 */
final class FormerMembers {
  static final FormerMembers NONE = new FormerMembers(TypedObjects.NO_COLLECTION);
  static final int BATCH_ENTRIES = 4096;

  private final LongSet deletedOids = new LongOpenHashSet(0);
  private final LongSet replacedOids = new LongOpenHashSet(0);

  /** An import of version 0.2 omitted these as deleted, or a running copy may still create them. */
  private final LongSet uncreatedOids = new LongOpenHashSet(0);

  /**
   * The subset of {@link #deletedOids} whose keys may be in a damaged node of the map of members.
   */
  private final LongSet unlistedOids = new LongOpenHashSet(0);

  private final long collectionOid;

  FormerMembers(long collectionOid) {
    this.collectionOid = collectionOid;
  }

  /** Returns false for an object that never existed. */
  private static boolean isFormerMember(ObjectVersion member, long collectionOid) {
    return member.startTid() != 0 && !hasMembership(member, collectionOid);
  }

  void addIfFormerMember(ObjectVersion member) {
    if (isFormerMember(member, collectionOid)) {
      (member.exists() ? replacedOids : deletedOids).add(member.oid());
    } else if (!member.exists()) {
      uncreatedOids.add(member.oid());
    }
  }

  /**
   * Adds a former member that an index references. Call it after the scan of the map of members.
   */
  void addIfUnlistedFormerMember(ObjectVersion member) {
    if (!isFormerMember(member, collectionOid)) {
      return;
    }
    if (member.exists()) {
      replacedOids.add(member.oid());
    } else if (deletedOids.add(member.oid())) {
      unlistedOids.add(member.oid());
    }
  }

  boolean isEmpty() {
    return deletedOids.isEmpty() && replacedOids.isEmpty() && !hasUncreatedMembers();
  }

  boolean hasUncreatedMembers() {
    return !uncreatedOids.isEmpty();
  }

  /** Returns whether {@code entry} of {@code index} belongs to a former member. */
  boolean containsEntry(ObjectSnapshot snapshot, Index<?, ?, ?> index, TreeEntry entry) {
    if (isEmpty()) {
      return false;
    }
    long oid = MemberEntries.readMemberOid(index, entry);
    // A deletion is permanent, but add can make a replaced object a member again.
    return deletedOids.contains(oid)
        || ((replacedOids.contains(oid) || uncreatedOids.contains(oid))
            && !hasMembership(snapshot.unwrap().loadVersion(oid), collectionOid));
  }

  /**
   * Removes the entries from every index, in short transactions. The map of members loses the
   * deleted objects last, so another scan finds them after a failure. It keeps the replaced ones,
   * so that {@link IndexedCollection#checkIndexes} names them.
   */
  void removeEntries(
      ObjectDatabase database, Ref<StoredCollection> definitions, Declarations<?> declarations) {
    for (StoredIndex listed : database.read(snapshot -> snapshot.get(definitions)).indexes()) {
      removeStaleEntries(
          database,
          definitions,
          listed,
          (transaction, entry) ->
              containsEntry(transaction, declarations.getDeclaration(listed), entry));
    }
    long[] absentOids =
        LongStream.concat(deletedOids.longStream(), uncreatedOids.longStream())
            .filter(oid -> !unlistedOids.contains(oid))
            .sorted()
            .toArray();
    for (int start = 0; start < absentOids.length; start += BATCH_ENTRIES) {
      long[] oids =
          Arrays.copyOfRange(absentOids, start, Math.min(absentOids.length, start + BATCH_ENTRIES));
      database.execute(
          transaction -> removeMemberKeys(transaction, transaction.get(definitions), oids));
    }
  }

  /** Removes {@code oids} by key, because another leaf of the map of members may be damaged. */
  private void removeMemberKeys(
      ObjectTransaction transaction, StoredCollection collection, long[] oids) {
    MapWriter members = transaction.openMap(collection.getMembersHandle());
    for (long oid : oids) {
      if (deletedOids.contains(oid) || !transaction.unwrap().loadVersion(oid).exists()) {
        members.remove(TypedObjects.encodeMemberKey(oid));
      }
    }
  }

  /** Removes the stale entries of {@code index} in short transactions, unless it is dropped. */
  private static void removeStaleEntries(
      ObjectDatabase database,
      Ref<StoredCollection> definitions,
      StoredIndex index,
      BiPredicate<ObjectTransaction, TreeEntry> isStale) {
    runBatches(
        database,
        (transaction, interval) -> {
          if (!transaction.get(definitions).maintainsIndex(index)) {
            return Optional.empty();
          }
          transaction.checkCurrent(definitions);
          return removeBatch(
              transaction, index.getHandle(), interval, entry -> isStale.test(transaction, entry));
        });
  }

  @Override
  public String toString() {
    return "%s deleted and %s replaced members"
        .formatted(deletedOids.size() + uncreatedOids.size(), replacedOids.size());
  }

  private static boolean hasMembership(ObjectVersion version, long collectionOid) {
    byte[] data = version.data();
    return data != null
        && ObjectHeader.isMember(data)
        && ObjectCodec.testHeader(
            version.oid(),
            data,
            header ->
                header.membership() != null
                    && header.membership().collectionOid() == collectionOid);
  }

  /** Runs {@code batch} on all keys, and then on the interval that it returns. */
  private static void runBatches(
      ObjectDatabase database,
      BiFunction<ObjectTransaction, KeyInterval, Optional<KeyInterval>> batch) {
    Optional<KeyInterval> remainder = Optional.of(KeyInterval.ALL);
    while (remainder.isPresent()) {
      KeyInterval interval = remainder.get();
      remainder = database.run(transaction -> batch.apply(transaction, interval));
    }
  }

  /**
   * Removes the stale entries at the start of {@code interval}, and returns its unread part. A
   * concurrent write of a removed key conflicts, so no newer entry is lost.
   */
  private static Optional<KeyInterval> removeBatch(
      ObjectTransaction transaction,
      MapHandle handle,
      KeyInterval interval,
      Predicate<TreeEntry> isStale) {
    transaction.unwrap().setCacheAdmission(false);
    MapWriter map = transaction.openMap(handle);
    EntryCursor cursor = map.openCursor(interval, false, new FetchHint(BATCH_ENTRIES, 0));
    List<TreeEntry> entries = EntryStreams.streamCursor(cursor).limit(BATCH_ENTRIES).toList();
    entries.stream().filter(isStale).forEach(entry -> map.remove(entry.key()));
    return entries.size() < BATCH_ENTRIES
        ? Optional.empty()
        : Optional.of(interval.getRemainder(entries.getLast().key(), false));
  }
}
