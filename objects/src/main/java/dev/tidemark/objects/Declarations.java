package dev.tidemark.objects;

import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What this code version declares for one collection, and the checks that it agrees with what is
 * stored. Thread-safe.
 *
 * <p>Functions cannot be stored or compared, but their results can. Each member has a checksum of
 * its entries in each index. A write of a member first reproduces that checksum from the old value,
 * so it removes exactly the stored entries. Inserts and queries have no old value; before its first
 * ones, a process reproduces the checksums of a sample of the members.
 */
final class Declarations<T> {
  /** A writer samples again until it has seen this many members, and a query until it saw one. */
  private static final int SAMPLE_SIZE = 16;

  private record Sample(long snapshotTid, int memberCount) {}

  final String collectionName;
  final Class<T> memberType;
  private final Map<String, Index<T, ?, ?>> indexByName = new LinkedHashMap<>();

  /** The last sample of each index, by the OID of its root. */
  private final Map<Long, Sample> samples = new ConcurrentHashMap<>();

  Declarations(String collectionName, Class<T> memberType, List<Index<T, ?, ?>> indexes) {
    this.collectionName = collectionName;
    this.memberType = memberType;
    for (Index<T, ?, ?> index : indexes) {
      if (indexByName.put(index.name, index) != null) {
        throw new IllegalArgumentException(
            "The collection %s declares the index %s twice".formatted(collectionName, index.name));
      }
    }
  }

  /** Returns whether this code version declares an index called {@code indexName}. */
  boolean declaresName(String indexName) {
    return indexByName.containsKey(indexName);
  }

  @SuppressWarnings("ReferenceEquality") // Only the same instance has the same functions.
  void checkDeclared(Index<?, ?, ?> index) {
    if (indexByName.get(index.name) != index) {
      throw new IllegalArgumentException(
          "This instance of the index %s was not passed to openCollection(\"%s\", ...)"
              .formatted(index.name, collectionName));
    }
  }

  /** Returns the declaration of {@code stored}, or throws if it is absent or has other types. */
  Index<T, ?, ?> getDeclaration(StoredIndex stored) {
    Index<T, ?, ?> index = indexByName.get(stored.name());
    if (index == null) {
      throw new SchemaException(
          "The collection %s has the index %s, which this code version does not declare and so cannot maintain. Pass it to openCollection, or call dropIndex"
              .formatted(collectionName, stored.name()));
    }
    if (!index.signature.equals(stored.signature())) {
      throw new SchemaException(
          "The index %s of the collection %s is stored as %s, but declared as %s. Give a changed index a new name"
              .formatted(index.name, collectionName, stored.signature(), index.signature));
    }
    return index;
  }

  /** Like {@link #getDeclaration}, but also compares its functions with a sample of the members. */
  Index<T, ?, ?> getSampledDeclaration(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex stored, boolean isWrite) {
    Index<T, ?, ?> index = getDeclaration(stored);
    Sample sample = samples.get(stored.root().oid());
    if (sample == null
        || (sample.memberCount() < (isWrite ? SAMPLE_SIZE : 1)
            && sample.snapshotTid() != snapshot.getSnapshotTid())) {
      // A snapshot of its own keeps these reads out of a serializable transaction's checks.
      try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
        samples.put(stored.root().oid(), checkSample(separate, collection, stored));
      }
    }
    return index;
  }

  /**
   * Returns the entries that the index has for {@code member}; none if its build has not reached
   * it.
   *
   * @throws SchemaException if this code version computes other entries than were stored
   */
  MemberEntries computeStoredEntries(StoredIndex stored, long oid, @Nullable Decoded member) {
    Index<T, ?, ?> index = getDeclaration(stored);
    OptionalInt checksum = member == null ? OptionalInt.empty() : member.findChecksum(stored.id());
    if (member == null || checksum.isEmpty()) {
      return MemberEntries.createEmpty(index);
    }
    MemberEntries entries = MemberEntries.computeEntries(index, oid, castMember(member.value()));
    if (entries.getChecksum() != checksum.getAsInt()) {
      throw new SchemaException(
          "The functions of the index %s give other entries for object %s than the collection %s has: another code version declares it differently, or a function depends on more than its argument. Give a changed index a new name, and drop this one"
              .formatted(index.name, oid, collectionName));
    }
    return entries;
  }

  T castMember(Object value) {
    if (!memberType.isInstance(value)) {
      throw new SchemaException(
          "The collection %s is declared with members of type %s, not %s"
              .formatted(collectionName, memberType.getName(), value.getClass().getName()));
    }
    return memberType.cast(value);
  }

  /** Samples the lowest OIDs, which a build reaches first. */
  private Sample checkSample(
      ObjectSnapshot snapshot, StoredCollection collection, StoredIndex stored) {
    long[] oids = collection.listMemberOids(snapshot, 0, SAMPLE_SIZE);
    snapshot.unwrap().prefetch(oids);
    int memberCount = 0;
    for (long oid : oids) {
      Decoded member;
      try {
        member = snapshot.findDecoded(oid);
      } catch (SchemaException _) {
        continue; // A subtype that this code version lacks prevents no use of the other members.
      } catch (RefusedException refusal) {
        if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
          throw refusal;
        }
        continue; // Replacing a damaged member needs the open collection.
      }
      if (member != null && member.findChecksum(stored.id()).isPresent()) {
        var _ = computeStoredEntries(stored, oid, member);
        memberCount++;
      }
    }
    return new Sample(
        snapshot.getSnapshotTid(),
        oids.length == SAMPLE_SIZE && memberCount > 0 ? SAMPLE_SIZE : memberCount);
  }
}
