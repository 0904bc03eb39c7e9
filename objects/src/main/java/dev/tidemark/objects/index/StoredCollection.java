package dev.tidemark.objects.index;

import dev.tidemark.client.MapHandle;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.StoredField;
import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.query.CountMap;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.tree.NodeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored definitions of an indexed collection. Every write of a member read-checks this object
 * (M7), so it changes only when an index changes its state. Releases 0.2 and 0.3 wrote it without
 * the fields that have a default.
 *
 * @param members the root of the {@code MemberMap}
 * @param memberTypes the stored names of the types with which it was created
 * @param previousMembers the maps of members whose objects a rebuild has yet to protect
 * @param counts the {@link CountMap}s, each under the name of its index or {@link
 *     #MEMBER_COUNT_NAME}. One that is being dropped is among the indexes instead
 */
@StoredType(
    name = ObjectHeader.COLLECTION_TYPE_NAME,
    removedFields = {"nextIndexId", "verifiedIndexIds"})
public record StoredCollection(
    String name,
    Ref<?> members,
    List<StoredIndex> indexes,
    @StoredField(defaultToEmpty = true) Optional<Ref<MapDescriptor>> membersDescriptor,
    @StoredField(defaultToEmpty = true) Set<String> memberTypes,
    @StoredField(defaultToEmpty = true) List<Ref<?>> previousMembers,
    @StoredField(defaultToEmpty = true) List<StoredIndex> counts) {
  public static final int NODE_BYTES = NodeLimits.DEFAULT_NODE_BYTES;

  /** No index has a blank name. */
  public static final String MEMBER_COUNT_NAME = "";

  public enum State {
    /** Writers maintain it, and queries refuse it. */
    BUILDING,
    /** Like {@link #BUILDING}, but it replaces an index whose unique keys must stay unique. */
    REBUILDING,
    COMPLETE,
    /**
     * A unique index that was exact when its rebuild started, and that nobody writes since. With
     * the {@link #REBUILDING} index of its name, it has the key of every member.
     */
    REPLACED,
    /** Nobody uses it, and its entries are being removed. Another index may have its name. */
    DROPPING
  }

  /** One index, its counts, or the map of members that a rebuild has replaced. */
  @StoredType(
      name = "tidemark.Index",
      removedFields = {"id", "signature"})
  public record StoredIndex(
      String name,
      Ref<?> root,
      boolean cached,
      State state,
      @StoredField(name = "progress") Optional<Ref<MapDescriptor>> descriptor,
      @StoredField(defaultToEmpty = true) Optional<IndexDefinition> definition) {
    public MapHandle getHandle() {
      return new MapHandle(root.oid(), NODE_BYTES, !cached);
    }

    /** Every index of a protected collection has one, unless it is being dropped. */
    public IndexDefinition getDefinition() {
      return definition.orElseThrow();
    }

    /** Returns the name of this map of counts, for people. */
    public String formatCountsName() {
      return (name + " (counts)").strip();
    }

    public boolean isBeingBuilt() {
      return state == State.BUILDING || state == State.REBUILDING;
    }

    boolean isMaintained() {
      return state != State.DROPPING && state != State.REPLACED;
    }

    public StoredIndex withState(State newState) {
      return new StoredIndex(name, root, cached, newState, descriptor, definition);
    }
  }

  /**
   * The object before the root of each map of a collection. Its kind protects that map. It also
   * holds the position of the map's build, so that a batch conflicts with no writer of other
   * members. For counts, that is the number of the build's commits.
   */
  @StoredType(name = "tidemark.IndexBuild")
  public record MapDescriptor(long nextOid) {}

  /** Returns the indexes that writers maintain. */
  public List<StoredIndex> listIndexes() {
    return indexes.stream().filter(StoredIndex::isMaintained).toList();
  }

  public List<StoredIndex> listReplacedIndexes(String indexName) {
    return indexes.stream()
        .filter(index -> index.state() == State.REPLACED && index.name().equals(indexName))
        .toList();
  }

  public StoredCollection dropReplacedIndexes(String indexName) {
    StoredCollection stored = this;
    for (StoredIndex replaced : listReplacedIndexes(indexName)) {
      stored = stored.changeState(replaced, State.DROPPING);
    }
    return stored;
  }

  public @Nullable StoredIndex findIndex(String indexName) {
    for (StoredIndex index : indexes) {
      if (index.isMaintained() && index.name().equals(indexName)) {
        return index;
      }
    }
    return null;
  }

  public @Nullable StoredIndex findCounts(String indexName) {
    for (int position = 0; position < counts.size(); position++) {
      if (counts.get(position).name().equals(indexName)) {
        return counts.get(position);
      }
    }
    return null;
  }

  /** Adds {@code added}, in place of any counts with its name. */
  public StoredCollection putCounts(StoredIndex added) {
    List<StoredIndex> newCounts = listOtherCounts(added.name());
    newCounts.add(added);
    return withCounts(newCounts);
  }

  public StoredCollection dropCounts(String indexName) {
    StoredIndex dropped = findCounts(indexName);
    return dropped == null
        ? this
        : withCounts(listOtherCounts(indexName)).addIndex(dropped.withState(State.DROPPING));
  }

  public StoredCollection withCounts(List<StoredIndex> newCounts) {
    return new StoredCollection(
        name, members, indexes, membersDescriptor, memberTypes, previousMembers, newCounts);
  }

  public StoredCollection addIndex(StoredIndex index) {
    List<StoredIndex> newIndexes = new ArrayList<>(indexes);
    newIndexes.add(index);
    return withIndexes(newIndexes);
  }

  public StoredCollection changeState(StoredIndex index, State state) {
    return withIndexes(
        indexes.stream().map(each -> each.equals(index) ? index.withState(state) : each).toList());
  }

  public StoredCollection removeIndex(StoredIndex index) {
    return withIndexes(indexes.stream().filter(each -> !each.equals(index)).toList());
  }

  public StoredCollection withPreviousMembers(List<Ref<?>> roots) {
    return new StoredCollection(
        name, members, indexes, membersDescriptor, memberTypes, roots, counts);
  }

  private List<StoredIndex> listOtherCounts(String indexName) {
    List<StoredIndex> others = new ArrayList<>(counts);
    others.removeIf(each -> each.name().equals(indexName));
    return others;
  }

  private StoredCollection withIndexes(List<StoredIndex> newIndexes) {
    return new StoredCollection(
        name, members, newIndexes, membersDescriptor, memberTypes, previousMembers, counts);
  }
}
