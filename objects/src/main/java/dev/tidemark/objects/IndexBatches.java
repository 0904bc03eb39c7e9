package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.References;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.KeyEvaluator.AbsentFieldException;
import dev.tidemark.objects.StoredCollection.MapDescriptor;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The short transactions that protect old members, fill indexes and empty dropped ones. Each keeps
 * its progress in the database, and returns whether its work is done. One thread uses an instance.
 */
final class IndexBatches {
  private static final int MAX_BATCH_MEMBERS = 1024;
  private static final int MAX_BATCH_KEYS = 4096;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final long collectionOid;

  /** Follows what the last batch could hold, so that the next loads few members in vain. */
  private int batchMemberCount = 16;

  IndexBatches(long collectionOid) {
    this.collectionOid = collectionOid;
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
            transaction.get(descriptor).nextOid());
    if (objects.isEmpty()) {
      new IndexLifecycle(transaction, collectionOid).finishProtection();
      storeProgress(transaction, descriptor, 0);
      return false;
    }
    for (ObjectVersion object : objects) {
      if (new Membership(collectionOid).equals(ObjectHeader.findMembership(object))) {
        protectObject(transaction.unwrap(), object);
        stored.getMemberMap().addMember(transaction, object.oid());
      }
    }
    storeProgress(transaction, descriptor, objects.getLast().oid() + 1);
    adaptBatchSize(objects.size());
    return false;
  }

  /**
   * Adds the entries of the next members to the unfinished indexes that {@code isSelected} accepts.
   * It writes no member, but conflicts with a writer of one. Every later member is added by its own
   * writer, which sees the definition.
   */
  boolean buildBatch(ObjectTransaction transaction, Predicate<String> isSelected) {
    CollectionVersion collection = readCollection(transaction);
    collection.checkWritable();
    List<StoredIndex> indexes =
        collection.indexes.stream()
            .filter(index -> index.isBeingBuilt() && isSelected.test(index.name()))
            .toList();
    if (indexes.isEmpty()) {
      return true;
    }
    long firstOid =
        indexes.stream().mapToLong(index -> getNextOid(transaction, index)).min().orElseThrow();
    List<ObjectVersion> members =
        loadBatch(transaction, collection.stored.getMemberMap(), firstOid);
    if (members.isEmpty()) {
      new IndexLifecycle(transaction, collectionOid).finishBuilds(indexes);
      return true;
    }
    int indexedCount = indexMembers(transaction, collection, indexes, members);
    long nextOid = members.get(indexedCount - 1).oid() + 1;
    for (StoredIndex index : indexes) {
      if (getNextOid(transaction, index) < nextOid) {
        storeProgress(transaction, index.descriptor().orElseThrow(), nextOid);
      }
    }
    adaptBatchSize(indexedCount);
    return false;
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
    List<byte[]> keys = EntryStreams.streamCursor(cursor, MAX_BATCH_KEYS, TreeEntry::key).toList();
    if (keys.size() == MAX_BATCH_KEYS) {
      transaction.writeProtectedMap(dropped.getHandle(), map -> keys.forEach(map::remove));
      return false;
    }
    transaction.writeProtectedMap(dropped.getHandle(), MapWriter::delete);
    new IndexLifecycle(transaction, collectionOid).finishDrop(dropped);
    return true;
  }

  private CollectionVersion readCollection(ObjectTransaction transaction) {
    CollectionVersion collection = CollectionVersion.getVersion(transaction, collectionOid);
    transaction.unwrap().checkCurrent(collectionOid).setCacheAdmission(false);
    return collection;
  }

  private List<ObjectVersion> loadBatch(
      ObjectTransaction transaction, MemberMap members, long firstOid) {
    long[] oids = members.listOids(transaction, firstOid, batchMemberCount);
    return transaction.unwrap().loadVersionPrefix(MAX_BATCH_BYTES, oids);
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
      transaction.runProtectedWrites(
          ObjectKind.PROTECTED, () -> transaction.store(object.oid(), data, references));
    }
  }

  private static long getNextOid(ObjectTransaction transaction, StoredIndex index) {
    return transaction.get(index.descriptor().orElseThrow()).nextOid();
  }

  private static void storeProgress(
      ObjectTransaction transaction, Ref<MapDescriptor> descriptor, long nextOid) {
    transaction.storeAt(
        descriptor.oid(),
        new MapDescriptor(nextOid),
        transaction.getDecoded(descriptor.oid()),
        ObjectWriter.createProtected(ObjectKind.MAP_DESCRIPTOR));
  }
}
