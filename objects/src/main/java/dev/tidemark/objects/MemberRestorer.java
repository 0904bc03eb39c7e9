package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.References;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.client.internal.ProtectedRestorer;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.ObjectKind;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Undoes the writes of members. It computes their entries from the restored bytes and the current
 * definitions, as any write does, so it also maintains an index that was added after the undone
 * commits (journal/undo.md). It needs none of the application's classes.
 */
final class MemberRestorer implements ProtectedRestorer {
  private final ObjectTransaction transaction;

  /** Members may have exchanged unique keys, so all keys are released before any is taken. */
  private final List<Runnable> uniqueKeyWrites = new ArrayList<>();

  private final LongSortedSet duplicateOids = new LongRBTreeSet();
  private String firstViolation = "";

  MemberRestorer(ObjectTransaction transaction) {
    this.transaction = transaction;
  }

  @Override
  public ObjectVersion adaptTarget(ObjectVersion last, ObjectVersion target) {
    return ObjectHeader.inheritFormerTypes(last, target);
  }

  @Override
  public void restoreObject(ObjectVersion current, ObjectVersion target) {
    long oid = current.oid();
    CollectionVersion previousCollection = findCollection(current);
    CollectionVersion collection = findCollection(target);
    if (previousCollection != null
        && collection == null
        && ObjectHeader.findMembership(target) != null) {
      throw new UndoRefusedException("the commits rebuilt a collection of release 0.2 or 0.3", oid);
    }
    if (previousCollection != null
        && collection != null
        && previousCollection.oid == collection.oid) {
      changeEntries(collection, oid, current.data(), target.data());
    } else {
      if (previousCollection != null) {
        changeEntries(previousCollection, oid, current.data(), null);
        new MemberMap(previousCollection.stored).removeMember(transaction, oid);
        CountWriter.addToMemberCount(transaction, previousCollection.stored, -1);
      }
      if (collection != null) {
        changeEntries(collection, oid, null, target.data());
        new MemberMap(collection.stored).addMember(transaction, oid);
        CountWriter.addToMemberCount(transaction, collection.stored, 1);
      }
    }
    Transaction raw = transaction.unwrap();
    byte[] data = target.data();
    References references =
        target.referencesComplete() ? References.of(target.referencedOids()) : References.UNKNOWN;
    InternalTransaction.fromTransaction(raw)
        .runProtectedWrites(
            collection != null ? ObjectKind.PROTECTED : target.kind(),
            () -> {
              if (data == null) {
                raw.delete(oid);
              } else {
                raw.store(oid, data, references);
              }
            });
  }

  @Override
  public void completeWrites() {
    uniqueKeyWrites.forEach(Runnable::run);
    if (!duplicateOids.isEmpty()) {
      throw new UndoRefusedException(
          "other members have taken the unique keys of restored ones. " + firstViolation,
          duplicateOids.toLongArray());
    }
  }

  private @Nullable CollectionVersion findCollection(ObjectVersion version) {
    if (version.kind() == ObjectKind.MAP_DESCRIPTOR || ObjectHeader.isCollection(version)) {
      throw new UndoRefusedException(
          "the commits created or deleted a collection, or built or dropped one of its indexes",
          version.oid());
    }
    return MemberWriter.findCollection(transaction, version);
  }

  private void changeEntries(
      CollectionVersion collection,
      long oid,
      byte @Nullable [] currentData,
      byte @Nullable [] targetData) {
    collection.checkWritable();
    transaction.unwrap().checkCurrent(collection.oid);
    KeyEvaluator before = currentData == null ? null : collection.createEvaluator(oid, currentData);
    KeyEvaluator after = targetData == null ? null : collection.createEvaluator(oid, targetData);
    for (StoredIndex index : collection.indexes) {
      if (before != null && after != null && collection.hasEqualFields(index, before, after)) {
        continue;
      }
      MemberEntries current = computeCurrentEntries(index, oid, before);
      MemberEntries target = computeTargetEntries(index, oid, after);
      if (index.getDefinition().kind() == IndexDefinition.Kind.UNIQUE) {
        MemberEntries none = MemberEntries.computeEntries(index, oid, null);
        writeChange(collection, oid, index, current, none);
        uniqueKeyWrites.add(() -> takeUniqueKey(collection, oid, index, none, target));
      } else {
        writeChange(collection, oid, index, current, target);
      }
    }
  }

  /** A member for which a new index fails has no entries in it. */
  private static MemberEntries computeCurrentEntries(
      StoredIndex index, long oid, @Nullable KeyEvaluator member) {
    try {
      return MemberEntries.computeEntries(index, oid, member);
    } catch (IllegalArgumentException | SchemaException _) {
      return MemberEntries.computeEntries(index, oid, null);
    }
  }

  private static MemberEntries computeTargetEntries(
      StoredIndex index, long oid, @Nullable KeyEvaluator member) {
    try {
      return MemberEntries.computeEntries(index, oid, member);
    } catch (IllegalArgumentException | SchemaException e) {
      throw new UndoRefusedException(
          "an index does not accept a restored member. " + e.getMessage(), oid);
    }
  }

  private void takeUniqueKey(
      CollectionVersion collection,
      long oid,
      StoredIndex index,
      MemberEntries none,
      MemberEntries target) {
    try {
      writeChange(collection, oid, index, none, target);
    } catch (UniqueViolationException violation) {
      firstViolation =
          duplicateOids.isEmpty() ? String.valueOf(violation.getMessage()) : firstViolation;
      duplicateOids.add(oid);
    }
  }

  private void writeChange(
      CollectionVersion collection,
      long oid,
      StoredIndex index,
      MemberEntries current,
      MemberEntries target) {
    EntryChanges changes = new EntryChanges(transaction, collection, oid);
    changes.addChange(index, current, target, /* isRepair= */ false);
    changes.writeEntries();
  }
}
