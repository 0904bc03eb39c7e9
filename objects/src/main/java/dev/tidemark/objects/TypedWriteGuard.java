package dev.tidemark.objects;

import dev.tidemark.client.Transaction;
import dev.tidemark.client.WriteGuard;
import dev.tidemark.protocol.TypedObjects;
import java.nio.ByteBuffer;

/**
 * The checks that every {@link ObjectTransaction} of one transaction shares. It refuses byte-level
 * writes of a collection's members. One thread uses it at a time.
 */
final class TypedWriteGuard implements WriteGuard {
  final FieldLossCheck fieldLossCheck;
  private final Transaction transaction;
  private boolean isTypedWrite;

  private TypedWriteGuard(ObjectDatabase database, Transaction transaction) {
    this.transaction = transaction;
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
    byte[] data = isTypedWrite ? null : transaction.loadVersion(oid).data();
    if (data != null) {
      checkData(oid, data);
    }
  }

  @Override
  public void checkData(long oid, byte[] data) {
    long collectionOid =
        isTypedWrite
            ? TypedObjects.NO_COLLECTION
            : TypedObjects.findCollectionOid(ByteBuffer.wrap(data));
    if (collectionOid != TypedObjects.NO_COLLECTION) {
      throw new SchemaException(TypedObjects.describeBypass(oid, collectionOid));
    }
  }
}
