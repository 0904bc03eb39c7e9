package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.schema.ReachableTypes;
import dev.tidemark.objects.schema.RecordShape;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One write of a member, together with its changed entries. It needs only the stored definitions.
 *
 * <p>Three conflicts keep the indexes exact. Two writers of one member conflict on the object, so
 * its entries need no reads. Two members that take one unique key conflict on that key. A writer
 * conflicts with a change of the definitions (M7), so none misses an index that was just added.
 */
final class MemberWriter implements ObjectWriter {
  private final CollectionVersion collection;
  private final long oid;

  /** Null if the object is no member yet, or is damaged. */
  private final @Nullable ObjectVersion previous;

  private final boolean isDamaged;

  private MemberWriter(
      CollectionVersion collection, long oid, @Nullable ObjectVersion previous, boolean isDamaged) {
    collection.checkWritable();
    this.collection = collection;
    this.oid = oid;
    this.previous = previous;
    this.isDamaged = isDamaged;
  }

  /** Returns the writer that makes the object {@code oid} a member. */
  static ObjectWriter createForNewMember(CollectionVersion collection, long oid) {
    return new MemberWriter(collection, oid, null, false);
  }

  /** Returns the writer that replaces or deletes {@code previous}, which may be any object. */
  static ObjectWriter createForObject(ObjectSnapshot snapshot, ObjectVersion previous) {
    CollectionVersion collection = findCollection(snapshot, previous);
    if (collection != null) {
      return new MemberWriter(collection, previous.oid(), previous, false);
    }
    // A member of a deleted collection becomes a plain object.
    return previous.kind().isProtected() && ObjectHeader.findMembership(previous) != null
        ? ObjectWriter.UNPROTECTING
        : ObjectWriter.PLAIN;
  }

  /** Returns the writer of the damaged object {@code oid}, or null if no collection lists it. */
  static @Nullable ObjectWriter findForDamagedObject(ObjectSnapshot snapshot, long oid) {
    CollectionVersion collection = CollectionSearch.findCollection(snapshot, oid);
    return collection == null ? null : new MemberWriter(collection, oid, null, true);
  }

  /** Returns the collection that {@code object} is a member of, or null. */
  static @Nullable CollectionVersion findCollection(ObjectSnapshot snapshot, ObjectVersion object) {
    Membership membership = ObjectHeader.findMembership(object);
    CollectionVersion collection =
        membership == null
            ? null
            : CollectionVersion.findVersion(snapshot, membership.collectionOid());
    return collection != null && collection.hasMember(object) ? collection : null;
  }

  @Override
  public Membership getMembership() {
    return new Membership(collection.oid);
  }

  @Override
  public void runWrite(
      ObjectTransaction transaction,
      @Nullable Object value,
      byte @Nullable [] data,
      Runnable objectWrite) {
    if (value != null) {
      checkMemberType(transaction.database, value);
    }
    KeyEvaluator before =
        previous == null
            ? null
            : collection.createEvaluator(oid, Objects.requireNonNull(previous.data()));
    KeyEvaluator after = data == null ? null : collection.createEvaluator(oid, data);
    EntryChanges changes = new EntryChanges(transaction, collection, oid);
    List<FieldNames> aliasedFields =
        value == null ? List.of() : ReachableTypes.listAliasedFields(value.getClass());
    for (StoredIndex index : collection.indexes) {
      if (isDamaged) {
        changes.addRemovals(index, scanEntryKeys(transaction, index));
      }
      // Equal fields do not exclude a rename: both versions may lack the former name.
      if (before == null
          || after == null
          || !collection.hasEqualFields(index, before, after)
          || collection.readsFormerName(index, aliasedFields)) {
        addChange(changes, index, before, after);
      }
    }
    if (after != null && !aliasedFields.isEmpty() && !after.getAbsentFields().isEmpty()) {
      RecordShape.visitValues(value, part -> checkNotRenamed(part, after.getAbsentFields()));
    }
    transaction.unwrapInternal().runProtectedWrites(ObjectKind.PROTECTED, objectWrite);
    transaction.runOrDoom(
        () -> {
          transaction.unwrap().checkCurrent(collection.oid);
          changes.writeEntries();
          if (data == null) {
            new MemberMap(collection.stored).removeMember(transaction, oid);
          } else if (previous == null || !previous.kind().isProtected()) {
            new MemberMap(collection.stored).addMember(transaction, oid);
          }
          CountWriter.addToMemberCount(
              transaction,
              collection.stored,
              (data == null ? 0 : 1) - (previous == null && !isDamaged ? 0 : 1));
          return true;
        });
  }

  private void addChange(
      EntryChanges changes,
      StoredIndex index,
      @Nullable KeyEvaluator before,
      @Nullable KeyEvaluator after) {
    MemberEntries.Change edit =
        before == null || after == null
            ? null
            : MemberEntries.findTextChange(index.getDefinition(), oid, before, after);
    if (edit != null) {
      changes.addChange(index, edit.previous(), edit.current(), isDamaged);
      return;
    }
    MemberEntries current = MemberEntries.computeEntries(index, oid, after);
    MemberEntries replaced;
    try {
      replaced = MemberEntries.computeEntries(index, oid, before);
    } catch (IllegalArgumentException | SchemaException _) {
      // No index has entries of such a member. A build stops at it, until this write corrects it.
      changes.addChange(index, MemberEntries.computeEntries(index, oid, null), current, true);
      return;
    }
    changes.addChange(index, replaced, current, isDamaged);
  }

  /** Only a write of the member changes its entries, so the scan needs no read checks. */
  private List<byte[]> scanEntryKeys(ObjectTransaction transaction, StoredIndex index) {
    try (ObjectSnapshot separate = transaction.beginSeparateSnapshot()) {
      separate.unwrap().setCacheAdmission(false);
      return EntryStreams.streamCursor(
              separate.openMap(index.getHandle()).openCursor(KeyInterval.ALL, false))
          .filter(entry -> MemberEntries.readMemberOid(index.getDefinition(), entry) == oid)
          .map(TreeEntry::key)
          .toList();
    }
  }

  /** Without the open collection, the type of the replaced member is the only one known to fit. */
  private void checkMemberType(ObjectDatabase database, Object value) {
    IndexedCollection<?> opened = database.collectionByOid.get(collection.oid);
    if (opened != null) {
      var _ = opened.castMember(value);
      return;
    }
    TypeIdentity type = TypeIdentity.getInstance(value.getClass());
    if (previous == null
        || !ObjectCodec.testHeader(
            oid,
            Objects.requireNonNull(previous.data()),
            header -> type.streamNames().anyMatch(header.typeName()::equals))) {
      throw new SchemaException(
          "Object %s is a member of the collection %s, which may not accept a %s. Call openCollection first"
              .formatted(oid, collection.stored.name(), value.getClass().getName()));
    }
  }

  /** An index would take a field that is written under a new name for an absent one. */
  private void checkNotRenamed(Object part, List<List<String>> absentFields) {
    if (!(part instanceof Record)) {
      return;
    }
    for (RecordComponent component : RecordShape.getInstance(part.getClass()).components) {
      FieldNames names = FieldNames.fromComponent(component);
      if (absentFields.stream().anyMatch(names::isRenamedFrom)) {
        throw new SchemaException(
            "An index of the collection %s reads the field %s only under a former name of %s. Build it again under a new index name, and drop the old one"
                .formatted(collection.stored.name(), names.name(), names.aliases()));
      }
    }
  }
}
