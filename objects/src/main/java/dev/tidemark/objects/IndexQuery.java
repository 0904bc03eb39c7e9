package dev.tidemark.objects;

import static dev.tidemark.objects.query.KeyCondition.createPrefixEnd;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.EntrySelection;
import dev.tidemark.objects.query.KeyCondition;
import dev.tidemark.objects.query.PageToken;
import dev.tidemark.objects.query.SelectionChoice;
import dev.tidemark.objects.query.SelectionCounter;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable selection of an index's entries in one snapshot, with the transaction's own writes.
 * The order of the calls does not matter: all conditions apply, and then the order and the limit.
 *
 * <p>Entries sort by key, then by sort value, then by OID, and a range of a multi-valued index has
 * a member once for each of its keys. Some calls select the <i>sort order</i> instead, which has
 * each member once, by sort value and then by OID.
 *
 * <p>In a multi-valued index, two conditions could also be meant for two keys of a member, so only
 * bounds may narrow a prefix or other bounds. Any other combination throws an {@link
 * IllegalStateException}; use {@link #withAllKeys} or {@link #intersect}.
 */
public final class IndexQuery<T, K, V> {

  /** No stored key is this long, so longer bounds select the same entries when cut to it. */
  private static final int MAX_BOUND_BYTES = 512;

  /** The members of a longer list are loaded in one stream afterwards, not a reply at a time. */
  private static final int MAX_FETCHED_MEMBERS = 256;

  /** Bounds the members that are held at once only to compute their included values. */
  private static final int MAX_LOADED_BYTES = 16 << 20;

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
  private final SelectionChoice choice;
  private final EntrySelection selection;

  // Assigned only on a new copy.
  private Condition condition = Condition.NONE;

  /** The keys of the entries that were passed to {@link #after}. */
  private List<byte[]> lastKeys = List.of();

  private List<PageToken> tokens = List.of();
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
    this(
        snapshot,
        owner,
        collection,
        index,
        stored,
        new SelectionChoice(
            new EntrySelection(new KeyCondition(index.name, stored.getHandle(), index.keyTypes))));
  }

  private IndexQuery(
      ObjectSnapshot snapshot,
      IndexedCollection<T> owner,
      CollectionVersion collection,
      Index<T, K, V> index,
      StoredIndex stored,
      SelectionChoice choice) {
    this.snapshot = snapshot;
    this.owner = owner;
    this.collection = collection;
    this.index = index;
    this.stored = stored;
    this.choice = choice;
    this.selection = choice.getSelection();
  }

  public IndexQuery<T, K, V> equalTo(K key) {
    return narrowKeys(Condition.WHOLE_KEY, all -> all.narrowToKey(encodeKey(key)));
  }

  /**
   * Keeps the members that have one of {@code keys}, in sort order. A unique index has none, and
   * keeps the order of the keys.
   */
  public IndexQuery<T, K, V> withAnyKey(Iterable<? extends K> keys) {
    List<byte[]> encodedKeys = encodeKeys(keys);
    IndexQuery<T, K, V> query =
        narrowKeys(Condition.WHOLE_KEY, all -> all.narrowToKeys(encodedKeys));
    return index.definition.kind() == Kind.UNIQUE ? query : query.orderBySortValue();
  }

  /**
   * Keeps the members that have all of {@code keys} in a multi-valued index, in sort order, as
   * entries of the first.
   *
   * @throws IllegalArgumentException unless there are 1 to 32 distinct keys
   */
  public IndexQuery<T, K, V> withAllKeys(Iterable<? extends K> keys) {
    checkMultiValued("withAllKeys");
    List<byte[]> plainKeys = encodeKeys(keys);
    List<byte[]> queryKeys =
        keys instanceof Words words && stored.getDefinition().hasSearchKeys()
            ? encodeKeys(words.getQueryKeys())
            : plainKeys;
    if (queryKeys.isEmpty()) {
      throw new IllegalArgumentException("withAllKeys needs at least one key, but keys is empty");
    }
    return addCondition(
        Condition.WHOLE_KEY,
        choice.narrowToAllKeys(queryKeys, plainKeys.isEmpty() ? queryKeys : plainKeys));
  }

  /** Like {@link #withAllKeys} for two keys. The cached nodes of an index can answer it. */
  public IndexQuery<T, K, V> withBothKeys(K firstKey, K secondKey) {
    checkMultiValued("withBothKeys");
    return addCondition(
        Condition.WHOLE_KEY,
        choice.changeSelection(
            1, each -> each.narrowToPair(encodeKey(firstKey), encodeKey(secondKey))));
  }

  /**
   * Keeps the members that {@code other} selects too, in sort order. The entries are this index's.
   *
   * @param other a query of this collection in this transaction, without a limit or a position.
   *     Only its conditions apply
   * @throws IllegalArgumentException unless both indexes have the same sort value, or none, and
   *     neither is unique
   */
  public IndexQuery<T, K, V> intersect(IndexQuery<T, ?, ?> other) {
    if (other.snapshot != snapshot || other.collection.oid != collection.oid) {
      throw new IllegalArgumentException(
          "intersect needs a query of the collection %s from the same transaction"
              .formatted(collection.stored.name()));
    }
    if (other.limit != Integer.MAX_VALUE || other.hasPosition()) {
      throw new IllegalArgumentException(
          "The query of the index %s has a limit or a position. Call limit and after on the intersection"
              .formatted(other.index.name));
    }
    if (index.definition.kind() == Kind.UNIQUE
        || other.index.definition.kind() == Kind.UNIQUE
        || !index.definition.order().equals(other.index.definition.order())) {
      throw new IllegalArgumentException(
          "intersect needs two indexes that are not unique and have the same orderedBy, but they are %s and %s"
              .formatted(index, other.index));
    }
    return withSelection(choice.intersect(other.choice));
  }

  public IndexQuery<T, K, V> atLeast(K key) {
    return narrowToBounds(encodeBound(key), null);
  }

  public IndexQuery<T, K, V> greaterThan(K key) {
    return narrowToBounds(createPrefixEnd(encodeBound(key)), null);
  }

  public IndexQuery<T, K, V> atMost(K key) {
    return narrowToBounds(Encoded.NO_DATA, createPrefixEnd(encodeBound(key)));
  }

  public IndexQuery<T, K, V> lessThan(K key) {
    return narrowToBounds(Encoded.NO_DATA, encodeBound(key));
  }

  /**
   * Keeps the members whose sort value is at least {@code value}, in sort order.
   *
   * @param value of the type that was passed to {@link Index#orderedBy}
   */
  public IndexQuery<T, K, V> sortValueAtLeast(Object value) {
    return narrowSortValues(encodeSortValue(value), null);
  }

  /** See {@link #sortValueAtLeast}. */
  public IndexQuery<T, K, V> sortValueGreaterThan(Object value) {
    return narrowSortValues(createPrefixEnd(encodeSortValue(value)), null);
  }

  /** See {@link #sortValueAtLeast}. */
  public IndexQuery<T, K, V> sortValueAtMost(Object value) {
    return narrowSortValues(Encoded.NO_DATA, createPrefixEnd(encodeSortValue(value)));
  }

  /** See {@link #sortValueAtLeast}. */
  public IndexQuery<T, K, V> sortValueLessThan(Object value) {
    return narrowSortValues(Encoded.NO_DATA, encodeSortValue(value));
  }

  /** Keeps the record keys whose first components equal {@code components}. */
  public IndexQuery<T, K, V> withPrefix(Object... components) {
    return narrowToPrefix(index.keyCodec.encodePrefix(components));
  }

  /**
   * Keeps the {@code String} keys that start with {@code text}. A multi-valued index then has sort
   * order.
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
    IndexQuery<T, K, V> query = narrowToPrefix(Arrays.copyOf(terminated, terminated.length - 1));
    return index.definition.kind() == Kind.MULTI_VALUED ? query.orderBySortValue() : query;
  }

  /**
   * Selects the sort order, whatever the keys. The entry of a member is that of its lowest selected
   * key. A page can take time for every selected key.
   */
  public IndexQuery<T, K, V> orderBySortValue() {
    if (index.definition.kind() == Kind.UNIQUE) {
      throw new IllegalStateException(
          "The index %s is unique, and so has no sort value".formatted(index.name));
    }
    return narrowSortValues(Encoded.NO_DATA, null);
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
    IndexQuery<T, K, V> query = copyQuery();
    query.lastKeys = appendElement(lastKeys, entry.stored.key());
    return query;
  }

  /**
   * Continues after a page, which may be from any process and any snapshot. Its query must have had
   * the same collection, indexes, keys, prefixes and order. Its bounds and limit may differ.
   *
   * @param token from {@link Page#getNextToken}; null or empty for the first page
   * @throws InvalidPageTokenException here if {@code token} is malformed, and when the query is
   *     read if it belongs to another
   */
  public IndexQuery<T, K, V> after(@Nullable String token) {
    if (token == null || token.isEmpty()) {
      return this;
    }
    PageToken parsed = PageToken.parse(token);
    if (parsed == null) {
      throw new InvalidPageTokenException(
          "The page token of %s characters is malformed or truncated. Pass the unchanged result of Page.getNextToken"
              .formatted(token.length()));
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.tokens = appendElement(tokens, parsed);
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
    return loadMembers(readEntries(1, limit));
  }

  /** Returns the values that the entries {@linkplain Index#including include}, nulls among them. */
  public List<V> listIncluded() {
    return decodeIncluded(getIncludedCodec(), readEntries(0, limit));
  }

  /** Like {@link #listMembers}, with the token of the next page. */
  public Page<Member<T>> listMemberPage() {
    return readPage(1, this::loadMembers);
  }

  /** Like {@link #listEntries}, with the token of the next page. */
  public Page<IndexEntry<T, K>> listEntryPage() {
    return readPage(
        0, entries -> entries.stream().map(entry -> new IndexEntry<>(index, entry)).toList());
  }

  /** Like {@link #listIncluded}, with each member's reference and the token of the next page. */
  public Page<Included<T, V>> listIncludedPage() {
    KeyCodec codec = getIncludedCodec();
    return readPage(
        0,
        entries -> {
          Iterator<V> values = decodeIncluded(codec, entries).iterator();
          return listReferences(entries).stream()
              .map(reference -> new Included<T, V>(reference, values.next()))
              .toList();
        });
  }

  /**
   * Returns the number of results. It reads them all, unless the index is {@linkplain Index#counted
   * counted} and the query selects whole keys.
   *
   * @throws IncompleteIndexException if the index is declared counted, but its counts are not built
   */
  public long countEntries() {
    try (var _ = snapshot.enterCall()) {
      StoredIndex counts = findCounts();
      boolean hasKeyCounts = index.definition.kind() != Kind.UNIQUE;
      OptionalLong count =
          counts == null || hasPosition()
              ? OptionalLong.empty()
              : createCounter().findEntryCount(counts.getHandle(), hasKeyCounts);
      return count.isPresent()
          ? Math.min(count.getAsLong(), limit == Integer.MAX_VALUE ? Long.MAX_VALUE : limit)
          : scanEntryCount();
    }
  }

  /**
   * Returns the keys that have a selected member, in their order. The limit counts keys. It reads a
   * counter or one entry of each key. Under {@link #intersect} it reads the matching members
   * instead, or if they are many, runs one query for each key.
   */
  public List<K> listDistinctKeys() {
    try (var _ = snapshot.enterCall()) {
      MapHandle keyCounts = toKeyCounts(collection.findCompleteCounts(index.name));
      return createCounter().streamKeys(keyCounts, limit).map(this::decodeKey).toList();
    }
  }

  /**
   * Like {@link #listDistinctKeys}, with each key's number of selected members. See {@link
   * #countEntries} for what it reads.
   */
  public SequencedMap<K, Long> countByKey() {
    try (var _ = snapshot.enterCall()) {
      MapHandle keyCounts = toKeyCounts(findCounts());
      SequencedMap<K, Long> countsByKey = new LinkedHashMap<>();
      createCounter()
          .streamCounts(keyCounts, limit)
          .forEachOrdered(each -> countsByKey.put(decodeKey(each.key()), each.count()));
      return Collections.unmodifiableSequencedMap(countsByKey);
    }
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
    transaction.checkCurrent(owner.definitions); // Writers skip an index that is being dropped.
    selection.visitIntervals((map, interval) -> transaction.openMap(map).checkCurrent(interval));
    return this;
  }

  /**
   * Deletes the members that this query selects, in short parallel transactions of batch priority,
   * and returns their number. It evaluates the query again in the latest snapshot, so the query's
   * own snapshot may be closed. After a failure, call it again from any process.
   *
   * {@snippet :
   * long count = database.read(tx -> articles.select(tx, BY_SECTION).equalTo("old")).deleteAll();
   * }
   *
   * @throws IllegalStateException if the query has a limit or a position, or is from a transaction
   *     that can write
   */
  public long deleteAll() {
    return deleteMembers(null);
  }

  /**
   * Also calls {@code listener}, at most once a second and at the end. If that throws, it stops.
   */
  public long deleteAll(Consumer<JobProgress> listener) {
    return deleteMembers(Objects.requireNonNull(listener, "listener"));
  }

  /** Returns this query's conditions and order in {@code other}, without its fetches. */
  IndexQuery<T, K, V> copyToSnapshot(ObjectSnapshot other) {
    CollectionVersion current = owner.readCollection(other);
    selection.visitIntervals(
        (map, _) -> {
          if (current.indexes.stream()
              .noneMatch(each -> current.isComplete(each) && each.getHandle().equals(map))) {
            throw new IncompleteIndexException(
                "An index of the collection %s was dropped or rebuilt after this query of %s was selected. Select it again"
                    .formatted(current.stored.name(), index.name));
          }
        });
    IndexQuery<T, K, V> copy = new IndexQuery<>(other, owner, current, index, stored, choice);
    copy.condition = condition;
    copy.descending = descending;
    return copy;
  }

  /** Returns whether the indexes have entries for {@code member} that this query selects. */
  boolean selectsMember(ObjectVersion member) {
    byte[] data = member.data();
    CollectionVersion memberOf = MemberWriter.findCollection(snapshot, member);
    if (data == null || memberOf == null || memberOf.oid != collection.oid) {
      return false;
    }
    KeyEvaluator evaluator = collection.createEvaluator(member.oid(), data);
    return selection.selectsMember(
        map -> {
          List<byte[]> entryKeys = new ArrayList<>();
          for (StoredIndex each : collection.indexes) {
            if (each.getHandle().equals(map)) {
              MemberEntries.computeEntries(each, member.oid(), evaluator)
                  .visitEntries(entry -> entryKeys.add(entry.key()));
            }
          }
          return entryKeys;
        });
  }

  private long deleteMembers(@Nullable Consumer<JobProgress> listener) {
    if (snapshot instanceof ObjectTransaction) {
      throw new IllegalStateException(
          "deleteAll commits transactions of its own, so its query must be from read, outside any run. To delete within this transaction, call delete for each result");
    }
    if (limit != Integer.MAX_VALUE || hasPosition()) {
      throw new IllegalStateException(
          "deleteAll needs a query without limit and after, because a repeated call would delete other members. Use a bound on the key or the sort value");
    }
    return new BulkDelete<>(snapshot.database, this)
        .deleteMembers(BatchWorkers.createForThisProcess(), listener);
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
    if (joined.condition != Condition.NONE
        || joined.hasPosition()
        || !joined.selection.hasOnlyKeyConditions()) {
      throw new IllegalArgumentException(
          "The joined query of the index %s has a condition. Pass it without one: the join supplies its key"
              .formatted(joined.index.name));
    }
    if (joined.limit == 0) {
      return this;
    }
    IndexQuery<T, K, V> query = copyQuery();
    query.joins =
        appendElement(
            joins,
            new FetchHint.Join(
                key,
                snapshot.openMap(joined.stored.getHandle()),
                EntrySelection.ALL_SUFFIXES,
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

  /** Reads one entry beyond the limit, to know whether a next page exists. */
  private <E> Page<E> readPage(int referenceDepth, Function<List<TreeEntry>, List<E>> decoder) {
    if (limit == 0) {
      throw new IllegalStateException("A page needs a limit of at least 1, but it is 0");
    }
    List<TreeEntry> entries =
        readEntries(referenceDepth, limit == Integer.MAX_VALUE ? limit : limit + 1);
    return entries.size() <= limit
        ? new Page<>(decoder.apply(entries), null)
        : new Page<>(
            decoder.apply(entries.subList(0, limit)),
            selection
                .createToken(collection.oid, descending, entries.get(limit - 1).key())
                .format());
  }

  private long scanEntryCount() {
    EntryCursor cursor = openCursor(0, Math.min(limit, MapQuery.MAX_PAGE_ENTRIES));
    return EntryStreams.streamCursor(
            cursor, limit == Integer.MAX_VALUE ? Long.MAX_VALUE : limit, entry -> entry)
        .count();
  }

  private @Nullable StoredIndex findCounts() {
    StoredIndex counts = collection.findCompleteCounts(index.name);
    if (counts == null && index.isCounted) {
      throw new IncompleteIndexException(
          "The counts of the index %s of the collection %s are not complete at transaction %s. Call buildIndex with the counted declaration"
              .formatted(index.name, collection.stored.name(), snapshot.getSnapshotTid()));
    }
    return counts;
  }

  /** A unique index counts only its total. */
  private @Nullable MapHandle toKeyCounts(@Nullable StoredIndex counts) {
    return counts == null || index.definition.kind() == Kind.UNIQUE ? null : counts.getHandle();
  }

  private SelectionCounter createCounter() {
    if (hasPosition()) {
      throw new IllegalStateException(
          "after continues a list of members. Continue a list of keys with greaterThan or lessThan");
    }
    return new SelectionCounter(
        selection,
        snapshot::openMap,
        descending,
        index.definition.kind() == Kind.MULTI_VALUED,
        new MemberKeyCounter(snapshot, collection, stored)::countKeys);
  }

  private boolean hasPosition() {
    return !lastKeys.isEmpty() || !tokens.isEmpty();
  }

  private List<Member<T>> loadMembers(List<TreeEntry> entries) {
    Iterator<T> values = loadValues(entries).iterator();
    return listReferences(entries).stream()
        .map(reference -> new Member<>(reference, values.next()))
        .toList();
  }

  private KeyCodec getIncludedCodec() {
    if (index.includedCodec == null) {
      throw new IllegalStateException("The index " + index.name + " includes no value");
    }
    return index.includedCodec;
  }

  @SuppressWarnings("unchecked")
  private List<V> decodeIncluded(KeyCodec codec, List<TreeEntry> entries) {
    LongArrayList oids = new LongArrayList(0);
    for (TreeEntry entry : entries) {
      if (entry.value().length == 0) {
        oids.add(readOid(entry));
      }
    }
    List<byte[]> computedValues = new ArrayList<>(oids.size());
    while (computedValues.size() < oids.size()) {
      long[] remainingOids = oids.subList(computedValues.size(), oids.size()).toLongArray();
      for (ObjectVersion member :
          snapshot.unwrap().loadVersionPrefix(MAX_LOADED_BYTES, remainingOids)) {
        computedValues.add(computeIncludedValue(member));
      }
    }
    Iterator<byte[]> computed = computedValues.iterator();
    List<V> values = new ArrayList<>(entries.size());
    for (TreeEntry entry : entries) {
      byte[] value = entry.value().length == 0 ? computed.next() : entry.value();
      values.add((V) (value.length == 0 ? null : codec.decode(value)));
    }
    return values;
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

  long readOid(TreeEntry entry) {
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
    for (PageToken token : tokens) {
      if (token.queryHash() != selection.computeHash(collection.oid, descending)) {
        throw new InvalidPageTokenException(
            "The page token belongs to another query than this one of the index %s of the collection %s. Repeat the first page's index, keys, prefix and order, or start without a token"
                .formatted(index.name, collection.stored.name()));
      }
    }
    return maxCount == 0
        ? () -> null
        : selection.openCursor(
            snapshot::openMap, lastKeys, tokens, descending, createHint(referenceDepth, maxCount));
  }

  @SuppressWarnings("unchecked")
  private K decodeKey(byte[] key) {
    return (K) index.keyCodec.decode(key);
  }

  /** Returns the distinct keys in the given order. */
  private List<byte[]> encodeKeys(Iterable<?> keys) {
    Set<byte[]> distinctKeys = new TreeSet<>(Arrays::compareUnsigned);
    List<byte[]> encodedKeys = new ArrayList<>();
    for (Object key : keys) {
      byte[] encoded = encodeKey(key);
      if (distinctKeys.add(encoded)) {
        encodedKeys.add(encoded);
      }
    }
    return encodedKeys;
  }

  private byte[] encodeSortValue(Object value) {
    KeyCodec codec = index.getOrderCodec();
    if (!codec.type().isInstance(value)) {
      throw new IllegalArgumentException(
          "The index %s is ordered by a %s, but value is %s"
              .formatted(
                  index.name, codec.type().getName(), value == null ? null : value.getClass()));
    }
    return cutBound(codec.encode(value).data());
  }

  private byte[] encodeKey(Object key) {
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

  private void checkMultiValued(String methodName) {
    if (index.definition.kind() != Kind.MULTI_VALUED) {
      throw new IllegalStateException(
          "%s needs a multi-valued index; this is %s".formatted(methodName, index));
    }
  }

  private IndexQuery<T, K, V> narrowToPrefix(byte[] prefix) {
    return narrowKeys(Condition.PREFIX, all -> all.narrowToPrefix(cutBound(prefix)));
  }

  private IndexQuery<T, K, V> narrowToBounds(byte[] lowKey, byte @Nullable [] highKey) {
    return narrowKeys(
        Condition.BOUND, all -> all.narrowToInterval(new KeyInterval(lowKey, highKey)));
  }

  private IndexQuery<T, K, V> narrowSortValues(byte[] lowKey, byte @Nullable [] highKey) {
    return withSelection(
        choice.changeSelection(0, each -> each.narrowSuffixes(new KeyInterval(lowKey, highKey))));
  }

  private IndexQuery<T, K, V> narrowKeys(Condition added, UnaryOperator<KeyCondition> change) {
    return addCondition(
        added,
        choice.changeSelection(0, each -> each.withCondition(change.apply(each.condition()))));
  }

  private IndexQuery<T, K, V> addCondition(Condition added, SelectionChoice narrowed) {
    Condition strongest = condition.compareTo(added) > 0 ? condition : added;
    boolean hasBound = condition == Condition.BOUND || added == Condition.BOUND;
    if (index.definition.kind() == Kind.MULTI_VALUED
        && condition != Condition.NONE
        && (!hasBound || strongest == Condition.WHOLE_KEY)) {
      throw new IllegalStateException(
          "The query already selects keys of the multi-valued index %s, and a further condition would test the same key, not another key of the member. Use withAllKeys, or intersect with a second query of this index"
              .formatted(index.name));
    }
    IndexQuery<T, K, V> query = withSelection(narrowed);
    query.condition = strongest;
    return query;
  }

  private IndexQuery<T, K, V> copyQuery() {
    return withSelection(choice);
  }

  private IndexQuery<T, K, V> withSelection(SelectionChoice newSelection) {
    IndexQuery<T, K, V> copy =
        new IndexQuery<>(snapshot, owner, collection, index, stored, newSelection);
    copy.condition = condition;
    copy.lastKeys = lastKeys;
    copy.tokens = tokens;
    copy.descending = descending;
    copy.limit = limit;
    copy.fetchDepth = fetchDepth;
    copy.joins = joins;
    return copy;
  }

  private static byte[] cutBound(byte[] bound) {
    return bound.length <= MAX_BOUND_BYTES ? bound : Arrays.copyOf(bound, MAX_BOUND_BYTES);
  }

  private static <E> List<E> appendElement(List<E> elements, E added) {
    List<E> extended = new ArrayList<>(elements);
    extended.add(added);
    return extended;
  }
}
