package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.expression.DeclarationMatch;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.expression.StoredFields;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a declaration that gives a member other entries than the stored definition of its name.
 * If only the aliases of a field differ, that depends on the members, so it reads them once. Later
 * writes under an alias that the index lacks are refused by {@link MemberWriter}. Thread-safe.
 */
final class DeclarationChecker {
  private static final Logger LOG = LoggerFactory.getLogger(DeclarationChecker.class);

  private static final int BATCH_MEMBERS = 256;

  private record ScanKey(long generation, long indexOid, IndexDefinition declared) {}

  private final Set<ScanKey> passedScans = ConcurrentHashMap.newKeySet();

  /** Lets concurrent queries share one scan. */
  private final ReentrantLock scanLock = new ReentrantLock();

  /** Throws a {@link SchemaException} unless queries of {@code declared} can use {@code index}. */
  void checkDeclaration(
      ObjectSnapshot snapshot,
      StoredCollection collection,
      StoredIndex index,
      IndexDefinition declared) {
    DeclarationMatch match = new DeclarationMatch(index.getDefinition(), declared);
    if (!match.isMatch()) {
      throw createMismatchException(collection, index, declared, "");
    }
    ScanKey key = new ScanKey(snapshot.generation, index.root().oid(), declared);
    if (match.getUnsharedNames().isEmpty() || passedScans.contains(key)) {
      return;
    }
    scanLock.lock();
    try {
      if (!passedScans.contains(key)) {
        LOG.info(
            "Reading all members of the collection {}, because its index {} and the declaration differ in the aliases {}. An index with a new name needs no such check",
            collection.name(),
            index.name(),
            match.getUnsharedNames());
        MemberScan scan = new MemberScan(snapshot, collection, index, declared, match);
        scan.checkMembers(new MemberMap(collection));
        collection.previousMembers().forEach(root -> scan.checkMembers(new MemberMap(root)));
        passedScans.add(key);
      }
    } finally {
      scanLock.unlock();
    }
  }

  private static SchemaException createMismatchException(
      StoredCollection collection, StoredIndex index, IndexDefinition declared, String detail) {
    return new SchemaException(
        "The index %s of the collection %s is stored as %s, but declared as %s%s. Give a changed index a new name"
            .formatted(index.name(), collection.name(), index.getDefinition(), declared, detail));
  }

  /** One comparison of both definitions on all members of a snapshot, on {@link BatchWorkers}. */
  private static final class MemberScan {
    private final ObjectDatabase database;
    private final long snapshotTid;
    private final StoredCollection collection;
    private final StoredIndex index;
    private final IndexDefinition declared;
    private final Set<String> allNames = new HashSet<>();
    private final Set<String> sharedNames = new HashSet<>();

    MemberScan(
        ObjectSnapshot snapshot,
        StoredCollection collection,
        StoredIndex index,
        IndexDefinition declared,
        DeclarationMatch match) {
      database = snapshot.database;
      snapshotTid = snapshot.getSnapshotTid();
      this.collection = collection;
      this.index = index;
      this.declared = declared;
      allNames.addAll(index.getDefinition().collectFieldNames());
      allNames.addAll(declared.collectFieldNames());
      sharedNames.addAll(allNames);
      sharedNames.removeAll(match.getUnsharedNames());
    }

    void checkMembers(MemberMap members) {
      AtomicLong nextOid = new AtomicLong();
      BatchWorkers.createForThisProcess()
          .<long[]>processBatches(() -> listNextBatch(members, nextOid), this::checkBatch);
    }

    private long @Nullable [] listNextBatch(MemberMap members, AtomicLong nextOid) {
      try (ObjectSnapshot reader = beginReader()) {
        long[] oids = members.listOids(reader, nextOid.get(), BATCH_MEMBERS);
        if (oids.length == 0) {
          return null;
        }
        nextOid.set(oids[oids.length - 1] + 1);
        return oids;
      }
    }

    private void checkBatch(long[] oids) {
      try (ObjectSnapshot reader = beginReader()) {
        // No code reads a damaged member, and its repair needs the open collection.
        IndexBatches.visitIntactObjects(reader, oids, this::checkMember);
      }
    }

    private void checkMember(ObjectVersion member) {
      byte[] data = member.data();
      if (data == null) {
        return;
      }
      long oid = member.oid();
      StoredFields fields = StoredFields.readObject(oid, data, allNames);
      if (fields.equals(StoredFields.readObject(oid, data, sharedNames))) {
        return;
      }
      MemberEntries stored = computeEntries(index.getDefinition(), oid, fields);
      MemberEntries expected = computeEntries(declared, oid, fields);
      if (!stored.hasEqualEntries(expected)) {
        throw createMismatchException(
            collection, index, declared, ", which gives object %s other entries".formatted(oid));
      }
    }

    /** A member that a definition does not accept has no entries in it. */
    private MemberEntries computeEntries(
        IndexDefinition definition, long oid, StoredFields fields) {
      StoredIndex variant =
          new StoredIndex(
              index.name(),
              index.root(),
              index.cached(),
              index.state(),
              index.descriptor(),
              Optional.of(definition));
      try {
        return MemberEntries.computeEntries(variant, oid, new KeyEvaluator(fields));
      } catch (IllegalArgumentException | SchemaException _) {
        return MemberEntries.computeEntries(variant, oid, null);
      }
    }

    private ObjectSnapshot beginReader() {
      ObjectSnapshot reader = database.beginAt(snapshotTid);
      reader.unwrap().setCacheAdmission(false);
      return reader;
    }
  }
}
