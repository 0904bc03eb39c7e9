package dev.tidemark.client.blocking;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.client.UndoSummary;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.internal.ProtectedRestorer;
import dev.tidemark.client.undo.MapUndo;
import dev.tidemark.client.undo.MapUndo.KeyUndo;
import dev.tidemark.client.undo.UndoPlan;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.TypedData;
import dev.tidemark.protocol.ZodbRecords;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does the reads and the writes of an {@link UndoPlan}, for one transaction. */
final class UndoWriter {
  static final int BATCH_SIZE = 1024;
  private static final long MAX_BATCH_BYTES = 16 << 20;
  private static final long[] NO_OIDS = {};

  private final ClientCore core;
  private final BlockingTransaction transaction;
  private final ProtectedRestorer restorer;
  private final CommitReader reader;
  private final RestoredReferences references = new RestoredReferences();
  private boolean hasProtectedObject;
  private int revertedCount;
  private int restoredCount;
  private int deletedCount;
  private long entryCount;

  UndoWriter(ClientCore core, BlockingTransaction transaction, ProtectedRestorer restorer) {
    this.core = core;
    this.transaction = transaction;
    this.restorer = restorer;
    this.reader = new CommitReader(core, transaction.snapshot.getPoint().generation());
  }

  UndoSummary writeUndo(long[] tids) {
    long[] sortedTids = LongStream.of(tids).sorted().distinct().toArray();
    UndoPlan plan = new UndoPlan(new NamedCommits(reader, sortedTids));
    try {
      runScan(plan, plan.createInterleavedScan());
      plan.groupObjectsByRestoreTid().forEach((tid, oids) -> restoreObjects(plan, tid, oids));
      runScan(plan, plan.createLaterScan(transaction.getSnapshotTid()));
      checkReversals(plan);
      plan.checkNoConflict();
      plan.getMaps().forEach(this::restoreMap);
    } catch (SnapshotTooOldException e) {
      reader.generation().checkCurrent();
      throw new UndoRefusedException(
          "history no longer has the state before TID %s (%s)"
              .formatted(sortedTids[0], e.getMessage()),
          plan.listOids());
    }
    if (!hasProtectedObject && plan.listIndexRootOids().length > 0) {
      throw new UndoRefusedException(
          "the commits built or dropped indexes", plan.listIndexRootOids());
    }
    restorer.completeWrites();
    references.checkTargetsExist(transaction);
    references.checkTargetsRemain(plan.listDeletedOids());
    return new UndoSummary(
        sortedTids.length, revertedCount, restoredCount, deletedCount, entryCount);
  }

  private void runScan(UndoPlan plan, UndoPlan.Scan scan) {
    streamCommits(scan).forEach(plan::addOtherCommit);
  }

  private Stream<LoggedCommit> streamCommits(UndoPlan.Scan scan) {
    return reader.streamForward(scan.afterTid(), scan.maxTid(), scan.filter());
  }

  private void checkReversals(UndoPlan plan) {
    long snapshotTid = transaction.getSnapshotTid();
    if (plan.listLaterWrittenMaps().isEmpty() && plan.createUndoScan(snapshotTid).isEmpty()) {
      return;
    }
    try (ReadTransaction batchEnd = beginPastRead(plan.getLastTid());
        ReadTransaction present = beginPastRead(snapshotTid)) {
      ReversalCheck check = new ReversalCheck(plan, batchEnd, present);
      check.checkMaps();
      streamCommits(plan.createUndoScan(snapshotTid)).forEach(plan::addLaterUndo);
      UndoPlan.Scan holderScan = plan.createHolderScan(snapshotTid);
      if (!holderScan.isEmpty()) {
        check.checkReferences(streamCommits(holderScan));
      }
    }
  }

  /** Loads {@code oids} in batches of bounded size. */
  static void visitVersions(
      ReadTransaction snapshot, long[] oids, Consumer<ObjectVersion> visitor) {
    for (int start = 0; start < oids.length; ) {
      List<ObjectVersion> versions =
          snapshot.loadVersionPrefix(
              MAX_BATCH_BYTES,
              Arrays.copyOfRange(oids, start, Math.min(oids.length, start + BATCH_SIZE)));
      versions.forEach(visitor);
      start += versions.size();
    }
  }

  private void restoreObjects(UndoPlan plan, long restoreTid, LongList oids) {
    try (ReadTransaction past = beginPastRead(restoreTid)) {
      for (int start = 0; start < oids.size(); ) {
        long[] batchOids =
            oids.subList(start, Math.min(oids.size(), start + BATCH_SIZE)).toLongArray();
        List<ObjectVersion> targets = past.loadVersionPrefix(MAX_BATCH_BYTES, batchOids);
        List<ObjectVersion> currents =
            transaction.loadVersionPrefix(
                MAX_BATCH_BYTES, Arrays.copyOf(batchOids, targets.size()));
        Long2LongMap equalTidsByOid = findUnchangedObjects(plan, currents);
        for (int index = 0; index < currents.size(); index++) {
          ObjectVersion current = currents.get(index);
          long currentTid = equalTidsByOid.getOrDefault(current.oid(), current.startTid());
          restoreObject(plan, current, currentTid, targets.get(index));
        }
        start += currents.size();
      }
    }
  }

  /**
   * Finds those of {@code currents} that a later commit wrote, but that equal the version at the
   * last undone commit, and returns the start of that version for each.
   */
  private Long2LongMap findUnchangedObjects(UndoPlan plan, List<ObjectVersion> currents) {
    Map<Long, ObjectVersion> laterVersionsByOid =
        currents.stream()
            .filter(current -> current.startTid() > plan.getLastTid())
            .collect(Collectors.toMap(ObjectVersion::oid, current -> current));
    Long2LongMap equalTidsByOid = new Long2LongOpenHashMap();
    if (laterVersionsByOid.isEmpty()) {
      return equalTidsByOid;
    }
    try (ReadTransaction batchEnd = beginPastRead(plan.getLastTid())) {
      visitVersions(
          batchEnd,
          laterVersionsByOid.keySet().stream().mapToLong(Long::longValue).toArray(),
          expected -> {
            ObjectVersion current = Objects.requireNonNull(laterVersionsByOid.get(expected.oid()));
            if (haveEqualState(current, expected)) {
              plan.addUnchangedObject(current.oid(), current.startTid());
              equalTidsByOid.put(current.oid(), expected.startTid());
            }
          });
    }
    return equalTidsByOid;
  }

  private boolean haveEqualState(ObjectVersion first, ObjectVersion second) {
    return first.kind() == second.kind()
        && Arrays.equals(first.referencedOids(), second.referencedOids())
        && Arrays.equals(clearZodbSerial(first.data()), clearZodbSerial(second.data()));
  }

  /** ZODB's iterator and blobs rely on a serial that rises with each revision. */
  private byte @Nullable [] clearZodbSerial(byte @Nullable [] data) {
    return data != null
            && ZodbRecords.hasHeader(ByteBuffer.wrap(data))
            && transaction.exists(Limits.CLIENT_STATE_OID)
        ? ZodbRecords.clearSerial(data)
        : data;
  }

  private void restoreObject(
      UndoPlan plan, ObjectVersion current, long currentTid, ObjectVersion previous) {
    long oid = current.oid();
    if (!plan.addObject(oid, currentTid, current.exists() && !previous.exists())) {
      return;
    }
    if (isAlreadyRestored(current, previous)) {
      transaction.checkCurrent(oid);
      return;
    }
    checkRestorable(current);
    checkRestorable(previous);
    if (previous.exists()
        && !previous.referencesComplete()
        && previous.referencedOids().length == 0
        && !plan.isSweep(previous.endTid())) {
      checkNoCollectionSince(previous);
    }
    ObjectVersion target =
        previous.exists()
            ? restorer.adaptTarget(loadLastExisting(current, previous), previous)
            : previous;
    references.addChange(current.referencedOids(), target.referencedOids());
    references.addFinalValue(target.referencedOids());
    byte[] data = clearZodbSerial(target.data());
    if (current.kind().isProtected() || target.kind().isProtected()) {
      hasProtectedObject = true;
      restorer.restoreObject(current, target);
    } else {
      transaction.snapshot.write(
          oid,
          WritableSnapshot.AS_READ,
          data == null
              ? null
              : Envelope.encode(
                  target.kind(), data, target.referencedOids(), target.referencesComplete()));
    }
    deletedCount += data == null ? 1 : 0;
    restoredCount += current.exists() ? 0 : 1;
    revertedCount += data != null && current.exists() ? 1 : 0;
  }

  /** A collection that followed {@code version} cannot have kept its unknown targets. */
  private void checkNoCollectionSince(ObjectVersion version) {
    if (TypedData.lacksReferences(ByteBuffer.wrap(Objects.requireNonNull(version.data())))) {
      return;
    }
    transaction.checkCurrent(GarbageOptions.FIRST_RETIRED_SET_OID);
    long collectionTid = transaction.loadVersion(GarbageOptions.FIRST_RETIRED_SET_OID).startTid();
    if (collectionTid > version.endTid()) {
      throw new UndoRefusedException(
          "it would restore a version that does not state its references, whose targets the garbage collection at TID %s may have deleted"
              .formatted(collectionTid),
          version.oid());
    }
  }

  /** Returns the newest version with data, which is {@code previous} or a later one. */
  private ObjectVersion loadLastExisting(ObjectVersion current, ObjectVersion previous) {
    if (current.exists()) {
      return current;
    }
    if (previous.endTid() == current.startTid()) {
      return previous;
    }
    try (ReadTransaction past = beginPastRead(current.startTid() - 1)) {
      return past.loadVersion(current.oid());
    }
  }

  /** A blob never changes, and the upload that its commit deleted must not come back (B2). */
  private static boolean isAlreadyRestored(ObjectVersion current, ObjectVersion target) {
    return current.exists()
        ? current.kind() == ObjectKind.BLOB && target.kind() == ObjectKind.BLOB
        : !target.exists() || target.kind() == ObjectKind.BLOB_UPLOAD;
  }

  private static void checkRestorable(ObjectVersion version) {
    ObjectKind kind = version.kind();
    if (!kind.isObject()) {
      throw new UndoRefusedException(
          "a commit wrote the nodes of a map without recording its keys, as release 0.3 did",
          version.oid());
    }
    if (kind.isBlobPart() && kind != ObjectKind.BLOB) {
      throw new UndoRefusedException(
          "a commit is part of the upload of a blob. Undo the commit that stored the blob",
          version.oid());
    }
  }

  private void restoreMap(MapUndo undo) {
    MapHandle handle = undo.getHandle();
    MapWriter map = transaction.openMap(handle, NodeCache.NONE);
    if (undo.getWholeRestoreTid() != 0) {
      try (ReadTransaction past = beginPastRead(undo.getWholeRestoreTid())) {
        restoreWholeMap(undo, map, past);
      }
    }
    List<KeyUndo> keys = new ArrayList<>();
    undo.listKeys().stream()
        .collect(Collectors.groupingBy(KeyUndo::baseTid))
        .forEach(
            (tid, group) -> keys.addAll(tid == 0 ? group : resolveAdditions(handle, tid, group)));
    keys.stream()
        .filter(key -> key.restoreTid() != 0)
        .collect(
            Collectors.groupingBy(
                KeyUndo::restoreTid, Collectors.mapping(KeyUndo::key, Collectors.toList())))
        .forEach((tid, restoredKeys) -> restoreKeys(handle, map, tid, restoredKeys));
    for (KeyUndo key : keys) {
      LongStream.of(key.splitAmount()).forEach(amount -> map.add(key.key(), amount));
      entryCount += key.restoreTid() == 0 ? 1 : 0;
    }
  }

  private List<KeyUndo> resolveAdditions(MapHandle handle, long baseTid, List<KeyUndo> keys) {
    List<KeyUndo> resolvedKeys = new ArrayList<>(keys.size());
    try (ReadTransaction past = beginPastRead(baseTid)) {
      MapReader pastMap = past.openMap(handle, NodeCache.NONE);
      for (int start = 0; start < keys.size(); start += BATCH_SIZE) {
        List<KeyUndo> batch = keys.subList(start, Math.min(keys.size(), start + BATCH_SIZE));
        pastMap.loadPaths(batch.stream().map(KeyUndo::key).toList());
        batch.forEach(
            key -> resolvedKeys.add(resolveAddition(handle, key, pastMap.findEntry(key.key()))));
      }
    }
    return resolvedKeys;
  }

  /** An addition takes anything but a count for 0, so a subtraction cannot bring that back. */
  private static KeyUndo resolveAddition(MapHandle handle, KeyUndo key, @Nullable TreeEntry base) {
    boolean isCount =
        base != null
            && base.referencedOids().length == 0
            && (base.value().length == Long.BYTES || base.value().length == 2 * Long.BYTES);
    if (!key.hasOtherAdditions()
        && (base == null || !isCount || base.value().length != Long.BYTES)) {
      return new KeyUndo(key.key(), key.baseTid(), BigInteger.ZERO, 0, false);
    }
    if (base != null && !isCount) {
      throw new UndoRefusedException(
          "an addition replaced a value that was no count, and later commits added to the same key. Undo those too",
          handle.rootOid());
    }
    return key;
  }

  private void restoreKeys(MapHandle handle, MapWriter map, long restoreTid, List<byte[]> keys) {
    try (ReadTransaction past = beginPastRead(restoreTid)) {
      MapReader pastMap = past.openMap(handle, NodeCache.NONE);
      for (int start = 0; start < keys.size(); start += BATCH_SIZE) {
        List<byte[]> batchKeys = keys.subList(start, Math.min(keys.size(), start + BATCH_SIZE));
        pastMap.loadPaths(batchKeys);
        map.loadPaths(batchKeys);
        for (byte[] key : batchKeys) {
          TreeEntry target = pastMap.findEntry(key);
          restoreEntry(map, key, map.findEntry(key), target);
          references.addFinalValue(target == null ? NO_OIDS : target.referencedOids());
        }
      }
    }
  }

  /** Writes the difference between the map's entries and those of {@code past}. */
  private void restoreWholeMap(MapUndo undo, MapWriter map, ReadTransaction past) {
    MapHandle handle = undo.getHandle();
    try (ReadTransaction present = beginPastRead(transaction.getSnapshotTid())) {
      boolean exists = present.exists(handle.rootOid());
      if (undo.isCreated()) {
        if (past.exists(handle.rootOid())) {
          throw new UndoRefusedException(
              "a commit replaced an object with a map", handle.rootOid());
        }
        if (exists) {
          map.delete();
          deletedCount++;
        }
        return;
      }
      if (exists) {
        map.checkCurrent(KeyInterval.ALL);
      } else {
        transaction.replaceWithMap(handle);
        if (past.loadVersion(handle.rootOid()).kind() == ObjectKind.RUN_ROOT) {
          map.storeAsRuns();
        }
        references.ignoreTarget(handle.rootOid());
        restoredCount++;
      }
      Set<ByteBuffer> separateKeys =
          undo.listKeys().stream()
              .map(key -> ByteBuffer.wrap(key.key()))
              .collect(Collectors.toSet());
      restoreEntries(
          map,
          exists ? openCursor(present, handle) : () -> null,
          openCursor(past, handle),
          separateKeys);
    }
  }

  /** The caller overwrites the entries of {@code separateKeys} afterwards. */
  private void restoreEntries(
      MapWriter map,
      EntryCursor currentEntries,
      EntryCursor targetEntries,
      Set<ByteBuffer> separateKeys) {
    TreeEntry current = currentEntries.readNext();
    TreeEntry target = targetEntries.readNext();
    while (current != null || target != null) {
      int order =
          current == null
              ? 1
              : target == null ? -1 : Arrays.compareUnsigned(current.key(), target.key());
      if (order != 0 || !BlockingHistory.areEqual(current, target)) {
        byte[] key = Objects.requireNonNull(order < 0 ? current : target).key();
        restoreEntry(map, key, order <= 0 ? current : null, order >= 0 ? target : null);
      }
      if (target != null && order >= 0 && !separateKeys.contains(ByteBuffer.wrap(target.key()))) {
        references.addFinalValue(target.referencedOids());
      }
      current = order <= 0 ? currentEntries.readNext() : current;
      target = order >= 0 ? targetEntries.readNext() : target;
    }
  }

  private void restoreEntry(
      MapWriter map, byte[] key, @Nullable TreeEntry current, @Nullable TreeEntry target) {
    references.addChange(
        current == null ? NO_OIDS : current.referencedOids(),
        target == null ? NO_OIDS : target.referencedOids());
    if (target == null) {
      map.remove(key);
    } else {
      map.put(target);
    }
    entryCount++;
  }

  private static EntryCursor openCursor(ReadTransaction snapshot, MapHandle handle) {
    return snapshot.openMap(handle, NodeCache.NONE).openCursor(KeyInterval.ALL, false);
  }

  private ReadTransaction beginPastRead(long tid) {
    return BlockingHistory.beginPastRead(core, reader.generation(), tid);
  }
}
