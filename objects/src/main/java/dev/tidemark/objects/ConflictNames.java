package dev.tidemark.objects;

import dev.tidemark.base.Escapes;
import dev.tidemark.client.ConflictException;
import dev.tidemark.objects.value.Membership;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Names the collections, indexes and keys in the conflict of one transaction, from the definitions
 * that the database has read. It belongs to the transaction's thread.
 */
final class ConflictNames implements ConflictException.SubjectNamer {
  /** A larger transaction names only its first members. */
  private static final int MAX_MEMBER_COUNT = 4096;

  private final ObjectDatabase database;

  /** The OID of each replaced or deleted member, followed by that of its collection. */
  private final LongArrayList memberships = new LongArrayList();

  ConflictNames(ObjectDatabase database) {
    this.database = database;
  }

  void recordWrite(long oid, @Nullable Membership membership) {
    if (membership != null && memberships.size() < 2 * MAX_MEMBER_COUNT) {
      memberships.add(oid);
      memberships.add(membership.collectionOid());
    }
  }

  @Override
  public @Nullable String findName(long oid, byte @Nullable [] key) {
    for (CollectionVersion collection : database.collectionVersions.values()) {
      ConflictSubject subject = ConflictSubject.findInMaps(collection.stored, oid, key);
      if (subject != null) {
        return Escapes.escapeText(subject.formatText());
      }
      if (collection.oid == oid) {
        return "the index definitions of collection "
            + Escapes.escapeText(collection.stored.name());
      }
      if (isWrittenMember(oid, collection.oid)) {
        return "a member of collection " + Escapes.escapeText(collection.stored.name());
      }
    }
    return null;
  }

  private boolean isWrittenMember(long oid, long collectionOid) {
    for (int index = 0; index < memberships.size(); index += 2) {
      if (memberships.getLong(index) == oid) {
        return memberships.getLong(index + 1) == collectionOid;
      }
    }
    return false;
  }
}
