package dev.tidemark.objects;

import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.schema.RecordShape;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the objects and map entries that version 0.1 or 0.2 stored without their types. It keeps
 * no stored state: each short transaction rewrites only what it finds {@linkplain Decoded#isUntyped
 * untyped}, so a call can be repeated, and can run beside other writers. One thread uses it.
 */
final class TypeMigration {
  private static final int MAX_REPORTED_FAILURES = 100;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_COUNT = 1000;

  /** The results of one attempt of a transaction, which count once it has committed. */
  private static final class Batch {
    final List<PersistentSortedMap<?, ?>> maps = new ArrayList<>();
    final List<String> failures = new ArrayList<>();
    int rewrittenCount;

    /** Null unless the batch is of a map that may have further entries. */
    byte @Nullable [] nextKey;
  }

  /** It assumes the declared types. */
  private final ObjectDatabase database;

  private final Queue<PersistentSortedMap<?, ?>> pendingMaps = new ArrayDeque<>();

  /** The maps of the current objects. A map's values may hold its own handle. */
  private final LongSet visitedRootOids = new LongOpenHashSet();

  /** The maps that took several batches. Many objects may hold the handle of one. */
  private final LongSet largeMapRootOids = new LongOpenHashSet();

  private final List<String> failures = new ArrayList<>();
  private long failureCount;
  private final JobOutcome outcome =
      new JobOutcome("migrateTypes", "objects and map entries", "Call it again to resume");

  TypeMigration(ObjectDatabase database) {
    this.database = database.assumeDeclaredTypes();
  }

  /** Migrates the objects in {@code [firstOid, endOidExclusive)}, and the maps that they hold. */
  MigrationReport migrateRange(long firstOid, long endOidExclusive) {
    long rewrittenCount = outcome.runJob(() -> migrateAll(firstOid, endOidExclusive));
    return new MigrationReport(rewrittenCount, failureCount, List.copyOf(failures));
  }

  private long migrateAll(long firstOid, long endOidExclusive) {
    for (long oid = firstOid; oid < endOidExclusive; ) {
      oid = migrateObjects(oid, endOidExclusive);
      while (!pendingMaps.isEmpty()) {
        migrateEntries(pendingMaps.remove());
      }
      visitedRootOids.clear();
    }
    return outcome.getSavedCount();
  }

  private Batch commitBatch(Function<ObjectTransaction, Batch> body) {
    return outcome.commitBatch(() -> database.run(body::apply), batch -> batch.rewrittenCount);
  }

  /** Migrates the first objects of the range with one snapshot, and returns the next OID. */
  private long migrateObjects(long firstOid, long endOidExclusive) {
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      long[] oids = BatchLoader.listObjects(snapshot, firstOid, endOidExclusive);
      snapshot.unwrap().setCacheAdmission(false);
      for (int index = 0; index < oids.length; ) {
        index +=
            migratePrefix(
                snapshot,
                Arrays.copyOfRange(oids, index, Math.min(index + MAX_BATCH_COUNT, oids.length)));
      }
      return oids.length == 0 ? endOidExclusive : oids[oids.length - 1] + 1;
    }
  }

  /**
   * Migrates the first of {@code oids} and as many next ones as fit a batch, and returns their
   * number. It halves a batch that meets a damaged record, until it can name the object.
   */
  private int migratePrefix(ObjectSnapshot snapshot, long[] oids) {
    try {
      List<ObjectVersion> versions = snapshot.unwrap().loadVersionPrefix(MAX_BATCH_BYTES, oids);
      Batch others = new Batch();
      long[] untypedOids = findUntypedObjects(versions, others);
      if (untypedOids.length > 0) {
        addBatch(commitBatch(transaction -> rewriteObjects(transaction, untypedOids)));
      }
      addBatch(others);
      return versions.size();
    } catch (RefusedException refusal) {
      checkDamaged(refusal);
      if (oids.length > 1) {
        return migratePrefix(snapshot, Arrays.copyOf(oids, oids.length / 2));
      }
      addFailure("Cannot migrate object %s: %s".formatted(oids[0], refusal.getMessage()));
      return 1;
    }
  }

  /** Adds the maps and failures of the other objects to {@code batch}. */
  private long[] findUntypedObjects(List<ObjectVersion> versions, Batch batch) {
    LongArrayList untypedOids = new LongArrayList();
    for (ObjectVersion version : versions) {
      byte[] data = version.data();
      try {
        if (data != null && ObjectCodec.testHeader(version.oid(), data, this::isCandidate)) {
          Decoded decoded = database.codec.decodeObject(version.oid(), data);
          if (decoded.isUntyped()) {
            untypedOids.add(version.oid());
          } else {
            batch.maps.addAll(listMaps(decoded));
          }
        }
      } catch (SchemaException e) {
        batch.failures.add(e.getMessage());
      }
    }
    return untypedOids.toLongArray();
  }

  /** An unregistered type of the first format is a candidate, so that its failure is reported. */
  private boolean isCandidate(ObjectHeader header) {
    return !header.isBuiltIn()
        && (header.formatVersion() == ObjectHeader.FIRST_FORMAT_VERSION
            || database.codec.isRegistered(header.typeName()));
  }

  private Batch rewriteObjects(ObjectTransaction transaction, long[] oids) {
    transaction.unwrap().setCacheAdmission(false);
    Batch batch = new Batch();
    @Nullable Decoded[] objects = transaction.findAllDecoded(oids);
    for (int index = 0; index < oids.length; index++) {
      long oid = oids[index];
      Decoded stored = objects[index];
      try {
        if (stored != null) {
          migrateValue(
              transaction, stored, batch, value -> transaction.replaceObject(oid, stored, value));
        }
      } catch (SchemaException e) {
        batch.failures.add("Cannot migrate object %s: %s".formatted(oid, e.getMessage()));
      }
    }
    return batch;
  }

  private void migrateEntries(PersistentSortedMap<?, ?> map) {
    for (byte[] lowKey = KeyInterval.ALL.lowKey(); lowKey != null; ) {
      KeyInterval interval = new KeyInterval(lowKey, null);
      Batch batch;
      try {
        batch = commitBatch(transaction -> rewriteEntries(transaction, map, interval));
      } catch (RefusedException refusal) {
        checkDamaged(refusal);
        addFailure(
            "Cannot migrate the remaining entries of collection %s: %s"
                .formatted(map.handle.rootOid(), refusal.getMessage()));
        return;
      }
      addBatch(batch);
      lowKey = batch.nextKey;
      if (lowKey != null) {
        largeMapRootOids.add(map.handle.rootOid());
      }
    }
  }

  private Batch rewriteEntries(
      ObjectTransaction transaction, PersistentSortedMap<?, ?> map, KeyInterval interval) {
    transaction.unwrap().setCacheAdmission(false);
    Batch batch = new Batch();
    // An entry has at most a quarter of a node.
    int maxCount = Math.min(MAX_BATCH_COUNT, 4 * MAX_BATCH_BYTES / map.handle.maxNodeBytes());
    List<TreeEntry> entries = readEntries(transaction, map, interval, maxCount);
    if (entries.size() == maxCount) {
      batch.nextKey = KeyInterval.createSuccessor(entries.getLast().key());
    }
    for (TreeEntry entry : entries) {
      try {
        Decoded stored = map.readValue(transaction, entry);
        migrateValue(transaction, stored, batch, _ -> map.rewriteEntry(transaction, entry, stored));
      } catch (SchemaException | IllegalArgumentException e) {
        batch.failures.add(
            "Cannot migrate the entry of collection %s with the encoded key %s: %s"
                .formatted(
                    map.handle.rootOid(), HexFormat.of().formatHex(entry.key()), e.getMessage()));
      }
    }
    return batch;
  }

  private static List<TreeEntry> readEntries(
      ObjectSnapshot snapshot, PersistentSortedMap<?, ?> map, KeyInterval interval, int maxCount) {
    try {
      return EntryStreams.streamCursor(snapshot.openMap(map.handle).openCursor(interval, false))
          .limit(maxCount)
          .toList();
    } catch (ObjectNotFoundException e) {
      checkDeleted(map, e);
      return List.of();
    }
  }

  private static void migrateValue(
      ObjectTransaction transaction, Decoded stored, Batch batch, Consumer<Object> writer) {
    List<PersistentSortedMap<?, ?>> maps = listMaps(stored);
    if (stored.isUntyped()) {
      for (PersistentSortedMap<?, ?> map : maps) {
        try {
          map.checkDeclaredTypes(transaction);
        } catch (ObjectNotFoundException e) {
          checkDeleted(map, e);
        }
      }
      writer.accept(stored.value());
      batch.rewrittenCount++;
    }
    batch.maps.addAll(maps);
  }

  /** A record may keep the handle of a deleted map. Any other absent node is an error. */
  private static void checkDeleted(PersistentSortedMap<?, ?> map, ObjectNotFoundException failure) {
    if (failure.getOid() != map.handle.rootOid()) {
      throw failure;
    }
  }

  private static void checkDamaged(RefusedException refusal) {
    if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
      throw refusal;
    }
  }

  private static List<PersistentSortedMap<?, ?>> listMaps(Decoded decoded) {
    List<PersistentSortedMap<?, ?>> maps = new ArrayList<>();
    RecordShape.visitValues(
        decoded.value(),
        value -> {
          switch (value) {
            case PersistentSortedMap<?, ?> map -> maps.add(map);
            case PersistentSortedSet<?> set -> maps.add(set.map);
            default -> {}
          }
        });
    return maps;
  }

  private void addFailure(String message) {
    if (failureCount++ < MAX_REPORTED_FAILURES) {
      failures.add(message);
    }
  }

  private void addBatch(Batch batch) {
    batch.failures.forEach(this::addFailure);
    for (PersistentSortedMap<?, ?> map : batch.maps) {
      long rootOid = map.handle.rootOid();
      if (map.hasCompositeValues()
          && !largeMapRootOids.contains(rootOid)
          && visitedRootOids.add(rootOid)) {
        pendingMaps.add(map);
      }
    }
  }
}
