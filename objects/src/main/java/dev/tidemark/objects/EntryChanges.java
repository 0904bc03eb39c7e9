package dev.tidemark.objects;

import dev.tidemark.client.MapWriter;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.CountMap;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one member's entries. All are checked before any is written, so that a refused
 * write has no effect. It belongs to the calling thread.
 *
 * <p>An index that is being built gets the same changes as a complete one. It may lack the previous
 * entries, and its build adds the unchanged ones.
 */
final class EntryChanges {
  private final ObjectTransaction transaction;
  private final CollectionVersion collection;
  private final long oid;
  private final List<Runnable> writes = new ArrayList<>();

  EntryChanges(ObjectTransaction transaction, CollectionVersion collection, long oid) {
    this.transaction = transaction;
    this.collection = collection;
    this.oid = oid;
  }

  /**
   * Adds the difference between two sets of entries.
   *
   * @param isRepair whether the build of {@code index} needs this change to continue
   */
  void addChange(
      StoredIndex index, MemberEntries previous, MemberEntries current, boolean isRepair) {
    if (index.getDefinition().kind() == Kind.UNIQUE) {
      boolean isDuplicate = addUniqueRemoval(index, previous, current);
      current.visitEntriesNotIn(
          previous,
          entry -> checkUnique(index, entry, previous, /* isRepair= */ isRepair || isDuplicate));
    } else {
      addWrite(index, map -> previous.visitKeysNotIn(current, map::remove));
    }
    addWrite(index, map -> current.visitEntriesNotIn(previous, map::put));
    StoredIndex counts = findCounts(index);
    if (counts != null) {
      CountMap.Changes changes = addCountChanges(index, counts);
      previous.visitKeysNotIn(current, key -> changes.addEntry(key, -1));
      current.visitKeysNotIn(previous, key -> changes.addEntry(key, 1));
    }
  }

  /** Adds the removal of the stored entries {@code keys}. */
  void addRemovals(StoredIndex index, List<byte[]> keys) {
    addWrite(index, map -> keys.forEach(map::remove));
    StoredIndex counts = findCounts(index);
    if (counts != null) {
      CountMap.Changes changes = addCountChanges(index, counts);
      keys.forEach(key -> changes.addEntry(key, -1));
    }
  }

  void writeEntries() {
    writes.forEach(Runnable::run);
  }

  /** Returns whether a build has given the member's previous key to another member. */
  private boolean addUniqueRemoval(
      StoredIndex index, MemberEntries previous, MemberEntries current) {
    List<byte[]> keys = new ArrayList<>(1);
    previous.visitKeysNotIn(current, keys::add);
    if (keys.isEmpty() || !index.isBeingBuilt() || findOwnerOid(index, keys.getFirst()) == oid) {
      addWrite(index, map -> keys.forEach(map::remove));
      return false;
    }
    // The other member may release the key, and the build then give it to this one.
    addWrite(index, map -> map.checkCurrent(KeyInterval.ofKey(keys.getFirst())));
    return true;
  }

  private void checkUnique(
      StoredIndex index, TreeEntry entry, MemberEntries previous, boolean isRepair) {
    boolean isNewKey = !previous.containsEntryKey(entry.key());
    if (!isNewKey && !index.isBeingBuilt()) {
      return;
    }
    long ownerOid = findOwnerOid(index, entry.key());
    if (ownerOid == oid && isNewKey && index.state() == State.REBUILDING && !isRepair) {
      ownerOid = findUnreachedOwnerOid(index, entry.key());
    }
    if (ownerOid != oid) {
      String key = index.getDefinition().key().getKeyLayout().formatValue(entry.key());
      throw new UniqueViolationException(
          collection.stored.name(), index.name(), key, ownerOid, oid);
    }
  }

  /**
   * Like {@link #findOwnerOid}, for the members that the rebuild of {@code index} has not reached.
   * One that takes the key meanwhile writes it in {@code index}, and so conflicts.
   */
  private long findUnreachedOwnerOid(StoredIndex index, byte[] key) {
    List<StoredIndex> replacedIndexes = collection.stored.listReplacedIndexes(index.name());
    if (replacedIndexes.isEmpty()) {
      throw createRebuildException(index, "an earlier release or tokenizer wrote its entries");
    }
    for (StoredIndex replaced : replacedIndexes) {
      long ownerOid;
      try {
        ownerOid = findOwnerOid(replaced, key);
      } catch (RefusedException refusal) {
        throw refusal.getCode() == ErrorCode.DAMAGED_RECORD
            ? createRebuildException(index, "its previous entries are damaged near that key")
            : refusal;
      }
      if (ownerOid != oid && hasKey(index, ownerOid, key)) {
        return ownerOid;
      }
    }
    return oid;
  }

  private boolean hasKey(StoredIndex index, long memberOid, byte[] key) {
    byte[] data = transaction.unwrap().loadVersion(memberOid).data();
    return data != null
        && MemberEntries.computeEntries(
                index, memberOid, collection.createEvaluator(memberOid, data))
            .containsEntryKey(key);
  }

  private IncompleteIndexException createRebuildException(StoredIndex index, String reason) {
    return new IncompleteIndexException(
        "The unique index %s of the collection %s is being rebuilt, and cannot tell whether a new key is free, because %s. Call rebuildIndexes, which also resumes an interrupted rebuild"
            .formatted(index.name(), collection.stored.name(), reason));
  }

  /** Returns the member that has {@code key}, or this member if it is free. */
  private long findOwnerOid(StoredIndex index, byte[] key) {
    TreeEntry existing = transaction.openMap(index.getHandle()).findEntry(key);
    return existing == null ? oid : MemberEntries.readMemberOid(index.getDefinition(), existing);
  }

  /** Only in a complete index does each change add or remove an entry. */
  private @Nullable StoredIndex findCounts(StoredIndex index) {
    return index.state() == State.COMPLETE ? collection.stored.findCounts(index.name()) : null;
  }

  private CountMap.Changes addCountChanges(StoredIndex index, StoredIndex counts) {
    CountMap.Changes changes = new CountMap.Changes(index.getDefinition().findCountedKeyTypes());
    writes.add(() -> CountWriter.addAmounts(transaction, counts, changes.listAmounts()));
    return changes;
  }

  private void addWrite(StoredIndex index, Consumer<MapWriter> write) {
    writes.add(() -> transaction.writeProtectedMap(index.getHandle(), write));
  }
}
