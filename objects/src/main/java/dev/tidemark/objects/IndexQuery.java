package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.objects.Index.Kind;
import dev.tidemark.objects.Index.Projection;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable selection of an index's entries in one snapshot, with the transaction's own writes.
 * Each condition narrows it. Entries sort by key, then by sort value, then by OID. A range of a
 * multi-valued index has a member once for each of its keys in that range.
 */
public final class IndexQuery<T, K, V> {

  /** No stored key is this long, so longer bounds select the same entries when cut to it. */
  private static final int MAX_BOUND_BYTES = 512;

  private record KeyPair(byte[] first, byte[] second) {
    /** Returns {@code entryKey} with {@link #second} instead of its prefix {@link #first}. */
    byte[] createSecondEntryKey(byte[] entryKey) {
      int suffixLength = entryKey.length - first.length;
      byte[] key = Arrays.copyOf(second, second.length + suffixLength);
      System.arraycopy(entryKey, first.length, key, second.length, suffixLength);
      return key;
    }
  }

  private final ObjectSnapshot snapshot;
  private final Index<T, K, V> index;
  private final MapHandle handle;
  private final Ref<StoredCollection> definitions;
  private final FormerMembers formerMembers;

  // Assigned only on a new copy.
  private KeyInterval interval = KeyInterval.ALL;
  private @Nullable KeyPair intersection;
  private byte @Nullable [] lastKey;
  private boolean descending;
  private int limit = Integer.MAX_VALUE;

  IndexQuery(
      ObjectSnapshot snapshot,
      Index<T, K, V> index,
      MapHandle handle,
      Ref<StoredCollection> definitions,
      FormerMembers formerMembers) {
    this.snapshot = snapshot;
    this.index = index;
    this.handle = handle;
    this.definitions = definitions;
    this.formerMembers = formerMembers;
  }

  public IndexQuery<T, K, V> equalTo(K key) {
    return narrowToPrefix(encodeKey(key));
  }

  /** Keeps the members that have both keys in a multi-valued index, as entries of the first. */
  public IndexQuery<T, K, V> withBothKeys(K firstKey, K secondKey) {
    if (index.kind != Kind.MULTI_VALUED || intersection != null) {
      throw new IllegalStateException(
          "withBothKeys applies once to a multi-valued index; this is " + index);
    }
    KeyPair keys = new KeyPair(encodeKey(firstKey), encodeKey(secondKey));
    IndexQuery<T, K, V> query = narrowToPrefix(keys.first());
    query.intersection = keys;
    return query;
  }

  public IndexQuery<T, K, V> atLeast(K key) {
    return narrowInterval(encodeKey(key), null);
  }

  public IndexQuery<T, K, V> greaterThan(K key) {
    return narrowInterval(createPrefixEnd(encodeKey(key)), null);
  }

  public IndexQuery<T, K, V> atMost(K key) {
    return narrowInterval(interval.lowKey(), createPrefixEnd(encodeKey(key)));
  }

  public IndexQuery<T, K, V> lessThan(K key) {
    return narrowInterval(interval.lowKey(), encodeKey(key));
  }

  /** Keeps the record keys whose first components equal {@code components}. */
  public IndexQuery<T, K, V> withPrefix(Object... components) {
    return narrowToPrefix(cutBound(index.keyCodec.encodePrefix(components)));
  }

  /** Keeps the {@code String} keys that start with {@code text}. */
  public IndexQuery<T, K, V> startingWith(String text) {
    if (index.keyCodec.type() != String.class) {
      throw new IllegalStateException("startingWith needs String keys; the index is " + index);
    }
    byte[] terminated = index.keyCodec.encode(text).data();
    return narrowToPrefix(cutBound(Arrays.copyOf(terminated, terminated.length - 1)));
  }

  /** Selects the reverse order, which is newest first if the entries sort by a time. */
  public IndexQuery<T, K, V> descending() {
    IndexQuery<T, K, V> query = copyQuery();
    query.descending = true;
    return query;
  }

  /** Continues after the last {@code entry} of a page, which may be from an earlier snapshot. */
  public IndexQuery<T, K, V> after(IndexEntry<T, K> entry) {
    if (!entry.index.equals(index)) {
      throw new IllegalArgumentException(
          "The entry is from the index %s, not %s".formatted(entry.index.name, index.name));
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.lastKey = entry.stored.key();
    return query;
  }

  /**
   * Keeps the first {@code maxCount} entries. Unlike a stream's limit, it bounds what is loaded.
   */
  public IndexQuery<T, K, V> limit(int maxCount) {
    if (maxCount < 0) {
      throw new IllegalArgumentException("maxCount must not be negative, but is " + maxCount);
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.limit = Math.min(limit, maxCount);
    return query;
  }

  /**
   * Returns the entries lazily, without loading members. It is valid while the snapshot is open.
   */
  public Stream<IndexEntry<T, K>> streamEntries() {
    return EntryStreams.streamCursor(openCursor(0))
        .limit(limit)
        .map(entry -> new IndexEntry<>(index, entry));
  }

  public List<IndexEntry<T, K>> listEntries() {
    return streamEntries().toList();
  }

  /** Returns the members' values. Those that are not cached are loaded together. */
  public List<T> listValues() {
    return loadValues(readEntries(1));
  }

  /** Like {@link #listValues}, with each member's reference. */
  public List<Member<T>> listMembers() {
    List<TreeEntry> entries = readEntries(1);
    Iterator<T> values = loadValues(entries).iterator();
    return listReferences(entries).stream()
        .map(reference -> new Member<>(reference, values.next()))
        .toList();
  }

  /** Returns the values that the entries {@linkplain Index#including include}, nulls among them. */
  @SuppressWarnings("unchecked")
  public List<V> listIncluded() {
    Projection<T> included = index.included;
    if (included == null) {
      throw new IllegalStateException("The index " + index.name + " includes no value");
    }
    List<TreeEntry> entries = readEntries(0);
    List<TreeEntry> withoutValue = new ArrayList<>(entries);
    withoutValue.removeIf(entry -> entry.value().length > 0);
    Iterator<T> members =
        withoutValue.isEmpty() ? Collections.emptyIterator() : loadValues(withoutValue).iterator();
    List<V> values = new ArrayList<>(entries.size());
    for (TreeEntry entry : entries) {
      values.add(
          (V)
              (entry.value().length == 0
                  ? included.function().apply(members.next())
                  : included.codec().decode(entry.value())));
    }
    return values;
  }

  /** Counts the entries, which reads them all. */
  public long countEntries() {
    return streamEntries().count();
  }

  /**
   * Makes the commit conflict if an entry under the selected keys, present or absent, is written
   * after the snapshot, or if a build or drop of an index starts or ends. The limit does not narrow
   * the check.
   */
  public IndexQuery<T, K, V> checkCurrent(ObjectTransaction transaction) {
    transaction.checkCurrent(definitions); // Writers skip an index that is being dropped.
    transaction.openMap(handle).checkCurrent(interval);
    if (intersection != null) {
      byte[] second = intersection.second();
      transaction.openMap(handle).checkCurrent(new KeyInterval(second, createPrefixEnd(second)));
    }
    return this;
  }

  Optional<Member<T>> findMember(K key) {
    checkUnique();
    TreeEntry entry = snapshot.openMap(handle).findEntry(encodeKey(key), 1);
    if (entry == null || formerMembers.containsEntry(snapshot, index, entry)) {
      return Optional.empty();
    }
    Ref<T> reference = new Ref<>(MemberEntries.readMemberOid(index, entry));
    T value = snapshot.get(reference);
    checkEntry(entry, computeEntries(reference.oid(), value));
    return Optional.of(new Member<>(reference, value));
  }

  void loadPaths(Collection<? extends K> keys) {
    checkUnique();
    snapshot.openMap(handle).loadPaths(keys.stream().map(this::encodeKey).toList());
  }

  private void checkUnique() {
    if (index.kind != Kind.UNIQUE) {
      throw new IllegalArgumentException(
          "The index %s is not unique. Use select and equalTo".formatted(index.name));
    }
  }

  private List<TreeEntry> readEntries(int referenceDepth) {
    EntryCursor cursor = openCursor(referenceDepth);
    List<TreeEntry> entries = new ArrayList<>();
    while (entries.size() < limit) {
      TreeEntry entry = cursor.readNext();
      if (entry == null) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private List<T> loadValues(List<TreeEntry> entries) {
    List<Ref<T>> references = listReferences(entries);
    List<T> values = snapshot.getAll(references);
    // A range of a multi-valued index repeats its members.
    Map<Ref<T>, List<Integer>> positionsByMember = new HashMap<>();
    for (int position = 0; position < entries.size(); position++) {
      positionsByMember
          .computeIfAbsent(references.get(position), _ -> new ArrayList<>(1))
          .add(position);
    }
    positionsByMember.forEach(
        (member, positions) -> {
          MemberEntries expected = computeEntries(member.oid(), values.get(positions.getFirst()));
          positions.forEach(position -> checkEntry(entries.get(position), expected));
        });
    return values;
  }

  private MemberEntries computeEntries(long oid, T value) {
    return index.memberType.isInstance(value)
        ? MemberEntries.computeEntries(index, oid, value)
        : MemberEntries.createEmpty(index);
  }

  private void checkEntry(TreeEntry entry, MemberEntries expectedEntries) {
    checkEntryKey(entry, entry.key(), expectedEntries);
    if (intersection != null) {
      checkEntryKey(entry, intersection.createSecondEntryKey(entry.key()), expectedEntries);
    }
  }

  private void checkEntryKey(TreeEntry entry, byte[] entryKey, MemberEntries expectedEntries) {
    if (!expectedEntries.containsEntryKey(entryKey)) {
      throw new SchemaException(
          "The index %s has object %s under the key %s, but its functions give another key or sort value: another code version declares it differently, or a byte-level write replaced the object. Build the index under a new name, and drop this one"
              .formatted(
                  index.name,
                  MemberEntries.readMemberOid(index, entry),
                  index.keyCodec.decode(entryKey)));
    }
  }

  private List<Ref<T>> listReferences(List<TreeEntry> entries) {
    List<Ref<T>> references = new ArrayList<>(entries.size());
    for (TreeEntry entry : entries) {
      references.add(new Ref<>(MemberEntries.readMemberOid(index, entry)));
    }
    return references;
  }

  private EntryCursor openCursor(int referenceDepth) {
    EntryCursor cursor = openMapCursor(referenceDepth);
    return () -> {
      TreeEntry entry = cursor.readNext();
      while (entry != null && formerMembers.containsEntry(snapshot, index, entry)) {
        entry = cursor.readNext();
      }
      return entry;
    };
  }

  private EntryCursor openMapCursor(int referenceDepth) {
    KeyInterval remaining =
        lastKey == null
            ? interval
            : interval.intersect(KeyInterval.ALL.getRemainder(lastKey, descending));
    if (limit == 0 || remaining.isEmpty()) {
      return () -> null;
    }
    MapReader map = snapshot.openMap(handle);
    FetchHint hint = new FetchHint(limit == Integer.MAX_VALUE ? 0 : limit, referenceDepth);
    if (intersection == null) {
      return map.openCursor(remaining, descending, hint);
    }
    // Both bounds of a non-empty part of the first key's interval start with that key.
    int length = intersection.first().length;
    byte[] highKey = remaining.highKey();
    KeyInterval suffixes =
        new KeyInterval(
            Arrays.copyOfRange(remaining.lowKey(), length, remaining.lowKey().length),
            highKey == null ? null : Arrays.copyOfRange(highKey, length, highKey.length));
    return map.openIntersection(
        intersection.first(), intersection.second(), suffixes, descending, hint);
  }

  private byte[] encodeKey(K key) {
    return cutBound(index.keyCodec.encode(key).data());
  }

  private IndexQuery<T, K, V> narrowToPrefix(byte[] prefix) {
    return narrowInterval(prefix, createPrefixEnd(prefix));
  }

  private IndexQuery<T, K, V> narrowInterval(byte[] lowKey, byte @Nullable [] highKey) {
    IndexQuery<T, K, V> query = copyQuery();
    query.interval = interval.intersect(new KeyInterval(lowKey, highKey));
    return query;
  }

  private IndexQuery<T, K, V> copyQuery() {
    IndexQuery<T, K, V> copy =
        new IndexQuery<>(snapshot, index, handle, definitions, formerMembers);
    copy.interval = interval;
    copy.intersection = intersection;
    copy.lastKey = lastKey;
    copy.descending = descending;
    copy.limit = limit;
    return copy;
  }

  private static byte[] cutBound(byte[] bound) {
    return bound.length <= MAX_BOUND_BYTES ? bound : Arrays.copyOf(bound, MAX_BOUND_BYTES);
  }

  /** No component or character starts with 0xff. */
  private static byte[] createPrefixEnd(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xff;
    return end;
  }
}
