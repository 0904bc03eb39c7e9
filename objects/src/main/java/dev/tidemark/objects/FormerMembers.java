package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * The objects in a collection's map of members that a byte-level write deleted, or replaced with
 * data that has no membership. Servers of version 0.2 saved such writes, and the indexes kept the
 * entries. Thread-safe after the last call of {@link #addIfFormerMember}.
 */
final class FormerMembers {
  static final FormerMembers NONE = new FormerMembers();
  static final int BATCH_ENTRIES = 4096;

  private final LongSet deletedOids = new LongOpenHashSet(0);
  private final LongSet replacedOids = new LongOpenHashSet(0);

  /** Ignores a {@code member} that never existed: a copy of the collection may still create it. */
  void addIfFormerMember(ObjectVersion member) {
    if (member.startTid() != 0 && !hasMembership(member)) {
      (member.exists() ? replacedOids : deletedOids).add(member.oid());
    }
  }

  boolean isEmpty() {
    return deletedOids.isEmpty() && replacedOids.isEmpty();
  }

  /** Returns whether {@code entry} of {@code index} belongs to a former member. */
  boolean containsEntry(ObjectSnapshot snapshot, Index<?, ?, ?> index, TreeEntry entry) {
    if (isEmpty()) {
      return false;
    }
    long oid = MemberEntries.readMemberOid(index, entry);
    // A deletion is permanent, but add can make a replaced object a member again.
    return deletedOids.contains(oid)
        || (replacedOids.contains(oid) && !hasMembership(snapshot.unwrap().loadVersion(oid)));
  }

  /**
   * Removes the entries from every index, in short transactions. The map of members loses the
   * deleted objects last, so another scan finds them after a failure. It keeps the replaced ones,
   * so that {@link IndexedCollection#checkIndexes} names them.
   */
  void removeEntries(
      ObjectDatabase database, Ref<StoredCollection> definitions, Declarations<?> declarations) {
    for (StoredIndex listed : database.read(snapshot -> snapshot.get(definitions)).indexes()) {
      runBatches(
          database,
          (transaction, interval) -> {
            StoredIndex stored = transaction.get(definitions).findIndex(listed.name());
            if (stored == null || stored.id() != listed.id() || stored.state() == State.DROPPING) {
              return Optional.empty();
            }
            transaction.checkCurrent(definitions);
            Index<?, ?, ?> index = declarations.getDeclaration(stored);
            return removeBatch(
                transaction,
                stored.getHandle(),
                interval,
                entry -> containsEntry(transaction, index, entry));
          });
    }
    runBatches(
        database,
        (transaction, interval) ->
            removeBatch(
                transaction,
                transaction.get(definitions).getMembersHandle(),
                interval,
                entry -> deletedOids.contains(entry.referencedOids()[0])));
  }

  @Override
  public String toString() {
    return "%s deleted and %s replaced members".formatted(deletedOids.size(), replacedOids.size());
  }

  private static boolean hasMembership(ObjectVersion version) {
    byte[] data = version.data();
    return data != null && ObjectHeader.isMember(data);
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
