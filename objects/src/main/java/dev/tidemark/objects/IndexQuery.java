package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.Index.Kind;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable selection of an index's entries in one snapshot, with the transaction's own writes.
 * The order of the calls does not matter: all conditions apply, and then the order and the limit.
 * Entries sort by key, then by sort value, then by OID.
 *
 * <p>A range of a multi-valued index has a member once for each of its keys in that range. There,
 * two conditions could also be meant for two keys of a member, so only bounds may narrow a prefix
 * or other bounds. Any other combination throws an {@link IllegalStateException}.
 */
public final class IndexQuery<T, K, V> {

  /** No stored key is this long, so longer bounds select the same entries when cut to it. */
  private static final int MAX_BOUND_BYTES = 512;

  /** The members of a longer list are loaded in one stream afterwards, not a reply at a time. */
  private static final int MAX_FETCHED_MEMBERS = 256;

  /** What may follow a key: no component or character starts with 0xff. */
  private static final KeyInterval ALL_SUFFIXES =
      new KeyInterval(Encoded.NO_DATA, createPrefixEnd(Encoded.NO_DATA));

  private record KeyPair(byte[] first, byte[] second) {}

  /** The kinds of condition on the key, from the least to the most selective. */
  private enum Condition {
    NONE,
    BOUND,
    PREFIX,
    WHOLE_KEY
  }

  private final ObjectSnapshot snapshot;
  private final IndexedCollection<T> owner;
  private final CollectionVersion collection;
  private final Index<T, K, V> index;
  private final StoredIndex stored;

  // Assigned only on a new copy.
  private KeyInterval interval = KeyInterval.ALL;
  private Condition condition = Condition.NONE;
  private @Nullable KeyPair intersection;

  /** The entries after those passed to {@link #after}, in each order. */
  private KeyInterval ascendingRemainder = KeyInterval.ALL;

  private KeyInterval descendingRemainder = KeyInterval.ALL;
  private @Nullable IndexEntry<T, K> lastEntry;
  private boolean descending;
  private int limit = Integer.MAX_VALUE;

  /** The {@link FetchHint#referenceDepth} of every read; 1 stands for the members. */
  private int fetchDepth;

  private List<FetchHint.Join> joins = List.of();

  IndexQuery(
      ObjectSnapshot snapshot,
      IndexedCollection<T> owner,
      CollectionVersion collection,
      Index<T, K, V> index,
      StoredIndex stored) {
    this.snapshot = snapshot;
    this.owner = owner;
    this.collection = collection;
    this.index = index;
    this.stored = stored;
  }

  public IndexQuery<T, K, V> equalTo(K key) {
    return narrowToPrefix(Condition.WHOLE_KEY, encodeKey(key));
  }

  /** Keeps the members that have both keys in a multi-valued index, as entries of the first. */
  public IndexQuery<T, K, V> withBothKeys(K firstKey, K secondKey) {
    if (index.definition.kind() != Kind.MULTI_VALUED) {
      throw new IllegalStateException("withBothKeys needs a multi-valued index; this is " + index);
    }
    KeyPair keys = new KeyPair(encodeKey(firstKey), encodeKey(secondKey));
    IndexQuery<T, K, V> query = narrowToPrefix(Condition.WHOLE_KEY, keys.first());
    query.intersection = keys;
    return query;
  }

  public IndexQuery<T, K, V> atLeast(K key) {
    return narrowInterval(Condition.BOUND, encodeBound(key), null);
  }

  public IndexQuery<T, K, V> greaterThan(K key) {
    return narrowInterval(Condition.BOUND, createPrefixEnd(encodeBound(key)), null);
  }

  public IndexQuery<T, K, V> atMost(K key) {
    return narrowInterval(Condition.BOUND, interval.lowKey(), createPrefixEnd(encodeBound(key)));
  }

  public IndexQuery<T, K, V> lessThan(K key) {
    return narrowInterval(Condition.BOUND, interval.lowKey(), encodeBound(key));
  }

  /** Keeps the record keys whose first components equal {@code components}. */
  public IndexQuery<T, K, V> withPrefix(Object... components) {
    return narrowToPrefix(Condition.PREFIX, cutBound(index.keyCodec.encodePrefix(components)));
  }

  /**
   * Keeps the {@code String} keys that start with {@code text}.
   *
   * @throws IllegalArgumentException if the keys are {@link Words}, and {@code text} is longer than
   *     {@link Words#MAX_PREFIX_CHARS}
   */
  public IndexQuery<T, K, V> startingWith(String text) {
    if (index.keyCodec.type() != String.class) {
      throw new IllegalStateException("startingWith needs String keys; the index is " + index);
    }
    checkWordPrefix(text);
    byte[] terminated = index.keyCodec.encode(text).data();
    return narrowToPrefix(
        Condition.PREFIX, cutBound(Arrays.copyOf(terminated, terminated.length - 1)));
  }

  /** Selects the reverse order, which is newest first if the entries sort by a time. */
  public IndexQuery<T, K, V> descending() {
    IndexQuery<T, K, V> query = copyQuery();
    query.descending = true;
    return query;
  }

  /** Continues after the last {@code entry} of a page, which may be from an earlier snapshot. */
  public IndexQuery<T, K, V> after(IndexEntry<T, K> entry) {
    if (!entry.index.name.equals(index.name) || !entry.index.definition.equals(index.definition)) {
      throw new IllegalArgumentException(
          "The entry is from the index %s, not %s".formatted(entry.index, index));
    }
    byte[] key = entry.stored.key();
    IndexQuery<T, K, V> query = copyQuery();
    query.ascendingRemainder =
        ascendingRemainder.intersect(KeyInterval.ALL.getRemainder(key, false));
    query.descendingRemainder =
        descendingRemainder.intersect(KeyInterval.ALL.getRemainder(key, true));
    query.lastEntry = entry;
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
   * Fetches the members with the entries. The methods that return members do so anyway, but a
   * {@linkplain #join joined} query must say it beforehand.
   */
  public IndexQuery<T, K, V> fetchMembers() {
    return fetchReferences(0);
  }

  /**
   * Fetches the members, and the objects that up to {@code referenceDepth} references in a row lead
   * to from them, in the query's round trip.
   *
   * @param referenceDepth at most 3
   */
  public IndexQuery<T, K, V> fetchReferences(int referenceDepth) {
    if (referenceDepth < 0 || referenceDepth >= Limits.MAX_REFERENCE_DEPTH) {
      throw new IllegalArgumentException(
          "referenceDepth is %s; it must be from 0 to %s"
              .formatted(referenceDepth, Limits.MAX_REFERENCE_DEPTH - 1));
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.fetchDepth = Math.max(fetchDepth, referenceDepth + 1);
    return query;
  }

  /**
   * Fetches {@code joined.equalTo(key)} for the key of each result, in this query's round trip, so
   * that running it afterwards needs none. It changes no result of either query.
   *
   * @param keyFunction gives a value that this index's entries hold: their key, sort value or
   *     {@linkplain Index#including included value}, or a component of one
   * @param joined a query of any collection in the same transaction, without a condition. Its
   *     order, limit, fetches and joins apply
   * @throws IllegalArgumentException if the entries lack that value
   */
  public <J> IndexQuery<T, K, V> join(
      KeyFunction<? super T, ? extends @Nullable J> keyFunction, IndexQuery<?, J, ?> joined) {
    return addJoin(index.joinFields.getField(index, keyFunction, joined.index.keyCodec), joined);
  }

  /**
   * Like {@link #join}, with each member's reference as the key: it fetches the objects that refer
   * to the results, such as the comments of articles.
   */
  public IndexQuery<T, K, V> joinReferrers(IndexQuery<?, ?, ?> joined) {
    if (joined.index.keyCodec.type() != Ref.class) {
      throw new IllegalArgumentException(
          "joinReferrers needs an index whose key is a Ref, not " + joined.index);
    }
    return addJoin(index.joinFields.memberField, joined);
  }

  /** Returns the first member. */
  public Optional<Member<T>> findFirst() {
    List<TreeEntry> entries = readEntries(1, Math.min(limit, 1));
    return entries.isEmpty() ? Optional.empty() : Optional.of(loadMember(entries.getFirst()));
  }

  /**
   * Returns the entries lazily, without loading members. It is valid while the snapshot is open.
   */
  public Stream<IndexEntry<T, K>> streamEntries() {
    return EntryStreams.streamCursor(openCursor(0, limit))
        .limit(limit)
        .map(entry -> new IndexEntry<>(index, entry));
  }

  public List<IndexEntry<T, K>> listEntries() {
    return streamEntries().toList();
  }

  /** Returns the members' values. Those that are not cached are loaded together. */
  public List<T> listValues() {
    return loadValues(readEntries(1, limit));
  }

  /** Like {@link #listValues}, with each member's reference. */
  public List<Member<T>> listMembers() {
    List<TreeEntry> entries = readEntries(1, limit);
    Iterator<T> values = loadValues(entries).iterator();
    return listReferences(entries).stream()
        .map(reference -> new Member<>(reference, values.next()))
        .toList();
  }

  /** Returns the values that the entries {@linkplain Index#including include}, nulls among them. */
  @SuppressWarnings("unchecked")
  public List<V> listIncluded() {
    KeyCodec codec = index.includedCodec;
    if (codec == null) {
      throw new IllegalStateException("The index " + index.name + " includes no value");
    }
    List<TreeEntry> entries = readEntries(0, limit);
    LongArrayList oids = new LongArrayList(0);
    for (TreeEntry entry : entries) {
      if (entry.value().length == 0) {
        oids.add(readOid(entry));
      }
    }
    Iterator<ObjectVersion> members =
        oids.isEmpty()
            ? Collections.emptyIterator()
            : snapshot.unwrap().loadVersions(oids.toLongArray()).iterator();
    List<V> values = new ArrayList<>(entries.size());
    for (TreeEntry entry : entries) {
      byte[] value =
          entry.value().length == 0 ? computeIncludedValue(members.next()) : entry.value();
      values.add((V) (value.length == 0 ? null : codec.decode(value)));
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
   *
   * @throws IllegalArgumentException if {@code transaction} has another snapshot than this query
   */
  public IndexQuery<T, K, V> checkCurrent(ObjectTransaction transaction) {
    if (transaction.getSnapshotTid() != snapshot.getSnapshotTid()) {
      throw new IllegalArgumentException(
          "The query reads the snapshot %s, but the transaction checks for changes after %s. Select in that transaction"
              .formatted(snapshot.getSnapshotTid(), transaction.getSnapshotTid()));
    }
    MapHandle handle = stored.getHandle();
    transaction.checkCurrent(owner.definitions); // Writers skip an index that is being dropped.
    transaction.openMap(handle).checkCurrent(interval);
    if (intersection != null) {
      byte[] second = intersection.second();
      transaction.openMap(handle).checkCurrent(new KeyInterval(second, createPrefixEnd(second)));
    }
    return this;
  }

  Optional<Member<T>> findMember(K key) {
    checkUnique();
    TreeEntry entry = snapshot.openMap(stored.getHandle()).findEntry(encodeKey(key), 1);
    return entry == null ? Optional.empty() : Optional.of(loadMember(entry));
  }

  void loadPaths(Collection<? extends K> keys) {
    checkUnique();
    snapshot.openMap(stored.getHandle()).loadPaths(keys.stream().map(this::encodeKey).toList());
  }

  private void checkUnique() {
    if (index.definition.kind() != Kind.UNIQUE) {
      throw new IllegalArgumentException(
          "The index %s is not unique. Use select and equalTo".formatted(index.name));
    }
  }

  private IndexQuery<T, K, V> addJoin(EntryField key, IndexQuery<?, ?, ?> joined) {
    if (joined.snapshot != snapshot) {
      throw new IllegalArgumentException("A joined query must be from the same transaction");
    }
    if (joined.condition != Condition.NONE || joined.lastEntry != null) {
      throw new IllegalArgumentException(
          "The joined query of the index %s has a condition. Pass it without one: the join supplies its key"
              .formatted(joined.index.name));
    }
    if (joined.limit == 0) {
      return this;
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.joins = new ArrayList<>(joins);
    query.joins.add(
        new FetchHint.Join(
            key,
            snapshot.openMap(joined.stored.getHandle()),
            ALL_SUFFIXES,
            joined.descending,
            joined.createHint(0, joined.limit)));
    return query;
  }

  private FetchHint createHint(int referenceDepth, int maxCount) {
    return new FetchHint(
        maxCount == Integer.MAX_VALUE ? 0 : maxCount,
        Math.max(referenceDepth, fetchDepth),
        index.definition.kind() == Kind.MULTI_VALUED ? index.joinFields.memberField : null,
        joins);
  }

  private Member<T> loadMember(TreeEntry entry) {
    Ref<T> reference = new Ref<>(readOid(entry));
    return new Member<>(reference, owner.castMember(snapshot.get(reference)));
  }

  private List<TreeEntry> readEntries(int referenceDepth, int maxCount) {
    try (var _ = snapshot.enterCall()) {
      int firstCount =
          referenceDepth > fetchDepth ? Math.min(maxCount, MAX_FETCHED_MEMBERS) : maxCount;
      List<TreeEntry> entries = new ArrayList<>();
      int expectedCount = maxCount == Integer.MAX_VALUE ? maxCount : firstCount;
      addEntries(openCursor(referenceDepth, expectedCount), firstCount, entries);
      if (entries.size() == firstCount && firstCount < maxCount) {
        int remainingCount = maxCount == Integer.MAX_VALUE ? maxCount : maxCount - firstCount;
        IndexQuery<T, K, V> rest = after(new IndexEntry<>(index, entries.getLast()));
        addEntries(rest.openCursor(0, remainingCount), maxCount, entries);
      }
      return entries;
    }
  }

  private static void addEntries(EntryCursor cursor, int maxSize, List<TreeEntry> entries) {
    for (TreeEntry entry; entries.size() < maxSize && (entry = cursor.readNext()) != null; ) {
      entries.add(entry);
    }
  }

  private List<T> loadValues(List<TreeEntry> entries) {
    List<T> values = snapshot.getAll(listReferences(entries));
    values.forEach(owner::castMember);
    return values;
  }

  private byte[] computeIncludedValue(ObjectVersion member) {
    byte[] data = member.data();
    if (data == null) {
      throw new ObjectNotFoundException(member.oid(), snapshot.getSnapshotTid());
    }
    return MemberEntries.computeIncludedValue(
        stored.getDefinition().included().orElseThrow(),
        collection.createEvaluator(member.oid(), data));
  }

  private long readOid(TreeEntry entry) {
    return MemberEntries.readMemberOid(index.definition, entry);
  }

  private List<Ref<T>> listReferences(List<TreeEntry> entries) {
    List<Ref<T>> references = new ArrayList<>(entries.size());
    for (TreeEntry entry : entries) {
      references.add(new Ref<>(readOid(entry)));
    }
    return references;
  }

  private EntryCursor openCursor(int referenceDepth, int maxCount) {
    if (intersection != null && lastEntry != null && !interval.contains(lastEntry.stored.key())) {
      throw new IllegalArgumentException(
          "after needs an entry of the first key of withBothKeys, but got " + lastEntry);
    }
    KeyInterval remaining =
        interval.intersect(descending ? descendingRemainder : ascendingRemainder);
    if (maxCount == 0 || remaining.isEmpty()) {
      return () -> null;
    }
    MapReader map = snapshot.openMap(stored.getHandle());
    FetchHint hint = createHint(referenceDepth, maxCount);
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

  private byte[] encodeBound(K key) {
    if (key instanceof String text) {
      checkWordPrefix(text);
    }
    return encodeKey(key);
  }

  /** The key of a longer word continues with a hash, so a longer text does not compare with it. */
  private void checkWordPrefix(String text) {
    if (index.hasWordKeys && text.length() > Words.MAX_PREFIX_CHARS) {
      throw new IllegalArgumentException(
          "The index %s stores the first %s characters of a word, but the prefix or bound has %s. Shorten it, or use equalTo"
              .formatted(index.name, Words.MAX_PREFIX_CHARS, text.length()));
    }
  }

  private IndexQuery<T, K, V> narrowToPrefix(Condition added, byte[] prefix) {
    return narrowInterval(added, prefix, createPrefixEnd(prefix));
  }

  private IndexQuery<T, K, V> narrowInterval(
      Condition added, byte[] lowKey, byte @Nullable [] highKey) {
    Condition strongest = condition.compareTo(added) > 0 ? condition : added;
    boolean hasBound = condition == Condition.BOUND || added == Condition.BOUND;
    if (index.definition.kind() == Kind.MULTI_VALUED
        && condition != Condition.NONE
        && (!hasBound || strongest == Condition.WHOLE_KEY)) {
      throw new IllegalStateException(
          "The query already selects keys of the multi-valued index %s, and a further condition would test the same key, not another key of the member. Use withBothKeys alone for two keys, and filter its result for more"
              .formatted(index.name));
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.condition = strongest;
    query.interval = interval.intersect(new KeyInterval(lowKey, highKey));
    return query;
  }

  private IndexQuery<T, K, V> copyQuery() {
    IndexQuery<T, K, V> copy = new IndexQuery<>(snapshot, owner, collection, index, stored);
    copy.interval = interval;
    copy.intersection = intersection;
    copy.condition = condition;
    copy.ascendingRemainder = ascendingRemainder;
    copy.descendingRemainder = descendingRemainder;
    copy.lastEntry = lastEntry;
    copy.descending = descending;
    copy.limit = limit;
    copy.fetchDepth = fetchDepth;
    copy.joins = joins;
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
