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
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write of a collection's member that bypasses its indexes. A writer that maintains them
 * checks or writes the collection's definitions in the same commit (M7). Only a database whose root
 * is a typed object has collections, so the commits of any other read nothing more. Thread-safe.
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
    LongSet lockedOids = new LongOpenHashSet(footprint.vote().checkedOids());
    footprint.objectWrites().forEach(write -> lockedOids.add(write.oid()));
    for (Write write : footprint.objectWrites()) {
      // An import creates members without their collection, in batches.
      Refused refusal =
          footprint.vote().danglingAllowed()
              ? null
              : findBypass(write.oid(), write.envelope(), lockedOids);
      if (refusal == null && store.getCurrentTid(write.oid()) > 0) {
        Version previous = findIntactVersion(versions, write.oid(), publishedTid);
        refusal =
            previous == null ? null : findBypass(write.oid(), previous.envelope(), lockedOids);
      }
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private boolean mayHaveCollections(ReplacedVersions versions, long publishedTid) {
    if (store.getCurrentTid(ROOT_OID) == typedRootTid) {
      return true;
    }
    Version root = findIntactVersion(versions, ROOT_OID, publishedTid);
    if (root == null) {
      return true;
    }
    if (TypedObjects.isTypedObject(viewData(root.envelope()))) {
      typedRootTid = root.startTid();
      return true;
    }
    untypedRootTid = root.startTid();
    return false;
  }

  /** Returns null for a damaged record, which only a byte-level write can replace. */
  private static @Nullable Version findIntactVersion(
      ReplacedVersions versions, long oid, long tid) {
    try {
      return versions.loadVersion(oid, tid);
    } catch (DamagedRecordException _) {
      return null;
    }
  }

  private static @Nullable Refused findBypass(
      long oid, byte @Nullable [] envelope, LongSet lockedOids) {
    long collectionOid = TypedObjects.findCollectionOid(viewData(envelope));
    return collectionOid == TypedObjects.NO_COLLECTION || lockedOids.contains(collectionOid)
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "Object %s is or would be a member of the indexed collection %s. Write or delete it through an ObjectTransaction, which maintains the indexes"
                .formatted(oid, collectionOid));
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
