package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.protocol.TypedObjects;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored definitions of an indexed collection. Every write of a member read-checks this object
 * (M7), so it changes only when an index changes its state.
 *
 * @param members the root of a map with one entry for each member, by OID. The primary expects it
 *     to be the first reference of this object
 * @param nextIndexId no ID is used twice, so the mark of a dropped index matches no later one
 * @param verifiedIndexIds see {@link #isVerified}. Version 0.2 keeps this field when it changes the
 *     definitions, and adds no ID to it
 */
@StoredType(name = "tidemark.Collection")
record StoredCollection(
    String name,
    Ref<?> members,
    int nextIndexId,
    List<StoredIndex> indexes,
    @StoredField(defaultToEmpty = true) Set<Integer> verifiedIndexIds) {
  private static final int NODE_BYTES = NodeLimits.DEFAULT_NODE_BYTES;

  enum State {
    /** Writers maintain it, and queries refuse it. */
    BUILDING,
    COMPLETE,
    /** Nobody uses it, and its entries are being removed. */
    DROPPING
  }

  /**
   * One index.
   *
   * @param progress present while it is {@link State#BUILDING}
   */
  @StoredType(name = "tidemark.Index")
  record StoredIndex(
      int id,
      String name,
      String signature,
      Ref<?> root,
      boolean cached,
      State state,
      Optional<Ref<BuildProgress>> progress) {
    MapHandle getHandle() {
      return new MapHandle(root.oid(), NODE_BYTES, !cached);
    }

    StoredIndex withFinalState(State newState) {
      return new StoredIndex(id, name, signature, root, cached, newState, Optional.empty());
    }

    StoredIndex withBuildProgress(Ref<BuildProgress> newProgress) {
      return new StoredIndex(
          id, name, signature, root, cached, State.BUILDING, Optional.of(newProgress));
    }
  }

  /** An object of its own, so that a batch of a build conflicts with no writer of other members. */
  @StoredType(name = "tidemark.IndexBuild")
  record BuildProgress(long nextOid) {}

  static StoredCollection createEmpty(ObjectTransaction transaction, String name) {
    MapHandle members = transaction.unwrap().createMap(NODE_BYTES);
    return new StoredCollection(name, new Ref<>(members.rootOid()), 0, List.of(), Set.of());
  }

  static TreeEntry createMemberEntry(long oid) {
    return new TreeEntry(TypedObjects.encodeMemberKey(oid), Encoded.NO_DATA, new long[] {oid});
  }

  MapHandle getMembersHandle() {
    return new MapHandle(members.oid(), NODE_BYTES);
  }

  /** Returns the OIDs of the first {@code maxCount} members from {@code firstOid} on. */
  long[] listMemberOids(ObjectSnapshot snapshot, long firstOid, int maxCount) {
    KeyInterval interval = new KeyInterval(createMemberEntry(firstOid).key(), null);
    EntryCursor cursor =
        snapshot
            .openMap(getMembersHandle())
            .openCursor(interval, false, new FetchHint(maxCount, 0));
    LongStream.Builder oids = LongStream.builder();
    for (int count = 0; count < maxCount; count++) {
      TreeEntry entry = cursor.readNext();
      if (entry == null) {
        break;
      }
      oids.add(entry.referencedOids()[0]);
    }
    return oids.build().toArray();
  }

  @Nullable StoredIndex findIndex(String indexName) {
    for (StoredIndex index : indexes) {
      if (index.name().equals(indexName)) {
        return index;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code index} is known to hold every member that its build has passed. A build
   * that version 0.2 started can skip the members that were added during its first transaction.
   */
  boolean isVerified(StoredIndex index) {
    return verifiedIndexIds.contains(index.id());
  }

  /** Returns whether {@code index} is stored as complete, but may lack members. */
  boolean needsVerification(StoredIndex index) {
    return index.state() == State.COMPLETE && !isVerified(index);
  }

  /** Returns whether {@code index}, from an earlier snapshot, has not been dropped since. */
  boolean maintainsIndex(StoredIndex index) {
    StoredIndex current = findIndex(index.name());
    return current != null && current.id() == index.id() && current.state() != State.DROPPING;
  }

  StoredCollection markVerified(int indexId) {
    Set<Integer> ids = new TreeSet<>(verifiedIndexIds);
    ids.add(indexId);
    return new StoredCollection(name, members, nextIndexId, indexes, ids);
  }

  /** Creates the empty map of {@code index}, and returns the definitions that have it. */
  StoredCollection addIndex(ObjectTransaction transaction, Index<?, ?, ?> index, State state) {
    MapHandle map =
        index.isCached
            ? transaction.unwrap().createMap(NODE_BYTES)
            : transaction.unwrap().createUncachedMap(NODE_BYTES);
    Optional<Ref<BuildProgress>> progress =
        state == State.BUILDING
            ? Optional.of(transaction.create(new BuildProgress(0)))
            : Optional.empty();
    List<StoredIndex> newIndexes = new ArrayList<>(indexes);
    newIndexes.add(
        new StoredIndex(
            nextIndexId,
            index.name,
            index.signature,
            new Ref<>(map.rootOid()),
            index.isCached,
            state,
            progress));
    return new StoredCollection(name, members, nextIndexId + 1, newIndexes, verifiedIndexIds)
        .markVerified(nextIndexId);
  }

  /** Returns the definitions with {@code replacement} for {@code index}; null removes it. */
  StoredCollection replaceIndex(StoredIndex index, @Nullable StoredIndex replacement) {
    List<StoredIndex> newIndexes = new ArrayList<>(indexes);
    if (replacement == null) {
      newIndexes.remove(index);
    } else {
      newIndexes.set(indexes.indexOf(index), replacement);
    }
    return new StoredCollection(name, members, nextIndexId, newIndexes, verifiedIndexIds);
  }
}
