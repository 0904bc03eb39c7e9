package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.objects.Index.Kind;
import dev.tidemark.objects.Membership.Mark;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a member together with its changed entries. Thread-safe.
 *
 * <p>Three conflicts keep the indexes exact. Two writers of one member conflict on the object, so
 * its entries need no reads. Two members that take one unique key conflict on that key. A writer
 * conflicts with a change of the definitions (M7), so none misses an index that was just added.
 */
final class MemberWriter<T> {
  private record Change(StoredIndex index, MemberEntries previous, MemberEntries current) {}

  private final Ref<StoredCollection> definitions;
  private final Declarations<T> declarations;
  private final IndexVerifier verifier;

  MemberWriter(
      Ref<StoredCollection> definitions, Declarations<T> declarations, IndexVerifier verifier) {
    this.definitions = definitions;
    this.declarations = declarations;
    this.verifier = verifier;
  }

  /**
   * Inserts, replaces or deletes a member. If it is refused, it has written nothing.
   *
   * @param previous the stored object, which need not be a member yet, or null for a new one
   * @param value null to delete
   * @param objectWrite writes the object with the given membership
   */
  void writeMember(
      ObjectTransaction transaction,
      long oid,
      @Nullable Decoded previous,
      @Nullable Object value,
      Consumer<Membership> objectWrite) {
    StoredCollection collection = transaction.get(definitions);
    T member = value == null ? null : declarations.castMember(value);
    List<Change> changes = new ArrayList<>(collection.indexes().size());
    List<Mark> marks = new ArrayList<>(collection.indexes().size());
    for (StoredIndex stored : collection.indexes()) {
      if (stored.state() == State.DROPPING) {
        continue;
      }
      Index<T, ?, ?> index =
          declarations.getSampledDeclaration(transaction, collection, stored, true);
      Change change =
          new Change(
              stored,
              declarations.computeStoredEntries(stored, oid, previous),
              member == null
                  ? MemberEntries.createEmpty(index)
                  : MemberEntries.computeEntries(index, oid, member));
      if (index.kind == Kind.UNIQUE) {
        checkUnique(transaction, collection, oid, index, change);
      }
      changes.add(change);
      marks.add(new Mark(stored.id(), change.current().getChecksum()));
    }
    objectWrite.accept(new Membership(definitions.oid(), marks));
    transaction.runOrDoom(
        () -> {
          transaction.checkCurrent(definitions);
          changes.forEach(change -> writeEntries(transaction, change));
          if (member == null) {
            byte[] key = StoredCollection.createMemberEntry(oid).key();
            transaction.openMap(collection.getMembersHandle()).remove(key);
          } else if (previous == null || previous.membership() == null) {
            TreeEntry entry = StoredCollection.createMemberEntry(oid);
            transaction.openMap(collection.getMembersHandle()).put(entry);
          }
          return true;
        });
  }

  /**
   * Like {@link #writeMember}, for a member whose record cannot be read. It scans every index for
   * the member's entries.
   */
  void writeDamagedMember(
      ObjectTransaction transaction,
      long oid,
      @Nullable Object value,
      Consumer<Membership> objectWrite) {
    Map<MapHandle, List<byte[]>> keysByIndex;
    // Only a write of the member changes its entries, so the scan needs no read checks.
    try (ObjectSnapshot separate = transaction.beginSeparateSnapshot()) {
      keysByIndex = separate.readWithoutCacheAdmission(() -> scanEntryKeys(separate, oid));
    }
    writeMember(
        transaction,
        oid,
        null,
        value,
        membership -> {
          objectWrite.accept(membership);
          transaction.runOrDoom(
              () -> {
                keysByIndex.forEach(
                    (handle, keys) -> keys.forEach(transaction.openMap(handle)::remove));
                return true;
              });
        });
  }

  private Map<MapHandle, List<byte[]>> scanEntryKeys(ObjectSnapshot snapshot, long oid) {
    Map<MapHandle, List<byte[]>> keysByIndex = new HashMap<>();
    for (StoredIndex stored : snapshot.get(definitions).indexes()) {
      if (stored.state() != State.DROPPING) {
        Index<T, ?, ?> index = declarations.getDeclaration(stored);
        keysByIndex.put(
            stored.getHandle(),
            EntryStreams.streamCursor(
                    snapshot.openMap(stored.getHandle()).openCursor(KeyInterval.ALL, false))
                .filter(entry -> MemberEntries.readMemberOid(index, entry) == oid)
                .map(TreeEntry::key)
                .toList());
      }
    }
    return keysByIndex;
  }

  private void checkUnique(
      ObjectTransaction transaction,
      StoredCollection collection,
      long oid,
      Index<T, ?, ?> index,
      Change change) {
    change
        .current()
        .visitKeysNotIn(
            change.previous(),
            key -> {
              TreeEntry existing = transaction.openMap(change.index().getHandle()).findEntry(key);
              if (existing != null) {
                if (MemberEntries.readMemberOid(index, existing) == oid) {
                  return; // A damaged member keeps its key.
                }
                throw new UniqueViolationException(
                    declarations.collectionName,
                    index.name,
                    index.keyCodec.decode(key),
                    MemberEntries.readMemberOid(index, existing),
                    oid);
              }
              if (collection.needsVerification(change.index())
                  && !verifier.isCompleteExcept(transaction, collection, change.index(), oid)) {
                throw new IncompleteIndexException(
                    collection.name(), index.name, transaction.getSnapshotTid());
              }
            });
  }

  private static void writeEntries(ObjectTransaction transaction, Change change) {
    MapWriter map = transaction.openMap(change.index().getHandle());
    change.previous().visitKeysNotIn(change.current(), map::remove);
    change.current().visitEntriesNotIn(change.previous(), map::put);
  }
}
