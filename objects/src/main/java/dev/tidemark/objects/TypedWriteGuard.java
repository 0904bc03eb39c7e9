package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.WriteGuard;
import dev.tidemark.protocol.TypedObjects;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The checks that every {@link ObjectTransaction} of one transaction shares. It refuses byte-level
 * writes of a collection's members. One thread uses it at a time.
 */
final class TypedWriteGuard implements WriteGuard {
  final FieldLossCheck fieldLossCheck;
  private final Transaction transaction;
  private final TidemarkClient client;
  private final LongSet uncheckedOids = new LongOpenHashSet(0);
  private boolean isTypedWrite;

  private TypedWriteGuard(ObjectDatabase database, Transaction transaction) {
    this.transaction = transaction;
    client = database.getClient();
    fieldLossCheck = new FieldLossCheck(database, transaction);
  }

  static TypedWriteGuard getOrCreateGuard(ObjectDatabase database, Transaction transaction) {
    if (transaction.getOrCreateWriteGuard(() -> new TypedWriteGuard(database, transaction))
        instanceof TypedWriteGuard guard) {
      return guard;
    }
    throw new IllegalArgumentException("Typed access needs a transaction without a WriteGuard");
  }

  /** Runs a {@code write} whose caller maintains the indexes. */
  void runTypedWrite(Runnable write) {
    isTypedWrite = true;
    try {
      write.run();
    } finally {
      isTypedWrite = false;
    }
  }

  @Override
  public void checkReplacement(long oid) {
    if (!isTypedWrite) {
      checkReplacedVersion(transaction, oid);
    }
  }

  @Override
  public void recordUncheckedReplacement(long oid) {
    uncheckedOids.add(oid);
  }

  @Override
  public void checkData(long oid, byte[] data) {
    if (!isTypedWrite) {
      checkNotMember(oid, data);
    } else if (uncheckedOids.contains(oid) && ObjectHeader.isMember(data)) {
      // This write would hide the unchecked replacement from the primary.
      try (ReadTransaction snapshot = ObjectSnapshot.beginSeparateRead(client, transaction)) {
        checkReplacedVersion(snapshot, oid);
      }
      uncheckedOids.remove(oid);
    }
  }

  /** Refuses the replacement of a member, unless its collection's definitions are deleted. */
  private static void checkReplacedVersion(ReadTransaction snapshot, long oid) {
    long collectionOid = findCollectionOid(snapshot.loadVersion(oid).data());
    if (collectionOid != TypedObjects.NO_COLLECTION
        && !isDeleted(snapshot.loadVersion(collectionOid))) {
      throw new SchemaException(TypedObjects.describeBypass(oid, collectionOid));
    }
  }

  private static boolean isDeleted(ObjectVersion version) {
    return !version.exists() && version.startTid() != 0;
  }

  private static long findCollectionOid(byte @Nullable [] data) {
    return data == null
        ? TypedObjects.NO_COLLECTION
        : TypedObjects.findCollectionOid(ByteBuffer.wrap(data));
  }

  private static void checkNotMember(long oid, byte[] data) {
    long collectionOid = findCollectionOid(data);
    if (collectionOid != TypedObjects.NO_COLLECTION) {
      throw new SchemaException(TypedObjects.describeBypass(oid, collectionOid));
    }
  }
}
