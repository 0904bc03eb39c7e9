package dev.tidemark.server.commit;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.TypedObjects;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write of a collection's member that bypasses its indexes. A writer that maintains them
 * checks or writes the collection's definitions in the same commit (M7). A byte-level commit that
 * does so too is left to its client, if it stores a member's data. Only a database whose root is a
 * typed object has collections, so the commits of any other read nothing more. Thread-safe.
 */
final class MemberGuard {
  private static final long ROOT_OID = 0;

  private final ObjectStore store;

  /** The TID of a version of the root that is known to be no typed object. */
  private volatile long untypedRootTid;

  /** The TID of a version of the root that is known to be a typed object. */
  private volatile long typedRootTid;

  MemberGuard(ObjectStore store) {
    this.store = store;
  }

  /** Returns whether a vote needs {@link #findRefusal}. It reads no disk. */
  boolean needsCheck(Footprint footprint) {
    long rootTid = store.getCurrentTid(ROOT_OID);
    return rootTid > 0 && rootTid != untypedRootTid && !footprint.objectWrites().isEmpty();
  }

  /** Reads the objects that a vote replaces, at {@code publishedTid}, while it holds its locks. */
  @Nullable Refused findRefusal(Footprint footprint, ReplacedVersions versions, long publishedTid) {
    if (!needsCheck(footprint) || !mayHaveCollections(versions, publishedTid)) {
      return null;
    }
    LongSet checkedOids = new LongOpenHashSet(footprint.vote().checkedOids());
    LongSet writtenOids = new LongOpenHashSet();
    footprint.objectWrites().forEach(write -> writtenOids.add(write.oid()));
    Map<Long, List<MapFootprint>> memberMapsByCollection = new HashMap<>();
    Map<Long, Boolean> isReplacedByCollection = new HashMap<>();
    for (Write write : footprint.objectWrites()) {
      long oid = write.oid();
      long collectionOid = findCollectionOid(write.envelope());
      // An import creates members without their collection, in batches.
      if (collectionOid != TypedObjects.NO_COLLECTION
          && !footprint.vote().danglingAllowed()
          && !checkedOids.contains(collectionOid)
          && !writtenOids.contains(collectionOid)) {
        return createRefusal(oid, collectionOid);
      }
      long previousOid = findStoredCollectionOid(versions, oid, publishedTid, writtenOids);
      // A deleted collection has no indexes to maintain, and its OID cannot be written again.
      if (previousOid == TypedObjects.NO_COLLECTION
          || (writtenOids.contains(previousOid)
              && isReplacedByCollection.computeIfAbsent(
                  previousOid,
                  _ -> mayReplaceCollection(footprint, versions, previousOid, publishedTid)))
          || store.getCurrentTid(previousOid) < 0) {
        continue;
      }
      // A typed write keeps the membership, and a typed delete removes the member's key.
      if (!(checkedOids.contains(previousOid) || writtenOids.contains(previousOid))
          || !(write.envelope() == null
              ? writesMemberKey(
                  memberMapsByCollection.computeIfAbsent(
                      previousOid,
                      _ ->
                          selectMemberMaps(
                              footprint, versions.loadVersion(previousOid, publishedTid))),
                  oid)
              : collectionOid == previousOid)) {
        return createRefusal(oid, previousOid);
      }
    }
    return null;
  }

  /**
   * Returns whether a vote that writes the definitions {@code collectionOid} may remove or replace
   * the whole collection. It does not if they keep their map of members, except in an import.
   */
  private boolean mayReplaceCollection(
      Footprint footprint, ReplacedVersions versions, long collectionOid, long tid) {
    if (footprint.vote().danglingAllowed()) {
      return true;
    }
    ByteBuffer data =
        viewData(
            footprint.objectWrites().stream()
                .filter(write -> write.oid() == collectionOid)
                .findFirst()
                .orElseThrow()
                .envelope());
    Version previous =
        TypedObjects.isCollection(data.duplicate())
            ? findIntactVersion(versions, collectionOid, tid)
            : null;
    return previous == null
        || !findMemberMapOid(data).equals(findMemberMapOid(viewData(previous.envelope())));
  }

  private static OptionalLong findMemberMapOid(ByteBuffer definitionsData) {
    return TypedObjects.streamReferences(definitionsData).findFirst();
  }

  /**
   * Returns the vote's write of the map of members, which is the first reference in the data of a
   * collection's {@code definitions}. If they have none, the collection is gone, and every map
   * counts.
   */
  private static List<MapFootprint> selectMemberMaps(Footprint footprint, Version definitions) {
    OptionalLong rootOid = findMemberMapOid(viewData(definitions.envelope()));
    return footprint.maps().stream()
        .filter(map -> rootOid.isEmpty() || map.rootOid() == rootOid.getAsLong())
        .toList();
  }

  private static boolean writesMemberKey(List<MapFootprint> maps, long oid) {
    KeyInterval key = KeyInterval.ofKey(TypedObjects.encodeMemberKey(oid));
    return maps.stream().anyMatch(map -> map.write().operations().hasKeyIn(key));
  }

  private boolean mayHaveCollections(ReplacedVersions versions, long publishedTid) {
    if (store.getCurrentTid(ROOT_OID) == typedRootTid) {
      return true;
    }
    Version root;
    try {
      root = versions.loadVersion(ROOT_OID, publishedTid);
    } catch (DamagedRecordException _) {
      return true;
    }
    if (TypedObjects.isTypedObject(viewData(root.envelope()))) {
      typedRootTid = root.startTid();
      return true;
    }
    untypedRootTid = root.startTid();
    return false;
  }

  /** Returns the collection of the stored object {@code oid}, also if its record is damaged. */
  private long findStoredCollectionOid(
      ReplacedVersions versions, long oid, long tid, LongSet writtenOids) {
    Version version = findIntactVersion(versions, oid, tid);
    if (version != null) {
      return findCollectionOid(version.envelope());
    }
    return oid == ROOT_OID || store.getCurrentTid(oid) <= 0
        ? TypedObjects.NO_COLLECTION
        : searchMemberMaps(versions, oid, tid, writtenOids);
  }

  /**
   * Returns the named root whose map of members has {@code oid}. It throws if object 0 is damaged,
   * so that must be replaced first. Without a match, it also throws for a damaged named root
   * outside {@code writtenOids}, which may be the collection.
   */
  private long searchMemberMaps(
      ReplacedVersions versions, long oid, long tid, LongSet writtenOids) {
    NodeSource nodes =
        nodeOid -> NodeEnvelopes.decodeNode(nodeOid, versions.loadVersion(nodeOid, tid).envelope());
    ByteBuffer roots = viewData(versions.loadVersion(ROOT_OID, tid).envelope());
    long damagedOid = TypedObjects.NO_COLLECTION;
    for (long namedOid : TypedObjects.streamReferences(roots).toArray()) {
      Version named = findIntactVersion(versions, namedOid, tid);
      if (named == null && store.getCurrentTid(namedOid) > 0 && !writtenOids.contains(namedOid)) {
        damagedOid = namedOid;
      }
      ByteBuffer data = viewData(named == null ? null : named.envelope());
      if (TypedObjects.isCollection(data)
          && TypedObjects.streamReferences(data)
              .limit(1)
              .filter(mapOid -> store.getCurrentTid(mapOid) > 0)
              .anyMatch(
                  mapOid -> nodes.findEntry(mapOid, TypedObjects.encodeMemberKey(oid)) != null)) {
        return namedOid;
      }
    }
    if (damagedOid != TypedObjects.NO_COLLECTION) {
      throw new DamagedRecordException(
          "Object %s is damaged, and so is the named root %s, which may be its indexed collection. Replace or delete that root first, or in the same commit"
              .formatted(oid, damagedOid));
    }
    return TypedObjects.NO_COLLECTION;
  }

  /** Returns null for an absent record, and for one that is damaged on every server. */
  private @Nullable Version findIntactVersion(ReplacedVersions versions, long oid, long tid) {
    try {
      return store.getCurrentTid(oid) > 0 ? versions.loadVersion(oid, tid) : null;
    } catch (DamagedRecordException damage) {
      if (damage.hasRepairTimedOut()) {
        throw damage;
      }
      return null;
    }
  }

  private static long findCollectionOid(byte @Nullable [] envelope) {
    return TypedObjects.findCollectionOid(viewData(envelope));
  }

  private static Refused createRefusal(long oid, long collectionOid) {
    return new Refused(ErrorCode.INVALID_REQUEST, TypedObjects.describeBypass(oid, collectionOid));
  }

  private static ByteBuffer viewData(byte @Nullable [] envelope) {
    try {
      return envelope == null || Envelope.getKind(envelope) != ObjectKind.PLAIN
          ? ByteBuffer.allocate(0)
          : Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope)));
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return ByteBuffer.allocate(0); // Version 0.1 saved malformed envelopes.
    }
  }
}
