package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.Priority;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.expression.KeyEvaluator.AbsentFieldException;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.MapDescriptor;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.MapLabels;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The short transactions that protect old members, fill indexes and empty dropped ones. Each keeps
 * its progress in the database, and returns whether its work is done. One thread uses an instance,
 * except for {@link #protectPrefix}. {@link IndexBuild} runs parallel rounds between them.
 */
final class IndexBatches {
  private static final int MAX_BATCH_MEMBERS = 1024;
  private static final int MAX_BATCH_KEYS = 4096;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final long collectionOid;

  /** Follows what the last batch could hold, so that the next loads few members in vain. */
  private int batchMemberCount = 16;

  private boolean wasLastBatchFull;

  IndexBatches(long collectionOid) {
    this.collectionOid = collectionOid;
  }

  /** Returns false if the last batch reached the last member, or one at which the build stops. */
  boolean wasLastBatchFull() {
    return wasLastBatchFull;
  }

  /**
   * Stores the next members of a previous map of members again, with the same bytes and as
   * protected objects. It skips those that a byte-level write has deleted or replaced.
   */
  boolean protectBatch(ObjectTransaction transaction) {
    CollectionVersion collection = readCollection(transaction);
    collection.checkWritable();
    StoredCollection stored = collection.stored;
    if (stored.previousMembers().isEmpty()) {
      return true;
    }
    Ref<MapDescriptor> descriptor = stored.membersDescriptor().orElseThrow();
    List<ObjectVersion> objects =
        loadBatch(
            transaction,
            new MemberMap(stored.previousMembers().getFirst()),
            getProtectedOid(transaction, stored));
    if (objects.isEmpty()) {
      new IndexLifecycle(transaction, collectionOid).finishProtection();
      storeProgress(transaction, descriptor, 0);
      return false;
    }
    protectMembers(transaction, stored, objects);
    storeProtectedOid(transaction, stored, objects.getLast().oid() + 1);
    adaptBatchSize(objects.size());
    return false;
  }

  /** Protects the first of {@code oids}, without storing progress, and returns their number. */
  int protectPrefix(ObjectTransaction transaction, StoredCollection stored, long[] oids) {
    if (!hasSameMemberMaps(transaction, stored)) {
      return oids.length;
    }
    List<ObjectVersion> objects = loadIntactPrefix(transaction, MAX_BATCH_BYTES, oids);
    protectMembers(transaction, stored, objects);
    return objects.size();
  }

  /** Returns the OID below which the members of the first previous map are protected. */
  static long getProtectedOid(ObjectSnapshot snapshot, StoredCollection stored) {
    return snapshot.get(stored.membersDescriptor().orElseThrow()).nextOid();
  }

  void storeProtectedOid(ObjectTransaction transaction, StoredCollection stored, long nextOid) {
    if (hasSameMemberMaps(transaction, stored) && getProtectedOid(transaction, stored) < nextOid) {
      storeProgress(transaction, stored.membersDescriptor().orElseThrow(), nextOid);
    }
  }

  private boolean hasSameMemberMaps(ObjectTransaction transaction, StoredCollection expected) {
    StoredCollection stored = readCollection(transaction).stored;
    return stored.members().equals(expected.members())
        && stored.previousMembers().equals(expected.previousMembers());
  }

  private void protectMembers(
      ObjectTransaction transaction, StoredCollection stored, List<ObjectVersion> objects) {
    for (ObjectVersion object : objects) {
      if (new Membership(collectionOid).equals(ObjectHeader.findMembership(object))) {
        protectObject(transaction.unwrap(), object);
        new MemberMap(stored).addMember(transaction, object.oid());
      }
    }
  }

  /**
   * Adds the entries of the next members to the unfinished indexes that {@code isSelected} accepts.
   * It writes no member, but conflicts with a writer of one. Every later member is added by its own
   * writer, which sees the definition.
   */
  boolean buildBatch(ObjectTransaction transaction, Predicate<String> isSelected) {
    CollectionVersion collection = readCollection(transaction);
    collection.checkWritable();
    List<StoredIndex> indexes = listUnfinishedIndexes(collection, isSelected);
    if (indexes.isEmpty()) {
      return true;
    }
    long firstOid = findNextOid(transaction, indexes);
    List<ObjectVersion> members =
        loadBatch(transaction, new MemberMap(collection.stored), firstOid);
    if (members.isEmpty()) {
      new IndexLifecycle(transaction, collectionOid).finishBuilds(indexes);
      return true;
    }
    int indexedCount = indexMembers(transaction, collection, indexes, members);
    wasLastBatchFull &=
        indexedCount == members.size() || transaction.getWriteCount() >= MAX_BATCH_KEYS;
    storeNextOid(transaction, indexes, members.get(indexedCount - 1).oid() + 1);
    adaptBatchSize(indexedCount);
    return false;
  }

  /** Like {@link #buildBatch} for the first of {@code oids}, whose number it returns. */
  static int indexPrefix(
      ObjectTransaction transaction,
      CollectionVersion collection,
      List<StoredIndex> indexes,
      long[] oids) {
    return indexMembers(
        transaction, collection, indexes, loadIntactPrefix(transaction, MAX_BATCH_BYTES, oids));
  }

  static List<StoredIndex> listUnfinishedIndexes(
      CollectionVersion collection, Predicate<String> isSelected) {
    return collection.indexes.stream()
        .filter(index -> index.isBeingBuilt() && isSelected.test(index.name()))
        .toList();
  }

  /** Returns the OID below which all of {@code indexes} have every member. */
  static long findNextOid(ObjectSnapshot snapshot, List<StoredIndex> indexes) {
    return indexes.stream().mapToLong(index -> getNextOid(snapshot, index)).min().orElseThrow();
  }

  /** Raises the progress of those of {@code indexes} that are still being built. */
  void storeNextOid(ObjectTransaction transaction, List<StoredIndex> indexes, long nextOid) {
    List<StoredIndex> currentIndexes = readCollection(transaction).indexes;
    for (StoredIndex index : indexes) {
      if (currentIndexes.contains(index) && getNextOid(transaction, index) < nextOid) {
        storeProgress(transaction, index.descriptor().orElseThrow(), nextOid);
      }
    }
  }

  /** Removes the next entries of {@code dropped}, and finally its map. */
  boolean dropBatch(ObjectTransaction transaction, StoredIndex dropped) {
    if (!readCollection(transaction).stored.indexes().contains(dropped)) {
      return true;
    }
    EntryCursor cursor =
        transaction
            .openMap(dropped.getHandle())
            .openCursor(KeyInterval.ALL, false, new FetchHint(MAX_BATCH_KEYS, 0));
    if (EntryStreams.streamCursor(cursor, MAX_BATCH_KEYS, TreeEntry::key).count()
        == MAX_BATCH_KEYS) {
      transaction.writeProtectedMap(dropped.getHandle(), MapWriter::discard);
      return false;
    }
    transaction.writeProtectedMap(dropped.getHandle(), MapWriter::delete);
    new IndexLifecycle(transaction, collectionOid).finishDrop(dropped);
    return true;
  }

  /** Returns the definitions, on which the commit then depends. */
  static CollectionVersion beginBatch(ObjectTransaction transaction, long collectionOid) {
    CollectionVersion collection = CollectionVersion.getVersion(transaction, collectionOid);
    transaction
        .unwrap()
        .checkCurrent(collectionOid)
        .setLabel(MapLabels.INDEX_BATCH)
        .setPriority(Priority.BATCH)
        .setCacheAdmission(false);
    return collection;
  }

  private CollectionVersion readCollection(ObjectTransaction transaction) {
    return beginBatch(transaction, collectionOid);
  }

  private List<ObjectVersion> loadBatch(
      ObjectTransaction transaction, MemberMap members, long firstOid) {
    long[] oids = members.listOids(transaction, firstOid, batchMemberCount);
    wasLastBatchFull = oids.length == batchMemberCount;
    return loadIntactPrefix(transaction, MAX_BATCH_BYTES, oids);
  }

  /**
   * Loads the first of {@code oids}, and ends before a damaged one unless that is the first. A
   * server would name any of several, and the build must stop at the lowest.
   */
  static List<ObjectVersion> loadIntactPrefix(ObjectSnapshot snapshot, int maxBytes, long[] oids) {
    try {
      return snapshot.unwrap().loadVersionPrefix(maxBytes, oids);
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.DAMAGED_RECORD || oids.length == 1) {
        throw refusal;
      }
      return loadIntactPrefix(snapshot, maxBytes, Arrays.copyOf(oids, oids.length / 2));
    }
  }

  /** Passes each of {@code oids} that is not damaged to {@code visitor}. */
  static void visitIntactObjects(
      ObjectSnapshot snapshot, long[] oids, Consumer<ObjectVersion> visitor) {
    for (int position = 0; position < oids.length; ) {
      long[] nextOids =
          Arrays.copyOfRange(oids, position, Math.min(oids.length, position + MAX_BATCH_MEMBERS));
      try {
        List<ObjectVersion> objects = loadIntactPrefix(snapshot, MAX_BATCH_BYTES, nextOids);
        objects.forEach(visitor);
        position += objects.size();
      } catch (RefusedException refusal) {
        if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
          throw refusal;
        }
        position++;
      }
    }
  }

  private void adaptBatchSize(int memberCount) {
    batchMemberCount =
        Math.min(
            MAX_BATCH_MEMBERS, memberCount < batchMemberCount ? memberCount + 1 : 2 * memberCount);
  }

  /**
   * Indexes the first of {@code members}, and returns their number. Only the first may throw, so
   * that the build saves every member before the one at which it stops.
   */
  private static int indexMembers(
      ObjectTransaction transaction,
      CollectionVersion collection,
      List<StoredIndex> indexes,
      List<ObjectVersion> members) {
    int count = 0;
    for (; count < members.size() && transaction.getWriteCount() < MAX_BATCH_KEYS; count++) {
      EntryChanges changes;
      try {
        changes = computeChanges(transaction, collection, indexes, members.get(count));
      } catch (UniqueViolationException | SchemaException | IllegalArgumentException e) {
        if (count == 0) {
          throw e;
        }
        break;
      }
      transaction.unwrap().checkCurrent(members.get(count).oid());
      changes.writeEntries();
    }
    return count;
  }

  private static EntryChanges computeChanges(
      ObjectTransaction transaction,
      CollectionVersion collection,
      List<StoredIndex> indexes,
      ObjectVersion member) {
    try {
      return computeInsertions(transaction, collection, indexes, member);
    } catch (SchemaException e) {
      long oid = member.oid();
      if (!(e.getCause() instanceof AbsentFieldException)
          || !ObjectCodec.testHeader(
              oid,
              Objects.requireNonNull(member.data()),
              header -> transaction.database.codec.isRegistered(header.typeName()))) {
        throw e;
      }
      // A write stores the value that the constructor supplies.
      transaction.update(new Ref<>(oid), value -> value);
      return computeInsertions(
          transaction, collection, indexes, transaction.unwrap().loadVersion(oid));
    }
  }

  private static EntryChanges computeInsertions(
      ObjectTransaction transaction,
      CollectionVersion collection,
      List<StoredIndex> indexes,
      ObjectVersion member) {
    long oid = member.oid();
    byte[] data = member.data();
    // Only a damaged member can be deleted without its entries, if object 0 was replaced.
    KeyEvaluator evaluator = data == null ? null : collection.createEvaluator(oid, data);
    EntryChanges changes = new EntryChanges(transaction, collection, oid);
    for (StoredIndex index : indexes) {
      changes.addChange(
          index,
          MemberEntries.computeEntries(index, oid, null),
          MemberEntries.computeEntries(index, oid, evaluator),
          true);
    }
    return changes;
  }

  private static void protectObject(Transaction transaction, ObjectVersion object) {
    if (!object.kind().isProtected()) {
      byte[] data = Objects.requireNonNull(object.data());
      References references =
          object.referencesComplete() ? References.of(object.referencedOids()) : References.UNKNOWN;
      InternalTransaction.fromTransaction(transaction)
          .runProtectedWrites(
              ObjectKind.PROTECTED, () -> transaction.store(object.oid(), data, references));
    }
  }

  private static long getNextOid(ObjectSnapshot snapshot, StoredIndex index) {
    return snapshot.get(index.descriptor().orElseThrow()).nextOid();
  }

  static void storeProgress(
      ObjectTransaction transaction, Ref<MapDescriptor> descriptor, long nextOid) {
    transaction.storeAt(
        descriptor.oid(),
        new MapDescriptor(nextOid),
        transaction.getDecoded(descriptor.oid()),
        ObjectWriter.createProtected(ObjectKind.MAP_DESCRIPTOR));
  }
}
